"""`retune reprocess` gives each recording the outputs of `retune reference`, with the labels of its own headers."""

import shutil
from pathlib import Path

import numpy as np
import pytest
from files_kit import Shell, copying, dada, flags, guppi_block, read_filterbank, vdif_frames, voltages
from your import Your

KESTREL = Path(__file__).parents[2] / "programs/kestrel.toml"
PROGRAM = "kestrel.toml -D antennas=2 -D channels=8 -D taps=2 -D beams=2 -D integrate=4"
BOTH = "late.dada first_1.dada first_0.dada"


def record(shell):
    """Two observations, of which the first takes two files. Returns the beams of each, by its name."""
    shutil.copy(KESTREL, shell.folder)
    first, late = voltages(3000, 2, 2), voltages(1000, 2, 2)
    shell.write("first_0.dada", dada(first[:1300], NANT=2, SOURCE="Vela"))
    shell.write("first_1.dada", dada(first[1300:], NANT=2, SOURCE="Vela", OBS_OFFSET=first[:1300].nbytes))
    shell.write(
        "late.dada", dada(late, NANT=2, SOURCE="Crab", UTC_START="2024-03-02-00:00:00", FREQ=800, TSAMP=2)
    )
    beams = {}
    for name, samples in [("first_0", first), ("late", late)]:
        np.save(shell.folder / "in.npy", samples)
        shell.does(f"reference {PROGRAM} --input antennas=in.npy --output beams=want.npy")
        beams[name] = shell.load("want.npy")
    return beams


def all_files(folder):
    return {str(it.relative_to(folder)): it.read_bytes() for it in folder.rglob("*") if it.is_file()}


def files(folder):
    """All but the provenance that `reprocess` has written for a file that is there."""
    found = all_files(folder)
    beside = {str(Path(it).with_name(f".{Path(it).name}.retune")) for it in found}
    return {name: it for name, it in found.items() if not (name in beside and it.startswith(b"reprocessed"))}


@pytest.mark.parametrize("where", ["", "--on-cluster"])
def test_each_observation_gets_its_own_bits_and_labels(tmp_path, request, where):
    shell = Shell.of_cluster(request.getfixturevalue("bed")) if where else Shell(tmp_path)
    beams = record(shell)
    shell.does(f"reprocess {PROGRAM} {BOTH} --output beams=out/{{name}}/{{beam}}.fil {where}")
    shell.does(f"reprocess {PROGRAM} {BOTH} --output beams=out/{{name}}.npy {where}")
    assert len(files(shell.folder / "out")) == 6
    labels = {"first_0": ("Vela", 60370.5, 1400, 1), "late": ("Crab", 60371.0, 800, 2)}
    for name, (source, day, middle, microseconds) in labels.items():
        assert shell.load(f"out/{name}.npy").tobytes() == beams[name].tobytes()
        for beam in range(2):
            path = shell.folder / f"out/{name}/{beam}.fil"
            frequencies, spectra = read_filterbank(path)
            assert np.array_equal(spectra, np.fft.fftshift(beams[name][:, beam], axes=1)[:, ::-1])
            assert frequencies == pytest.approx(middle + np.arange(3, -5, -1) / 8 / microseconds, abs=1e-9)
            header = Your(str(path)).your_header
            assert (header.source_name, header.tsamp) == (source, pytest.approx(32e-6 * microseconds))
            assert header.tstart == pytest.approx(day, abs=1e-9)


def test_it_leaves_a_busy_cluster_alone(bed):
    shell = Shell.of_cluster(bed)
    record(shell)
    run = shell.does(f"submit {PROGRAM}").split()[1]
    before = all_files(shell.folder / "out")
    assert not shell.tries(f"reprocess {PROGRAM} {BOTH} --output beams=out/{{name}}.npy --on-cluster")[0]
    assert all_files(shell.folder / "out") == before
    shell.does(f"stop --run {run}")


def test_a_fault_leaves_no_part_of_a_file_and_the_rest_can_be_resumed(tmp_path):
    shell = Shell(tmp_path)
    stage = "@stage\ndef check(x: Read(i8), y: Write(i8)):\n    assert x[0] != 0\n    y[0] = x[0]\n"
    shell.write("s.py", f"from retune.language import *\n{stage}".encode())
    shell.write(
        "p.toml", b'inputs.x = "i8"\nstages.check = { kind = "s.py", from = "x" }\noutputs.y = "check"'
    )
    samples = {name: voltages(300_000) for name in "abc"}
    samples["b"][-1] = 0
    for name, values in samples.items():
        np.save(tmp_path / f"{name}.npy", values)
    line = "reprocess p.toml a.npy b.npy c.npy --output y=out/{name}.npy"
    succeeded, said = shell.tries(line)
    assert not succeeded and "b (2 of 3) has failed" in said
    assert list(files(tmp_path / "out")) == ["a.npy"]

    samples["b"][-1] = 1
    np.save(tmp_path / "b.npy", samples["b"])
    assert "a.npy already exists" in shell.tries(line)[1]
    assert "a is left out" in shell.does(f"{line} --resume")
    assert all(np.array_equal(shell.load(f"out/{name}.npy"), values) for name, values in samples.items())


@pytest.mark.parametrize(
    ("words", "reason"),
    [
        (f"{BOTH} --output beams=all.npy", "all.npy is named twice"),
        ("in.npy --output beams={name}.npy --force", "in.npy is named twice"),
        ("in.npy --output beams=new/../{name}.npy --force", "out of a folder that does not exist"),
        (f"{BOTH} --output beams={{name}}.fil", "holds one beam"),
        (f"{BOTH} --output beams={{beam}}/{{name}}.fil", "not of a folder"),
        (f"{BOTH} --output bems={{name}}.npy", "no output `bems`"),
        (f"{BOTH} --output beams={{name}}.h5", "cannot write the format"),
        (f"{BOTH} missing.dada --output beams={{name}}.npy", "missing.dada"),
        (f"{BOTH} twin.dada --output beams={{name}}.npy", "begin at the same sample"),
        (f"{BOTH} after_a_gap.dada --output beams={{name}}.npy", "cannot reprocess first_0"),
        (f"{BOTH} mirrored.dada --output beams={{name}}.npy", "a negative BW"),
    ],
)
def test_a_mistake_is_refused_before_anything_is_written(tmp_path, words, reason):
    shell = Shell(tmp_path)
    record(shell)
    more = voltages(100, 2, 2)
    shell.write("twin.dada", dada(more, NANT=2, SOURCE="Vela"))
    shell.write("after_a_gap.dada", dada(more, NANT=2, SOURCE="Vela", OBS_OFFSET=40_000))
    shell.write("mirrored.dada", dada(more, NANT=2, BW=-1))
    before = all_files(tmp_path)
    succeeded, said = shell.tries(f"reprocess {PROGRAM} {words}")
    assert not succeeded and reason in said
    assert all_files(tmp_path) == before


def test_recordings_that_begin_together_stay_apart_and_those_that_follow_are_joined(tmp_path):
    shell = Shell(tmp_path)
    copying(tmp_path, {"x": "ci8[antenna=1, pol=2, channel=4]"})
    values = voltages(96, 1, 2, 4, 2)
    blocks = [guppi_block(values[32 * it :][:32], it, PIPERBLK=1, SRC_NAME="'Vela'") for it in range(3)]
    shell.write("g.0000.raw", blocks[:2])
    shell.write("g.0001.raw", blocks[2])
    beams = [voltages(50, 1, 2, 4, 2) for _ in range(2)]
    for number, beam in enumerate(beams):
        shell.write(f"beam{number}.dada", dada(beam, NPOL=2, NCHAN=4))
    shell.does("reprocess p.toml g.0001.raw beam0.dada g.0000.raw beam1.dada --output out_x=out/{name}.npy")
    assert sorted(files(tmp_path / "out")) == ["beam0.npy", "beam1.npy", "g.0000.npy"]
    for name, wanted in [("g.0000", values), ("beam0", beams[0]), ("beam1", beams[1])]:
        assert np.array_equal(shell.load(f"out/{name}.npy"), wanted)


@pytest.mark.parametrize("where", ["", "--on-cluster"])
def test_a_missing_frame_is_flagged(tmp_path, request, where):
    shell = Shell.of_cluster(request.getfixturevalue("bed")) if where else Shell(tmp_path)
    copying(shell.folder, {"x": "i8[antenna=2]", "arrived": flags(2)})
    values = voltages(30 * 64, 2)
    frames = vdif_frames(values)
    del frames[7, 1]
    values[7 * 64 :][:64, 1] = 0
    shell.write("scan.vdif", frames.values())
    shell.does(f"reprocess p.toml scan.vdif --output out_x=x.npy --output out_arrived=real.npy {where}")
    assert np.array_equal(shell.load("x.npy"), values)
    assert np.argwhere(shell.load("real.npy") == 0).tolist() == [[7, 1]]
