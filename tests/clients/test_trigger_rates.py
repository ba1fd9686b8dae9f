"""The trigger keeps the rates of misses and false alarms that docs/bursts.md promises.

The search was never tuned on this seed. `checks/bursts/rates.py` runs any others.
"""

from collections import Counter

import pytest
from burst_kit import Trigger
from burst_skies import KINDS, Array, seeded_sky, tally

SEED = 271_828


@pytest.mark.parametrize("beams", [1, 3])
def test_few_bursts_are_missed_and_few_candidates_are_false(bed, beams):
    cluster, array, total = bed.start(2, memory="1GiB", disk="1GiB"), Array(beams), Counter()
    for kind in KINDS:
        sky = seeded_sky(array, kind, SEED, events=8)
        cluster.submit(array.search())
        cluster.feed("powers", sky.powers, close=True)
        total += (counts := tally(sky, Trigger(bed).finish()))
        cluster.stop()
        assert kind != "only noise" or not counts["false"]
    assert total["bursts"] > 200
    assert total["missed"] <= 0.03 * total["bursts"], total
    assert total["false"] <= total["spectra"] / 100_000, total
