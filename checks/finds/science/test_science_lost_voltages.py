"""The trigger prints and confirms a candidate without saving voltages that the nodes hold."""

import time

import numpy as np
import pytest
from science_kit import BLOCK, SIZES, Trigger, burst, delaying, search
from testbed import Call, eventually, require

import retune

EARLY, LATE = burst(spectrum=700, trial=80, amplitude=1.8), burst(spectrum=2300, trial=80, amplitude=1.8)


def saved(bed, candidate):
    return np.concatenate([np.load(bed.folder / it) for it in candidate["files"]], axis=1)


def assert_the_late_burst_is_saved(bed, outage):
    """The controller is dead for so many seconds. Meanwhile the source and the trigger go on, and a burst comes."""
    cluster = bed.start(3)
    cluster.submit(search(), keep=600, fixed_tables=True)
    samples = retune.Sky(SIZES["antennas"], 1, [EARLY, LATE]).samples(14 * BLOCK)
    trigger, source = Trigger(bed, "--dump", "dumps", "--slices", "2"), cluster.source("antennas")
    source.send(samples[: 7 * BLOCK])
    require(eventually(trigger.printed, 20), "the first candidate")
    time.sleep(1)

    command = bed.processes["controller"].args
    bed.processes["controller"].kill()
    source.send(samples[7 * BLOCK :], timeout=10)
    source.flush(timeout=10)
    time.sleep(outage)
    bed.spawn("controller", command)
    require(Call(source.close).ends_within(30), "the stream to end")

    printed = trigger.finish(status=None)
    require(len(printed) == 2, f"two candidates: {trigger.warnings()}")
    start, end = printed[1]["samples"].values()
    require(
        np.array_equal(np.load(cluster.dump(bed.folder / "held.npy", start, end)), samples[start:end]),
        "them held",
    )
    assert len(printed[1]["files"]) == 2, trigger.warnings()
    assert np.array_equal(saved(bed, printed[1]), samples[start:end])


@pytest.mark.open_bug("B54")
def test_a_burst_is_saved_although_the_controller_is_dead_for_20_seconds(bed):
    assert_the_late_burst_is_saved(bed, outage=20)


def test_control_a_burst_is_saved_if_the_controller_is_dead_for_3_seconds(bed):
    assert_the_late_burst_is_saved(bed, outage=3)


def assert_both_bursts_are_saved(bed, away):
    """The source sends in real time. The trigger is dead for so many seconds, and a dump takes it over a second."""
    rate, options = 1e6, ["--dump", "dumps", "--slices", "1"]
    search(sample_rate=rate, trials=1024).save(file := bed.folder / "search.toml")
    file.write_text(f"frame = 4096\n{file.read_text()}")
    sky = retune.Sky(
        SIZES["antennas"], 1, [burst(4200, 700, 0.5, rate), burst(4300, 700, 0.5, rate, beam=1)], rate
    )
    samples, cluster = sky.samples(18_000_000), bed.start(3, memory="512MiB", disk="1GiB")
    cluster.submit(retune.Program.load(file), keep=8)

    def feed():
        began = time.monotonic()
        with cluster.source("antennas") as source:
            for piece in np.split(samples, 200):
                source.send(piece)
                time.sleep(max(0, began + source.position / rate - time.monotonic()))
            source.close()

    slow_disk = delaying("fsync,fdatasync", 600)
    trigger, feeding = Trigger(bed, *options, before=slow_disk), Call(feed)
    time.sleep(1)
    if away:
        trigger.kill()
        time.sleep(away)
        require(cluster.status()["run"]["floor"] < 2_000_000, "the nodes to hold both sweeps still")
        trigger = Trigger(bed, *options, before=slow_disk)
    require(feeding.ends_within(40), "the stream to end")
    printed = trigger.finish(status=None)
    require(
        len(printed) == 2 and "submit with --keep" not in trigger.warnings(),
        "two candidates, and enough --keep",
    )
    assert all(it["files"] for it in printed), trigger.warnings()
    assert all(np.array_equal(saved(bed, it), samples[slice(*it["samples"].values())]) for it in printed)


@pytest.mark.open_bug("B54")
def test_a_trigger_that_catches_up_does_not_release_a_sweep_before_it_has_saved_it(bed):
    assert_both_bursts_are_saved(bed, away=13)


def test_control_a_trigger_that_was_never_away_saves_both_sweeps(bed):
    assert_both_bursts_are_saved(bed, away=0)


def assert_the_searched_input_is_saved(bed, order):
    """Two subarrays. Only `antennas` is searched, and `other` has a monitor of its power."""
    search().save(bed.folder / "one.toml")
    line = 'antennas = "ci8[antenna=antennas]"\n'
    text = (bed.folder / "one.toml").read_text()
    require(line in text, "the input of frb.toml")
    text = text.replace(line, "".join(line.replace("antennas", name, 1) for name in order))
    monitor = '[stages.power]\nfrom = "other"\ntype = "f32"\n[stages.mean]\nfrom = "power"\nover = 1024\n'
    (bed.folder / "two.toml").write_text(
        text.replace("[outputs]\n", f'{monitor}[outputs]\nlevels = "mean"\n')
    )
    program = retune.Program.load(bed.folder / "two.toml")

    cluster = bed.start(3, disk="1GiB")
    cluster.submit(program, keep=600)
    samples = retune.Sky(SIZES["antennas"], 1, [EARLY]).samples(6 * BLOCK)
    other = Call(cluster.feed, "other", retune.Sky(SIZES["antennas"], 2, []).samples(6 * BLOCK), close=True)
    cluster.feed("antennas", samples, close=True)
    require(other.ends_within(20), "both inputs to end")
    trigger = Trigger(bed, "--dump", "dumps", "--slices", "1")
    printed = trigger.finish(status=None)
    if trigger.process.returncode == 1 and not printed and order[0] != "antennas":
        return  # A refusal would be sound.
    require(len(printed) == 1, f"one candidate: {trigger.warnings()}")
    start, end = printed[0]["samples"].values()
    matches = [np.array_equal(np.load(bed.folder / it), samples[start:end]) for it in printed[0]["files"]]
    assert any(matches), "no file of the candidate holds the voltages in which it was found"


@pytest.mark.open_bug("B55")
def test_the_dump_of_a_search_on_the_second_input_holds_that_input(bed):
    assert_the_searched_input_is_saved(bed, ["other", "antennas"])


def test_control_the_dump_of_a_search_on_the_first_input_holds_that_input(bed):
    assert_the_searched_input_is_saved(bed, ["antennas", "other"])
