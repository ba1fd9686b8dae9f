"""Files of eight bits with which release d8f0b98b cannot go on."""

import runpy
from pathlib import Path

import numpy as np
import pytest
from made_files import read_filterbank

_KIT = runpy.run_path(str(Path(__file__).resolve().parents[3] / "tests/formats/test_kept_data.py"))
shell = _KIT["shell"]
MARK = pytest.mark.open_bug("F56", shows="d8f0b98b would refuse")


@pytest.mark.parametrize("end", [pytest.param(400, marks=MARK), pytest.param(399, id="control")])
def test_levels_that_are_not_fixed_have_floats_for_every_spectrum(shell, end):
    values = _KIT["powers"](0, 0, 0)[:400]
    values[100:end] = 0
    _KIT["feed"](shell, values, "")
    _KIT["read_and_kill"](shell, f"{_KIT['READ']} --bits 8", len(values))
    kept = read_filterbank(shell.folder / "b1.fil.levels")[1]
    assert len(kept) >= 100 and np.array_equal(kept, values[: len(kept), 1])
    assert len(kept) == len(values), "d8f0b98b would refuse the file"
