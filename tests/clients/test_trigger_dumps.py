"""The trigger saves the voltages that the nodes hold, and lists only files that have them."""

import ctypes
import os
import time

import numpy as np
from burst_kit import BLOCK, SIZES, Trigger, burst, search
from testbed import Call, eventually, require

import retune

EARLY, LATE = burst(spectrum=700, trial=80, amplitude=1.8), burst(spectrum=2300, trial=80, amplitude=1.8)


def saved(bed, candidate):
    return np.concatenate([np.load(bed.folder / it) for it in candidate["files"]], axis=1)


def test_a_burst_is_saved_although_the_controller_is_dead_for_20_seconds(bed):
    """Meanwhile the source and the trigger go on, and a burst comes."""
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
    time.sleep(20)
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


def assert_it_is_whole(bed, candidate, samples):
    np.testing.assert_array_equal(saved(bed, candidate), samples[slice(*candidate["samples"].values())])


def test_a_sweep_is_held_until_it_is_saved_even_with_no_keep(bed):
    search(trials=1024).save(file := bed.folder / "search.toml")
    file.write_text(f"frame = 4096\n{file.read_text()}")
    cluster = bed.start(3, memory="512MiB", disk="1GiB")
    cluster.submit(retune.Program.load(file))
    samples = retune.Sky(SIZES["antennas"], 1, [burst(3200, 700, 0.5)]).samples(20 * BLOCK)
    trigger = Trigger(bed, "--dump", "dumps", "--slices", "1")
    with cluster.source("antennas") as source:
        for piece in np.split(samples, 80):
            source.send(piece)
            time.sleep(0.1)
        require(eventually(lambda: cluster.status()["run"]["floor"] > 0, 30), "input to be released")
        source.close()
    (candidate,) = trigger.finish(status=None)
    assert candidate["files"], trigger.warnings()
    assert_it_is_whole(bed, candidate, samples)


def feed_one_burst(bed, close=True):
    cluster, samples = bed.start(3), retune.Sky(SIZES["antennas"], 1, [EARLY]).samples(8 * BLOCK)
    cluster.submit(search(), keep=600)
    cluster.feed("antennas", samples, close=close)
    return samples


def dump_without_printing(bed):
    Trigger(bed, "--dump", "dumps", before=["sh", "-c", 'exec "$@" > /dev/full', "sh"]).finish(status=1)
    return sorted(bed.folder.glob("dumps/*.npy"))


def test_no_file_is_opened_under_a_dumps_name(bed):
    """If one were, a kill would leave it there before it is whole."""
    feed_one_burst(bed)
    (bed.folder / "dumps").mkdir()
    libc, in_open = ctypes.CDLL(None), 0x20
    with open(libc.inotify_init1(os.O_NONBLOCK), "rb") as events:
        libc.inotify_add_watch(events.fileno(), bytes(bed.folder / "dumps"), in_open)
        (candidate,) = Trigger(bed, "--dump", "dumps").finish()
        (bed.folder / "dumps/watched").touch()
        names = events.read()
    assert len(candidate["files"]) == 8 and b"watched\0" in names and b".npy\0" not in names


def test_a_restart_with_fewer_slices_lists_all_antennas(bed):
    samples = feed_one_burst(bed)
    assert len(dump_without_printing(bed)) == 8
    assert_it_is_whole(bed, *Trigger(bed, "--dump", "dumps", "--slices", "2").finish(), samples)


def test_an_empty_file_does_not_pass_for_a_dump(bed):
    samples = feed_one_burst(bed)
    dump_without_printing(bed)[3].write_bytes(b"")
    assert_it_is_whole(bed, *Trigger(bed, "--dump", "dumps").finish(), samples)


def obstruct_one_file(bed):
    path = dump_without_printing(bed)[3]
    path.unlink()
    path.mkdir()
    return path


def test_a_dump_that_failed_is_tried_again(bed):
    samples, obstacle = feed_one_burst(bed, close=False), obstruct_one_file(bed)
    trigger = Trigger(bed, "--dump", "dumps")
    require(eventually(trigger.printed, 30), "the candidate")
    assert len(trigger.printed()[0]["files"]) == 7
    assert eventually(lambda: "cannot dump" in trigger.warnings(), 5)
    obstacle.rmdir()
    assert eventually(lambda: len(trigger.printed()) == 2, 30)
    bed.cluster.source("antennas").close()
    assert_it_is_whole(bed, trigger.finish()[1], samples)


def test_a_dump_that_fails_to_the_end_is_left_for_the_next_trigger(bed):
    samples, obstacle = feed_one_burst(bed), obstruct_one_file(bed)
    trigger = Trigger(bed, "--dump", "dumps")
    assert len(trigger.finish(status=None)[0]["files"]) == 7 and trigger.process.returncode == 1
    obstacle.rmdir()
    assert_it_is_whole(bed, *Trigger(bed, "--dump", "dumps").finish(), samples)


def test_the_dump_of_a_search_on_the_second_input_holds_that_input(bed):
    """Two subarrays. Only `antennas` is searched, and `other` has a monitor of its power."""
    search().save(bed.folder / "one.toml")
    line = 'antennas = "ci8[antenna=antennas]"\n'
    text = (bed.folder / "one.toml").read_text()
    require(line in text, "the input of frb.toml")
    text = text.replace(line, "".join(line.replace("antennas", name, 1) for name in ["other", "antennas"]))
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
    assert_it_is_whole(bed, *trigger.finish(), samples)
