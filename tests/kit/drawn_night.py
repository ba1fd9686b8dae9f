"""A night whose array, sky, outages and calibrations are drawn from a seed, and whose files are judged by that sky."""

import json
from collections import Counter
from dataclasses import dataclass, field

import numpy as np
from night_kit import (
    CHANNELS,
    FREQUENCY,
    GRID,
    PLACES,
    RATE,
    SOURCES,
    STEP,
    Observatory,
    as_samples,
    lags,
    scan,
    stokes_in,
    write_array,
    write_scans,
)
from pyuvdata import UVData

EPOCH, MEASURED, TARGET = 4, 1, 3
"""In seconds. Each epoch has a calibration of which so much is measured, and from `TARGET` on a target."""
NOISE, SPECTRA = 200, GRID // CHANNELS
WINDOW = 5
"""The stretches of flags that bear on a spectrum."""


@dataclass
class Epoch:
    receivers: np.ndarray
    blind: list[int] = field(default_factory=list)
    without: list[int] = field(default_factory=list)
    outages: list[tuple[float, float, list[int]]] = field(default_factory=list)
    """From when until when, in seconds of the epoch, and of which antennas."""
    transmitter: int | None = None
    """Its channel, during the calibration."""
    line: tuple[int, float, float] | None = None
    """During the target: its channel, its amplitude, and the share of the time for which it shines."""


class DrawnNight:
    def __init__(self, seed, epochs=3):
        self.draw = draw = np.random.default_rng(seed)
        self.count, self.met = int(draw.integers(7, 10)), Counter()
        self.places = PLACES.mean(axis=0) + draw.uniform(-400, 400, (self.count, 3))
        self.cables = draw.uniform(0, 1e-6, self.count)
        self.sideband = str(draw.choice(["upper", "lower"]))
        self.feeds = str(draw.choice(["xy", "yx", "rl", "lr"]))
        self.extension = str(draw.choice(["fil", "dada"]))
        direction = draw.uniform(0.4, 1, 3) * draw.choice([-1, 1], 3)
        self.stokes = 2 * NOISE * np.array([1, *0.6 * direction / np.linalg.norm(direction)])
        self.first = self._receivers(self.count)
        self.epochs = []
        for _ in range(epochs):
            self.epochs.append(self._epoch(self.epochs[-1] if self.epochs else Epoch(self.first)))

    def _receivers(self, count):
        return self.draw.uniform(0.7, 1.3, (count, 2)) * np.exp(2j * np.pi * self.draw.random((count, 2)))

    def _epoch(self, last):
        """A change of one antenna is for the calibration to find. The first antenna is troubled most often."""
        draw, epoch = self.draw, Epoch(last.receivers.copy())
        others = [it for it in draw.permutation(self.count) if it not in last.blind]
        others = sorted(
            others[:4] if 0 in others[:4] or 0 in last.blind else [0, *others[:3]],
            key=lambda _: draw.random(),
        )
        drifts, blind, without, silent = map(int, others)
        epoch.receivers[last.blind] = self._receivers(len(last.blind))
        self.met["repair"] += len(last.blind)
        if draw.random() < 0.25 and not last.blind:
            epoch.transmitter = int(draw.integers(CHANNELS))
        else:
            epoch.receivers[drifts] = (
                last.receivers[drifts] * draw.uniform(0.85, 1.15, 2) * np.exp(1j * draw.uniform(0.7, 5.5, 2))
            )
            epoch.blind = [blind] * (draw.random() < 0.5)
        epoch.without = [without] * (draw.random() < 0.5)
        if draw.random() < 0.4:
            begins = draw.uniform(0, 0.3)
            epoch.outages.append((begins, begins + draw.uniform(0.05, 0.9), [silent]))
        if draw.random() < 0.5:
            begins, antennas = (
                TARGET + draw.uniform(0, 0.4),
                [[silent], list(range(self.count))][draw.integers(2)],
            )
            epoch.outages.append((begins, begins + draw.uniform(0.02, 0.55), antennas))
        if draw.random() < 0.4:
            epoch.line = int(draw.integers(CHANNELS)), draw.choice([6, 50]), draw.choice([0.1, 1])
        return epoch

    def _voltages(self, number):
        """Of one epoch, with the flags. The source and the line lie at the phase centre."""
        draw, epoch, count = self.draw, self.epochs[number], EPOCH * RATE
        seconds = np.arange(count) / RATE

        def gaussian(*shape):
            return draw.normal(0, 0.5**0.5, (count, *shape, 2)) @ [1, 1j]

        def tone(channel):
            return np.exp(2j * np.pi * channel * np.arange(count) / CHANNELS)

        wave = gaussian(2) @ np.linalg.cholesky(self.products()).conj().T
        if epoch.line:
            channel, amplitude, share = epoch.line
            wave += (amplitude * tone(channel) * ((seconds >= TARGET) & (seconds * 4 % 1 < share)))[:, None]
        late = lags(*SOURCES["A"], number * EPOCH + seconds[STEP // 2 :: STEP], self.places, self.cables)
        phases = np.exp(-2j * np.pi * FREQUENCY * late.repeat(STEP, axis=0))
        phases[:, epoch.blind] = 0
        voltages = wave[:, None] * phases[..., None] + NOISE**0.5 * gaussian(self.count, 2)
        if epoch.transmitter is not None:
            elsewhere = np.exp(2j * np.pi * draw.random((self.count, 2)))
            voltages += 8 * (tone(epoch.transmitter) * (seconds < TARGET - 0.5))[:, None, None] * elsewhere
        voltages = (voltages.conj() if self.sideband == "lower" else voltages) * epoch.receivers
        flags = np.ones((count // CHANNELS, self.count, 2), np.uint8)
        for begins, ends, antennas in epoch.outages:
            flags[int(begins * RATE / CHANNELS) : int(ends * RATE / CHANNELS), antennas] = 0
        parts = (voltages * flags.repeat(CHANNELS, axis=0)).view(float).clip(-127, 127)
        return as_samples(parts.view(complex)), flags

    def products(self):
        """The mean of conj(first)·second for each pair of feeds, by the IAU's definitions."""
        i, q, u, v = self.stokes
        own, cross = (q, u + 1j * v) if "x" in self.feeds else (v, q + 1j * u)
        matrix = np.array([[i + own, cross], [np.conj(cross), i - own]]) / 2
        return matrix if self.feeds[0] in "xr" else matrix[::-1, ::-1]

    def observe(self, bed):
        """Runs the night, and returns how often each kind of case was met."""
        night = Observatory(bed, nodes=2)
        np.save(night.folder / "gains.npy", np.complex64(1 / self.first)[..., None].repeat(CHANNELS, axis=2))
        antennas = [
            dict(name=f"k{it}", position=list(self.places[it]), cable=self.cables[it])
            for it in range(self.count)
        ]
        program = dict(gains="gains.npy", stokes="IQUV", lead=0.02)
        write_array(
            night.folder, program, antennas=antennas, sideband=self.sideband, polarisations=self.feeds
        )
        scans, record = [], ["visibilities.uvh5", f"beams.{self.extension}"]
        for number, epoch in enumerate(self.epochs):
            without = [f"k{it}" for it in epoch.without]
            scans.append(
                scan(f"c{number}", number * EPOCH, 2 * MEASURED, calibrate=True, without=without, record=[])
            )
            scans.append(scan(f"t{number}", number * EPOCH + TARGET, 0.75, record=record))
        write_scans(night.folder, *scans)
        night.start()
        all_flags, cut = [], 2 * MEASURED * RATE + GRID
        for number in range(len(self.epochs)):
            samples, flags = self._voltages(number)
            night.feed(samples[:cut], flags[: cut // CHANNELS], pace=4)
            night.await_calibration(f"c{number}")
            night.feed(samples[cut:], flags[cut // CHANNELS :], pace=4)
            all_flags.append(flags)
        night.close()
        status = night.process.wait(120)
        are_complete = [self._judge(night, *it) for it in enumerate(all_flags)]
        assert status == (0 if all(map(all, are_complete)) else 3), night.log()
        return self.met + Counter([self.sideband, self.feeds])

    def _judge(self, night, number, flags):
        """Returns whether the calibrator and the target are complete."""
        epoch, name = self.epochs[number], f"t{number}"
        whole = np.lib.stride_tricks.sliding_window_view(flags[..., 0], WINDOW, axis=0).min(axis=2)
        report = json.loads((night.archive / f"c{number}/calibration.json").read_text())
        used = ~np.isin(np.arange(self.count), epoch.without)
        is_whole = [_is_whole(whole[: 2 * MEASURED * RATE // CHANNELS, used])]
        assert night.verdict(f"c{number}").endswith(": complete") == is_whole[0], night.log()

        whole = whole[TARGET * RATE // CHANNELS :][: 3 * SPECTRA]
        data = UVData.from_file(night.archive / name / "visibilities.uvh5", strict_uvw_antpos_check=True)
        pairs = [(a, b) for a in range(self.count) for b in range(a + 1, self.count)]
        names = [[first + second for second in self.feeds] for first in self.feeds]
        values, is_flagged, weights = (
            np.array([[[get(*pair, it) for it in row] for row in names] for pair in pairs])
            for get in (data.get_data, data.get_flags, data.get_nsamples)
        )
        shares = np.array([(whole[:, a] & whole[:, b]).reshape(3, -1).mean(axis=1) for a, b in pairs])
        assert is_flagged[np.broadcast_to((shares == 0)[:, None, None, :, None], is_flagged.shape)].all()
        assert (weights == shares[:, None, None, :, None])[~is_flagged].all()

        is_bright, channels = bool(epoch.line and epoch.line[1] > 30), np.ones(CHANNELS, bool)
        if epoch.line:
            # A line that is switched on and off spreads into the next channels.
            place = (epoch.line[0] + CHANNELS // 2) % CHANNELS + (self.sideband == "lower") * -1
            channels[np.arange(place - 1, place + 2) % CHANNELS] = False
            self._judge_line(epoch, whole, pairs, values[:, 0, 0, :, place], is_flagged[:, 0, 0, :, place])
        verdict = night.verdict(name)
        is_clipped = "clipped" in verdict
        assert is_clipped <= is_bright and ("lacks" in verdict) == (not _is_whole(whole)), verdict
        assert verdict.endswith(": complete") == (_is_whole(whole) and not is_clipped), verdict
        assert is_clipped or not (is_bright and whole.all()), verdict
        self.met.update(clipped=is_clipped, lacking="lacks" in verdict)

        # On a starved machine the new gains may come too late for this target.
        if report.get("position", 0) <= (number * EPOCH + TARGET) * RATE:
            self._judge_sky(
                epoch, pairs, values[..., channels], (weights * ~is_flagged)[..., channels], shares
            )
            if whole.all() and not epoch.line:
                self._judge_beam(epoch, night.archive / name / f"beams-0.{self.extension}")
            self.met.update(judged=1, without=len(epoch.without), transmitter=epoch.transmitter is not None)
        return [*is_whole, verdict.endswith(": complete")]

    def _judge_line(self, epoch, whole, pairs, values, is_flagged):
        """Wherever it is not flagged, it has its flux. The filter gives a line 1.29 times its share."""
        _, amplitude, share = epoch.line
        if amplitude > 30 and whole.all():
            flux = 1.29 * CHANNELS * amplitude**2 * share + self.products()[0, 0].real
            assert (np.abs(np.abs(values[~is_flagged]) / flux - 1) < 0.25).all(), (values[~is_flagged], flux)

    def _judge_sky(self, epoch, pairs, values, weights, shares):
        sees = np.array([not {*pair} & {*epoch.blind} for pair in pairs])
        assert not weights[~sees].any(), f"the blind {epoch.blind} is not flagged"
        for axes, kept in ((3, 4), sees & shares.any(axis=1)), ((0, 3), ...):
            spectra = (weights.sum(axis=axes) * SPECTRA)[kept]
            means = (values * weights * SPECTRA).sum(axis=axes)[kept] / spectra.clip(min=1)
            if axes == (0, 3):
                spectra, means = np.moveaxis(spectra, 2, 0) / self.count, np.moveaxis(means, 2, 0)
            # The calibrations have errors of their own.
            errors = np.abs(means - self.products()) / self.stokes[0] - 6 / np.sqrt(spectra.clip(min=1e-9))
            assert errors.max(initial=0) < 0.06, f"{means[errors > 0.06]} for {self.products()}"
            assert spectra.all() or not shares.any(), "sound feeds are flagged"

    def _judge_beam(self, epoch, path):
        count = self.count - len(epoch.blind)
        found = stokes_in(path) / (88 * count) ** 2 / 16 - [2 * NOISE / count, 0, 0, 0]
        assert np.abs(found - self.stokes).max() < 0.07 * self.stokes[0], f"{found} for {self.stokes}"
        self.met["beam"] += 1


def _is_whole(whole):
    """Whether no output of the beams lacks samples in every feed, and no integration lacks a pair of feeds."""
    has_a_feed = whole.reshape(-1, STEP // CHANNELS, whole.shape[1]).all(axis=1).any(axis=1)
    integrations = whole.reshape(-1, SPECTRA, whole.shape[1]).astype(int)
    return bool(has_a_feed.all() and (integrations.swapaxes(1, 2) @ integrations).all())
