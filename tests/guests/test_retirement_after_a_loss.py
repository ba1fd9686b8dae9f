"""Scans that have ended leave the plan, although the nodes that a loss has left cannot hold them all."""

import signal

import numpy as np
from testbed import Call, Reader, eventually, require

import retune

FRAME = 4096
DATA = np.random.default_rng(0).integers(0, 256, (12 * FRAME, 64), np.uint8)


def scan(bed, salt, kib=16384):
    path = bed.folder / "scan.toml"
    path.write_text(
        f'frame = {FRAME}\n[inputs]\nx = "u8[lane=64]"\n[stages.y]\nfrom = "x"\nkind = "scramble"\npop = [{FRAME}]\n'
        f'push = [1]\nsalt = {salt}\nwrites = ["u8[lane=64]"]\nindependent = ["lane"]\n'
        f'state = "u8[lane=64, k={16 * kib}]"\n[outputs]\nout = "y"\n'
    )
    return retune.Program.load(path)


def test_the_next_scan_starts_after_the_loss_of_a_node(bed):
    cluster = bed.start(3, memory="128MiB", disk="1GiB")
    cluster.submit(scan(bed, 0))
    for index in 1, 2:
        cluster.replace(scan(bed, index), f"s{index}", at=index * 2 * FRAME)
    last = [Reader(cluster, name) for name in ("out", "s1.out", "s2.out")][-1]
    bed.signal(["n0"], signal.SIGKILL)
    require(eventually(lambda: "no plan fits" in bed.run("why").stdout, 30), "no plan to fit")
    for _ in range(3):
        cluster.feed("x", DATA)
    assert eventually(lambda: "is left out" in bed.run("why").stdout, 100), bed.waiting_for()
    assert eventually(lambda: last.tokens == 32, 60)
    replace = Call(cluster.replace, scan(bed, 3, kib=1), "tiny")
    assert replace.ends_within(60) and not replace.error, replace.error
    cluster.feed("x", DATA, close=True)
    assert len(cluster.read("tiny.out").all()) == max(0, 48 - replace.value.start // FRAME)
