"""Guests join a running program and outputs leave it, while the others go on without a gap."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from array_site import ANTENNAS, CHANNELS, INTEGRATE, PATIENCE, ROOT, noise, wait_for

import retune

FRAME = 16 * CHANNELS * INTEGRATE
SIZES = f"-D antennas={ANTENNAS} -D channels={CHANNELS} -D beams=3"
BURSTS = f"{ROOT}/programs/bursts.toml {SIZES}"


def voltages(site, sent):
    """What `correct` writes in the running program, by the reference."""
    text = (site.folder / "program.toml").read_text() + 'voltages = "correct"\n'
    (site.folder / "opened.toml").write_text(text)
    site.save("sent.npy", sent)
    program = site.program.replace("program.toml", "opened.toml")
    site.retune(f"reference {program} --input antennas=sent.npy --output voltages=voltages.npy")
    return site.load("voltages.npy")


def bursts_alone(site, tapped, options=""):
    site.save("tapped.npy", tapped)
    site.retune(f"reference {BURSTS} {options} --input correct=tapped.npy --output peaks=alone.npy")
    return site.load("alone.npy")


def send_until(site, is_over):
    """Sends about twenty frames a second, for as long as the test needs. Returns all that it sent."""
    source, frames = retune.Cluster(site.folder / "cluster/cluster.toml").source("antennas"), []
    while not is_over.wait(0.05):
        frames.append(noise(FRAME, len(frames)))
        source.send(frames[-1], timeout=PATIENCE)
    source.close()
    return np.concatenate(frames)


def come_and_go(site):
    """Returns the guest's first token of the host's voltages, and the position at which it ended."""
    site.await_progress()
    assert "too late" in site.refusal(f"add {BURSTS} --at 0")

    weights = np.random.default_rng(1).integers(-127, 128, (CHANNELS, 3, ANTENNAS, 2), np.int8)
    site.save("weights.npy", weights)
    said = site.retune(f"add {BURSTS} -D weights=weights.npy")
    start, first = map(int, re.search(r"position (\d+)\n.* from token (\d+)", said).groups())
    assert start > 0 and first == start // CHANNELS and "output bursts.peaks" in said
    guest = site.start("read bursts.peaks --to peaks.npy")
    wait_for("a snapshot with the guest's state", lambda: site.mark("floor") > start)
    site.kill("node1")
    end = int(site.retune("remove bursts").split()[-1])
    site.finish(guest)
    assert start < end

    wait_for("a plan without the guest", lambda: "bursts" not in site.mark("plans")[-1]["summary"])
    assert "has been used" in site.refusal(f"add {BURSTS}")
    return first, end


def test_a_guest_comes_and_goes_while_input_flows_and_a_node_dies(site):
    site.submit("kestrel", frame=FRAME)
    reader, is_over = site.start("read beams --to beams.npy"), threading.Event()
    with ThreadPoolExecutor() as pool:
        sending = pool.submit(send_until, site, is_over)
        try:
            first, end = come_and_go(site)
        finally:
            is_over.set()
    sent = sending.result()
    site.finish(reader)
    assert end < len(sent)
    assert site.load("beams.npy").tobytes() == site.reference(antennas=sent).tobytes()
    expected = bursts_alone(site, voltages(site, sent[:end])[first:], "-D weights=weights.npy")
    assert len(expected) > 0 and site.load("peaks.npy").tobytes() == expected.tobytes()
    assert f"with {len(expected)} tokens" in site.retune("status")


def test_stated_positions_are_kept_exactly_and_outlast_a_restart(site):
    site.submit("search", frame=FRAME)
    sent = noise(100 * FRAME)
    start, end = 30 * FRAME + 1000, 70 * FRAME + 77
    assert "no stream `voltages`" in site.refusal(f"add {BURSTS} --input correct=voltages")
    assert "but the input `correct` is" in site.refusal(f"add {BURSTS} --input correct=channelize")
    site.retune(f"add {BURSTS} --name night --at {start}")
    site.retune(f"remove beams --at {end}")
    site.retune("down --dir cluster")
    site.up()

    site.save("all.npy", sent)
    site.retune("feed antennas --from all.npy --close")
    for output in ("beams", "peaks", "night.peaks"):
        site.retune(f"read {output} --to {output}.npy")
    assert site.load("beams.npy").tobytes() == site.reference(antennas=sent[:end]).tobytes()
    assert site.load("peaks.npy").tobytes() == site.reference(output="peaks", antennas=sent).tobytes()
    expected = bursts_alone(site, voltages(site, sent)[-(-start // CHANNELS) :])
    assert site.load("night.peaks.npy").tobytes() == expected.tobytes()
    site.retune("remove night")
    assert "no output would be left" in site.refusal("remove peaks")
    site.retune("stop")
