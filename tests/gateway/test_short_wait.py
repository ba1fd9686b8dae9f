"""No packet that is stamped over `--wait` ahead of its arrival is flagged as real (P102), however short that is.

The margins are tens of milliseconds, so this needs a quiet machine.
"""

import pytest
from edge_tools import ANTENNAS, CHANNELS, HEAP, Digitisers, Gateway, chain, stop_and_audit
from testbed import eventually, require

HEAP_MILLISECONDS = 20
RATE = HEAP * 1000 // HEAP_MILLISECONDS


def go_on(array, seconds):
    end = array.sent + seconds * RATE
    require(eventually(lambda: array.sent > end, 60), "the digitisers to go on")


@pytest.mark.timed
@pytest.mark.parametrize("milliseconds", [pytest.param(160, id="control"), 80])
def test_a_clock_that_is_ahead_by_more_than_a_short_wait_is_not_believed(bed, milliseconds):
    bed.start(3).submit(chain(bed, live=True, rate=RATE), fixed_tables=True)
    gateway = Gateway(bed, "gateway", "--wait", 0.02, origin=0)
    array = Digitisers(bed, dict.fromkeys(range(ANTENNAS), [gateway]), RATE)
    array.start()
    go_on(array, 2)
    array.errors[0] = milliseconds // HEAP_MILLISECONDS * HEAP
    go_on(array, 2)
    array.reroute(dict.fromkeys(range(1, ANTENNAS), [gateway]))
    go_on(array, 1)
    array.reroute({})

    # The audit takes the wrong timestamps as right, so that it judges all but what the last assertion does.
    flags = stop_and_audit(bed, [it._replace(is_right=True) for it in array.heaps], gateway)

    wrong = [it.position for it in array.heaps if not it.is_right]
    require(wrong and wrong[-1] + HEAP <= len(flags) * CHANNELS, "the stream to pass the wrong timestamps")
    flags = flags[wrong[0] // CHANNELS : (wrong[-1] + HEAP) // CHANNELS]
    assert flags[:, 1:].mean() > 0.9
    believed = int(flags[:, 0].sum()) * CHANNELS
    assert not believed, f"{believed} samples of the wrong clock are flagged as real, of {len(wrong) * HEAP}"
