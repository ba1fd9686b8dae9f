"""What state has made between two readers is spilled for want of memory. No answer depends on that."""

import numpy as np
import pytest

import retune
from durability_kit import is_all_clear, kill, restart, start
from testbed import HANG_SECONDS, Call, NotStaged, eventually

FRAME = 1 << 17
PROGRAM = f"""frame = {FRAME}
[inputs]
x = "f32[lane=1]"
[stages.accumulate]
from = "x"
[outputs]
out = "accumulate"
"""
GAP = 64
"""The output of so many frames is twice what may be pinned."""
TRIES = 16
PAGE = 4096


@pytest.fixture(autouse=True)
def three_nodes(bed):
    start(bed, 3, memory="96MiB", disk="1GiB")
    yield
    assert not bed.crashed()


class Stepper:
    """Reads only when it is told to, and checks every bit."""

    def __init__(self, cluster, subscription, expected):
        self._arrays, self._expected = iter(cluster.read("out", subscription=subscription)), expected
        self.tokens = 0

    def read_to(self, tokens):
        def read():
            while self.tokens < tokens:
                array = next(self._arrays)
                start = 4 * self.tokens
                is_exact = array.tobytes() == self._expected[start : start + array.nbytes]
                assert is_exact, f"the output from token {self.tokens} on is wrong"
                self.tokens += len(array)

        call = Call(read)
        assert call.ends_within(HANG_SECONDS), f"it hangs at token {self.tokens}"
        call.result()


class Run:
    """A running sum with two readers."""

    def __init__(self, bed, seed=0):
        self.bed, path = bed, bed.folder / "sum.toml"
        path.write_text(PROGRAM)
        bed.cluster.submit(retune.Program.load(path), subscriptions=["ahead", "behind"], tune=False)
        self.chance, self.total, self.sums = np.random.default_rng(seed), np.float32(0), bytearray()
        self.source = bed.cluster.source("x")
        self.ahead, self.behind = (Stepper(bed.cluster, name, self.sums) for name in ["ahead", "behind"])

    def advance(self, frames):
        for _ in range(frames):
            x = self.chance.standard_normal((FRAME, 1), np.float32)
            sums = np.cumsum(np.append(self.total, x), dtype=np.float32)[1:]
            self.total = sums[-1]
            self.sums += sums.tobytes()
            self.source.send(x)
            self.ahead.read_to(self.ahead.tokens + FRAME)

    def spilled(self):
        """A node whose disk has output that only the second reader needs, and where that lies."""
        tokens = range(self.behind.tokens, self.ahead.tokens, FRAME)
        starts = {bytes(self.sums[4 * token : 4 * token + 64]) for token in tokens}
        for name in self.bed.names:
            data = blocks(self.bed, name).read_bytes()
            if offsets := [at for at in range(0, len(data), PAGE) if data[at : at + 64] in starts]:
                return name, offsets
        return None

    def spill(self):
        self.advance(1)
        # What is kept for the second reader depends on reports and rates, so one try may not be enough.
        for _ in range(TRIES):
            self.behind.read_to(self.ahead.tokens)
            self.advance(GAP)
            if eventually(self.spilled, 3) and (found := self.spilled()):
                return found
        raise NotStaged("expected a node to spill")

    def catch_up(self):
        self.advance(8)
        self.behind.read_to(self.ahead.tokens)


def blocks(bed, name):
    return bed._data / name / "blocks"


def test_spilled_output_is_exact_and_is_no_single_copy(bed):
    run = Run(bed)
    run.spill()
    assert eventually(lambda: is_all_clear(bed), HANG_SECONDS)
    run.catch_up()


def test_spilled_output_that_has_rotted_is_made_again(bed):
    run = Run(bed)
    name, offsets = run.spill()
    with open(blocks(bed, name), "r+b") as file:
        for offset in offsets:
            file.seek(offset + 100)
            file.write(b"rotten")
    run.catch_up()


def test_a_node_is_killed_while_a_reader_is_in_what_it_has_spilled(bed):
    run = Run(bed)
    name, _ = run.spill()
    run.behind.read_to(run.behind.tokens + GAP // 4 * FRAME)
    kill(bed, name)
    restart(bed, name)
    run.catch_up()


def test_the_next_run_gets_nothing_that_this_one_has_spilled(bed):
    Run(bed).spill()
    bed.cluster.stop(discard_unread=True)
    run = Run(bed, seed=1)
    run.spill()
    run.catch_up()
