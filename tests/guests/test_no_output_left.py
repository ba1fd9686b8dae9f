"""A run whose last guest is discarded while the older outputs have yet to reach their end."""

import numpy as np
from files_kit import Shell, copying, voltages
from testbed import eventually, require


def test_the_input_beyond_the_last_output_is_kept_for_the_next_program(bed):
    shell, values = Shell.of_cluster(bed), voltages(6400, 1)
    copying(bed.folder, dict(x="i8[antenna=1]"))
    for line in "submit p.toml", "replace p.toml --name mistake --at 3200", "remove mistake --discard-unread":
        shell.does(line)
    bed.cluster.feed("x", values, close=True)
    assert np.array_equal(shell.output("out_x"), values[:3200])
    require(eventually(lambda: bed.cluster.status()["run"]["floor"] >= 3200, 20), "the floor to rise")
    assert "no output is left from position 3200" in shell.does("status")
    assert not shell.tries("stop")[0]
    shell.does("add p.toml --name next --at 3200")
    assert np.array_equal(shell.output("next.out_x"), values[3200:])
