"""One node of four has a disk that reads slowly, while the backlog of a program with state lies on the disks.

Every block has another copy on a sound disk. With that node dead, the backlog is gone in a few seconds.
"""

import numpy as np
import pytest
from durability_kit import kill
from storage_kit import program, samples, slow_down, start_nodes
from testbed import Reader, eventually

FRAME, LANES, FRAMES = 4096, 16, 1200


def work_off_a_backlog(bed, fault):
    # The backlog is larger than the nodes' memory, so it has to be read back.
    cluster, tokens = (
        start_nodes(bed, "abcd", "--memory", "64MiB", "--disk", "512MiB"),
        samples(FRAMES * FRAME, LANES),
    )
    cluster.submit(program(FRAME, LANES, has_state=True))
    cluster.feed("x", tokens, close=True)
    fault()
    reader = Reader(cluster, expected=tokens.cumsum(axis=0, dtype=np.int32))
    is_done = eventually(lambda: reader.tokens == len(tokens), 40)
    status = cluster.status()
    assert is_done and reader.is_exact, (
        f"{reader.tokens // FRAME} of {FRAMES} frames in 40 s; waiting for {status['waiting_for']}; "
        f"blamed: {[(node['name'], node['blame']) for node in status['nodes'] if node['blame']]}"
    )


@pytest.mark.open_bug("C80")
def test_a_disk_that_reads_slowly_does_not_make_output_crawl(bed):
    work_off_a_backlog(bed, lambda: slow_down(bed, "n0", "reads", 1000))


def test_control_a_dead_node_does_not(bed):
    work_off_a_backlog(bed, lambda: kill(bed, "n0"))
