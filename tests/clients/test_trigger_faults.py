"""The trigger and `dump` on full disks, and without the controller or the nodes."""

import json
import subprocess
import time

import numpy as np
import pytest
from burst_kit import BLOCK, SIZES, Trigger, brief, burst, search
from testbed import Call, eventually, require

import retune

LONG_SPECTRUM = SIZES["channels"] * 128


def killed_on_full_disks(bed, end, first, second):
    """The candidates of two triggers. The first is killed with events up to spectrum 1,536, near a burst's `end`."""
    search(integrate=128, trials=1024).save(file := bed.folder / "search.toml")
    file.write_text(f"frame = 65536\n{file.read_text()}")
    cluster = bed.start(2, disk="64MiB")
    cluster.submit(retune.Program.load(file))
    sky = retune.Sky(SIZES["antennas"], 1, [retune.Burst(end * LONG_SPECTRUM, 100, 0.25, 0.25)])
    samples, trigger = sky.samples(2100 * LONG_SPECTRUM), first()
    cluster.feed("antennas", samples[: 1700 * LONG_SPECTRUM])
    require(
        eventually(lambda: cluster.status()["run"]["floor"] >= 1000 * LONG_SPECTRUM, 30),
        "the start of the sweep to be let go",
    )
    time.sleep(3)
    printed, trigger = trigger.kill(), second()
    cluster.feed("antennas", samples[1700 * LONG_SPECTRUM :], close=True)
    return brief(printed + trigger.finish())


def with_home(bed, folder):
    return lambda: Trigger(bed, before=["env", f"XDG_STATE_HOME={bed.folder / folder}"])


@pytest.mark.parametrize("end", [1500, 1560])
def test_a_kill_on_full_disks_loses_no_burst(bed, end):
    """The triggers share no folder, as on two machines."""
    found = killed_on_full_disks(bed, end, with_home(bed, "home"), with_home(bed, "other"))
    assert [(it["beam"], it["time"]) for it in found] == [(5, pytest.approx(end, abs=16))]


def test_a_candidate_that_was_printed_before_a_kill_on_full_disks_is_at_most_repeated(bed):
    first, *repeats = killed_on_full_disks(bed, 1300, with_home(bed, "home"), with_home(bed, "other"))
    assert (first["beam"], first["time"]) == (5, pytest.approx(1300, abs=16)) and repeats in ([], [first])


def test_candidates_go_on_with_no_controller(bed):
    cluster, bursts = bed.start(3), [burst(at, 100, 1.8) for at in range(700, 4000, 1000)]
    cluster.submit(search(), fixed_tables=True)
    samples = retune.Sky(SIZES["antennas"], 1, bursts).samples(18 * BLOCK)
    trigger, source = Trigger(bed), cluster.source("antennas")
    source.send(samples[: 6 * BLOCK])
    require(eventually(trigger.printed, 30), "the first candidate")
    time.sleep(1)
    bed.processes["controller"].kill()
    for piece in np.split(samples[6 * BLOCK :], 12):
        source.send(piece, timeout=10)
        time.sleep(0.2)
    assert eventually(lambda: len(trigger.printed()) == len(bursts), 30), brief(trigger.printed())


def test_a_dump_gives_up_and_leaves_no_file_if_all_nodes_are_dead(bed):
    cluster = bed.start(3)
    cluster.submit(search(), keep=600)
    cluster.feed("antennas", retune.Sky(SIZES["antennas"], 1, []).samples(2 * BLOCK))
    bed.signal([name for name in bed.processes if name.startswith("n")], 9)
    command = bed.command("dump", "--from", "0", "--to", "1000", "-o", str(bed.folder / "some.npy"))
    dump = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert dump.returncode == 1 and "out of reach" in dump.stderr, dump.stderr
    assert not list(bed.folder.glob("some.npy*"))


def test_a_kill_loses_no_burst_if_the_trigger_has_no_folder_to_write_to(bed):
    def trigger():
        return Trigger(bed, before=["env", "-C", "/proc", "XDG_STATE_HOME=/dev/null"])

    found = killed_on_full_disks(bed, 1500, trigger, trigger)
    assert [(it["beam"], it["time"]) for it in found] == [(5, pytest.approx(1500, abs=16))]


def on_small_disks(bed, ends):
    search().save(file := bed.folder / "search.toml")
    file.write_text(f"frame = 65536\n{file.read_text()}")
    cluster = bed.start(2, disk="64MiB")
    cluster.submit(retune.Program.load(file))
    sky = retune.Sky(SIZES["antennas"], 1, [burst(end, 100, 1.8) for end in ends])
    return cluster, sky.samples(32 * BLOCK)


def test_the_stream_goes_on_if_the_trigger_can_write_no_file(bed):
    cluster, samples = on_small_disks(bed, ends := [700, 7000])
    unable = ["sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@"', "sh"]
    command = [*unable, *bed.command("trigger", "--dump", "dumps")]
    trigger = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, cwd=bed.folder)
    bed.processes["trigger"] = trigger
    assert Call(cluster.feed, "antennas", samples, close=True).ends_within(90), "the stream is stuck"
    lines, warnings = trigger.communicate(timeout=90)
    assert [json.loads(it)["time"] for it in lines.splitlines()] == pytest.approx(ends, abs=8)
    assert trigger.returncode == 1 and b"2 of the dumps" in warnings


def with_a_lost_dump(bed):
    cluster, samples = on_small_disks(bed, [700])
    arguments = ["--dump", dumps := bed.folder / "dumps"]
    trigger = Trigger(bed, *arguments)
    require(eventually(dumps.exists, 30), "the trigger to start")
    time.sleep(2)
    dumps.rmdir()
    dumps.touch()
    cluster.feed("antennas", samples)
    require(eventually(lambda: "were released before" in trigger.warnings(), 60), "the dump to be lost")
    assert [it["files"] for it in trigger.printed()] == [[]]
    dumps.unlink()
    return cluster, trigger, dumps


def test_a_dump_that_was_lost_before_a_kill_is_never_called_saved(bed):
    cluster, trigger, dumps = with_a_lost_dump(bed)
    [printed] = trigger.kill()
    assert "samples {start}..{end} were released".format(**printed["samples"]) in trigger.warnings()
    trigger = Trigger(bed, "--dump", dumps)
    cluster.source("antennas").close()
    repeats = trigger.finish(status=None)
    assert repeats in ([], [printed]) and trigger.process.returncode == len(repeats)
    assert not list(dumps.iterdir())


def test_a_dump_that_is_lost_is_told_of_at_once_and_fails_the_trigger(bed):
    cluster, trigger, _ = with_a_lost_dump(bed)
    cluster.source("antennas").close()
    trigger.finish(status=None)
    assert trigger.process.returncode == 1 and "1 of the dumps" in trigger.warnings()
    assert "samples are let go" in trigger.warnings()
