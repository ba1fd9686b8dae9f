"""A program with a long delay runs on one host, and a node joins that is too small for the delayed input."""

from durability_kit import join, start
from testbed import Call, Reader, noise

import retune

FRAME, LANES = 4096, 16
PROGRAM = f"""frame = {FRAME}
[inputs]
x = "f32[lane={LANES}]"
[stages.y]
kind = "add"
from = ["x", {{ stream = "x", delay = 300000 }}]
[outputs]
out = "y"
"""


def join_halfway(bed, host):
    """Returns a reader, and how many tokens it is to get."""
    cluster, tokens = start(bed, ["a"] * 3, disk="64MiB"), noise(300 * FRAME, LANES)
    (bed.folder / "delay.toml").write_text(PROGRAM)
    program = retune.Program.load(bed.folder / "delay.toml")
    cluster.submit(program, tune=False)
    source = cluster.source("x")
    source.send(tokens[: 150 * FRAME])
    source.flush()
    join(bed, "small", host, disk="16MiB", state="drained")
    Call(lambda: (source.send(tokens[150 * FRAME :]), source.close()))
    return Reader(cluster, expected=program.reference(x=tokens)["out"]), len(tokens)
