"""`retune feed` puts each sample of a file at its own position, and under its own antenna."""

import numpy as np

from edge_tools import chain, launch, mark, stored, voltages
from testbed import eventually, require

SAMPLES = voltages(400_000)


def feed(bed, name, part, *options):
    return bed.run("feed", "antennas", "--from", bed.folder / name, "--slice", f"antenna={part}", *options)


def rejoin(bed, has_begun):
    """Both halves of the array are fed from one file. The right half is filled with zeros for a while, and then fed."""
    cluster = bed.start(3)
    cluster.submit(chain(bed))
    np.save(bed.folder / "sky.npy", SAMPLES)
    if has_begun:
        words = ["--from", bed.folder / "sky.npy", "--slice", "antenna=4..8", "--rate", "100kB/s"]
        right = launch(bed, "right", "feed", "antennas", *words)
        require(eventually(lambda: any(it["acknowledged"] for it in mark(bed, "sources")), 10), "a first frame")
        right.kill()
    with cluster.source("antennas", range(0, 4)) as left:
        left.send(SAMPLES[:102_400, :4])
        left.flush()
        cluster.fill("antennas", range(4, 8))
        require(eventually(lambda: mark(bed, "ingested") >= 102_400, 10), "the zeros to keep up")
        fed = feed(bed, "sky.npy", "4..8")
        require(fed.returncode == 0, f"the feed to rejoin, not {fed.stderr}")
        left.send(SAMPLES[102_400:, :4])

    found = stored(bed, "antennas", 200_000, 300_000)

    is_shifted = np.array_equal(found[:, 4:], SAMPLES[200_000 - 102_400 : 300_000 - 102_400, 4:])
    assert np.array_equal(found, SAMPLES[200_000:300_000]), f"antennas 4..8 are 102,400 samples late: {is_shifted}"


def test_a_late_feed_skips_the_part_of_its_file_that_was_filled(bed):
    """ "To rejoin, open the source again. It begins at the live position. `feed` skips that far into its file." """
    rejoin(bed, has_begun=False)


def test_control_an_interrupted_feed_skips_the_part_of_its_file_that_was_filled(bed):
    rejoin(bed, has_begun=True)


def test_a_feed_that_was_away_between_two_files_stays_in_step(bed):
    """Each half of the array feeds first.npy and then second.npy. The right half is filled between the two."""
    cluster = bed.start(3)
    cluster.submit(chain(bed))
    np.save(bed.folder / "first.npy", SAMPLES[:40_960])
    np.save(bed.folder / "second.npy", SAMPLES[40_960:])
    require(feed(bed, "first.npy", "4..8").returncode == 0, "the first file to be fed")
    with cluster.source("antennas", range(0, 4)) as left:
        left.send(SAMPLES[:102_400, :4])
        left.flush()
        cluster.fill("antennas", range(4, 8))
        require(eventually(lambda: mark(bed, "ingested") >= 102_400, 10), "the zeros to keep up")
        require(feed(bed, "second.npy", "4..8").returncode == 0, "the feed to rejoin")
        left.send(SAMPLES[102_400:, :4])

    found = stored(bed, "antennas", 200_000, 300_000)

    is_shifted = np.array_equal(found[:, 4:], SAMPLES[200_000 - 61_440 : 300_000 - 61_440, 4:])
    assert np.array_equal(found, SAMPLES[200_000:300_000]), f"antennas 4..8 are 61,440 samples late: {is_shifted}"


def write_dada(path, data, offset, start="10:00:00"):
    header = (
        f"HDR_SIZE 4096\nNBIT 8\nNDIM 2\nNANT 8\nOBS_OFFSET {offset}\nFILE_SIZE {len(data)}\n"
        f"UTC_START 2027-01-04-{start}\nTSAMP 1\nFREQ 300\n"
    )
    path.write_bytes(header.encode().ljust(4096, b"\0") + data)


def test_a_dada_file_that_begins_inside_a_sample_does_not_swap_antennas(bed):
    """A recorder cuts files every 1,000,004 bytes, and a sample has 16. Only the second file is fed.
    It may be refused, or begin at its first whole sample."""
    bed.start(2).submit(chain(bed))
    cut = 1_000_004
    write_dada(bed.folder / "second.dada", SAMPLES.tobytes()[cut : 2 * cut], cut)

    fed = bed.run("feed", "antennas", "--from", bed.folder / "second.dada")

    if fed.returncode == 0:
        found, whole = stored(bed, "antennas", 0, 1000), SAMPLES[cut // 16 + 1 :][:1000]
        assert np.array_equal(found, whole), f"antenna 0 has those of antenna 2: {np.array_equal(found[1:, 0], whole[:-1, 2])}"


def test_a_dada_file_that_begins_inside_a_sample_is_not_appended_a_sample_early(bed):
    bed.start(2).submit(chain(bed))
    cut, paths = 1_000_004, [bed.folder / "first.dada", bed.folder / "second.dada"]
    for index, path in enumerate(paths):
        write_dada(path, SAMPLES.tobytes()[index * cut :][:cut], index * cut)
    require(bed.run("feed", "antennas", "--from", paths[0]).returncode == 0, "the first file to be fed")

    assert "inside a sample" in bed.run("feed", "antennas", "--from", paths[1]).stderr

    assert bed.run("feed", "antennas", "--from", *paths, "--at", "0").returncode == 0
    assert np.array_equal(stored(bed, "antennas", 0, 125_000), SAMPLES[:125_000])


def fill_the_right_half(bed, until):
    """The left half has all its samples afterwards."""
    with bed.cluster.source("antennas", range(0, 4)) as left:
        left.send(SAMPLES[:until, :4])
        left.flush()
        bed.cluster.fill("antennas", range(4, 8))
        require(eventually(lambda: mark(bed, "ingested") >= until, 60), "the zeros to keep up")
        # Opening the slice ends the fill.
        require(bed.cluster.source("antennas", range(4, 8)).position == until, "the zeros to end there")
        left.send(SAMPLES[until:, :4])


def save_in_files(bed, *cuts):
    for index, samples in enumerate(np.split(SAMPLES, cuts)):
        np.save(bed.folder / f"{index}.npy", samples)


def is_in_step(bed, since):
    return np.array_equal(stored(bed, "antennas", since, len(SAMPLES)), SAMPLES[since:])


def test_files_that_lie_wholly_among_the_zeros_still_take_their_turns(bed):
    bed.start(2).submit(chain(bed))
    save_in_files(bed, 10_001, 50_000, 90_000)
    require(feed(bed, "0.npy", "4..8").returncode == 0, "the first file to be fed")
    fill_the_right_half(bed, 102_400)

    said = [feed(bed, f"{index}.npy", "4..8").stderr for index in (1, 2, 3)]

    assert mark(bed, "sources")[0]["acknowledged"] == len(SAMPLES) and is_in_step(bed, 102_400), said
    assert "12400 of them" in said[2] and "--again" in feed(bed, "1.npy", "4..8").stderr


def test_at_places_a_file_across_the_zeros(bed):
    bed.start(2).submit(chain(bed))
    save_in_files(bed, 50_000)
    fill_the_right_half(bed, 102_400)

    fed = feed(bed, "1.npy", "4..8", "--at", "50000")

    assert fed.returncode == 0 and is_in_step(bed, 102_400), fed.stderr


def test_at_adds_the_rest_of_a_file_that_grew_while_its_source_was_filled(bed):
    bed.start(2).submit(chain(bed))
    save_in_files(bed, 50_000)
    require(feed(bed, "0.npy", "4..8").returncode == 0, "the first part to be fed")
    fill_the_right_half(bed, 102_400)
    np.save(bed.folder / "0.npy", SAMPLES)
    assert feed(bed, "1.npy", "4..8", "--at", "0").returncode, "other samples were taken for those of the first part"

    fed = feed(bed, "0.npy", "4..8", "--at", "0")

    assert fed.returncode == 0 and is_in_step(bed, 102_400), fed.stderr


def test_a_new_file_after_an_interrupted_one_and_zeros_is_refused(bed):
    bed.start(2).submit(chain(bed))
    save_in_files(bed, 200_000)
    words = ["--from", bed.folder / "0.npy", "--slice", "antenna=4..8", "--rate", "20kB/s"]
    right = launch(bed, "right", "feed", "antennas", *words)
    require(eventually(lambda: any(it["acknowledged"] for it in mark(bed, "sources")), 60), "a first frame")
    right.kill()
    fill_the_right_half(bed, 204_800)

    assert "interrupted" in feed(bed, "1.npy", "4..8").stderr

    assert [feed(bed, f"{index}.npy", "4..8").returncode for index in (0, 1)] == [0, 0]
    assert is_in_step(bed, 204_800)


FILE = 8192
"""Samples in each file of an observation."""


def feed_files(bed, indices, *options, start="10:00:00"):
    """Each observation has the same samples, but for their sign."""
    samples = SAMPLES if start == "10:00:00" else -SAMPLES
    paths = [bed.folder / f"{start}_{index}.dada" for index in indices]
    for index, path in zip(indices, paths):
        write_dada(path, samples[index * FILE :][:FILE].tobytes(), index * FILE * 16, start)
    return bed.run("feed", "antennas", "--from", *paths, *options)


def all_stored(bed):
    return stored(bed, "antennas", 0, bed.cluster.source("antennas").position)


def test_a_later_feed_neither_doubles_nor_skips_samples_of_an_observation(bed):
    bed.start(2).submit(chain(bed, start="unknown"))
    require(feed_files(bed, [1, 2]).returncode == 0, "the first files to be fed")

    for indices, advice in [([0], "--again"), ([1], "--at 0"), ([2], "--at 8192"), ([2, 3], "--at 8192"), ([4], "8192 samples")]:
        fed = feed_files(bed, indices)
        assert fed.returncode and advice in fed.stderr, (indices, fed.stderr)

    assert [feed_files(bed, [2, 3], "--at", "8192").returncode, feed_files(bed, [4]).returncode] == [0, 0]
    assert np.array_equal(all_stored(bed), SAMPLES[FILE : 5 * FILE])


def test_an_observation_goes_on_from_where_it_was_last_placed(bed):
    bed.start(2).submit(chain(bed, start="unknown"))
    require(feed_files(bed, [0, 1]).returncode == 0, "the first files to be fed")
    assert feed_files(bed, [0], start="11:00:00").returncode == 0
    assert feed_files(bed, [1]).returncode, "another observation has made the run forget the first"

    fed = [feed_files(bed, *it) for it in [([1], "--again"), ([2],), ([4], "--at", str(5 * FILE)), ([5],)]]

    assert not any(it.returncode for it in fed), fed
    parts = [SAMPLES[: 2 * FILE], -SAMPLES[:FILE], SAMPLES[FILE : 3 * FILE], SAMPLES[4 * FILE : 6 * FILE]]
    assert np.array_equal(all_stored(bed), np.concatenate(parts))


def test_a_lower_sideband_is_not_taken_for_an_upper_one(bed):
    bed.start(2).submit(chain(bed))
    path = bed.folder / "sky.dada"

    def feed_with(width):
        header = f"HDR_SIZE 4096\nNBIT 8\nNDIM 2\nNANT 8\nTSAMP 1\nFREQ 300\nBW {width}\n"
        path.write_bytes(header.encode().ljust(4096, b"\0") + SAMPLES[:1000].tobytes())
        return bed.run("feed", "antennas", "--from", path)

    refused = feed_with(-1)

    assert refused.returncode and "negative BW" in refused.stderr, refused.stderr
    assert feed_with(1).returncode == 0
