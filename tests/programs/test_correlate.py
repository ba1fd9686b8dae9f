"""The library's `correlate`: against NumPy, in plans, and on a cluster."""

import os
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import retune
from retune.language import Read, Write, ci8, stage


@stage
def refuse_zeros(x: Read(ci8[...]), y: Write(ci8[...])):
    assert x[0].real != 0
    y[0] = x[0]


def correlator(antennas, channels, frame=None, **arguments):
    program = retune.Program(frame=frame)
    voltages = program.input("x", f"ci8[antenna={antennas}, channel={channels}]")
    program.output("y", program.stage("correlate", voltages, **arguments))
    return program


def fx_correlator(antennas, channels, frame=None, **arguments):
    program = retune.Program(frame=frame)
    samples = program.input("x", f"ci8[antenna={antennas}]")
    voltages = program.stage("correct", program.stage("channelize", samples, channels=channels, taps=4))
    program.output("y", program.stage("correlate", voltages, **arguments))
    return program


def noise(*shape):
    return np.random.default_rng(0).integers(-150, 150, (*shape, 2)).clip(-128, 127).astype(np.int8)


def by_numpy(x, integrate, every):
    v = (x[..., 0] + 1j * x[..., 1])[: len(x) // every * every].reshape(-1, every, *x.shape[1:3])
    products = np.einsum("ktac,ktbc->kcab", v[:, :integrate], v[:, :integrate].conj())
    sums = products[:, :, *np.tril_indices(x.shape[1])]
    return np.stack([sums.real, sums.imag], axis=-1)


@pytest.mark.parametrize(("antennas", "channels"), [(1, 1), (2, 35), (37, 3)])
@pytest.mark.parametrize(("integrate", "every"), [(1, 1), (7, 9), (301, 301), (300, 301), (21, 400)])
@pytest.mark.parametrize("frame", [None, 16])
def test_it_matches_numpy(antennas, channels, integrate, every, frame):
    program = correlator(antennas, channels, frame, integrate=integrate, every=every)
    assert ("correlate:total" in program.describe()) == (frame is not None and every > 256)
    # The last firing lacks one spectrum, so it gives nothing.
    x = noise(4 * every - 1, antennas, channels)
    for made in program.reference(x=x), program.run(x=x, threads=2):
        np.testing.assert_array_equal(made["y"], by_numpy(x, integrate, every))


def test_the_stages_before_it_do_not_run_on_frames_that_it_skips():
    program = retune.Program(frame=16)
    voltages = refuse_zeros(program.input("x", "ci8[antenna=512, channel=1]"))
    program.output("y", program.stage("correlate", voltages, integrate=3, every=4000))
    x = np.ones((8000, 512, 1, 2), np.int8)
    x[2000] = 0
    with pytest.raises(retune.StageFault):
        program.reference(x=x)
    np.testing.assert_array_equal(program.run(x=x)["y"], by_numpy(x, 3, 4000))


def test_the_greatest_sum_is_exact_and_a_longer_one_is_refused():
    x = np.full((65_535, 2, 1, 2), -128, np.int8)
    program = correlator(2, 1, integrate=65_535)
    for made in program.reference(x=x), program.run(x=x):
        assert made["y"].tolist() == [[[[2**31 - 2**15, 0]] * 3]]
    with pytest.raises(retune.ProgramError, match=r"(?s)could overflow ci32.*at most 65535"):
        correlator(2, 1, integrate=65_536).describe()


@pytest.mark.parametrize("arguments", [{"integrate": 0}, {"integrate": 8, "every": 7}, {"every": 8}])
def test_unsound_arguments_are_refused(arguments):
    with pytest.raises(retune.ProgramError, match="integrate"):
        correlator(2, 1, **arguments).describe()


@pytest.mark.parametrize(("integrate", "every"), [(4096, 4096), (256, 65_536)])
def test_the_whole_array_is_split_by_channel_with_no_partial_sums(tmp_path, integrate, every):
    fx_correlator(512, 1024, integrate=integrate, every=every).save(tmp_path / "fx.toml")
    command = [os.environ["RETUNE"], "plan", "fx.toml", "--nodes=8", "--cores=4", "--save=plan.toml"]
    subprocess.run(command, cwd=tmp_path, check=True, capture_output=True)

    first, total, *_ = tomllib.loads((tmp_path / "plan.toml").read_text())["pieces"]
    assert first["stages"] == ["channelize", "correct"] and total["stages"][0] == "correlate:total"
    shards = total["teams"][0]["shards"]
    assert len(shards) >= 4 and all(list(shard["slice"]) == ["channel"] for shard in shards)


@pytest.mark.parametrize("antennas", [3, 19], ids=["partial_sums", "one_total"])
def test_a_program_and_a_guest_match_the_reference_through_switches_and_a_kill(cluster, antennas):
    host = fx_correlator(antennas, 16, 512, integrate=70, every=2500)
    guests = {
        "all": fx_correlator(antennas, 16, integrate=700),
        "some": fx_correlator(antennas, 8, integrate=150, every=3001),
    }
    assert ("correlate:partial" in host.describe()) == (antennas == 3)
    x = noise(300_000, antennas)
    cluster.submit(host)
    expected = {"y": host.reference(x=x)["y"]}
    np.testing.assert_array_equal(host.run(x=x, threads=3)["y"], expected["y"])
    for name, guest in guests.items():
        cluster.add(guest, name, at=5001)
        expected[f"{name}.y"] = guest.reference(x=x[5001:])["y"]

    def kill_a_busy_node():
        nodes = cluster.status()["nodes"]
        cluster.kill(max(nodes, key=lambda node: sum(node["usage"]["busy"].values()))["name"])

    events = [cluster.switch, kill_a_busy_node, cluster.switch, cluster.restart, cluster.switch]
    with ThreadPoolExecutor() as pool:
        try:
            reading = {output: pool.submit(cluster.read(output).all) for output in expected}
            with cluster.source("x") as source:
                for piece, event in zip(np.array_split(x, len(events)), events, strict=True):
                    source.send(piece, timeout=120)
                    event()
                source.close()
            for output, sums in expected.items():
                assert len(sums) >= 7
                np.testing.assert_array_equal(reading[output].result(timeout=120), sums)
        finally:
            cluster.stop(discard_unread=True)
