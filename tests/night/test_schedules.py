"""Whatever befalls the scheduler or its schedule, a file has only samples of the source and the time that it claims."""

import numpy as np
import pytest
from array_site import wait_for
from night_kit import GRID, RATE, START, Observatory, scan, sky, write_array, write_scans

from retune.observing.instrument import Instrument
from retune.observing.telescope import Telescope

IN_THE_BEAM = 5.5
"""A source as strong as the noise gives 7 in the beam of six antennas, and about 2 outside it."""


@pytest.fixture
def night(bed):
    return Observatory(bed)


def assert_holds(night, file, source, begins, ends):
    *claims, powers = night.filterbank(file)
    assert claims == [source, begins, ends]
    assert powers.min() > IN_THE_BEAM


def test_files_stop_where_a_dead_schedulers_tables_run_out_and_go_on_where_it_has_set_new_ones(night):
    # It sets 32 versions ahead, which is 8 s here. So it dies with nothing set for the end of `a`, or for `b`.
    write_array(night.folder, renew=GRID / RATE)
    write_scans(night.folder, scan("a", 0, 9), scan("b", 9, 1, "B"), scan("c", 10, 9, "C"))
    night.start()
    night.await_tables("a", 8)
    night.kill()
    night.feed(np.concatenate([sky("A", 0, 9), sky("B", 9, 10), sky("C", 10, 11)]))
    resumed = np.ceil(night.rest() * RATE / GRID) * GRID / RATE
    night.start()
    night.await_tables("c", 19)
    night.feed(sky("C", 11, 20))
    night.finish(3)

    assert_holds(night, "a/beams-0.fil", "A", 0, 8)
    assert_holds(night, "c/beams-0.fil", "C", resumed, 19)
    assert len(list(night.archive.glob("*/*.fil"))) == 2 and 11 <= resumed < 19
    assert "lacks 2026-06-01T20:00:08.001Z to 2026-06-01T20:00:09.001Z" in night.log()
    assert night.log().count(": lacks") == 3


def test_weights_that_somebody_else_sets_break_a_scan_into_parts(night):
    write_scans(night.folder, scan("a", 0, 8))
    night.start()
    night.await_tables("a", 8)
    night.kill()
    night.cluster.set_table("weights", np.zeros((16, 2, 6, 2), np.int8), at=RATE + 300)
    night.feed(sky("A", 0, 2))
    resumed = np.ceil(night.rest() * RATE / GRID) * GRID / RATE
    night.start()
    wait_for("the scan's weights", lambda: night.versions("weights")[-1][1].startswith("scan a"))
    night.feed(sky("A", 2, 9))
    night.finish(3)

    assert_holds(night, "a/beams-0.fil", "A", 0, 1 + 256 / RATE)
    assert_holds(night, "a/beams-0.part2.fil", "A", resumed, 8)


def test_scans_that_have_not_begun_can_be_changed_and_others_cannot(night):
    first = scan("a", 0, 6)
    write_scans(night.folder, first, scan("b", 6, 1, "B"), scan("c", 7, 1, "C"), scan("d", 8, 2))
    night.start()
    night.await_tables("d", 10)
    night.feed(sky("A", 0, 1))
    assert night.rest() < 6

    bad = {
        "`a` has begun, so it cannot be changed": [scan("a", 0, 6, "B")],
        "`a` has begun, so it cannot be changed or removed": [scan("b", 6, 1, "B")],
        "unknown antenna `k9`": [first, scan("b", 6, 1, without=["k9"])],
    }
    for count, (words, scans) in enumerate(bad.items(), 1):
        write_scans(night.folder, *scans)
        night.await_log("the schedule stays as it was", count)
        assert words in night.log().splitlines()[-1]
    night.kill()
    night.start()
    assert "unknown antenna `k9`" in night.log().splitlines()[-2]
    # The tables of the three scans that go lie in the middle of the one that comes.
    write_scans(night.folder, first, scan("e", 6.5, 2.5, "B"))
    night.await_log("took the changes")
    for table in ("delays", "weights"):
        is_cleared = lambda: all("scan e" in it for at, it in night.versions(table) if at > 6 * RATE)  # noqa: B023, E731
        wait_for("the old tables to be overwritten", is_cleared)
    night.feed(np.concatenate([sky("A", 1, 6.25), sky("B", 6.25, 10)]))
    night.finish()

    assert_holds(night, "a/beams-0.fil", "A", 0, 6)
    assert_holds(night, "e/beams-0.fil", "B", 6.5, 9)
    assert sorted(it.name for it in night.archive.iterdir()) == [".schedule", "a", "e", "gains"]


def test_a_run_outlasts_its_schedule_and_takes_another_until_its_stream_ends(night):
    write_scans(night.folder, scan("a", 0, 1))
    night.start()
    night.await_tables("a", 1)
    assert "another `retune observe`" in night.refusal()
    assert "another archive has not finished" in night.refusal("second")
    night.feed(sky("A", 0, 2))
    night.finish()
    assert "complete" in night.bed.run(*night.words(), "--playback", seconds=120).stdout

    night.feed(sky("A", 2, 4))
    wait_for("input to be freed with no scheduler", lambda: night.cluster.status()["run"]["floor"] > 2 * RATE)
    assert night.rest() < 9
    versions = night.versions("delays")
    write_scans(night.folder, scan("b", 3, 1, "B"))
    assert "the time of `b`, 2026-06-01T20:00:03.001Z, has passed" in night.refusal("second")
    write_scans(night.folder, scan("b", 9, 5, "B"), scan("c", 14, 1))
    write_array(night.folder, {"taps": 8})
    assert "this program with another `taps`" in night.refusal("second")
    assert night.versions("delays") == versions and not (night.folder / "second").exists()

    write_array(night.folder)
    night.archive = night.folder / "second"
    night.start("second")
    night.await_tables("c", 15)
    night.feed(sky("B", 4, 10.5))
    night.close()
    night.finish(3)
    # The last output lacks the end of its window.
    assert_holds(night, "b/beams-0.fil", "B", 9, 10.5 - 256 / RATE)
    assert "c: A" in night.log() and not (night.archive / "c").exists()


@pytest.mark.parametrize("ending", ["closed", "flags closed early", "replaced"])
def test_a_scan_is_not_called_complete_if_its_output_ends_behind_the_horizon(night, ending):
    write_array(night.folder, {"lead": 60})
    record = dict(record=["beams.fil", "visibilities.uvh5"])
    write_scans(night.folder, scan("a", 0, 2), scan("b", 2, 1, "B"), scan("c", 3, 1, "C"), **record)
    night.start()
    night.await_tables("c", 4)
    night.feed(sky("A", 0, 1.5))
    night.await_log("c: on C")
    if ending == "replaced":
        night.rest()
        program = Instrument(Telescope.read(night.folder / "array.toml"), np.datetime64(START.isot)).program
        night.cluster.replace(program, "other", at=2 * RATE)
        night.feed(sky("A", 1.5, 2.5))
    else:
        flags = np.ones((RATE // 2 // 16, 6, 2), np.uint8)
        night.sources[0].send(sky("A", 1.5, 2))
        night.sources[1].send(flags if ending == "closed" else flags[:0])
        night.close()
    night.finish(3)

    ends = 2 if ending == "replaced" else 2 - 256 / RATE
    assert_holds(night, "a/beams-0.fil", "A", 0, ends)
    lacks = {"closed": "01.751", "flags closed early": "01.251", "replaced": "02.00"}[ending]
    assert f"lacks 2026-06-01T20:00:{lacks}" in night.log()
    assert night.log().count(": complete") == (ending == "replaced")
    assert [str(it.relative_to(night.archive)) for it in sorted(night.archive.glob("[abc]/[!.]*"))] == [
        "a/beams-0.fil",
        "a/visibilities.uvh5",
    ]


def test_a_file_in_the_way_only_delays_its_output_and_output_that_is_given_up_is_reported(night):
    write_scans(night.folder, scan("a", 0, 1), scan("b", 1, 2, "B"), scan("c", 9, 1, "C"))
    night.start()
    night.await_tables("c", 10)
    (night.archive / "a").mkdir()
    (night.archive / "a/beams-0.fil").write_text("somebody's notes")
    night.feed(np.concatenate([sky("A", 0, 1), sky("B", 1, 2)]))
    night.await_log("cannot record `beams` yet")
    (night.archive / "a/beams-0.fil").rename(night.folder / "notes")
    wait_for("the next scan's file", (night.archive / "b/beams-0.fil").exists)

    night.kill()
    night.cluster.unsubscribe(night.cluster.status()["run"]["subscriptions"][0]["name"])
    night.feed(sky("B", 2, 4))
    assert night.rest() < 9
    night.start()
    night.feed(sky("C", 4, 10.5))
    night.finish(3)
    assert (night.folder / "notes").read_text() == "somebody's notes"
    assert_holds(night, "a/beams-0.fil", "A", 0, 1)
    assert_holds(night, "c/beams-0.fil", "C", 9, 10)
    assert [": complete" in it for it in night.log().splitlines()[-3:]] == [True, False, True]
