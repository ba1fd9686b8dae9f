"""Caveat K28: a reader reads on beyond the end of its output, so two readers of one output disagree."""

import subprocess
from types import SimpleNamespace

import pytest
from record_kit import counting, load
from testbed import Reader, eventually, require

import retune

GAIN = 'frame = 1000\n[inputs]\nx = "u32[lane=4]"\n[tables]\ngains = 1\n[stages.gain]\nfrom = "x"\noverflow = "wrap"\n'
GAIN += '[stages.sum]\nfrom = "gain"\nover = 10\noverflow = "wrap"\n[outputs]\nout = "gain"\nsums = "sum"\n'
SLOW_SYNCS = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void dawdle(void) { if (access(getenv("SLOW_FLAG"), F_OK) == 0) usleep(1000000); }
int fdatasync(int fd) { dawdle(); return syscall(SYS_fdatasync, fd); }
int fsync(int fd) { dawdle(); return syscall(SYS_fsync, fd); }
"""


def lengths_read(bed, is_slow):
    """The tables are live, with the default lead. Gives how many tokens a live reader and a later one got in all."""
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", bed.folder / "slow.so", "-xc", "-"],
        input=SLOW_SYNCS,
        text=True,
        check=True,
    )
    shim = SimpleNamespace(
        environment={"LD_PRELOAD": str(bed.folder / "slow.so"), "SLOW_FLAG": str(bed.folder / "slow")}
    )
    spawn = bed.spawn
    bed.spawn = lambda name, command, _=None: spawn(name, command, shim if name == "controller" else None)
    cluster = bed.start(3)
    cluster.submit(load(bed.folder, GAIN), subscriptions=["live", "later=out"])
    bed.keep_feeding(counting(0, 1000), times_a_second=10)
    live, _ = Reader(cluster, subscription="live"), Reader(cluster, "sums", subscription="live")
    require(eventually(lambda: live.tokens > 60_000, 30), "output to flow")
    if is_slow:
        (bed.folder / "slow").touch()
    try:
        cluster.remove("out")
    except retune.ClusterError:
        (bed.folder / "slow").unlink()
        cluster.remove("out")
    (bed.folder / "slow").unlink(missing_ok=True)
    later = Reader(cluster, subscription="later")
    require(
        all(it.call.ends_within(30) and not it.call.error for it in (live, later)),
        "both readers to see the end",
    )
    return live.tokens, later.tokens


@pytest.mark.open_bug("A61")
def test_k28_readers_agree_on_the_end_although_the_controllers_disk_is_slow(bed):
    live, later = lengths_read(bed, True)
    assert live == later


def test_control_k28_with_a_quick_disk(bed):
    live, later = lengths_read(bed, False)
    assert live == later
