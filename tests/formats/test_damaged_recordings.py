"""Whatever a recorder loses or garbles, each sample keeps its place and gets a true flag."""

import re
import struct
import time
from pathlib import Path

import numpy as np
import pytest
from files_kit import (
    RATE,
    SAMPLES,
    Shell,
    copying,
    dada,
    flags,
    guppi_block,
    vdif_frame,
    vdif_frames,
    voltages,
)

GUPPI = "ci8[antenna=1, pol=2, channel=4]"
FILL = struct.pack("<I", 0x11223344)


def run(folder, name, pieces, token, antennas=1, rate=RATE, every=SAMPLES):
    """The samples, their flags, and what was said."""
    shell = Shell(folder)
    copying(folder, {"x": token, "arrived": flags(antennas, every)}, f"sample_rate = {rate}", frame=5 * every)
    shell.write(name, pieces)
    said = shell.does(f"run p.toml --input x={name} --output out_x=x.npy --output out_arrived=flags.npy")
    return shell.load("x.npy"), shell.load("flags.npy"), said


LOSSES = {
    "lost": lambda frame, count, thread: b"",
    "short": lambda frame, count, thread: frame[: 32 + count],
    "filled": lambda frame, count, thread: FILL * (len(frame) // 4),
    "zeros": lambda frame, count, thread: bytes(len(frame)),
    "stale-time": lambda frame, count, thread: vdif_frame(voltages(SAMPLES), count % 9, thread, invalid=True),
    "late-time": lambda frame, count, thread: vdif_frame(voltages(SAMPLES), 59, thread, invalid=True),
    "stale-thread": lambda frame, count, thread: vdif_frame(voltages(SAMPLES), count, 0, invalid=True),
}


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("kinds", [[it] for it in LOSSES] + [list(LOSSES)], ids=[*LOSSES, "all"])
def test_losses_inside_vdif_move_nothing(tmp_path, kinds, seed):
    random, values, real = np.random.default_rng(seed), voltages(40 * SAMPLES, 2), np.ones((40, 2), np.uint8)
    frames = vdif_frames(values, first=18, threads=(1, 2))
    for at in random.choice(range(1, 39, 2), 1 + 2 * seed, replace=False).tolist():
        place = int(random.integers(2))
        frames[18 + at, place] = LOSSES[random.choice(kinds)](frames[18 + at, place], 18 + at, place + 1)
        real[at, place] = 0
    found, flagged, _ = run(tmp_path, "x.vdif", [*frames.values(), bytes(100 * seed)], "i8[antenna=2]", 2)
    assert np.array_equal(flagged, real)
    assert np.array_equal(found, values * real.repeat(SAMPLES, 0))


def test_a_thread_whose_frames_are_all_invalid_keeps_its_place(tmp_path):
    values = voltages(20 * SAMPLES, 2)
    frames = vdif_frames(values) | vdif_frames(values[:, :1], invalid=True)
    found, real, _ = run(tmp_path, "x.vdif", frames.values(), "i8[antenna=2]", 2)
    assert np.array_equal(found, values * [0, 1]) and real.tolist() == [[0, 1]] * 20


@pytest.mark.parametrize("threads", [1, 2])
@pytest.mark.parametrize(("lost", "neighbour"), [(0, 1), (19, 18)])
def test_a_reordered_invalid_frame_at_an_end_keeps_its_place(tmp_path, threads, lost, neighbour):
    values = voltages(20 * SAMPLES, threads)
    frames = vdif_frames(values)
    frames[lost, 0], frames[neighbour, 0] = frames[neighbour, 0], vdif_frames(values, invalid=True)[lost, 0]
    values[lost * SAMPLES : (lost + 1) * SAMPLES, 0] = 0
    found, real, _ = run(tmp_path, "x.vdif", frames.values(), f"i8[antenna={threads}]", threads)
    assert np.array_equal(found, values) and np.argwhere(real == 0).tolist() == [[lost, 0]]


def test_losing_the_last_frame_of_a_second_does_not_double_the_rate_of_edv_1(tmp_path):
    values = voltages(3000, 1)
    frames = vdif_frames(values, samples=200, extension=(1 << 24 | 2, 0xACABFEED, 0, 0))
    del frames[9, 0]
    values[1800:2000] = 0
    found, _, _ = run(tmp_path, "x.vdif", frames.values(), "i8[antenna=1]", rate=2000, every=200)
    assert np.array_equal(found, values)


@pytest.mark.parametrize("loss", ["filled", "stale-time"])
def test_frames_of_no_true_time_at_the_ends_of_a_file_are_named(tmp_path, loss):
    values = voltages(20 * SAMPLES, 1)
    frames = vdif_frames(values, first=18)
    for count in 18, 19, 20, 36, 37:
        frames[count, 0] = LOSSES[loss](frames[count, 0], count, 0)
    found, _, said = run(tmp_path, "x.vdif", frames.values(), "i8[antenna=1]")
    assert np.array_equal(found, values[3 * SAMPLES : -2 * SAMPLES])
    assert "first 3 frames" in said and "last 2 frames" in said


@pytest.mark.parametrize(
    ("option", "later", "fits"),
    [
        ("--slice antenna=0", [0], True),
        ("--slice antenna=0", [1], False),
        ("--slice antenna=1", [1], True),
        ("", [1, 2], False),
    ],
)
def test_a_later_file_puts_no_other_thread_in_an_antennas_place(bed, option, later, fits):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, {"x": "i8[antenna=2]"}, f"sample_rate = {RATE}")
    shell.does("submit p.toml")
    shell.write("a.vdif", vdif_frames(voltages(20 * SAMPLES, 2)).values())
    shell.write("b.vdif", vdif_frames(voltages(20 * SAMPLES, len(later)), first=20, threads=later).values())
    shell.does(f"feed x {option} --from a.vdif")
    succeeded, said = shell.tries(f"feed x {option} --from b.vdif")
    assert succeeded if fits else f"threads {later}" in said


def test_a_damaged_file_does_not_get_the_flags_of_another_input(bed):
    shell, frames = Shell.of_cluster(bed), vdif_frames(voltages(20 * SAMPLES, 2))
    copying(
        bed.folder, {"x": "i8[antenna=2]", "y": "i8[antenna=2]", "arrived": flags(2)}, f"sample_rate = {RATE}"
    )
    shell.does("submit p.toml")
    shell.write("x.vdif", frames.values())
    del frames[7, 1]
    shell.write("y.vdif", frames.values())
    shell.does("feed x --from x.vdif")
    succeeded, said = shell.tries("feed y --from y.vdif")
    assert not succeeded and "--flags" in said


def test_the_next_file_of_a_dead_antenna_is_not_taken_for_the_last(bed):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, {"x": "ci8[antenna=2]"})
    shell.does("submit p.toml")
    for number in range(2):
        values = voltages(1000, 2, 2)
        values[:, 1] = 0
        shell.write("x.dada", dada(values, NANT=2, OBS_OFFSET=number * values.nbytes))
        shell.does("feed x --slice antenna=1 --from x.dada")
    assert bed.cluster.source("x", antenna=range(1, 2)).position == 2000


def blocks(*keys):
    """A whole block is 16 packets of 64 bytes."""
    usual = {"PKTSIZE": 64, "NPKT": 16, "NDROP": 0, "DROPBLK": 0}
    return [guppi_block(voltages(64, 1, 2, 4, 2), 16 * at, **usual | it) for at, it in enumerate(keys)]


def test_a_guppi_block_is_flagged_by_its_own_counts(tmp_path):
    keys = [{"NPKT": 15}, {"NPKT": 15}, {"NDROP": 8}, {}, {"DROPBLK": 0.5}, {"NDROP": None, "DROPBLK": 0.5}]
    assert run(tmp_path, "x.raw", blocks(*keys), GUPPI)[1].ravel().tolist() == [1, 0, 0, 1, 1, 0]


@pytest.mark.parametrize("lost", [0, 100])
def test_zeros_at_the_end_of_a_guppi_file_are_no_samples(tmp_path, lost):
    whole = b"".join(blocks({}, {}))
    _, real, said = run(tmp_path, "x.raw", whole[: len(whole) - lost] + bytes(5000), GUPPI)
    assert real.ravel().tolist() == [1, not lost] and "left out" in said


def test_a_file_with_no_whole_valid_piece_is_joined_with_the_others(bed):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, {"x": "i8[antenna=1]", "y": GUPPI, "arrived": flags(1)}, f"sample_rate = {RATE}")
    shell.does("submit p.toml")
    values, pieces = voltages(31 * SAMPLES, 1), blocks({}, {})
    frames = list(vdif_frames(values).values())
    shell.write("0.vdif", vdif_frames(values[: 10 * SAMPLES], invalid=True).values())
    files = {
        "1.vdif": frames[10:30],
        "2.vdif": frames[30][:-20],
        "0.raw": pieces[0],
        "1.raw": pieces[1][:-20],
    }
    for name, content in files.items():
        shell.write(name, content)
    assert "left out" in shell.does("feed x --from 0.vdif 1.vdif 2.vdif")
    assert "left out" in shell.does("feed y --from 0.raw 1.raw --flags none")
    assert [bed.cluster.source(name).position for name in "xy"] == [30 * SAMPLES, 64]


@pytest.mark.parametrize(
    "keys", [{"RESOLUTION": 1024}, *({"INSTRUMENT": it} for it in ["LowCBF", "MeerKAT", "KPSR"])]
)
def test_dada_in_heaps_is_read_only_with_its_layout(tmp_path, keys):
    shell, values = Shell(tmp_path), voltages(128, 8, 2, 2)
    heaps, line = (
        values.reshape(4, 32, 8, 2, 2).transpose(0, 2, 3, 1, 4),
        "run p.toml --input x=x.dada --output out_x=x.npy",
    )
    copying(tmp_path, {"x": "ci8[channel=8, pol=2]"})
    shell.write("x.dada", dada(heaps, NCHAN=8, NPOL=2, **keys))
    assert "heaps" in shell.tries(line)[1]
    shell.write("x.dada", dada(heaps, NCHAN=8, NPOL=2, ORDER="TFPT", INNER_T=32, **keys))
    shell.does(line)
    assert np.array_equal(shell.load("x.npy"), values)


def test_dada_of_which_nothing_was_committed_is_refused(tmp_path):
    copying(tmp_path, {"x": "ci8[antenna=1]"})
    (tmp_path / "x.dada").write_bytes(dada(voltages(320, 2), WRITER="retune", FILE_SIZE=0))
    assert "committed none" in Shell(tmp_path).tries("run p.toml --input x=x.dada")[1]


def run_mixed_threads(folder, times):
    """The peak memory in MiB, for four threads whose frames of each time are in a random order."""
    random, count = np.random.default_rng(times), np.arange(times)[:, None]
    words, values = np.zeros((times, 4, 10), "<u4"), random.integers(0, 256, (times, 4, 8), np.uint8)
    words[..., 0], words[..., 1], words[..., 2] = count // 100_000, 40 << 24 | count % 100_000, 5
    words[..., 3], words[..., 8:] = 7 << 26 | np.arange(4) << 16, values.view("<u4")
    frames = words[count, random.permuted(np.tile(np.arange(4), (times, 1)), axis=1)].reshape(-1, 10)
    frames.repeat(1 + (random.random(len(frames)) < 1e-4), 0).tofile(folder / "x.vdif")
    copying(folder, {"x": "i8[antenna=4]"}, frame=65536)
    with Shell(folder).start("run p.toml --input x=x.vdif --output out_x=x.npy --threads 1") as child:
        while found := re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{child.pid}/status").read_text()):
            peak = int(found[1]) / 1024
            time.sleep(0.002)
        assert child.wait() == 0
    (folder / "x.vdif").unlink()
    assert np.array_equal(
        np.load(folder / "x.npy").view(np.uint8) ^ 128, values.transpose(0, 2, 1).reshape(-1, 4)
    )
    return peak


def test_the_memory_of_a_run_does_not_grow_with_a_file_whose_threads_come_in_any_order(tmp_path):
    assert run_mixed_threads(tmp_path, 1_000_000) < run_mixed_threads(tmp_path, 250_000) + 30
