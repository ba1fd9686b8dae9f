"""The stage `bursts`: against NumPy, on hostile numbers, and in a cluster that switches plans and loses nodes."""

import hashlib
import subprocess
import tomllib

import numpy as np
import pytest
from array_site import RETUNE, ROOT
from burst_skies import Array, Sky, seeded_sky
from durability_kit import await_state, kill, restart

import retune

SWEEP, UNPROVEN, CHANGE, UNFINISHED = range(1, 5)


def events(slots):
    return slots[slots[:, 0] > 0]


def test_a_token_has_a_bursts_numbers_and_repeats_the_window_before():
    sky = Sky(array := Array(2), 1, np.random.default_rng(0))
    sky.inject(end=1700, trial=150, width=6, snr=40, beam=1)
    tokens = array.search().reference(powers=sky.powers)["scores"]
    assert not tokens[:, 0].any() and not tokens[0, :, 1].any()
    np.testing.assert_array_equal(tokens[1:, :, 1], tokens[:-1, :, 0])

    lag = np.linspace(620, 580, 64) ** -2.0
    last = 1550 + np.rint(150 * (lag - lag[0]) / np.ptp(lag)).astype(int)
    excess = sky.powers[last - np.arange(6)[:, None], 1, np.arange(64)] - 1
    for output in 6, 7:
        [(kind, snr, time, trial, width)] = events(tokens[output, 1, 0])
        assert (kind, 256 * (output + 1) + time, trial, width) == (SWEEP, 1700, 150, 6)
        assert snr == pytest.approx(8 * excess.sum() / excess.size**0.5, rel=0.04)


def test_the_bits_never_change():
    """Stored runs depend on them. The powers are made from integers, so no release of NumPy changes those."""
    noise = np.frombuffer(hashlib.shake_128(b"bursts").digest(4096 * 2 * 37 * 4), np.uint8)
    powers = noise.reshape(4096, 2, 37, 4).sum(axis=-1, dtype=np.int32) + 600
    time, channel = np.ogrid[:4096, :37]
    powers[:, 0] += 150 * ((time - 3 * channel) % 700 < 9) + 900 * (time % 90 == 0) * (time > 2500)
    powers[:, 1] += abs((time + 9 * channel) % 800 - 400) // 4 + 300 * ((time - channel) % 1100 < 3)
    powers[1500:, 0] += 200
    powers[:2000:50, 1, 7] *= 9
    powers[3000:3100, 1, :20] = 0
    program = Array(2, 37, 130).search()
    for made in (
        program.reference(powers=powers.astype("f4")),
        program.run(powers=powers.astype("f4"), threads=2),
    ):
        assert set(made["scores"][..., 0].flat) >= {SWEEP, UNPROVEN, CHANGE}
        assert hashlib.sha256(made["scores"].tobytes()).hexdigest()[:16] == "8aec47c1fb72ae47"


@pytest.mark.parametrize(("channels", "trials"), [(1, 1), (1, 9), (2, 1), (3, 300), (17, 40)])
def test_any_numbers_and_any_lag_give_finite_events(channels, trials):
    rng = np.random.default_rng(channels)
    powers = rng.gamma(16, 1, (1024, 4, channels)).astype(np.float32)
    odd = np.float32([0, -1, np.nan, np.inf, 3e38, 1e30, 1e-30, 1e-44])
    powers[:, 0] = rng.integers(2**32, size=(1024, channels), dtype=np.uint32).view(np.float32)
    powers[:, 1] = np.where(
        rng.random((1024, channels)) < 0.02, rng.choice(odd, (1024, channels)), powers[:, 1]
    )
    powers[:, 2] = np.repeat(odd, 128)[:, None]
    powers[::97, 3] *= 9
    program = retune.Program()
    x, lag = program.input("x", f"f32[beam=4, channel={channels}]"), rng.integers(-(2**31), 2**31, channels)
    program.output("y", program.stage("bursts", x, trials=trials, lag=lag.tolist()))
    made = program.reference(x=powers)["y"]
    assert len(made) == 4 and np.isfinite(made).all()
    assert made.tobytes() == program.run(x=powers, threads=2)["y"].tobytes()


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        ({"trials": 4}, "lag"),
        ({"trials": 0, "lag": 0}, "trials"),
        ({"trials": 20_000, "lag": 0}, "at most 16384"),
        ({"trials": 4, "lag": 0, "rounds": 0}, "rounds"),
        ({"trials": 4, "lag": 0, "rounds": 705}, "only 704 spectra"),
    ],
)
def test_unsound_arguments_are_refused(arguments, complaint):
    program = retune.Program()
    with pytest.raises(retune.ProgramError, match=complaint):
        program.output(
            "y", program.stage("bursts", program.input("x", "f32[beam=1, channel=8]"), **arguments)
        )
        program.describe()


def test_a_cluster_gives_the_references_bytes_through_switches_and_kills(bed):
    array = Array(4)
    kinds = ["bright, train", "ripple", "pulses", "bright, outage"]
    powers = np.stack([seeded_sky(Array(1), kind, 0, events=5).powers[:, 0] for kind in kinds], axis=1)
    cluster = bed.start(4, memory="512MiB", disk="1GiB")
    array.search().save(file := bed.folder / "search.toml")
    file.write_text(f"frame = 64\n{file.read_text()}")
    cluster.submit(retune.Program.load(file))
    cluster.set_table("bursts.mask", (np.arange(64) < 9).astype(np.uint8), at=4000)
    with cluster.source("powers") as source:
        for index, piece in enumerate(np.array_split(powers, 7)):
            source.send(piece)
            source.flush()
            if index in (1, 4):
                kill(bed, victim := f"n{index // 2}")
                await_state(bed, "down", victim)
            else:
                cluster.switch()
            if index in (2, 5):
                restart(bed, victim)
                await_state(bed, "up", victim)
        source.close()
    powers[4096:, :, :9] = 0
    expected = array.search().reference(powers=powers)["scores"]
    assert all(len(events(expected[:, beam, 0].reshape(-1, 5))) > 9 for beam in range(4))
    assert cluster.read("scores").all().tobytes() == expected.tobytes()


def test_the_whole_arrays_search_is_split_by_beam(tmp_path):
    command = [RETUNE, "plan", ROOT / "programs/frb.toml", "--nodes=200", "--cores=4", "--save=plan.toml"]
    subprocess.run(command, cwd=tmp_path, check=True, capture_output=True)
    search = tomllib.loads((tmp_path / "plan.toml").read_text())["pieces"][-1]
    shards = search["teams"][0]["shards"]
    assert search["stages"] == ["bursts:held", "bursts"]
    assert len(shards) > 1 and all(list(shard["slice"]) == ["beam"] for shard in shards)
