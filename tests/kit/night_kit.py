"""What the tests of `retune observe` share."""

import json
import re
import subprocess
import time

import numpy as np
import tomli_w
import your
from array_site import PATIENCE, ROOT, wait_for
from astropy import units
from astropy.coordinates import ITRS, SkyCoord
from astropy.time import Time
from astropy.utils import iers

RATE, CHANNELS, STEP, GRID = 16384, 16, 256, 4096
"""The last two are the positions in an output of `beams`, and in one of `visibilities`."""
START, FREQUENCY = Time("2026-06-01T20:00:00"), 1.4e9
PLACES = np.array([5_109_360.0, 2_006_852.0, -3_238_948.0]) + np.random.default_rng(1).uniform(
    -400, 400, (6, 3)
)
CABLES = np.linspace(0, 1e-6, len(PLACES))
SOURCES = {"A": (242.75, -51.84), "B": (238.28, -54.62), "C": (253.02, -46.14)}


def scan(name, at, seconds, source="A", **more):
    ra, dec = SOURCES[source]
    time = (START + at * units.s).isot
    return dict(name=name, source=source, ra=ra, dec=dec, at=time, seconds=seconds) | more


def write_array(folder, program=None, **more):
    antennas = [dict(name=f"k{it}", position=list(PLACES[it]), cable=CABLES[it]) for it in range(len(PLACES))]
    sizes = dict(file="night.toml", lead=0.2, channels=CHANNELS, taps=4, beams=2, integrate=16, correlate=256)
    array = dict(name="Test", sample_rate=RATE, frequency=FREQUENCY, polarisations="xy", antennas=antennas)
    (folder / "array.toml").write_text(tomli_w.dumps(array | {"program": sizes | (program or {})} | more))
    (folder / "night.toml").write_text(f"frame = {GRID}\n" + (ROOT / "programs/night.toml").read_text())


def without_outputs(folder, *names):
    """Takes `real` or `levels` out of the program, with the stages that only they need."""
    stages = {"levels": "strength|counted|offered|rounded|kept|both|totals", "real": "mean"}
    path, keys = folder / "night.toml", "|".join([*names, *(stages[it] for it in names)])
    path.write_text(re.sub(rf"(?m)^({keys}) = .*\n", "", path.read_text()))


def write_scans(folder, *scans, **more):
    schedule = dict(start=START.isot, record=["beams.fil"], scans=list(scans))
    (folder / "scans.toml").write_text(tomli_w.dumps(schedule | more))


def lags(ra, dec, seconds, places=PLACES, cables=CABLES):
    """How much later than the middle of the array each antenna samples a wave, as [times, antennas]."""
    with iers.conf.set_temp("auto_download", False), iers.conf.set_temp("auto_max_age", None):
        seen = SkyCoord(ra, dec, unit="deg").transform_to(
            ITRS(obstime=START + np.atleast_1d(seconds) * units.s)
        )
    return cables - seen.cartesian.xyz.value.T @ (places - places.mean(axis=0)).T / 299_792_458


def as_samples(voltages):
    return np.rint(np.stack([voltages.real, voltages.imag], axis=-1)).astype(np.int8)


def sky(source, begins, ends, receivers=1, strength=1):
    """The samples of those seconds, with one source that is `strength` times as strong as the noise in amplitude."""
    first, count = round(begins * RATE), round((ends - begins) * RATE)
    noise = np.random.default_rng(first).normal(0, 10, (count, len(PLACES) + 1, 2, 2)) @ [1, 1j]
    late = lags(*SOURCES[source], (first + np.arange(STEP / 2, count, STEP)) / RATE).repeat(STEP, axis=0)
    wave = strength * noise[:, :1] * np.exp(-2j * np.pi * FREQUENCY * late)[..., None]
    return as_samples(wave * receivers + noise[:, 1:])


def stokes_in(path):
    """The mean I, Q, U and V of a filterbank or a DADA file."""
    if path.suffix == ".dada":
        return np.frombuffer(path.read_bytes()[4096:], "<f4").reshape(-1, 4).mean(axis=0)
    spectra = np.frombuffer(path.read_bytes().partition(b"HEADER_END")[2], "<f4")
    return spectra.reshape(-1, 4, CHANNELS).mean(axis=(0, 2))


def image_peak(data, channel, arcseconds=150):
    """Where a dirty image of one channel is brightest. It takes nothing from the file but what any imager would."""
    weights = (data.nsample_array * ~data.flag_array)[:, channel, 0] * (data.ant_1_array != data.ant_2_array)
    u, v, _ = (data.uvw_array * data.freq_array[channel] / 299_792_458).T
    sines = np.radians(np.linspace(-arcseconds, arcseconds, 301) / 3600)
    east, north = (np.exp(-2j * np.pi * np.outer(sines, it)) for it in (u, v))
    image = ((east * weights * data.data_array[:, channel, 0]) @ north.T).real
    x, y = sines[list(np.unravel_index(image.argmax(), image.shape))]
    centre = data.phase_center_catalog[0]
    return SkyCoord(centre["cat_lon"], centre["cat_lat"], unit="rad").directional_offset_by(
        np.arctan2(x, y), np.hypot(x, y)
    )


class Observatory:
    """A scheduler on a cluster whose stream moves only when the test feeds it."""

    def __init__(self, bed, nodes=3, cluster=None):
        self.bed, self.folder, self.cluster = bed, bed.folder, cluster or bed.start(nodes)
        self.archive, self.fed, self.sources = bed.folder / "archive", [], None
        write_array(self.folder)

    def words(self, archive="archive"):
        return [
            "observe",
            self.folder / "array.toml",
            self.folder / "scans.toml",
            "--to",
            self.folder / archive,
        ]

    def start(self, archive="archive"):
        before = self.log().count("following")
        with open(self.folder / "observe.log", "a") as log:
            command = self.bed.command(*self.words(archive), "--playback")
            self.process = self.bed.processes["observe"] = subprocess.Popen(command, stdout=log, stderr=log)
        wait_for(
            "the scheduler", lambda: self.log().count("following") > before or self.process.poll() is not None
        )

    def kill(self):
        assert self.process.poll() is None, self.log()
        self.process.kill()
        self.process.wait()

    def finish(self, status=0):
        assert self.process.wait(PATIENCE) == status, self.log()

    def refusal(self, archive="archive"):
        done = self.bed.run(*self.words(archive), "--playback", seconds=PATIENCE)
        assert done.returncode == 1 and "Traceback" not in done.stderr, done.stderr
        return done.stderr

    def log(self):
        path = self.folder / "observe.log"
        return path.read_text() if path.exists() else ""

    def await_log(self, words, times=1):
        wait_for(
            f"`{words}` in the log",
            lambda: self.log().count(words) >= times or self.process.poll() is not None,
        )
        assert self.log().count(words) >= times, self.log()

    def verdict(self, name):
        return next(it for it in self.log().splitlines() if it.startswith(f"{name}: "))

    def await_calibration(self, name):
        """Until its gains have been set, or it has set none."""

        def is_over():
            parts = json.loads((self.archive / ".schedule/progress.json").read_text())["parts"]
            return any(it["scan"] == name and "(calibration)" not in it["jobs"] for it in parts)

        wait_for(f"the calibration {name}", is_over)

    def versions(self, table):
        """The position and the origin of each."""
        return [
            (start, origin) for name, start, _, origin in self.cluster._client.history()[1] if name == table
        ]

    def await_tables(self, name, until):
        def are_set(table):
            return any(
                re.fullmatch(rf"scan {name} \S+ until {until * RATE:.0f}", it)
                for _, it in self.versions(table)
            )

        wait_for(f"the tables of {name}", lambda: are_set("delays") and are_set("weights"))

    def feed(self, samples, flags=None, pace=2):
        """A frame at a time and at `pace` times their rate, so that the horizon stays near."""
        self.sources = self.sources or [self.cluster.source(it) for it in ("antennas", "arrived")]
        flags = np.ones((len(samples) // CHANNELS, len(PLACES), 2), np.uint8) if flags is None else flags
        count = len(samples) // GRID
        for blocks in zip(np.split(samples, count), np.split(flags, count), strict=True):
            for source, block in zip(self.sources, blocks, strict=True):
                source.send(block)
                source.flush(timeout=PATIENCE)
            time.sleep(GRID / RATE / pace)
        self.fed.append(samples)

    def rest(self):
        """Waits until the stream is at rest, and returns the second before which tables are final."""

        def is_still():
            run = self.cluster.status()["run"]
            return (
                run["ingested"] + 8 * CHANNELS >= sum(map(len, self.fed))
                and run["earliest_update"] == run["horizon"]
            )

        wait_for("the stream to rest", is_still)
        return self.cluster.status()["run"]["horizon"] / RATE

    def close(self):
        for source in self.sources:
            source.close()

    def filterbank(self, name):
        """Its source, the seconds at which it begins and ends, and each spectrum's power over that of noise alone."""
        file = your.Your(str(self.archive / name))
        header = file.your_header
        begins = round((Time(header.tstart, format="mjd") - START).sec * RATE / STEP) * STEP / RATE
        powers = file.get_data(0, header.nspectra).mean(axis=1) / (88**2 * len(PLACES) * 2 * 200 * 16)
        return header.source_name, begins, begins + header.nspectra * STEP / RATE, powers
