"""A guest with a table and initial tokens starts exactly where the stream ends. Its reader must come to an end.

The simulator finds the same with `retune sim --amend --seeds 503020`.
"""


from allowances import load
from testbed import Call, Reader, noise, require

FRAME = 1024


def gain(bed, read):
    return load(bed, f'frame = {FRAME}\n[inputs]\nx = "f32[lane=4]"\n[stages.gain]\nfrom = [{read}]\n[outputs]\nout = "gain"\n')


def check(bed, fixed_tables):
    bed.start(2)
    bed.cluster.submit(gain(bed, '"x"'), fixed_tables=fixed_tables)
    bed.cluster.feed("x", noise(8 * FRAME, 4), close=True)
    bed.cluster.read("out").all()
    guest = bed.cluster.add(gain(bed, '{ stream = "x", delay = 2 }'), "guest", at=8 * FRAME)
    require(guest.start == 8 * FRAME, "the guest to start at the end")
    reader = Reader(bed.cluster, "guest.out")
    assert reader.call.ends_within(20), f"the reader has {reader.tokens} tokens after 20 s; waiting for {bed.waiting_for()}"
    reader.call.result()


def test_the_reader_of_a_guest_that_starts_at_the_end_finishes(bed):
    check(bed, fixed_tables=False)


def test_control_it_finishes_if_tables_are_fixed(bed):
    check(bed, fixed_tables=True)


def end_where_a_guest_starts(bed):
    """Two sources share the input."""
    cluster = bed.start(2)
    cluster.submit(gain(bed, '"x"'))
    cluster.add(gain(bed, '{ stream = "x", delay = 2 }'), "guest", at=FRAME)
    for lanes in [range(0, 2), range(2, 4)]:
        source = cluster.source("x", lanes)
        source.send(noise(FRAME, 2))
        source.close()
    return cluster


def test_the_reader_of_a_slice_of_it_finishes(bed):
    cluster = end_where_a_guest_starts(bed)
    reader = Call(lambda: cluster.read("guest.out", lane=range(0, 2)).all())
    assert reader.ends_within(30) and reader.result().shape == (2, 2)


def test_a_follower_of_the_tables_finishes(bed):
    end_where_a_guest_starts(bed)
    follower = Call(lambda: bed.run("tables", "--save", bed.folder / "history", "--follow"))
    assert follower.ends_within(30) and follower.result().returncode == 0
