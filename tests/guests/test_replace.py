"""One program replaces another, with no gap between their outputs."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from array_site import CHANNELS, INTEGRATE, ROOT, SMALL, noise, wait_for
from test_amendments import BURSTS, FRAME, send_until

import retune

TOKEN = CHANNELS * INTEGRATE


def test_the_same_program_goes_on_without_a_gap_through_a_switch_and_two_kills(site):
    site.submit("kestrel", frame=FRAME)
    readers, is_over = [site.start("read beams --to beams.npy")], threading.Event()

    def replace(name):
        said = site.retune(f"replace {site.program} --name {name}")
        readers.append(site.start(f"read {name}.beams --to {name}.npy"))
        return int(re.search(r"starts at position (\d+)", said)[1])

    with ThreadPoolExecutor() as pool:
        sending = pool.submit(send_until, site, is_over)
        try:
            site.await_progress()
            first = replace("second")
            site.kill("node1")
            site.finish(readers[0])
            site.retune("switch --force")
            second = replace("third")
            site.kill("node2")
            site.finish(readers[1])
            site.await_progress()
        finally:
            is_over.set()
    site.finish(readers[2])
    parts = [site.load(f"{name}.npy") for name in ("beams", "second", "third")]
    assert [len(parts[0]), len(parts[1])] == [first // TOKEN, (second - first) // TOKEN]
    assert np.concatenate(parts).tobytes() == site.reference(antennas=sending.result()).tobytes()


def test_another_program_starts_at_its_position_with_its_own_labels_and_outlasts_a_restart(site):
    site.submit("kestrel", frame=FRAME, start="2027-01-04T10:00:00Z")
    cluster = retune.Cluster(site.folder / "cluster/cluster.toml")
    sent, at = noise(40 * FRAME), 20 * FRAME + 1000
    site.retune(f"add {BURSTS} --at {FRAME}")
    cluster.feed("antennas", sent[:at])
    search = retune.Program.load(
        ROOT / "programs/search.toml", **SMALL | {"channels": 32, "frequency": 600e6}
    )
    started = cluster.replace(search, "next", at=at)
    assert (started.start, started.first_tokens) == (at, {"antennas": at})
    assert sorted(started.outputs) == ["next.beams", "next.peaks"]
    assert cluster.labels("next.beams").frequencies[0] == 600e6 != cluster.labels("beams").frequencies[0]
    with pytest.raises(retune.Error, match="too late"):
        cluster.replace(search, "past", at=at - 2 * TOKEN)
    site.retune("down --dir cluster")
    site.up()

    site.save("rest.npy", sent[at:])
    site.retune("feed antennas --from rest.npy --close")
    for output in ("beams", "bursts.peaks", *started.outputs):
        site.retune(f"read {output} --to {output}.npy")
    assert site.load("beams.npy").tobytes() == site.reference(antennas=sent)[: -(-at // TOKEN)].tobytes()
    for name, expected in search.reference(antennas=sent[at:]).items():
        assert len(expected) > 0 and site.load(f"next.{name}.npy").tobytes() == expected.tobytes()
    ends = {output["name"]: output["until"] for output in site.mark("outputs")}
    assert at <= ends["bursts.peaks"] < at + 2 * FRAME and ends["next.beams"] is None
    wait_for("a plan with only the new program", lambda: "bursts" not in site.mark("plans")[-1]["summary"])
    site.retune("stop")


def test_a_program_with_other_inputs_is_refused_and_ends_nothing(site):
    def write(name, inputs):
        lines = ["[inputs]", *(f'{it} = "i16[lane=4]"' for it in inputs)]
        lines += [f'[stages.{it}_few]\nkind = "decimate"\nfrom = "{it}"\nby = 2' for it in inputs]
        (site.folder / name).write_text(
            "\n".join([*lines, "[outputs]", *(f'{it} = "{it}_few"' for it in inputs)])
        )

    write("both.toml", "ab")
    write("one.toml", "a")
    site.up("--nodes 2 --cores 1 --memory 512MiB --disk 512MiB")
    site.retune("submit both.toml")
    assert "does not read the input `b`" in site.refusal("replace one.toml")
    assert "no input `a_few`" in site.refusal("replace both.toml --input a=a_few")
    assert "no input `antennas`" in site.refusal(f"replace {ROOT}/programs/kestrel.toml -D antennas=4")
    assert [output["until"] for output in site.mark("outputs")] == [None, None]
    said = site.retune("replace both.toml --at 1000")
    assert "input a reads a from token 1000" in said and "b ends at position 1000" in said
    assert "has been used" in site.refusal("replace both.toml --at 2000")


FLAGGED = """frame = 1024
inputs.x = { token = "u8[antenna=4]" }
inputs.arrived = { token = "u8[antenna=4]", every = 256 }
stages.each = { from = "arrived", kind = "repeat", times = 256 }
stages.real = { from = ["x", "each"], kind = "minimum" }
outputs.out = "real"
"""


def test_a_replacement_does_not_pair_samples_with_the_flags_of_others(site):
    site.up("--nodes 2 --cores 1 --memory 512MiB --disk 256MiB")
    (site.folder / "flagged.toml").write_text(FLAGGED)
    site.retune("submit flagged.toml")
    assert "4352" in site.refusal("replace flagged.toml --name next --at 4097")
    site.retune("replace flagged.toml --name next --at 4352")
