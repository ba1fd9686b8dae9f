"""A pause may cost time, but no acknowledged data. So it must not turn a plain `stop` into `stop --discard-unread`."""

import signal
import time

import pytest

from testbed import Call, Reader, noise, require


def stop_while_the_holders_sleep(bed, *, is_read):
    """The stream has ended, all of it is acknowledged, and none of it has been delivered."""
    cluster = bed.start(4)
    cluster.submit(bed.copying(frame=1024, lanes=4), fixed_tables=True)
    cluster.feed("x", noise(1024, 4), close=True)
    bed.signal(bed.holders(), signal.SIGSTOP)
    if is_read:
        reader = Reader(cluster)
        time.sleep(1)
        require(reader.tokens == 0 and not reader.call.ends_within(0), "the reader to wait")
    stop = Call(cluster.stop)
    require(stop.ends_within(20), "`stop` to return")
    assert stop.refused, "a plain `stop` discarded acknowledged input, for whose output a reader was waiting"


def test_stop_spares_an_ended_stream_whose_reader_is_waiting(bed):
    stop_while_the_holders_sleep(bed, is_read=True)


def test_control_stop_spares_an_ended_stream_that_has_no_reader(bed):
    stop_while_the_holders_sleep(bed, is_read=False)
