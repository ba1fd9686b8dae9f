"""A scan that was accepted is observed whole. No full disk, edit or replacement kills or hangs the night."""

import json
import re
import resource
import shutil
from contextlib import suppress

import numpy as np
from array_site import ROOT, wait_for
from night_kit import CHANNELS, RATE, START, Observatory, scan, sky, without_outputs, write_array, write_scans
from pyuvdata import UVData

from retune.observing.instrument import Instrument
from retune.observing.telescope import Telescope

RECEIVERS = np.exp(2j * np.pi * np.random.default_rng(5).random((6, 2)))
IMAGE = ["visibilities.uvh5"]
KEYS = ["619705457b523ba1", "d5890da022a9b5a8"]


def fluxes(night, name):
    return UVData.from_file(night.archive / name / "visibilities.uvh5").get_data(0, 4, "xx").mean(axis=1)


def test_the_gateways_can_start_only_once_the_tables_are_set(bed):
    night = Observatory(bed, 2)
    write_scans(night.folder, *(scan(f"s{it}", it, 1) for it in range(8)))
    night.start()
    night.kill()
    assert "the gateways can start" in night.log()
    assert [len(night.versions(it)) for it in ("delays", "weights")] == [8, 8]


def test_an_edit_takes_back_the_tables_of_the_scans_that_it_cancels(bed):
    night = Observatory(bed, 2)
    write_scans(night.folder, *(scan(f"s{it}", 100 + 10 * it, 1) for it in range(4)))
    night.start()
    night.await_tables("s3", 131)
    write_scans(night.folder, scan("s0", 100, 1), scan("later", 105, 1))
    night.await_tables("later", 106)
    for table in "delays", "weights":
        assert [at for at, _ in night.versions(table)] == [0, 100 * RATE, 105 * RATE]


def test_no_version_is_taken_back_that_the_horizon_has_reached(bed):
    night = Observatory(bed, 2)
    write_scans(night.folder, scan("a", 0.25, 1), scan("b", 100, 1))
    night.start()
    night.kill()
    night.feed(sky("A", 0, 0.5))
    assert 0.25 < night.rest() < 100
    night.cluster._client.withdraw_tables("delays", [0, RATE // 4, 100 * RATE])
    assert [at for at, _ in night.versions("delays")] == [0, RATE // 4]


def test_the_tables_of_later_scans_make_room_for_an_urgent_one(bed):
    night = Observatory(bed, 2)
    later = [scan(f"later{it}", 100 + it, 1) for it in range(3)]
    write_scans(night.folder, *later)
    night.start()
    client, ones = night.cluster._client, np.ones((6, 2, CHANNELS), np.complex64).view(np.uint8).ravel()
    at = 1000 * RATE
    for origin in "x" * 900, "":
        while True:
            try:
                client.set_table("gains", ones, at := at + RATE, origin)
            except Exception as refusal:
                assert "room" in str(refusal)
                break
    write_scans(night.folder, scan("urgent", 0, 0.5, record=IMAGE), *later)
    night.await_tables("urgent", 0.5)
    night.feed(sky("A", 0, 1))
    wait_for("the scan's file", (night.archive / "urgent/visibilities.uvh5").exists)
    assert np.allclose(fluxes(night, "urgent"), [200] * 2, rtol=0.15)


def test_a_replacement_during_a_calibration_ends_the_night(bed):
    night = Observatory(bed, 2)
    write_scans(night.folder, scan("a", 0, 60, calibrate=True, record=IMAGE))
    night.start()
    night.feed(sky("A", 0, 1, RECEIVERS))
    ends = int(night.rest()) + 1
    program = Instrument(Telescope.read(night.folder / "array.toml"), np.datetime64(START.isot)).program
    night.cluster.replace(program, "next", at=ends * RATE)
    night.feed(sky("A", 1, ends + 1, RECEIVERS))
    night.finish(3)
    assert night.verdict("a").endswith("not calibrated") and len(fluxes(night, "a")) == 4 * ends
    report = json.loads((night.archive / "a/calibration.json").read_text())
    assert not report["polarisations"]["x"]["applied"] and (night.archive / "a/gains.npy").exists()


def test_a_calibrator_whose_files_were_moved_counts_as_calibrated(bed):
    night = Observatory(bed, 2)
    write_scans(night.folder, scan("a", 0, 1, calibrate=True), scan("b", 1.25, 0.5))
    night.start()
    night.feed(sky("A", 0, 1.25, RECEIVERS))
    progress = night.archive / ".schedule/progress.json"
    wait_for("its end", lambda: [it["jobs"] for it in json.loads(progress.read_text())["parts"]][:1] == [[]])
    (night.archive / "a").rename(night.folder / "tape")
    night.feed(sky("A", 1.25, 2, RECEIVERS))
    night.finish()


def test_gains_that_are_not_of_the_run_are_refused_or_left_unused(bed):
    night = Observatory(bed, 2)
    write_scans(night.folder, scan("a", 0, 0.5, record=IMAGE))
    (night.archive / "gains").mkdir(parents=True)
    np.save(night.archive / "gains/0.npy", np.full((6, 2, CHANNELS), 3, np.complex64))
    assert "gains is not of this run" in night.refusal()
    assert night.cluster.status()["state"] == "idle"
    (night.archive / "gains/0.npy").rename(night.folder / "old.npy")
    night.start()
    (night.archive / "gains").mkdir(exist_ok=True)
    (night.folder / "old.npy").rename(night.archive / "gains/16.npy")
    night.feed(sky("A", 0, 1))
    night.finish()
    assert np.allclose(fluxes(night, "a"), [200] * 2, rtol=0.15)


def test_a_write_that_fails_in_the_middle_of_a_uvh5_file_only_delays_it(bed):
    night = Observatory(bed, 2)
    write_scans(night.folder, scan("a", 0, 1, record=IMAGE))
    night.start()
    # The sums take 40 kB, and the file over 70.
    resource.prlimit(night.process.pid, resource.RLIMIT_FSIZE, (60_000, resource.RLIM_INFINITY))
    night.feed(sky("A", 0, 1.5))
    night.await_log("File too large")
    assert not (night.archive / "a/visibilities.uvh5").exists()
    resource.prlimit(night.process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    night.finish()
    assert np.allclose(fluxes(night, "a"), [200] * 4, rtol=0.15)
    assert [it.name for it in (night.archive / "a").iterdir()] == IMAGE


def test_a_scheduler_that_cannot_write_its_records_starts_and_takes_an_edit_once_it_can(bed):
    night = Observatory(bed, 2)
    write_scans(night.folder, first := scan("a", 0, 0.5))
    night.start()
    night.kill()
    (draft := night.archive / ".schedule/.draft.scans.json").mkdir()
    write_scans(night.folder, first, scan("b", 0.5, 0.5))
    night.start()
    night.await_log("trying again")
    draft.rmdir()
    night.await_tables("b", 1)
    night.feed(sky("A", 0, 1.5))
    night.finish()
    assert night.log().count(": complete") == 2


def test_a_night_goes_on_with_its_own_program_however_its_files_are_named(bed):
    night = Observatory(bed, 2)
    np.save(night.folder / "gains.npy", np.ones((6, 2, CHANNELS), np.complex64))
    write_array(night.folder, dict(gains="gains.npy"))
    write_scans(night.folder, scan("a", 0, 0.5))
    night.start()
    night.kill()
    write_array(night.folder, dict(gains="archive/../gains.npy"))
    path = night.folder / "night.toml"
    path.write_text(re.sub(r"(?m)^#.*\n", "", path.read_text()))
    night.start()
    night.feed(sky("A", 0, 1))
    night.finish()


def half_a_night(bed):
    """The scheduler has recorded the first half of a scan, and the next scan has begun by the horizon."""
    night = Observatory(bed, 2)
    write_array(night.folder, dict(lead=60))
    without_outputs(night.folder, "levels")
    write_scans(night.folder, scan("a", 0, 2.5, record=IMAGE), scan("b", 2.5, 0.5))
    night.start()
    night.feed(sky("A", 0, 1.5))
    night.await_log("b: on A")

    def has_five(path):
        with suppress(OSError, ValueError, EOFError):
            return len(np.load(path)) == 5

    wait_for(
        "the sums", lambda: all(has_five(night.archive / f"a/{it}.npy") for it in ("visibilities", "counts"))
    )
    night.kill()
    return night


def test_the_sums_of_a_run_that_was_stopped_still_become_a_uvh5_file(bed):
    night = half_a_night(bed)
    night.cluster.stop(discard_unread=True)
    array = (path := night.folder / "array.toml").read_text()
    path.write_text(array.replace('"xy"', '"yx"'))
    assert "has been stopped" in night.refusal() and not (night.archive / "a/visibilities.uvh5").exists()
    path.write_text(array)
    assert "has been stopped" in night.refusal()
    assert np.allclose(fluxes(night, "a"), [200] * 5, rtol=0.15)


def test_records_in_the_form_of_release_572a65b0_go_on(bed):
    night = half_a_night(bed)
    scans, progress = (
        json.loads((night.archive / f".schedule/{it}.json").read_text()) for it in ("scans", "progress")
    )
    assert [it["key"] for it in scans["scans"]] == KEYS, "that release's tables have these labels"
    del scans["setup"], progress["gains"]
    for part, jobs in zip(progress["parts"], (["visibilities", "counts", "(uvh5)"], ["beams"]), strict=True):
        del part["faults"], part["is_calibrated"]
        part["jobs"] = jobs
    for name, record in ("scans", scans), ("progress", progress):
        (night.archive / f".schedule/{name}.json").write_text(json.dumps(record))
    for path in night.archive.glob("a/*real.npy*"):
        path.unlink()
    shutil.copy(ROOT / "programs/night.toml", night.folder)
    night.start()
    night.feed(sky("A", 1.5, 3.25))
    night.finish()
    assert np.allclose(fluxes(night, "a"), [200] * 10, rtol=0.15)
    assert night.filterbank("b/beams-0.fil")[1:3] == (2.5, 3)
