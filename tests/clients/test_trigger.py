"""From a burst in the synthetic sky to a candidate and its voltages."""

import json
import re

import numpy as np
import pytest
from array_site import ANTENNAS, CHANNELS, INTEGRATE, ROOT, SMALL
from burst_kit import defines

import retune

SPECTRUM = CHANNELS * INTEGRATE
LENGTH = 3000 * SPECTRUM
SWEEP = 80 * SPECTRUM
BURST = retune.Burst(at=1560 * SPECTRUM, dm=1.4, direction=0.25, amplitude=1.8)
FEED = f"feed antennas --sky 1 --burst at={BURST.at},dm=1.4,direction=0.25,amplitude=1.8"


def candidates(site, trigger):
    """A warning is no JSON, so it fails the test."""
    return [json.loads(line) for line in site.finish(trigger).splitlines()]


def assert_is_the_burst(found):
    assert found["beam"] == 5 and found["snr"] > 10
    assert found["dm"] == pytest.approx(BURST.dm, rel=0.04)
    assert abs(found["sample"] - BURST.at) < 2 * SPECTRUM


def test_a_burst_gives_one_candidate_and_its_voltages_through_a_switch_and_a_kill(site):
    site.submit("frb", "--keep 600", frame=8192, trials=200)
    trigger = site.start("trigger --dump dumps --slices 3")
    site.retune(f"{FEED} --until {BURST.at - 2 * SWEEP // 3}")
    site.retune("switch")
    site.retune(f"{FEED} --until {BURST.at - SWEEP // 6}")
    site.kill("node1")
    site.retune(f"{FEED} --until {LENGTH} --close")

    (found,) = candidates(site, trigger)
    assert_is_the_burst(found)
    start, end = found["samples"]["start"], found["samples"]["end"]
    assert BURST.at - 2 * SWEEP < start < BURST.at - SWEEP and BURST.at < end < BURST.at + SWEEP
    voltages = retune.Sky(ANTENNAS, 1, [BURST]).samples(end - start, start)
    assert len(found["files"]) == 3
    np.testing.assert_array_equal(np.concatenate([site.load(it) for it in found["files"]], axis=1), voltages)


def test_noise_gives_no_candidate_and_python_can_dump_it(site):
    site.submit("frb", "--keep 600", trials=200)
    cluster = retune.Cluster(site.folder / site.cluster_file)
    samples = retune.Sky(ANTENNAS, 2, bursts=[]).samples(LENGTH)
    cluster.feed("antennas", samples, close=True)
    assert candidates(site, site.start("trigger")) == []

    path = cluster.dump(site.folder / "some.npy", 1000, np.int64(90_000), antenna=range(2, 5))
    np.testing.assert_array_equal(np.load(path), samples[1000:90_000, 2:5])
    with pytest.raises(retune.ClusterError, match="exists"):
        cluster.dump(path, 0)


def test_outages_give_no_candidate_and_do_not_hide_a_burst_between_them(site):
    site.submit("frb", trials=200)
    samples = retune.Sky(ANTENNAS, 1, [BURST]).samples(3 * LENGTH).copy()
    for start, end, antennas in [
        (300, 400, 8),
        (2200, 3067, 8),
        (4400, 4410, 8),
        (5000, 5600, 3),
        (7000, 7900, 8),
    ]:
        samples[start * SPECTRUM : end * SPECTRUM, :antennas] = 0
    retune.Cluster(site.folder / site.cluster_file).feed("antennas", samples, close=True)

    line, _warning = site.retune("trigger").splitlines()
    assert_is_the_burst(json.loads(line))


def test_a_candidate_that_could_not_be_printed_is_found_again_but_only_once(site):
    site.submit("frb", frame=8192, trials=200)
    site.retune(f"{FEED} --until {LENGTH} --close")
    unheard = site.start("trigger")
    unheard.stdout.close()
    assert unheard.wait(timeout=120) == 1

    line, warning = site.retune("trigger").splitlines()
    assert_is_the_burst(json.loads(line))
    assert "submit with --keep 1" in warning
    assert site.retune("trigger").splitlines() == [warning]


def test_an_open_candidate_does_not_stop_a_stream_whose_disks_are_small(site):
    site.submit("frb", nodes=2, disk="64MiB", frame=65_536, integrate=128)
    trigger = site.start("trigger")
    site.retune(f"{FEED.replace('dm=1.4', 'dm=10')} --until 15000000 --close")
    line, *warnings = site.finish(trigger).splitlines()
    assert json.loads(line)["beam"] == 5 and all(it.startswith("warning") for it in warnings)
    assert "the disks are full" in warnings[-1]


def test_an_open_candidate_is_printed_before_full_disks_let_its_scores_go(site):
    site.submit("frb", nodes=2, disk="64MiB", frame=65_536, integrate=128)
    trigger = site.start("trigger")
    site.retune(f"{FEED.replace('dm=1.4', 'dm=10')} --until 9000000")
    trigger.kill()
    printed, warnings = trigger.communicate()
    assert "the disks are full" in warnings
    assert [json.loads(it)["beam"] for it in printed.splitlines()] == [5]


def test_the_changelogs_steps_find_a_burst_that_a_search_with_a_boxcar_left_unsifted(site):
    site.submit("scores", nodes=2, trials=200)
    takeover, search = BURST.at + 8 * SPECTRUM, " ".join(defines(**SMALL, trials=200))
    site.retune(f"{FEED} --until {takeover}")
    site.retune(f"replace {ROOT}/programs/frb.toml --name scan2 --at {takeover} {search}")
    site.retune(f"{FEED} --until {LENGTH} --close")
    start = int(re.search(r"confirmed (\d+)", site.retune("status"))[1])
    site.retune(f"dump --from {start} --to {takeover + 600 * SPECTRUM} -o between.npy")
    site.retune("read scores --to unsifted.npy")
    assert "{" not in site.retune("trigger scan2.scores")

    site.retune("stop")
    site.submit_to_running("frb", "--keep 5", trials=200)
    site.retune("feed antennas --from between.npy --close")
    [found] = candidates(site, site.start("trigger"))
    assert (found["beam"], start + found["sample"]) == (5, pytest.approx(BURST.at, abs=4 * SPECTRUM))


def test_what_cannot_work_is_refused(site):
    site.submit("kestrel", nodes=2)
    assert "holds no events" in site.refusal("trigger beams")
    for threshold in "nan", 0, 5.9:
        assert "at least 6" in site.refusal(f"trigger beams --threshold {threshold}")
    assert "from -1 to 1" in site.refusal(FEED.replace("0.25", "25"))


def test_what_the_trigger_holds_does_not_stop_a_stream_that_has_lost_most_of_its_disks(site):
    site.submit("frb", nodes=5, disk="64MiB", frame=65_536, integrate=64)
    trigger = site.start("trigger")
    feed = FEED.replace("dm=1.4", "dm=10")
    site.retune(f"{feed} --until 300000")
    for node in ["node1", "node2", "node3"]:
        site.retune(f"drain {node}")
    site.retune(f"{feed} --until 15000000 --close")
    assert json.loads(site.finish(trigger).splitlines()[0])["beam"] == 5
