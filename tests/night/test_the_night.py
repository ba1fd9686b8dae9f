"""docs/night.md works as it is written, with credentials, while a node, the leader and the scheduler are each killed."""

import json
import os
import re
import shlex
import signal
import subprocess
from pathlib import Path

import baseband.dada
import numpy as np
import pytest
import your
from astropy.coordinates import SkyCoord
from astropy.time import Time
from deployment import PATIENCE, ROOT, Deployment, wait_for
from night_kit import image_peak
from pyuvdata import UVData
from testbed import free_port

RATE, CHANNELS, INTEGRATE, ANTENNAS = 65536, 32, 64, 6
SCANS = {"calibrator": (1, 13), "search": (13, 18), "timing": (18, 23), "image": (23, 28)}
"""In seconds."""


@pytest.fixture
def deployment(tmp_path):
    deployment = Deployment(tmp_path)
    yield deployment
    deployment.close()


class Night:
    """Starts what the page starts, and makes trouble as its digitisers reach certain seconds."""

    def __init__(self, site, observe, gateway, port):
        self.site, self.observe, self.port = site, observe, port
        self.start_scheduler()
        wait_for("the last scan's tables", lambda: self.log().count("following") and self.has_last_tables())
        history = ["-c", "keys/read.toml", "tables", "--save", "history", "--follow"]
        self.follower = site.start(*history, stdout=subprocess.DEVNULL)
        wait_for("the follower", lambda: site.status()["run"]["history_subscriptions"])
        self.gateways = []
        for antennas in ("0..3", "0..3", "3..6", "3..6"):
            words = shlex.split(gateway.replace("$antennas", antennas))[1:-1]
            self.gateways.append(site.start("-c", "keys/feed.toml", *words, stdout=subprocess.DEVNULL))
        wait_for("four gateways", lambda: len(site.status()["run"]["gateways"]) == 4)
        self.events = {
            4: self.kill_scheduler,
            5: self.start_scheduler,
            9: self.await_gains,
            14: lambda: os.kill(site.pid("node1"), signal.SIGKILL),
            16: self.await_a_file,
            17: self.kill_scheduler,
            19: self.start_scheduler,
            21: lambda: os.kill(site.status()["controller_pid"], signal.SIGKILL),
        }

    def start_scheduler(self):
        with open(self.site.folder / "observe.log", "a") as log:
            words = ["-c", "keys/control.toml", *self.observe, "--reader", "keys/read.toml"]
            self.scheduler = self.site.start(*words, stdout=log, stderr=log)

    def kill_scheduler(self):
        assert self.scheduler.poll() is None, self.log()
        self.scheduler.kill()
        self.scheduler.wait()

    def log(self):
        return (self.site.folder / "observe.log").read_text()

    def has_last_tables(self):
        return self.site.run("tables").count(f"until {28 * RATE}") == 2

    def await_gains(self):
        wait_for("new gains", lambda: "the new gains apply" in self.log())

    def await_a_file(self):
        """So the scheduler is killed in the middle of one."""
        file = self.site.folder / "archive/search/beams-0.fil"
        wait_for("spectra in a file", lambda: file.exists() and file.stat().st_size > 1000)

    def pace(self, seconds):
        """The digitisers never run ahead of the gateways' sockets, and never hurry to make up for a wait."""
        self.events.pop(seconds, lambda: None)()

        def are_read():
            rows = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()[1:]]
            return all(row[4].endswith(":00000000") for row in rows if row[1].endswith(f":{self.port:04X}"))

        if seconds * 16 % 1 == 0:
            wait_for("the gateways to read their sockets", are_read)


def test_the_night_in_the_manual(deployment, monkeypatch):
    site, port = deployment, free_port()
    monkeypatch.chdir(site.folder)
    text = (ROOT / "docs/night.md").read_text().replace("7148", str(port)).replace("trial/", "cluster/")
    _, array, scans, check, start, gateways, digitisers, morning = re.findall(r"```\w*\n(.*?)```", text, re.S)
    Path("array.toml").write_text("renew = 2\n" + array)
    Path("scans.toml").write_text(scans)
    Path("programs").symlink_to(ROOT / "programs")
    assert f"positions {23 * RATE}..{28 * RATE}" in site.run(*check.split()[1:])
    site.up_with_credentials("--nodes", 3, "--etcd")
    night = Night(site, start.splitlines()[-1].split()[1:-1], gateways.splitlines()[1], port)

    pacing = "time.sleep(max(0, began + (number + 1) * HEAP / RATE - time.monotonic()))"
    assert pacing in digitisers
    sky = {"pace": night.pace}
    exec(digitisers.replace(pacing, "pace(number * HEAP / RATE); time.sleep(HEAP / RATE)"), sky)

    assert not night.events
    check_verdicts(night.scheduler.wait(PATIENCE), night.log())
    assert [it.wait(PATIENCE) for it in (*night.gateways, night.follower)] == [0] * 5
    exec(morning, {})

    beams, voltages = replayed(site, np.concatenate([sky["samples"](it) for it in range(30 * 64)]))
    check_filterbanks(beams)
    check_voltages(voltages)
    check_calibration(sky["receivers"])
    check_image()


def check_verdicts(status, log):
    """The digitisers stand still while the test waits, so the gateways may go on without them."""
    assert "Traceback" not in log
    verdicts = [it for it in log.splitlines() if it.partition(": ")[0] in SCANS]
    assert [it.partition(": ")[0] for it in verdicts] == list(SCANS), log
    assert status == (0 if all(it.endswith(": complete") for it in verdicts) else 3), log
    for name, verdict in zip(SCANS, verdicts, strict=True):
        real = np.delete(np.load(f"archive/{name}/real.npy"), [4] * (name == "image"), axis=1)
        shares = real.reshape(-1, 1024 // INTEGRATE, real[0].size).mean(axis=1)
        faults = [it for it in verdict.split(": ")[-1].split("; ") if it != "complete"]
        is_empty = (real < 1).all(axis=(1, 2)).any()
        assert any("no feed had all" in it for it in faults) == is_empty, verdict
        assert faults or shares.all(), verdict
        assert all(
            "no feed had all" in it or "nothing came" in it and shares.min() <= 0.5 for it in faults
        ), verdict


def replayed(site, samples):
    """The outputs of one unbroken run on all that was sent, with the tables that the cluster used."""
    np.save("antennas.npy", samples)
    np.save("arrived.npy", np.ones((len(samples) // CHANNELS, ANTENNAS, 2), np.uint8))
    sizes = dict(
        antennas=ANTENNAS,
        channels=CHANNELS,
        taps=4,
        beams=2,
        integrate=INTEGRATE,
        correlate=1024,
        max_delay=1,
    )
    files = [f"--input={it}={it}.npy" for it in ("antennas", "arrived")]
    files += [f"--output={it}={it}.npy" for it in ("beams", "voltages")]
    site.run(
        "run",
        "programs/night.toml",
        *(f"-D{k}={v}" for k, v in sizes.items()),
        "--history=history",
        *files,
        "--threads=1",
    )
    return np.load("beams.npy"), np.load("voltages.npy")


def is_real(scan):
    """For each output of `beams`. UDP may lose samples on a busy machine, but most must have come."""
    real = (np.load(f"archive/{scan}/real.npy") == 1).all(axis=(1, 2))
    assert real.mean() > 0.5
    return real


def check_filterbanks(beams):
    step, falling = CHANNELS * INTEGRATE, np.argsort(-np.fft.fftfreq(CHANNELS))
    files = [
        ("calibrator", 0, "J1939-6342", "19h39m25.03s -63d42m45.6s", None),
        ("search", 0, "G331.1-0.2", "16h10m59.7s -51d50m22s", 3),
        ("search", 1, "G331.1-0.2", "16h11m40s -51d44m00s", 7),
        ("timing", 0, "G327.3-0.6", "15h53m07.8s -54d37m06s", 11),
        ("image", 0, "G339.9-1.3", "16h52m04.7s -46d08m34s", None),
    ]
    assert len(list(Path("archive").glob("*/*.fil"))) == len(files)
    for scan, beam, source, where, line in files:
        file, (begins, ends) = your.Your(f"archive/{scan}/beams-{beam}.fil"), SCANS[scan]
        header, real = file.your_header, is_real(scan)
        assert header.source_name == source
        assert SkyCoord(header.ra_deg, header.dec_deg, unit="deg").separation(SkyCoord(where)).arcsec < 0.1
        # The filter's window and the room for delays make a spectrum 49 samples late.
        late = (Time(header.tstart, format="mjd") - Time("2026-06-01T20:00:00")).sec - begins
        assert abs(late * RATE - 49) < 0.1
        spectra, expected = (
            file.get_data(0, header.nspectra),
            beams[begins * RATE // step : ends * RATE // step, beam],
        )
        assert spectra.shape == expected.shape and np.array_equal(spectra[real], expected[real][:, falling])
        if line is not None:
            power = spectra[real][-40:].mean(axis=0)[np.argsort(falling)]
            # A line of amplitude 4 in noise of 200, concentrated in one channel, and added in phase.
            ideal = ANTENNAS * 4**2 * CHANNELS / 200
            assert power.argmax() == line and 0.9 < (power[line] / np.median(power) - 1) / ideal < 1.4


def check_voltages(voltages):
    with baseband.dada.open("archive/timing/voltages-0.dada", "rs") as file:
        header, found = file.header0, file.read().reshape(-1, CHANNELS, 2)
        assert abs((file.start_time - Time("2026-06-01T20:00:18")).sec * RATE - 49) < 0.1
    assert (header["SOURCE"], header["RA"], header["DEC"]) == (
        "G327.3-0.6",
        "15:53:07.800000",
        "-54:37:06.000000",
    )
    expected = np.fft.fftshift(voltages[18 * RATE // CHANNELS : 23 * RATE // CHANNELS, 0] @ [1, 1j], axes=-1)
    real = is_real("timing").repeat(INTEGRATE)
    assert len(found) == len(expected) and np.array_equal(found[real], expected[real].swapaxes(1, 2))


def check_calibration(receivers):
    report = json.loads(Path("archive/calibrator/calibration.json").read_text())
    for found in report["polarisations"].values():
        # The calibrator is as strong as the noise, so a perfect beam has a gain of 1 + 5/2.
        assert found["applied"] and found["beam_gain_before"] < 2 and 3.3 < found["beam_gain_after"] < 3.6
    assert all(
        feed["usable_channels"] == 1 for antenna in report["antennas"].values() for feed in antenna.values()
    )
    corrected = np.load(f"archive/gains/{report['position']}.npy") * receivers[..., None]
    assert np.abs(corrected.mean(axis=0)).min() > 0.97


def check_image():
    data = UVData.from_file("archive/image/visibilities.uvh5", strict_uvw_antpos_check=True)
    assert data.Ntimes == 10 and data.get_flags(4, 5).all() and data.get_nsamples(0, 1).mean() > 0.5
    assert image_peak(data, CHANNELS // 2 - 5).separation(SkyCoord("16h52m10s -46d07m00s")).arcsec < 3
