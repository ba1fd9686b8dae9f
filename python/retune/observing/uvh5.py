"""Writes visibilities as UVH5, version 1.2, the format that pyuvdata defines."""

from __future__ import annotations

import math
from functools import lru_cache
from pathlib import Path
from typing import Any

import numpy as np
from astropy import units
from astropy.coordinates import EarthLocation
from astropy.time import Time

from retune.observing import hdf5
from retune.observing.clipping import clipped_in_sums, powers_of_feeds
from retune.observing.instrument import CORRELATOR, Instrument
from retune.observing.schedule import Scan
from retune.tokens import Array

_PRODUCTS = {"rr": -1, "ll": -2, "rl": -3, "lr": -4, "xx": -5, "yy": -6, "xy": -7, "yx": -8}
"""AIPS's numbers."""


def write_uvh5(
    path: Path,
    scan: Scan,
    instrument: Instrument,
    middles: list[int],
    visibilities: Array,
    counts: Array,
    gains: list[Path],
    levels: Array | None = None,
) -> None:
    """For each integration it takes the position of its middle, the correlator's sums, and a file of gains to apply.

    `levels` are that output's tokens, as far as there are any.
    """
    telescope = instrument.telescope
    products = [it for it in _PRODUCTS if it[0] in telescope.polarisations]
    first, second = np.triu_indices(len(telescope.antennas))
    # The feeds that each product of each baseline joins, as [baselines, products].
    left, right = (
        np.add.outer(2 * antennas, [telescope.polarisations.index(it[side]) for it in products])
        for side, antennas in enumerate((first, second))
    )
    # The correlator has v[a]·conj(v[b]) for b ≤ a. UVH5 has conj(v[1])·v[2], and a lower sideband conjugates both.
    high, low = np.maximum(left, right), np.minimum(left, right)
    index, is_swapped = high * (high + 1) // 2 + low, left > right
    rising = np.argsort(instrument.frequencies)
    spectra = instrument.steps[CORRELATOR[0]] / instrument.spectrum
    is_used = ~np.isin(left // 2, scan.without) & ~np.isin(right // 2, scan.without)

    @lru_cache(maxsize=1)
    def factors(file: Path) -> Array:
        feeds = np.load(file).reshape(-1, instrument.channels).T
        return np.asarray(feeds[:, left].conj() * feeds[:, right])

    shape = (len(middles) * len(first), instrument.channels, len(products))
    with hdf5.creating(path, math.prod(shape) * np.dtype(np.complex64).itemsize) as (file, check):
        _fill(file.create_group("Header"), _header(scan, instrument, middles, products))
        data = file.create_dataset("Data/visdata", shape, np.complex64)
        flags = file.create_dataset("Data/flags", shape, bool, compression="lzf")
        weights = file.create_dataset("Data/nsamples", shape, np.float32, compression="lzf")
        for number, (sums, pairs, table) in enumerate(zip(visibilities, counts, gains, strict=False)):
            # A feed that gives nothing but zeros has measured nothing, whatever its flags say.
            is_live = np.asarray(powers_of_feeds(sums).any(axis=1))
            count = pairs[0, index, 0] * (is_live[left] & is_live[right])
            values = sums[:, index].astype(np.float32).view(np.complex64)[..., 0] * (count > 0)
            values = np.where(is_swapped, values.conj(), values) * factors(table) / count.clip(min=1)
            values = np.where(
                left == right, values.real, values.conj() if telescope.sideband == "lower" else values
            )
            weight = (factors(table) != 0) * is_used * (count / float(spectra))
            clipped = clipped_in_sums(visibilities, counts, levels, number).T
            is_flagged = (weight == 0) | clipped[:, left] | clipped[:, right]
            rows = slice(number * len(first), (number + 1) * len(first))
            for dataset, array in (data, values), (flags, is_flagged), (weights, weight):
                dataset[rows] = array[rising].swapaxes(0, 1).astype(dataset.dtype)
            check()


def _header(scan: Scan, instrument: Instrument, middles: list[int], products: list[str]) -> dict[str, Any]:
    telescope, (ra, dec) = instrument.telescope, scan.beams[0]
    antennas, (first, second) = len(telescope.antennas), np.triu_indices(len(telescope.antennas))
    middle = telescope.places.mean(axis=0)
    site = EarthLocation.from_geocentric(*middle, unit=units.m)
    times = Time([instrument.time(it) for it in middles], scale="utc")
    view = instrument.tracker(ra, dec).view([instrument.sample(it) for it in middles])
    sidereal = times.sidereal_time("apparent", site.lon).rad
    seconds = float(instrument.steps[CORRELATOR[0]]) / telescope.sample_rate
    width = telescope.sample_rate / instrument.spectrum

    def for_each_row(values: Any) -> Array:
        return np.repeat(np.broadcast_to(values, len(middles)), len(first))

    source = {
        "cat_name": scan.source,
        "cat_type": "sidereal",
        "cat_lon": np.radians(ra),
        "cat_lat": np.radians(dec),
        "cat_frame": "icrs",
        "cat_epoch": 2000.0,
        "info_source": "schedule",
    }
    return {
        "version": "1.2",
        "history": f"Scan {scan.name}, by retune observe. The gains of the beams have been applied.",
        "telescope_name": telescope.name,
        "instrument": "retune",
        "telescope_frame": "itrs",
        "latitude": site.lat.deg,
        "longitude": site.lon.deg,
        "altitude": site.height.to_value(units.m),
        "Nants_data": antennas,
        "Nants_telescope": antennas,
        "antenna_names": np.array([name.encode() for name in telescope.antennas]),
        "antenna_numbers": np.arange(antennas),
        "antenna_positions": telescope.places - middle,
        "Nbls": len(first),
        "Ntimes": len(middles),
        "Nblts": len(middles) * len(first),
        "ant_1_array": np.tile(first, len(middles)),
        "ant_2_array": np.tile(second, len(middles)),
        "uvw_array": (view.uvw[:, second] - view.uvw[:, first]).reshape(-1, 3),
        "time_array": for_each_row(times.jd),
        "lst_array": for_each_row(sidereal),
        "integration_time": for_each_row(seconds),
        "Nspws": 1,
        "spw_array": [0],
        "Nfreqs": instrument.channels,
        "freq_array": np.sort(instrument.frequencies),
        "channel_width": np.full(instrument.channels, width),
        "flex_spw_id_array": np.zeros(instrument.channels, int),
        "Npols": len(products),
        "polarization_array": [_PRODUCTS[it] for it in products],
        "vis_units": "uncalib",
        "Nphase": 1,
        "phase_center_catalog": {"0": source},
        "phase_center_id_array": for_each_row(0),
        "phase_center_app_ra": for_each_row((sidereal - view.hour_angle) % (2 * np.pi)),
        "phase_center_app_dec": for_each_row(view.declination),
        "phase_center_frame_pa": for_each_row(view.north),
    }


def _fill(group: Any, values: dict[str, Any]) -> None:
    for key, value in values.items():
        if isinstance(value, dict):
            _fill(group.create_group(key), value)
        else:
            group[key] = np.bytes_(value.encode()) if isinstance(value, str) else value
