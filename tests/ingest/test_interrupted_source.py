"""A Python source obeys its timeout, and acknowledges nothing beyond the end that an interrupted `close` makes."""

import os
import signal
import threading
import time
from pathlib import Path

import numpy as np
import pytest
from testbed import Call, eventually, require


def ones(count):
    return np.ones((count, 2), np.float32)


def test_send_obeys_its_timeout_after_a_killed_feed(bed):
    cluster = bed.start(3)
    cluster.submit(bed.copying(64, 2))
    np.save(bed.folder / "a.npy", ones(64000))
    bed.spawn("feed", bed.command("feed", "x", "--from", bed.folder / "a.npy", "--rate", "8kB/s"))
    require(eventually(lambda: cluster.status()["run"]["ingested"] > 0, 30), "a first frame")
    bed.signal(["feed"], signal.SIGKILL)
    source = cluster.source("x")
    require(source.position, "some tokens")
    bed.signal(["controller"], signal.SIGKILL)
    sending = Call(lambda: (source.send(ones(100), timeout=1), source.flush(timeout=1)))
    assert sending.ends_within(20), "send(timeout=1) has neither returned nor raised in 20 s"


def is_stopped(process):
    """A signal stops the other threads only once one of them has had a core on which to take it."""
    stats = Path(f"/proc/{process.pid}/task").glob("*/stat")
    return all(stat.read_text().rsplit(") ")[-1][0] == "T" for stat in stats)


def go_on_after_ctrl_c(bed, call):
    """etcd stands still for about a second. Meanwhile Ctrl-C interrupts `call`, and the user sends more."""
    cluster = bed.start(3, etcd=True)
    cluster.submit(bed.copying(64, 2))
    source = cluster.source("x")
    source.send(ones(100)), source.flush()
    signal.signal(signal.SIGINT, signal.default_int_handler)
    bed.signal(["etcd"], signal.SIGSTOP)
    require(eventually(lambda: is_stopped(bed.processes["etcd"]), 10), "etcd to stand still")
    threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()
    threading.Timer(1, bed.signal, [["etcd"], signal.SIGCONT]).start()
    with pytest.raises(KeyboardInterrupt):
        call(source)
    going_on = Call(lambda: (source.send(ones(200)), source.flush()))
    require(going_on.ends_within(20), "an answer")
    time.sleep(2)
    bed.run("feed", "x", "--close")
    delivered = len(cluster.read("out").all())
    assert delivered >= source.acknowledged, (
        f"{source.acknowledged} tokens were acknowledged (error: {going_on.error}), but the stream has {delivered}"
    )


def test_an_interrupted_close_loses_nothing(bed):
    go_on_after_ctrl_c(bed, lambda source: source.close())


def test_an_interrupted_checkpoint_loses_nothing(bed):
    go_on_after_ctrl_c(bed, lambda source: source.__exit__(None, None, None))
