"""Delays and beam weights that follow the sky, for `programs/tracking.toml`.

This module needs astropy, and never uses the network: the Earth's orientation comes from the package
astropy-iers-data, so keep that up to date. A time that its table does not cover raises `ValueError`.
"""

from __future__ import annotations

import math
import re
from typing import Any, NamedTuple

import numpy as np
from astropy import units
from astropy.coordinates import AltAz, Angle, EarthLocation, SkyCoord
from astropy.time import Time, TimeDelta
from astropy.utils import iers
from numpy.typing import ArrayLike, NDArray

from retune import _native
from retune.band import Band

SPEED_OF_LIGHT = 299_792_458.0
DEGREE = 5
"""Of the polynomials in the table `delays`."""
MAX_PHASE_ERROR = 0.005
"""In turns. A polynomial that is this far off costs a thousandth of a beam's power."""
MODULUS = 88.0
"""The two parts of such a weight always have a sum that fits a byte, which the fastest kernels need."""


class View(NamedTuple):
    """The first axis of each is that of the positions. Angles are in radians, and as seen from the array."""

    uvw: NDArray[np.float64]
    """Each antenna's metres from the middle: to the east and north of ICRS, and towards the phase centre."""
    hour_angle: NDArray[np.float64]
    declination: NDArray[np.float64]
    north: NDArray[np.float64]
    """The position angle of the north of ICRS."""


class Tracker:
    """An array that follows one point of the sky, its phase centre.

    Delays are geometric, against the middle of the array. They leave out the atmosphere.

    A plain number is in the unit that is given below. An astropy quantity is converted, or refused if it cannot be.

    Args:
        antennas: Their places, as an `EarthLocation` or as ITRF coordinates in metres, [antennas, 3].
        ra: Of the phase centre, in ICRS degrees.
        dec: Likewise.
        start: When sample 0 was taken, such as "2027-01-04T10:00:00Z", in any form that a program's `start` takes.
        sample_rate: Tokens of the input in a second.
        frequency: In the middle of the band, in hertz. The band is an upper sideband.
        band: The input's declared band, in place of `frequency`.
        samples_per_token: How many tokens an `unpack` makes of each of the input's.
        samples: "complex"; "real"; or "i4", which has two real samples in each token.
        cables: For each antenna, the seconds by which its signal is delayed on its way to being sampled.
    """

    def __init__(
        self,
        antennas: Any,
        ra: float,
        dec: float,
        *,
        start: str | Time,
        sample_rate: float,
        frequency: float | None = None,
        band: Band | None = None,
        samples_per_token: int = 1,
        samples: str = "complex",
        cables: ArrayLike = 0.0,
    ) -> None:
        places = _in_unit(antennas, units.m)
        if places.ndim != 2 or places.shape[1] != 3 or np.linalg.norm(places, axis=1).min() < 6e6:
            raise ValueError("antennas must be [antennas, 3], in metres from the centre of the Earth")
        if samples not in ("complex", "real", "i4"):
            raise ValueError(f'samples must be "complex", "real" or "i4", not {samples!r}')
        middle = places.mean(axis=0)
        self._site = EarthLocation.from_geocentric(*middle, unit=units.m)
        self._baselines = (places - middle) @ _north_east_up(self._site).T
        start = start if isinstance(start, Time) else _native.utc_text(str(start))
        self._centre, self._start = _in_degrees(ra, dec), Time(start, scale="utc")
        self._cables = _in_unit(cables, units.s)
        self._samples_per_token = samples_per_token
        self._sample_rate = float(_in_unit(sample_rate, units.Hz)) * samples_per_token
        width = self._sample_rate / 2 if samples == "real" else self._sample_rate
        if (frequency is None) == (band is None):
            raise ValueError("give either `frequency` or `band`")
        self._band = band = band or Band(float(_in_unit(frequency, units.Hz)), width)
        if band.order is None and not math.isclose(band.width, width, rel_tol=1e-6):
            raise ValueError(
                f"the band is {band.width:g} Hz wide, but `sample_rate`, `samples` and `samples_per_token` give {width:g}"
            )
        if band.sideband not in ("upper", "lower"):
            raise ValueError(f'the sideband must be "upper" or "lower", not {band.sideband!r}')
        self._sign = 1 if band.sideband == "upper" else -1
        # The frequency of the sky that became zero before sampling. A lower sideband comes from its negative.
        self._oscillator = self._sign * band.middle - (0 if samples == "complex" else band.width / 2)

    @property
    def max_delay(self) -> int:
        """A value for the program's `max_delay` that will do for the whole sky."""
        seconds = np.linalg.norm(self._baselines, axis=1) / SPEED_OF_LIGHT + np.abs(self._cables)
        return max(1, math.ceil(seconds.max() * self._sample_rate))

    def delays(self, at: int = 0, seconds: float = 3600.0) -> NDArray[np.float64]:
        """The table `delays`, float64 [antennas, 13], good for so many seconds from position `at`."""
        if self._band.order is not None:
            raise ValueError("an input that is already channelised has no table of delays; use `gains`")
        position, seconds = self._sample(at), float(_in_unit(seconds, units.s))
        half = seconds * self._sample_rate / 2
        nodes = np.polynomial.chebyshev.chebpts2(4 * DEGREE + 1)
        lags = self._lags(*self._centre, position + half * (1 + nodes)) + self._cables
        fit = np.polynomial.polynomial.polyfit(nodes, lags, DEGREE)
        error = np.abs(np.polynomial.polynomial.polyval(nodes, fit) - lags.T).max()
        if error * (self._band.middle + self._band.width / 2) > MAX_PHASE_ERROR:
            raise ValueError(f"no polynomial follows the sky for {seconds:g} s; make several shorter tables")
        terms = fit.T / half ** np.arange(DEGREE + 1)
        epoch = np.full((len(terms), 1), position + half)
        return np.hstack([epoch, terms * self._sample_rate, terms * self._oscillator])

    def weights(self, ra: ArrayLike, dec: ArrayLike, channels: int, at: int = 0) -> NDArray[np.int8]:
        """The table `weights`, int8 [channels, beams, antennas, 2], for a beam at each RA and Dec.

        A beam at the phase centre stays there. Any other is exact at position `at`, and drifts from then on.
        """
        position = np.array([self._sample(at)])
        ras, decs = np.broadcast_arrays(*np.atleast_1d(*_in_degrees(ra, dec)))
        lags = self._lags(ras, decs, position) - self._lags(*self._centre, position)
        weights = np.empty((channels, *lags.shape, 2), np.int8)
        for channel, frequency in enumerate(self._sign * self._band.frequencies(channels)):
            angles = 2 * np.pi * frequency * lags
            weights[channel] = np.rint(MODULUS * np.stack([np.cos(angles), np.sin(angles)], axis=-1))
        return weights

    def gains(self, channels: int, at: int = 0) -> NDArray[np.complex64]:
        """Phases for the table `gains`, complex64 [antennas, channels], that take the place of `delays`.

        They are for an input that is already channelised, and point it at the phase centre at position `at`.
        """
        lags = self._lags(*self._centre, np.array([self._sample(at)]))[0] + self._cables
        turns = np.outer(lags, self._sign * self._band.frequencies(channels))
        return np.asarray(np.exp(2j * np.pi * turns), np.complex64)

    def elevations(self, ra: ArrayLike, dec: ArrayLike, positions: ArrayLike) -> NDArray[np.float64]:
        """The degrees above the horizon of each RA and Dec at each position, [directions, positions]."""
        ras, decs = (np.atleast_1d(it)[:, None] for it in _in_degrees(ra, dec))
        up = self._directions(ras, decs, np.asarray(positions) * self._samples_per_token)[2]
        return np.asarray(np.degrees(np.arcsin(up)))

    def view(self, positions: ArrayLike) -> View:
        """How the array lies against the phase centre at each position."""
        samples, centre = np.asarray(positions) * self._samples_per_token, SkyCoord(*self._centre, unit="deg")
        beside = [centre.directional_offset_by(angle * units.deg, 0.1 * units.deg) for angle in (0, 180)]
        w, above, below = (self._directions(it.ra.deg, it.dec.deg, samples).T for it in (centre, *beside))
        # North, east and up are left-handed.
        u = np.cross(w, above - below)
        u /= np.linalg.norm(u, axis=1, keepdims=True)
        v, latitude = np.cross(u, w), self._site.lat.rad
        pole = np.array([np.cos(latitude), 0, np.sin(latitude)])
        meridian = np.array([-np.sin(latitude), 0, np.cos(latitude)])
        return View(
            uvw=self._baselines @ np.stack([u, v, w], axis=-1),
            hour_angle=np.arctan2(-w[:, 1], w @ meridian),
            declination=np.arcsin(w @ pole),
            north=np.arctan2(-u @ pole, v @ pole),
        )

    def _sample(self, position: int) -> float:
        return float(_in_unit(position, units.one)) * self._samples_per_token

    def _lags(self, ra: ArrayLike, dec: ArrayLike, positions: NDArray[np.float64]) -> NDArray[np.float64]:
        """The seconds by which a wave reaches each antenna after the middle, [directions or positions, antennas]."""
        return np.asarray(-(self._baselines @ self._directions(ra, dec, positions)).T / SPEED_OF_LIGHT)

    def _directions(self, ra: ArrayLike, dec: ArrayLike, positions: NDArray[np.float64]) -> NDArray[np.float64]:
        """Unit vectors to where the sky is seen, with north, east and up along the first axis."""
        with iers.conf.set_temp("auto_download", False), iers.conf.set_temp("auto_max_age", None):
            times = Time(self._start, scale="utc") + positions / self._sample_rate * units.s
            _check_orientation_is_known(times)
            seen = SkyCoord(ra, dec, unit="deg").transform_to(AltAz(obstime=times, location=self._site))
        return np.asarray(seen.cartesian.xyz.value)


def _check_orientation_is_known(times: Any) -> None:
    """Beyond its table, astropy goes on with the last values."""
    first, last = Time(iers.earth_orientation_table.get()["MJD"][[0, -1]].value, format="mjd", scale="tai")
    if np.min(times.mjd) < first.mjd:
        raise ValueError(f"the Earth's orientation is known only from {first.isot[:10]}")
    if np.max(times.mjd) >= last.mjd:
        advice = "run `pip install --upgrade astropy astropy-iers-data`"
        raise ValueError(f"the Earth's orientation is known only until {last.isot[:10]}; {advice}")


def _in_unit(values: Any, unit: Any) -> NDArray[np.float64]:
    """Converts whatever has a unit, also inside lists, where NumPy would drop it. Plain numbers stay as they are."""
    if isinstance(values, list | tuple):
        return np.array([_in_unit(value, unit) for value in values])
    if isinstance(values, EarthLocation):
        values = np.stack(values.geocentric, axis=-1)
    elif isinstance(values, TimeDelta):
        values = values.to(units.s)
    elif np.asarray(values).dtype.kind == "m":
        values = values / np.timedelta64(1, "s") * units.s
    elif unit == units.deg:
        values = Angle(values, unit)
    return np.asarray(units.Quantity(values, unit, dtype=np.float64).value)


def _in_degrees(ra: Any, dec: Any) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    for text in ra if isinstance(ra, list | tuple) else np.ravel(ra):
        if isinstance(text, str) and re.fullmatch(r"[+-]?[\d.]+([: ]+[\d.]+)+", text.strip()):
            raise ValueError(f"the RA {text} may be in hours or degrees; write it like 19h39m24s or 294d51m")
    return _in_unit(ra, units.deg), _in_unit(dec, units.deg)


def _north_east_up(site: Any) -> NDArray[np.float64]:
    """The axes of astropy's horizontal frame, as rows of ITRF coordinates."""
    (sin_lon, sin_lat), (cos_lon, cos_lat) = (f([site.lon.rad, site.lat.rad]) for f in (np.sin, np.cos))
    north = [-sin_lat * cos_lon, -sin_lat * sin_lon, cos_lat]
    return np.array([north, [-sin_lon, cos_lon, 0.0], [cos_lat * cos_lon, cos_lat * sin_lon, sin_lat]])
