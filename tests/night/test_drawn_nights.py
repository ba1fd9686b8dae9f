"""The files of a drawn night agree with its sky. `NIGHT_SEEDS=1000..1200` tries others."""

import os

import pytest
from drawn_night import DrawnNight

SEEDS = range(*map(int, os.environ.get("NIGHT_SEEDS", "0..4").split("..")))


@pytest.mark.parametrize("seed", SEEDS)
def test_a_drawn_night_agrees_with_its_sky(bed, seed, record_property):
    record_property("met", dict(met := DrawnNight(seed).observe(bed)))
    assert met["judged"]
