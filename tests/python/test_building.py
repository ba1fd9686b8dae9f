"""Building, saving and running programs, with no cluster."""

import _thread
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest

import retune
from retune.language import Read, State, Table, Write, cf32, ci16, f32, f64, i32, stage, u8

PROGRAMS = Path(__file__).parents[2] / "programs"
LIMIT = 2.5
STEPS = np.array([1, -2, 3], np.float32)


def limited(value):
    return max(-LIMIT, min(value, LIMIT))


@stage
def shape(x: Read(f32[...], peek=3), y: Write(f32[...]), total: State(f32[...]), gain: float = 1.0):
    for i in range(3):
        total += STEPS[i] * limited(x[i])
    y[0] = gain * total


@stage
def look_up(x: Read(i32), table: Table(f64["entry"]), y: Write(f64)):
    y[0] = table[x[0]]  # the culprit


@stage
def spin(x: Read(u8), y: Write(f64)):
    for i in range(10_000_000):
        y[0] = y[0] * 0.5 + i


def alone(kind, token, **arguments):
    program = retune.Program()
    program.output("y", program.stage(kind, program.input("x", token), **arguments))
    return program


def line_of(words):
    return next(
        n for n, line in enumerate(Path(__file__).read_text().splitlines(), 1) if line.endswith(words)
    )


def test_a_decorated_stage_brings_its_functions_and_constants():
    x = np.random.default_rng(0).normal(size=(200, 7)).astype(np.float32) * 2
    program = alone(shape, "f32[channel=7]", gain=2)
    expected = 2 * np.cumsum(
        np.lib.stride_tricks.sliding_window_view(x.clip(-2.5, 2.5), 3, axis=0) @ STEPS, axis=0
    )
    np.testing.assert_allclose(program.reference(x=x)["y"], expected, atol=1e-3)
    np.testing.assert_array_equal(program.run(x=x)["y"], program.reference(x=x)["y"])
    assert program.outputs == {"y": retune.Token("f32", (("channel", 7),))}


def test_a_stage_may_use_the_variables_around_it():
    def summing(count, axes):
        @stage(independent=axes)
        def total(x: Read(ci16["a"], pop=count), y: Write(cf32["a"])):
            for value in x:
                y[0] += value

        return total

    program = retune.Program()
    program.output("y", summing(3, ("a",))(summing_input := program.input("x", "ci16[a=5]")))
    program.output("z", summing(2, "a")(summing_input))
    x = np.arange(60).reshape(6, 5, 2)
    made, whole = program.run(x=x), x[..., 0] + 1j * x[..., 1]
    np.testing.assert_array_equal(made["y"], whole.reshape(2, 3, 5).sum(axis=1))
    np.testing.assert_array_equal(made["z"], whole.reshape(3, 2, 5).sum(axis=1))


def test_feedback_and_library_stages():
    program = retune.Program()
    total = program.stage("add", program.input("x", "f32"), program.stream("scale").delayed(1, initial=8))
    program.stage("scale", total, by=0.5)
    program.output("y", total)
    assert program.run(x=[1, 0, 0])["y"].tolist() == [9, 4.5, 2.25]
    assert program.run(x=[])["y"].shape == program.reference(x=[])["y"].shape == (0,)


def test_a_saved_program_runs_from_the_command_line(tmp_path):
    x = np.random.default_rng(0).normal(size=(50, 5000)).astype(np.float32)
    program = retune.Program()
    gained = program.stage("gain", program.input("x", "f32[channel=5000]"), gains=np.linspace(0, 1, 5000))
    program.output("y", shape(gained, gain=3))
    program.save(tmp_path / "mine.toml")
    program.save(tmp_path / "mine.toml")
    np.save(tmp_path / "x.npy", x)
    command = [
        Path(sys.executable).with_name("retune"),
        "run",
        "mine.toml",
        "--input=x=x.npy",
        "--output=y=y.npy",
    ]
    subprocess.run(command, cwd=tmp_path, check=True)
    np.testing.assert_array_equal(np.load(tmp_path / "y.npy"), program.reference(x=x)["y"])

    (tmp_path / shape.file).write_text("# Precious.")
    with pytest.raises(FileExistsError):
        program.save(tmp_path / "mine.toml")


def test_a_loaded_program_can_be_changed_and_saved(tmp_path):
    sizes = {"antennas": 4, "channels": 16, "beams": 2, "integrate": 8}
    program = retune.Program.load(PROGRAMS / "kurtosis.toml", gains=np.full((4, 16), 0.5j), **sizes)
    program.reconnect("correct", program.stream("channelize"))
    program.save(tmp_path / "changed.toml")
    plain = retune.Program.load(PROGRAMS / "kestrel.toml", **sizes)
    plain.set_table("gains", program.table("gains"))
    samples = retune.Sky(4).samples(1000)
    beams = retune.Program.load(tmp_path / "changed.toml").run(antennas=samples)["beams"]
    np.testing.assert_array_equal(beams, plain.reference(antennas=samples)["beams"])


def test_an_error_in_a_stage_points_at_its_line():
    @stage
    def sliced(x: Read(f32, peek=2), y: Write(f32)):
        y[0] = sum(x[0:2])  # refused

    with pytest.raises(
        retune.ProgramError, match=f"(?s)cannot use slices.*test_building.sliced.py:{line_of('# refused')}:"
    ):
        alone(sliced, "f32").describe()


@pytest.mark.parametrize("how", ["reference", "run"])
def test_a_fault_says_where(how):
    program = retune.Program()
    program.output(
        "y", look_up(program.stage("decimate", program.input("x", "i32"), by=10), table=np.ones(4))
    )
    with pytest.raises(
        retune.StageFault, match=f"line {line_of('# the culprit')}: index 4 is out of range"
    ) as caught:
        getattr(program, how)(x=np.arange(1000) // 100)
    assert (caught.value.stage, caught.value.firing, caught.value.position) == ("look_up", 40, 400)


def test_threads_report_the_earliest_of_many_faults():
    x = np.full(1 << 21, 9, np.int32)
    x[:65_000] = 0
    with pytest.raises(retune.StageFault, match="position 65000 "):
        alone(look_up, "i32", table=np.ones(4)).run(x=x, threads=8)


def test_arrays_that_do_not_fit():
    program = alone("copy", "i8[channel=3]")
    with pytest.raises(ValueError, match=r"shape \(time, 3\), not \(3,\)"):
        program.run(x=[1, 2, 3])
    with pytest.raises(ValueError, match="only -128 to 127"):
        program.run(x=[[1, 2, 300]])
    with pytest.raises(TypeError, match="holds int8, not float64"):
        program.run(x=np.zeros((1, 3)))
    with pytest.raises(ValueError, match="no input 'z'; it has 'x'"):
        program.run(z=[])
    with pytest.raises(TypeError, match="x=..."):
        program.run()
    backwards = np.arange(12, dtype=">i4").reshape(3, 4).T[::-1]
    np.testing.assert_array_equal(program.run(x=backwards)["y"], backwards)


@pytest.mark.parametrize("how", ["reference", "run"])
def test_a_long_run_lets_threads_work_and_obeys_ctrl_c(how):
    """It would take hours, and the interrupt comes from a thread that needs the interpreter's lock."""
    threading.Timer(0.3, _thread.interrupt_main).start()
    with pytest.raises(KeyboardInterrupt):
        getattr(alone(spin, "u8"), how)(x=np.zeros(1 << 20, np.uint8))
