"""A Python source that is kept after its `with` block is a source like any other."""

from durability_kit import kill, restart, start
from testbed import Call, Reader, noise

FRAME, LANES = 1024, 4
REAL = noise(8 * FRAME, LANES)


def test_a_source_needs_no_controller_to_go_on_after_its_with_block(bed):
    cluster = start(bed, 3)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    reader = Reader(cluster, expected=REAL)
    with cluster.source("x") as source:
        source.send(REAL[:100])
        source.flush()
    kill(bed, "controller")
    source.send(REAL[100:])
    flushing = Call(source.flush)
    assert flushing.ends_within(20)
    flushing.result()
    restart(bed, "controller")
    bed.assert_gets(reader, len(REAL), 20)


def test_a_source_that_rests_inside_a_frame_after_its_with_block_is_filled(bed):
    cluster = start(bed, 3)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), fill_after=1)
    quitter, stayer = (cluster.source("x", lane=it) for it in (range(2), range(2, 4)))
    with quitter:
        quitter.send(REAL[:100, :2])
        quitter.flush()
    reader = Reader(cluster)
    bed.keep_feeding(REAL[:FRAME, 2:], 10, source=stayer)
    bed.assert_gets(reader, 5 * FRAME, 30)
