"""A sparse source that waits for its last mark has no zeros written beyond every source's samples."""

import time

import numpy as np
from cuttable_link import CuttableLink
from namespaces import run
from testbed import RETUNE, Reader, require

FRAME, EVERY = 4096, 512 * 4096
PROGRAM = (
    f'frame = {FRAME}\n[inputs]\nx = "u8[lane=64]"\nz = {{ token = "u8", every = {EVERY} }}\n[stages]\n'
    'p = { kind = "copy", from = "x" }\nq = { kind = "copy", from = "z" }\n[outputs]\nof_x = "p"\nof_z = "q"\n'
)


class FarLink(CuttableLink):
    seconds = 0.05

    def _pass_on(self, source, sink):
        try:
            while data := source.recv(1 << 20):
                time.sleep(self.seconds)
                sink.sendall(data)
        except OSError:
            pass
        self._end([source, sink])


def test_zeros_stop_at_the_furthest_source(bed):
    """`x` is absent while `z` gets a token. Then `x` returns, and should begin where that token lies."""
    cluster, link, beyond = bed.start(3, disk="32MiB"), FarLink(bed.port), []
    (bed.folder / "two.toml").write_text(PROGRAM)
    require(bed.run("submit", bed.folder / "two.toml").returncode == 0, "a run")
    _readers = Reader(cluster, "of_x"), Reader(cluster, "of_z")
    for count in range(1, 5):
        cluster.fill("x")
        np.save(bed.folder / "z.npy", np.full(1, count, np.uint8))
        fed = run(RETUNE, "-c", link.copy_of(bed.file), "feed", "z", "--from", bed.folder / "z.npy")
        require(fed.returncode == 0, fed.stderr)
        time.sleep(1)
        beyond.append(cluster.source("x").position - count * EVERY)
    assert max(beyond) <= 0, f"tokens of zeros beyond the furthest source: {beyond}"
