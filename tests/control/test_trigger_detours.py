"""A trigger that has lost only its way to the leader. It still reaches every node, and they reach the leader."""

import time

import numpy as np
import pytest
from burst_kit import Trigger, burst, search
from cuttable_link import CuttableLink
from testbed import Call, eventually, require

import retune


@pytest.mark.parametrize("case", ["plain", "dump_fixed"])
def test_the_stream_goes_on(bed, case):
    cluster, link, direct = bed.start(3, disk="160MiB"), CuttableLink(bed.port), bed.file
    cluster.submit(search(), keep=2, fixed_tables="fixed" in case)
    bursts = [burst(t, 100, 3) for t in range(700, 14000, 1000)]
    x = retune.Sky(8, bursts=bursts).samples(15000 * 1024)
    bed.file = link.copy_of(direct)
    trigger = Trigger(bed, *([] if "dump" not in case else ["--dump=d", "--slices=1"]))
    bed.file, source = direct, cluster.source("antennas")

    def feed():
        for n, part in enumerate(np.array_split(x, 150) * 2):
            if n == 17:
                require(eventually(trigger.printed, 20), "a first candidate")
                time.sleep(1), link.cut()
            source.send(part), time.sleep(0.1)
        source.flush()

    feeding = Call(feed)
    is_fed = feeding.ends_within(80)
    feeding.result()
    assert is_fed, (
        f"input stands at {source.acknowledged}; {len(trigger.printed())} candidates; {bed.waiting_for()}"
    )
    assert eventually(lambda: len(trigger.printed()) >= len(bursts), 20)
