"""With fixed tables, output goes on with no controller (P41). So should a trigger's candidates (P232)."""

import numpy as np
import pytest
from burst_kit import BLOCK, SIZES, Trigger, brief, burst, search
from durability_kit import kill, restart
from testbed import Call, eventually, require

import retune


@pytest.mark.open_bug("C109", shows="no candidate came with no controller")
def test_a_trigger_that_dumps_prints_candidates_with_no_controller(bed):
    """The control is a trigger beside it that does not dump."""
    cluster, bursts = bed.start(3), [burst(at, 100, 1.8) for at in (700, 2200)]
    cluster.submit(search(), keep=600, fixed_tables=True, subscriptions=["plain", "dumping"])
    samples = retune.Sky(SIZES["antennas"], 1, bursts).samples(12 * BLOCK)
    plain = Trigger(bed, "--subscription", "plain")
    dumping = Trigger(bed, "--subscription", "dumping", "--dump", "dumps")
    source = cluster.source("antennas")
    source.send(samples[: 6 * BLOCK])
    source.flush()
    require(eventually(lambda: plain.printed() and dumping.printed(), 90), "the first candidates")

    kill(bed, "controller")
    sending = Call(source.send, samples[6 * BLOCK :])
    require(eventually(lambda: len(plain.printed()) == 2, 90), "the control's second candidate")
    has_come = eventually(lambda: len(dumping.printed()) >= 2, 3)

    restart(bed, "controller")
    require(sending.ends_within(90), "all input to be sent")
    sending.result()
    source.close()
    printed = dumping.finish()
    assert brief(printed) == brief(plain.finish())
    for candidate in printed:
        saved = np.concatenate([np.load(bed.folder / it) for it in candidate["files"]], axis=1)
        assert np.array_equal(saved, samples[slice(*candidate["samples"].values())])
    assert has_come, "no candidate came with no controller"
