"""`reprocess --resume` keeps only what the same command would make, and a loss publishes nothing."""

import numpy as np
import pytest
from clocked import FRAME, grinding, words
from durability_kit import await_state, kill, start
from files_kit import Shell, dada, voltages
from testbed import eventually, require

SCALING = b"""parameters.gain = 1.0
inputs.x = "f32"
stages.y = { kind = "scale", from = "x", by = "gain" }
outputs.y = "y"
"""
LINE = "reprocess p.toml a.dada --output y=out/{name}.npy"


def record(shell, name, values, **keys):
    shell.write(name, dada(values, NBIT=32, NDIM=1, **keys))


@pytest.fixture
def made(tmp_path):
    shell, values = Shell(tmp_path), voltages(200).astype("f4")
    shell.write("p.toml", SCALING)
    record(shell, "a.dada", values[:100])
    shell.does(LINE)
    return shell, values


def test_it_keeps_what_the_same_command_made(made):
    shell, _ = made
    before = (shell.folder / "out/a.npy").stat()
    assert "a is left out" in shell.does(f"{LINE} --resume")
    assert (shell.folder / "out/a.npy").stat().st_ino == before.st_ino


def test_it_makes_again_whatever_would_be_otherwise(made):
    shell, values = made

    def resumed(words):
        shell.does(f"{LINE} {words} --resume")
        return shell.load("out/a.npy")

    record(shell, "b.dada", values[100:], OBS_OFFSET=400)
    assert np.array_equal(resumed("b.dada"), values)
    assert np.array_equal(resumed("b.dada -D gain=2.0"), 2 * values)
    shell.write("p.toml", SCALING.replace(b'by = "gain"', b'by = "gain * 2"'))
    assert np.array_equal(resumed("b.dada -D gain=2.0"), 4 * values)
    record(shell, "b.dada", -values[100:], OBS_OFFSET=400)
    assert np.array_equal(resumed("b.dada -D gain=2.0")[100:], -4 * values[100:])
    (shell.folder / "out/a.npy").unlink()
    assert len(resumed("b.dada -D gain=2.0")) == 200


def test_it_neither_keeps_nor_overwrites_a_file_that_has_taken_the_place_of_its_own(made):
    shell, values = made
    np.save(shell.folder / "out/a.npy", values[:5])
    succeeded, said = shell.tries(f"{LINE} --resume")
    assert not succeeded and "a.npy already exists" in said
    assert np.array_equal(shell.load("out/a.npy"), values[:5])


def test_it_keeps_no_old_file_that_a_forced_command_did_not_get_to(made):
    shell, values = made
    record(shell, "c.dada", values, SOURCE="Crab")
    shell.does(f"{LINE} c.dada --force")
    shell.does(f"{LINE} -D gain=2.0 --force")
    said = shell.does(f"{LINE} c.dada -D gain=2.0 --resume")
    assert "a is left out" in said
    assert np.array_equal(shell.load("out/c.npy"), 2 * values)


def test_it_neither_keeps_nor_overwrites_a_file_that_it_did_not_make(made):
    shell, values = made
    (shell.folder / "out/.a.npy.retune").unlink()
    succeeded, said = shell.tries(f"{LINE} -D gain=2.0 --resume")
    assert not succeeded and "a.npy already exists" in said
    assert np.array_equal(shell.load("out/a.npy"), values[:100])


def test_withheld_tokens_are_not_published(bed):
    """Two of four nodes are lost with their disks while they hold input, and the operator gives that up."""
    cluster, shell = start(bed, 4), Shell(bed.folder, bed)
    grinding(bed, 0.5, lanes=16)
    np.save(bed.folder / "a.npy", np.tile(words(16), (200, 1)))
    command = shell.start("reprocess grind.toml a.npy --output out=out/{name}.npy --on-cluster")
    bed.processes["reprocess"] = command
    require(
        eventually(lambda: (cluster.status()["run"] or {}).get("ingested") == 200 * FRAME, 60), "all input"
    )
    kill(bed, "n0", "n1", wipe=True)
    await_state(bed, "down", "n0", "n1")

    def has_ended():
        if (cluster.status()["run"] or {}).get("missing"):
            shell.tries("give-up")
        return command.poll() is not None

    assert eventually(has_ended, 120)
    assert command.returncode != 0 and "was lost" in command.stdout.read()
    assert not list((bed.folder / "out").iterdir())
