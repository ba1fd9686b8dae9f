"""One source runs ahead until a file system is full. The other's first block then never finds room.

The nodes share one file system, and have no `--disk`. The program has no state. These tests need root, for a tmpfs.
"""

import ctypes
import subprocess
import time

import numpy as np
import pytest
from storage_kit import program, samples, start_nodes
from testbed import Call, Reader, eventually, require

FRAME, LANES, FRAMES = 64, 1024, 1200


def own_file_system(bed, size):
    """It lies in a mount namespace of this process, and ends with it."""
    require(ctypes.CDLL(None).unshare(0x20000) == 0, "the right to make a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    folder = bed.folder / "disk"
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "disk", folder], check=True)
    return folder


def start_one_source_late(bed, *options):
    cluster = start_nodes(bed, "a" * 8, "--memory", "128MiB", *options, data=own_file_system(bed, "256m"))
    cluster.submit(program(FRAME, LANES))
    tokens = samples(FRAMES * FRAME, LANES)
    reader = Reader(cluster, expected=tokens)

    def feed(source, lanes):
        source.send(np.ascontiguousarray(tokens[:, lanes]))
        source.close()

    first, second = range(LANES // 2), range(LANES // 2, LANES)
    early, held_at = cluster.source("x", first), None
    Call(feed, early, first)
    while held_at != (held_at := early.acknowledged):
        time.sleep(2)
    Call(lambda: feed(cluster.source("x", second), second))
    assert eventually(lambda: reader.tokens == len(tokens), 45) and reader.is_exact, (
        f"output stops at frame {reader.tokens // FRAME} of {FRAMES}: {cluster.status()['waiting_for']}"
    )


@pytest.mark.open_bug("C77", timing=True, only=AssertionError)
def test_a_late_source_finds_room_on_nodes_with_the_default_allowance(bed):
    start_one_source_late(bed)


def test_control_it_finds_room_if_the_allowances_add_up_to_less(bed):
    start_one_source_late(bed, "--disk", "30MiB")
