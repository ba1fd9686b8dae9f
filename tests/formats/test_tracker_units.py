"""`Tracker` gives the same tables for astropy's quantities as for plain numbers in its own units."""

import astropy.units as u
import numpy as np
import pytest
from astropy.coordinates import Angle, EarthLocation
from astropy.time import Time, TimeDelta

from retune.tracking import Tracker

LOCATIONS = EarthLocation.from_geodetic([20, 20.001, 20.002], [-30, -30.001, -29.999])
METRES = np.stack([part.to_value(u.m) for part in LOCATIONS.geocentric], axis=-1)
ARRAY = dict(antennas=METRES, ra=294.75, dec=-63.5, start="2024-01-04T10:00:00Z", cables=[0, 1e-6, 2e-6])


def tables(seconds=600, at=1000, beams=([285.0, 300.0], -60.0), **changes):
    array = Tracker(**ARRAY | dict(sample_rate=1e6, frequency=300e6) | changes)
    # The higher terms of the polynomials are too small to be compared relatively.
    return array.max_delay, array.delays(at, seconds)[:, [0, 1, 2, 7, 8]], array.weights(*beams, 16, at)


@pytest.mark.parametrize(
    "changes",
    [
        dict(antennas=(METRES * u.m).to(u.cm)),
        dict(antennas=LOCATIONS),
        dict(antennas=list(LOCATIONS)),
        dict(ra=Angle("19h39m"), dec=(-63.5 * u.deg).to(u.rad)),
        dict(ra="19h39m", dec="-63:30:00"),
        dict(start=Time("2024-01-04T10:00:00").tai),
        dict(start="2024-01-04T12:00:00+02:00"),
        dict(start="2024-01-04-10:00:00"),
        dict(start="2024:004:10:00"),
        dict(start=np.datetime64("2024-01-04T10:00:00")),
        dict(start=Time("2024-01-04T10:00:00").datetime),
        dict(sample_rate=1 * u.MHz, frequency=0.3 * u.GHz),
        dict(cables=[0, 1000 * u.ns, 2 * u.us]),
        dict(seconds=10 * u.min),
        dict(seconds=TimeDelta(10 * u.min)),
        dict(seconds=np.timedelta64(10, "m")),
        dict(cables=np.array([0, 1, 2], "timedelta64[us]")),
        dict(at=1 * u.ms * u.MHz),
        dict(beams=(Angle(["19h", "20h"]), -np.pi / 3 * u.rad)),
        dict(beams=([Angle("19h"), 300 * u.deg], -60)),
    ],
    ids=",".join,
)
def test_units_are_converted(changes):
    for found, wanted in zip(tables(**changes), tables(), strict=True):
        np.testing.assert_allclose(found, wanted, rtol=1e-6)


@pytest.mark.parametrize(
    "changes",
    [
        dict(cables=3 * u.m),
        dict(at=2 * u.s),
        dict(at=np.timedelta64(2, "s")),
        dict(ra="19:39:00"),
        dict(ra="+19:39:00"),
    ],
    ids=",".join,
)
def test_what_cannot_be_converted_is_refused(changes):
    with pytest.raises(ValueError, match=r"not convertible|hours or degrees"):
        tables(**changes)
