"""A program that is built in Python means what its author wrote, or is refused."""

import functools
import importlib
import sys

import numpy as np
import pytest

import retune
from retune.language import Read, Write, f32, stage


def apply(written, value):
    program = retune.Program()
    program.output("y", written(program.input("x", "f32")))
    return program.run(x=[value])["y"][0]


@pytest.fixture
def modules(tmp_path, monkeypatch):
    """Writes the modules `library` and `script`, and returns the latter's stage `both`."""

    def load(library, script):
        head = "from retune.language import *\nimport functools, math, numpy as np\n"
        (tmp_path / "library.py").write_text(head + library)
        (tmp_path / "script.py").write_text(f"{head}from library import soften\n{script}")
        monkeypatch.syspath_prepend(tmp_path)
        return importlib.import_module("script").both

    yield load
    for name in ["library", "script"]:
        sys.modules.pop(name, None)


def both(term):
    return f"@stage\ndef both(x: Read(f32), y: Write(f32)):\n    y[0] = {term} + soften(x[0])\n"


def soften(term):
    return f"def soften(v):\n    return {term}\n"


def function(name, most):
    return f"def {name}(v):\n    return min(v, {most})\n"


CLASHES = {
    "two functions": ("limit", function("limit", 9) + soften("limit(v)"), function("limit", 1) + both("limit(x[0])")),
    "a function and a built-in": ("abs", soften("abs(v)"), function("abs", 1) + both("abs(x[0])")),
    "a function and an import": ("floor", soften("floor(v)"), function("floor", 1) + both("floor(x[0])")),
    "a constant and a type": ("f64", soften("f64(v)"), "f64 = i8\n" + both("f64(x[0])")),
}  # fmt: skip


@pytest.mark.parametrize("case", CLASHES)
def test_a_name_with_two_meanings_is_refused(modules, case):
    name, library, script = CLASHES[case]
    with pytest.raises(retune.ProgramError, match=f"`{name}` two values"):
        apply(modules(library, script), 5.5)


def test_two_modules_may_share_a_function_and_a_built_in(modules):
    library = function("limit", 4) + soften("limit(sqrt(v))")
    script = "from library import limit\nfrom math import sqrt\n" + both("limit(x[0]) * sqrt(x[0])")
    assert apply(modules(library, script), 9) == 4 * 3 + 3


@pytest.mark.parametrize("line", ["log = np.log10", "from math import log2 as log", "log = functools.cache(abs)"])
def test_a_built_in_name_that_stands_for_something_else_is_refused(modules, line):
    with pytest.raises(retune.ProgramError, match="`log` is built in"):
        apply(modules(soften("0"), f"{line}\n{both('log(x[0])')}"), 100)


def test_a_wrapped_function_is_refused():
    def gain(v):
        return v

    gain = functools.wraps(gain)(lambda v: 2 * v)

    @stage
    def amplify(x: Read(f32), y: Write(f32)):
        y[0] = gain(x[0])

    with pytest.raises(retune.ProgramError, match="wrapped"):
        apply(amplify, 1)


def test_a_stage_takes_a_local_constant_as_it_is_when_the_stage_is_used():
    gain, element = 2, f32

    @stage
    def amplify(x: Read(element), y: Write(element)):
        y[0] = x[0] * gain

    gain = 3
    assert apply(amplify, 1) == 3


STALE_DEFAULTS = {
    "rebound": "K = 1\ndef soften(v, k=K):\n    return k\nK = 2\n",
    "in a sum": "K = 1\ndef soften(v, k=K + 1):\n    return k\nK = 2\n",
    "an item that has gone": "K = [1]\ndef soften(v, k=K[0]):\n    return k\nK = []\n",
    "in a loop": "made = []\nfor K in [1, 2]:\n    def soften(v, k=K):\n        return k\n    made += [soften]\nsoften = made[0]\n",
    "hiding a global": "K = 2\ndef make(K):\n    def soften(v, k=K):\n        return k\n    return soften\nsoften = make(1)\n",
    "out of reach": "def make(K):\n    def soften(v, k=K):\n        return k\n    return soften\nsoften = make(1)\n",
}  # fmt: skip


@pytest.mark.parametrize("case", STALE_DEFAULTS)
def test_a_default_that_python_worked_out_from_another_value_is_refused(modules, case):
    with pytest.raises(retune.ProgramError, match="the default `K"):
        apply(modules(STALE_DEFAULTS[case], "K = 2\n" + both("K")), 0)


def test_a_default_may_name_a_constant_that_is_called_as_its_parameter(modules):
    library = "K = 1\ndef soften(v, K=K):\n    return K\n"
    assert apply(modules(library, both("x[0]")), 10) == 11


def test_such_a_default_does_not_take_the_constant_of_another_module(modules):
    library = "K = 1\ndef soften(v, K=K):\n    return K\n"
    with pytest.raises(retune.ProgramError, match="`K` two values"):
        apply(modules(library, "K = 2\n" + both("K")), 0)


@pytest.mark.parametrize("line", ["import types; np = types.SimpleNamespace(pi=3)", "class np: pi = 3"])
def test_the_name_of_a_module_that_stands_for_something_else_is_refused(modules, line):
    with pytest.raises(retune.ProgramError, match="`np` is built in"):
        apply(modules(soften("0"), f"{line}\n{both('np.pi')}"), 0)


@pytest.mark.parametrize("token", ["f32", "cf32"])
def test_a_finite_number_never_becomes_infinite(token):
    program = retune.Program()
    program.output("y", program.stage("copy", program.input("x", token)))
    for large in [1e300, -1e39, *([1e300j] if token == "cf32" else [])]:
        with pytest.raises(ValueError, match="no finite number beyond"):
            program.run(x=[0, large])
    kept = [np.inf, -np.inf, np.nan, 0.1, 3e38]
    np.testing.assert_array_equal(program.run(x=kept)["y"], np.array(kept, program.inputs["x"].dtype))
