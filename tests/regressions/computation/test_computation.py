"""Any valid program gives the reference's bits, compiled or on a cluster, and harms no node."""

import importlib
import subprocess

import numpy as np
import pytest

import retune
from testbed import RETUNE, Call, require


def load(folder, text, **files):
    for name, source in files.items():
        (folder / f"{name}.py").write_text(source)
    (folder / "program.toml").write_text(text)
    return retune.Program.load(folder / "program.toml")


def numbered(*shape):
    return np.arange(np.prod(shape), dtype=np.float32).reshape(shape)


def dead_nodes(bed):
    return [name for name in bed.names if bed.processes[name].poll() is not None]


def peak_mib(process):
    with open(f"/proc/{process.pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) // 1024


def on_the_cluster(bed, program, x, seconds=15, **options):
    """Submits, feeds and closes the input `x`, and returns all of the output `out`."""

    def all_of_it():
        bed.cluster.submit(program, tune=False, **options)
        bed.cluster.feed("x", x, close=True)
        return bed.cluster.read("out").all()

    call = Call(all_of_it)
    has_ended = call.ends_within(seconds)
    assert not dead_nodes(bed), f"the program killed {dead_nodes(bed)}"
    assert has_ended, f"the output never ended; waiting for {bed.waiting_for()}"
    return call.result()


# `select`, `split` and `join` along an axis that comes after one of 16 or more.

MOVES = {
    "select": ('kind = "select"\nfrom = "x"\nindex = 1', "move"),
    "split": ('kind = "split"\nfrom = "x"\nways = 2', "move.0"),
    "join": ('kind = "join"\nfrom = ["x", "x"]', "move"),
}


def moving(folder, kind, beams, channels):
    stage, stream = MOVES[kind]
    return load(
        folder,
        f'[inputs]\nx = "f32[beam={beams}, stokes=4, channel={channels}]"\n'
        f'[stages.move]\n{stage}\naxis = "stokes"\n[outputs]\nout = "{stream}"\n',
    )


def run_command(folder, x):
    np.save(folder / "x.npy", x)
    files = [f"--input=x={folder / 'x.npy'}", f"--output=out={folder / 'out.npy'}"]
    done = subprocess.run([RETUNE, "run", folder / "program.toml", *files], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr[:300]
    return np.load(folder / "out.npy")


def check_a_move(folder, kind, beams, channels):
    program, x = moving(folder, kind, beams, channels), numbered(100, beams, 4, channels)
    expected = {"select": x[:, :, 1], "split": x[:, :, :2], "join": np.concatenate([x, x], axis=2)}[kind]
    require(np.array_equal(program.reference(x=x)["out"], expected), "the reference to agree with NumPy")
    assert np.array_equal(run_command(folder, x), expected), "`retune run` moved other elements"


@pytest.mark.parametrize("kind", MOVES)
@pytest.mark.parametrize("channels", [4, 1024])
@pytest.mark.open_bug("A1")
def test_a_move_along_an_inner_axis_equals_the_reference(tmp_path, kind, channels):
    check_a_move(tmp_path, kind, beams=16, channels=channels)


@pytest.mark.parametrize("kind", MOVES)
def test_control_a_move_with_a_short_outer_axis(tmp_path, kind):
    check_a_move(tmp_path, kind, beams=4, channels=4)


@pytest.mark.open_bug("A1")
def test_a_cluster_selects_the_right_elements(bed):
    bed.start(3)
    x = numbered(100, 16, 4, 4)
    out = on_the_cluster(bed, moving(bed.folder, "select", beams=16, channels=4), x)
    assert np.array_equal(out, x[:, :, 1]), "the cluster delivered other elements than the reference"


@pytest.mark.open_bug("A1")
def test_selecting_one_stokes_parameter_kills_no_node(bed):
    bed.start(3)
    x = numbered(100, 64, 4, 32)
    out = on_the_cluster(bed, moving(bed.folder, "select", beams=64, channels=32), x)
    assert np.array_equal(out, x[:, :, 1])


# A stage with no `Read`, driven by a stream that has a shorter axis of the same name as its own.

COMB = """
from retune.language import *

@stage(independent="channel")
def comb(y: Write(f32["channel=32"])):
    y[0] = f32(firing())
"""


def check_a_generator(bed, driving_axis):
    bed.start(3)
    program = load(
        bed.folder,
        f'frame = 64\n[inputs]\nx = "f32[{driving_axis}=4]"\n'
        '[stages.comb]\nkind = "comb.py"\nfrom = "x"\n[outputs]\nout = "comb"\n',
        comb=COMB,
    )
    x = numbered(1000, 4)
    assert np.array_equal(on_the_cluster(bed, program, x, layout="corner-turn"), program.reference(x=x)["out"])


@pytest.mark.open_bug("C13")
def test_a_generator_can_be_split_whatever_the_axes_of_the_stream_that_drives_it(bed):
    check_a_generator(bed, "channel")


def test_control_a_generator_driven_by_a_stream_with_another_axis(bed):
    check_a_generator(bed, "band")


# A written stage that sees many tokens and uses few, compiled into one loop with a slow reader.

FIRST = """
from retune.language import *

@stage
def first(x: Read(f32, pop=1000), y: Write(f32)):
    y[0] = x[0]
"""


def check_compiling(bed, picking):
    bed.start(2, memory="256MiB", disk="1GiB")
    program = load(
        bed.folder,
        f'[inputs]\nx = "f32"\n[stages.first]\n{picking}\nfrom = "x"\n'
        '[stages.mean]\nfrom = "first"\nover = 1000\n[outputs]\nout = "mean"\n',
        first=FIRST,
    )
    x = numbered(2_000_000) % 7
    call = Call(on_the_cluster, bed, program, x, seconds=40)
    while not call.ends_within(0.1):
        peak = max(peak_mib(bed.processes[name]) for name in bed.names)
        assert peak < 2 * 256, f"a node with 256 MiB has taken {peak} MiB, and is still compiling"
    assert np.array_equal(call.result(), program.reference(x=x)["out"])


@pytest.mark.open_bug("C14")
def test_a_small_written_stage_compiles_within_the_memory_allowance(bed):
    check_compiling(bed, 'kind = "first.py"')


def test_control_the_same_stage_from_the_library(bed):
    check_compiling(bed, 'kind = "decimate"\nby = 1000')


# A stage in Python whose functions come from two modules.

LIBRARY = """
def limit(v):
    return min(v, 100.0)

def soften(v):
    return limit(v) / 2
"""

SCRIPT = """
from retune.language import *
from {library} import soften

def {own}(v):
    return min(v, 1.0)

@stage
def both(x: Read(f32), y: Write(f32)):
    y[0] = {own}(x[0]) + soften(x[0])
"""


def check_two_modules(folder, monkeypatch, own):
    (folder / f"library_{own}.py").write_text(LIBRARY)
    (folder / f"script_{own}.py").write_text(SCRIPT.format(library=f"library_{own}", own=own))
    monkeypatch.syspath_prepend(folder)
    program = retune.Program()
    try:
        program.output("out", importlib.import_module(f"script_{own}").both(program.input("x", "f32")))
        out = program.run(x=[50])["out"]
    except retune.ProgramError:
        return
    assert out.tolist() == [1 + 25], "`soften` was given the script's `limit` in place of its own"


@pytest.mark.open_bug("A13")
def test_two_functions_of_one_name_are_kept_apart_or_refused(tmp_path, monkeypatch):
    check_two_modules(tmp_path, monkeypatch, own="limit")


def test_control_two_functions_of_two_names(tmp_path, monkeypatch):
    check_two_modules(tmp_path, monkeypatch, own="cap")
