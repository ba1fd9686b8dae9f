"""A feed that is refused has changed nothing."""

import numpy as np
import pytest
from edge_tools import mark
from files_kit import voltages
from test_placing_files import submitted


@pytest.mark.parametrize("is_filled", [False, True])
def test_it_ends_neither_the_running_source_nor_a_fill(bed, is_filled):
    shell, line = submitted(bed, dict(x="i8[antenna=2]")), "feed x --slice antenna=1 --from a.npy"
    np.save(bed.folder / "a.npy", voltages(1000, 1))
    shell.does(line)
    source = bed.cluster.source("x", range(1, 2))
    if is_filled:
        shell.does("fill x --slice antenna=1")
    assert "fed already" in shell.tries(line)[1]
    assert "would leave a gap" in shell.tries(f"{line} --at 5000")[1]
    assert mark(bed, "sources")[0]["absent"] == is_filled
    if not is_filled:
        source.send(voltages(10, 1))
        source.flush()


def test_it_does_not_keep_its_slice(bed):
    shell = submitted(bed, dict(x="i8[antenna=2]"))
    np.save(bed.folder / "a.npy", voltages(1000, 2))
    assert "would leave a gap" in shell.tries("feed x --from a.npy --at 100")[1]
    assert shell.tries("feed x --slice antenna=0 --from a.npy")[0]


def test_one_that_contradicts_the_stream_does_not_end_the_running_source(bed):
    shell, values = submitted(bed, dict(x="i8[antenna=2]")), voltages(1000, 2)
    source = bed.cluster.source("x")
    source.send(values)
    source.flush()
    np.save(bed.folder / "same.npy", values[100:])
    values[900] = 0
    np.save(bed.folder / "other.npy", values[100:])
    assert "other bytes" in shell.tries("feed x --from other.npy --at 100")[1]
    source.send(values)
    source.flush()
    assert shell.tries("feed x --from same.npy --at 100")[0]
