"""A Python consumer loses and repeats nothing, wherever a signal's handler raises."""

import random
import signal
import threading

import numpy as np
import pytest

from testbed import Call, require

TOKENS = np.arange(64 * 1000, dtype=np.float32)[:, None]


@pytest.mark.parametrize("way", ["loop", "all"])
def test_a_storm_of_interruptions_costs_a_consumer_nothing(bed, way):
    cluster = bed.start(2)
    cluster.submit(bed.copying(frame=64, lanes=1), fixed_tables=True)
    consumer, arrays, interruptions, is_done = cluster.read("out"), [], 0, threading.Event()

    def feed():
        with cluster.source("x") as source:
            for frame in np.split(TOKENS, 1000):
                source.send(frame)
                source.flush()
            source.close()

    def interrupt(_, frame):
        # Only within the consumer: this test's own code is not proof against it.
        while frame and not frame.f_code.co_filename.endswith("retune/streams.py"):
            frame = frame.f_back
        if frame:
            raise KeyboardInterrupt

    def storm():
        while not is_done.wait(random.expovariate(1000)):
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

    signal.signal(signal.SIGUSR1, interrupt)
    Call(storm)
    Call(feed)
    while not is_done.is_set():
        try:
            arrays.extend(consumer if way == "loop" else [consumer.all()])
            is_done.set()
        except KeyboardInterrupt:
            interruptions += 1
            if interruptions >= 200:
                signal.signal(signal.SIGUSR1, signal.SIG_IGN)

    require(interruptions >= 5, "interruptions")
    assert np.array_equal(np.concatenate(arrays), TOKENS) and not consumer.missed
