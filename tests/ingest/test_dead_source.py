"""The last acknowledgements of a source that dies before it has told the leader of them."""

import subprocess
import sys

import numpy as np
import pytest
from durability_kit import kill, restart
from testbed import Reader

import retune

GAIN = 'frame = 256\n[inputs]\nx = "f32[lane=4]"\n[tables]\ngains = 1.0\n[stages.gain]\nfrom = "x"\n[outputs]\nout = "gain"\n'
SOURCE = """
import os, sys, time, numpy as np, retune
source = retune.Cluster(sys.argv[1]).source("x")
print(flush=True)
input()
source.send(np.ones((25600, 4), np.float32))
source.flush()
time.sleep(1)
os._exit(0)
"""


@pytest.mark.parametrize("is_heard", [False, True], ids=["unheard", "heard"])
def test_all_that_a_dead_source_had_acknowledged_has_its_output(bed, is_heard):
    cluster = bed.start(3)
    (bed.folder / "gain.toml").write_text(GAIN)
    cluster.submit(retune.Program.load(bed.folder / "gain.toml"))
    source = subprocess.Popen(
        [sys.executable, "-c", SOURCE, bed.file], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    source.stdout.readline()
    if not is_heard:
        kill(bed, "controller")
    source.communicate(b"\n", 60)
    if not is_heard:
        restart(bed, "controller")
    bed.assert_gets(Reader(cluster, expected=np.ones((25600, 4), np.float32)), 25600, 15)
