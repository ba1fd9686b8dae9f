"""Zeros stand in for a source that stays away, if somebody has asked for that."""

import signal
import tomllib

import numpy as np
from array_site import ANTENNAS, ROOT, noise, wait_for
from digitisers import Array, Gateway
from live_outputs import check, read_outputs, stored

SAMPLES = 4_000_000


def feed(site, part, options="--rate 2MB/s"):
    return site.start(f"feed antennas --from sky.npy --slice antenna={part} --close {options}")


def replay(site, sent):
    """The output must be that of the reference, with zeros exactly where the file's provenance says."""
    filled = tomllib.loads((site.folder / ".beams.npy.retune").read_text())["filled"]
    assert filled == site.mark("filled")
    samples = sent.copy()
    for fill in filled:
        samples[fill["first"] : fill["end"], slice(*fill["range"])] = 0
    assert site.load("beams.npy").tobytes() == site.reference(antennas=samples).tobytes()
    return filled


def test_the_operator_has_a_dead_source_filled_and_it_rejoins(site):
    site.submit("kestrel", "--keep 600")
    sent = noise(SAMPLES)
    site.save("sky.npy", sent)
    reader, left, right = site.start("read beams --to beams.npy"), feed(site, "0..4"), feed(site, "4..8")
    site.await_progress()
    right.kill()
    wait_for("output to wait", lambda: any("4..8" in line for line in site.status()["waiting_for"]))
    acknowledged = site.mark("ingested")
    assert site.mark("filled") == []

    site.retune("fill antennas --slice antenna=4..8")
    site.await_progress()
    assert "absent, filled with zeros" in site.retune("status")
    site.kill("node1")
    site.await_progress()
    assert "were filled with zeros" in site.refusal(
        "feed antennas --from sky.npy --slice antenna=4..8 --at 0"
    )
    assert "were filled with zeros" in site.finish(feed(site, "4..8", ""))
    site.finish(left)
    assert "is filled with zeros" in site.finish(reader)

    filled = replay(site, sent)
    assert filled[0]["first"] >= acknowledged and filled[-1]["end"] < SAMPLES


def test_a_paused_source_is_filled_after_the_time_that_the_program_states(site):
    site.up("--nodes 4 --cores 1 --memory 512MiB --disk 512MiB")
    text = (ROOT / "programs/kestrel.toml").read_text()
    token = '"ci8[antenna=antennas]"'
    (site.folder / "program.toml").write_text(text.replace(token, f"{{ token = {token}, fill_after = 3 }}"))
    site.program = "program.toml -D antennas=8 -D channels=64 -D taps=4 -D beams=8 -D integrate=16"
    site.retune(f"submit {site.program}")
    sent = noise(SAMPLES)
    site.save("sky.npy", sent)
    reader, left, right = site.start("read beams --to beams.npy"), feed(site, "0..4"), feed(site, "4..8")
    site.await_progress()
    right.send_signal(signal.SIGSTOP)
    wait_for("a fill", lambda: site.mark("filled"))
    site.await_progress()
    right.send_signal(signal.SIGCONT)
    assert "taken to be absent" in right.communicate(timeout=60)[1] and right.returncode == 1
    site.finish(feed(site, "4..8", "")), site.finish(left), site.finish(reader)
    assert all(fill["range"] == [4, 8] for fill in replay(site, sent))


def test_a_dead_gateway_is_filled_with_flagged_zeros_and_another_rejoins(site):
    site.submit("live", "--keep 600 --fill-after 2", sample_rate=100_000)
    options, group = "--interface 127.0.0.1 --close --slice antenna=", "239.255.71.49"
    left = Gateway(site, f"{options}0..4", host=group)
    right, readers = Gateway(site, f"{options}4..8", left.port, group), read_outputs(site)
    array = Array(left.address, rate=100_000)
    site.await_progress()
    right.process.kill()
    wait_for("both its inputs to be filled", lambda: len({it["input"] for it in site.mark("filled")}) == 2)
    site.await_progress()
    right = Gateway(site, f"{options}4..8", left.port, group)
    heard_from = array.sent
    wait_for("its samples", lambda: site.mark("floor") > heard_from + array.rate)
    sent = array.stop()
    left.counts(), right.counts()

    _, flags = stored(site, len(sent))
    assert flags[-1].all() and not flags[:, ANTENNAS // 2 :].all()
    check(site, readers, sent, flags)
