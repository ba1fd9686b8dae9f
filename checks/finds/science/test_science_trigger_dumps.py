"""A restarted trigger takes any file that has a dump's name for that dump."""

import numpy as np
import pytest
from science_kit import BLOCK, SIZES, Trigger, burst, delaying, search
from testbed import eventually, require

import retune

SKY = retune.Sky(SIZES["antennas"], 1, [burst(spectrum=1560, trial=80, amplitude=1.8)])
RENAMES = "rename,renameat,renameat2"


def feed(bed):
    cluster = bed.start(3)
    cluster.submit(search(), keep=600)
    cluster.feed("antennas", SKY.samples(12 * BLOCK), close=True)


def kill_once_there_are_files(bed, trigger, count):
    require(eventually(lambda: len(list(bed.folder.glob("dumps/*.npy"))) == count, 40), "the dump's files")
    return trigger.kill()


def assert_the_dump_is_whole(bed, printed):
    require(printed, "a candidate")
    files, samples = [bed.folder / it for it in printed[-1]["files"]], printed[-1]["samples"]
    sizes = [it.stat().st_size for it in files]
    assert files and all(sizes), f"the candidate's files have {sizes} bytes"
    saved = np.concatenate([np.load(it) for it in files], axis=1)
    assert saved.shape[1] == SIZES["antennas"], f"the candidate's files hold {saved.shape[1]} of 8 antennas"
    assert np.array_equal(saved, SKY.samples(samples["end"] - samples["start"], samples["start"]))


@pytest.mark.open_bug("B55")
def test_a_trigger_that_is_killed_as_it_names_a_dump_leaves_no_empty_file_that_passes_for_it(bed):
    feed(bed)
    options = ["--dump", "dumps", "--slices", "2"]
    printed = kill_once_there_are_files(bed, Trigger(bed, *options, before=delaying(RENAMES, 5000)), 2)
    assert_the_dump_is_whole(bed, printed + Trigger(bed, *options).finish())


def test_control_a_slow_rename_alone_does_no_harm(bed):
    feed(bed)
    trigger = Trigger(bed, "--dump", "dumps", "--slices", "2", before=delaying(RENAMES, 5000))
    assert_the_dump_is_whole(bed, trigger.finish())


def dump_twice(bed, slices):
    """The first trigger saves the dump, but cannot print its candidate, since its output is on a full disk."""
    feed(bed)
    Trigger(bed, "--dump", "dumps", before=["sh", "-c", 'exec "$@" > /dev/full', "sh"]).finish(status=1)
    return Trigger(bed, "--dump", "dumps", "--slices", str(slices)).finish()


@pytest.mark.open_bug("B55")
def test_a_trigger_that_is_restarted_with_fewer_slices_lists_all_antennas(bed):
    assert_the_dump_is_whole(bed, dump_twice(bed, slices=2))


def test_control_a_trigger_that_is_restarted_with_the_same_slices_lists_all_antennas(bed):
    assert_the_dump_is_whole(bed, dump_twice(bed, slices=8))
