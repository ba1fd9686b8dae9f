"""Caveats K72 to K76 and K79: files that are skipped, doubled, misplaced, mislabelled or overwritten."""

import numpy as np
import pytest
from record_kit import copying, counting, does, start, tries, vdif
from testbed import eventually, require


def feed_a_mended_file(bed, mebibytes, how):
    """A file is fed, and then another that differs in 1,000 tokens near its start. Gives what is wrong, if anything."""
    cluster = bed.start(2, disk="1GiB")
    cluster.submit(copying(bed.folder, frame=65536))
    first = counting(0, mebibytes << 16)
    mended = first.copy()
    mended[3000:4000] = 7
    np.save(bed.folder / "first.npy", first)
    np.save(bed.folder / "mended.npy", mended)
    try:
        if how == "interrupted":
            feed = start(bed, "feed x --from first.npy --rate 10MB/s")
            require(
                eventually(lambda: cluster.status()["run"]["ingested"] > 0, 20), "some of the file to go in"
            )
            feed.kill()
            feed.wait()
        else:
            does(bed, "feed x --from first.npy --close")
        is_done, said = tries(bed, "feed x --from mended.npy --close")
    finally:
        (bed.folder / "first.npy").unlink()
        (bed.folder / "mended.npy").unlink()
    if is_done and not np.array_equal(cluster.read("out").all()[-len(mended) :], mended):
        return f"the feed succeeded, but the stream does not have its file. It said: {said!r}"


@pytest.mark.parametrize("how", ["interrupted", "closed"])
@pytest.mark.open_bug("A63")
def test_k72_a_large_file_is_not_taken_for_another(bed, how):
    assert not feed_a_mended_file(bed, 80, how)


@pytest.mark.parametrize("how", ["interrupted", "closed"])
def test_control_k72_files_of_60_mib(bed, how):
    assert not feed_a_mended_file(bed, 60, how)


def repeat_a_loop_over_files(bed, count):
    """As `for f in *.npy; do retune feed x --from $f; done`, run twice. Gives how many files' worth the stream has."""
    cluster = bed.start(2)
    cluster.submit(copying(bed.folder))
    for number in range(count):
        np.save(bed.folder / f"{number}.npy", counting(1000 * number, 1000 * number + 1000))
        does(bed, f"feed x --from {number}.npy")
    for number in range(count):
        tries(bed, f"feed x --from {number}.npy")
    does(bed, "feed x --close")
    return len(cluster.read("out").all()) // 1000


@pytest.mark.open_bug("A63")
def test_k73_a_loop_over_17_files_that_is_run_again_doubles_nothing(bed):
    assert repeat_a_loop_over_files(bed, 17) == 17


def test_control_k73_a_loop_over_16_files(bed):
    assert repeat_a_loop_over_files(bed, 16) == 16


def feed_around_a_missing_file(bed, parameters):
    """A second has 10 frames, and a file 5. The second half of second 1000 is missing. Gives whether that went unseen."""
    cluster = bed.start(2)
    cluster.submit(copying(bed.folder, "i8[antenna=1]", 320, parameters))
    values = np.random.default_rng(0).integers(1, 100, 960, np.int8)
    (bed.folder / "a.vdif").write_bytes(vdif(values[:320], 0, 1000))
    (bed.folder / "c.vdif").write_bytes(vdif(values[640:], 0, 1001))
    if not all(tries(bed, line)[0] for line in ["feed x --from a.vdif", "feed x --from c.vdif --close"]):
        return False
    return np.array_equal(cluster.read("out").all()[320:, 0], values[640:])


@pytest.mark.open_bug("A67")
def test_k74_a_gap_between_vdif_files_is_seen(bed):
    assert not feed_around_a_missing_file(bed, ""), "all later samples lie half a second too early"


def test_control_k74_with_the_true_sample_rate(bed):
    assert not feed_around_a_missing_file(bed, "sample_rate = 640"), (
        "all later samples lie half a second too early"
    )


def test_control_k74_the_first_file_has_over_half_of_its_second(bed):
    cluster = bed.start(2)
    cluster.submit(copying(bed.folder, "i8[antenna=1]", 320, "sample_rate = 640"))
    values = np.random.default_rng(0).integers(1, 100, 1024, np.int8)
    (bed.folder / "a.vdif").write_bytes(vdif(values[:384], 0, 1000))
    (bed.folder / "c.vdif").write_bytes(vdif(values[640:], 0, 1001))
    does(bed, "feed x --from a.vdif")
    assert not tries(bed, "feed x --from c.vdif --close")[0]
