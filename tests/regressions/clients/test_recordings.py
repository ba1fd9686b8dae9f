"""`retune read` and `retune dump` lose and mix up nothing in the files that they write."""

import os
import signal
import time

import numpy as np
import pytest

from edge_tools import BEAMS, chain, launch, mark, voltages
from testbed import eventually, require

SAMPLES = voltages(200_000)


def sizes(bed):
    return [(bed.folder / f"beam{beam}.fil").stat().st_size for beam in range(BEAMS)]


def restart_a_reader(bed, lives, wait=0.0, hiccup=0.0):
    """Kills a filterbank reader again and again, and repeats its command after `wait` seconds.
    The controller is paused for `hiccup` seconds before each kill, and for a moment after it."""
    cluster = bed.start(3)
    cluster.submit(chain(bed), fixed_tables=True)
    bed.keep_feeding(SAMPLES[:8192], times_a_second=50, input="antennas")
    command = ["read", "beams", "--to", bed.folder / "beam{beam}.fil"]
    reader = launch(bed, "reader", *command)
    require(eventually(lambda: mark(bed, "floor") > 0, 15), "the reader to confirm something")
    for life in range(lives):
        time.sleep(0.3 + 0.3 * np.random.default_rng(life).random())
        if hiccup:
            bed.signal(["controller"], signal.SIGSTOP)
            time.sleep(hiccup)
        reader.kill()
        reader.wait()
        before = min(sizes(bed))
        time.sleep(wait)
        reader = launch(bed, "reader", *command)
        if hiccup:
            time.sleep(0.05)
            bed.signal(["controller"], signal.SIGCONT)
        has_settled = eventually(lambda: reader.poll() is not None or min(sizes(bed)) > before, 15)
        require(has_settled, "the reader to go on or fail")
        assert reader.poll() is None, (
            f"restart {life + 1} cut each file from {before} to {sizes(bed)[0]} bytes, and said: {reader.stderr.read()}"
        )


@pytest.mark.open_bug("B1", timing=True)
def test_a_filterbank_reader_that_is_restarted_at_once_goes_on(bed):
    """ "Kill it and repeat the command, and the file goes on with nothing doubled or missing." """
    restart_a_reader(bed, lives=60)


@pytest.mark.open_bug("B1")
def test_a_filterbank_reader_that_is_restarted_while_the_controller_is_slow_goes_on(bed):
    restart_a_reader(bed, lives=20, hiccup=0.5)


def test_control_a_filterbank_reader_that_is_restarted_later_goes_on(bed):
    restart_a_reader(bed, lives=20, wait=0.7)


def record_everything(bed):
    cluster = bed.start(2)
    cluster.submit(chain(bed))
    return cluster, ["read", "beams", "--to", bed.folder / "beam{beam}.fil"]


@pytest.mark.open_bug("B1")
def test_a_read_that_cannot_go_on_leaves_the_other_beams_whole(bed):
    """One beam's file of a finished recording has been cut short, and the command is repeated.
    The output is gone from the cluster, so the other beams' files are its only copy."""
    cluster, command = record_everything(bed)
    cluster.feed("antennas", SAMPLES, close=True)
    require(bed.run(*command).returncode == 0, "a whole recording")
    require(eventually(lambda: mark(bed, "floor") > len(SAMPLES) // 2, 10), "the input to be released")
    whole = sizes(bed)
    os.truncate(bed.folder / "beam2.fil", 2000)

    again = bed.run(*command)

    others = [size for beam, size in enumerate(sizes(bed)) if beam != 2]
    assert others == whole[1:], f"it cut them from {whole[0]} bytes, and said: {again.stderr}"


@pytest.mark.open_bug("B1")
def test_a_read_under_another_subscription_leaves_a_finished_recording_whole(bed):
    """The command is repeated by mistake with the name of a best-effort subscription that went home early."""
    cluster, command = record_everything(bed)
    cluster.read("beams", subscription="guest", best_effort=True).commit()
    cluster.feed("antennas", SAMPLES, close=True)
    require(bed.run(*command).returncode == 0, "a whole recording")
    require(eventually(lambda: mark(bed, "floor") > len(SAMPLES) // 2, 10), "the input to be released")
    whole = sizes(bed)

    again = bed.run(*command, "--subscription", "guest")

    assert sizes(bed) == whole, f"it said: {again.stderr}"


def overwrite_a_file_that_is_being_written(bed, beam):
    cluster = bed.start(2)
    cluster.submit(chain(bed), subscriptions=["default", "keeps_the_input"])
    cluster.feed("antennas", SAMPLES)
    launch(bed, "reader", "read", "beams", "--to", bed.folder / "beam{beam}.dada")
    path = bed.folder / f"beam{beam}.dada"
    require(eventually(lambda: path.exists() and path.stat().st_size > 40_000, 10), "spectra in the files")
    spectra = path.read_bytes()[4096:40_000]

    dump = bed.run("dump", "--from", "0", "--to", "1000", "-o", path, "--force")

    assert path.read_bytes()[4096:40_000] == spectra and dump.returncode, f"the dump said: {dump.stdout}"


@pytest.mark.open_bug("B19")
def test_no_flag_overwrites_any_file_that_a_read_is_writing(bed):
    overwrite_a_file_that_is_being_written(bed, beam=1)


def test_control_no_flag_overwrites_the_first_file_that_a_read_is_writing(bed):
    overwrite_a_file_that_is_being_written(bed, beam=0)


@pytest.mark.open_bug("A11")
def test_two_dumps_of_one_moment_do_not_mix_their_samples(bed):
    """One trigger starts a dump for each half of the array. With no -o, both have the name antennas-0.dada.
    Either may be refused, but one that succeeds must have saved its own antennas."""
    cluster = bed.start(2)
    cluster.submit(chain(bed))
    cluster.feed("antennas", SAMPLES[:100_000])
    parts, dumps = [slice(0, 4), slice(4, 8)], []
    for part, end in zip(parts, [150_000, 200_000]):
        words = ["dump", "--from", 0, "--to", end, "--slice", f"antenna={part.start}..{part.stop}"]
        dumps.append(launch(bed, f"dump{part.start}", *words, cwd=bed.folder))
        time.sleep(1)

    for part, end, dump in zip(parts, [150_000, 200_000], dumps):
        cluster.feed("antennas", SAMPLES[end - 50_000 : end])
        said = dump.communicate(timeout=20)
        if dump.returncode == 0:
            saved = np.fromfile(bed.folder / said[0].split()[0], np.int8, offset=4096).reshape(-1, 4, 2)[:end]
            wrong = np.count_nonzero((saved != SAMPLES[:end, part]).any(axis=(1, 2)))
            assert wrong == 0, f"{wrong} of {end} samples are not those of antennas {part}, though it said {said[0]!r}"


@pytest.mark.open_bug("A11")
def test_a_dump_does_not_replace_a_file_that_appeared_while_it_waited(bed):
    """ "dump replaces without asking: nothing"."""
    cluster = bed.start(2)
    cluster.submit(chain(bed))
    path = bed.folder / "burst.npy"
    dump = launch(bed, "dump", "dump", "--from", 0, "--to", 200_000, "-o", path)
    time.sleep(1)
    np.save(path, np.arange(1000))
    precious = path.read_bytes()

    cluster.feed("antennas", SAMPLES)

    dump.communicate(timeout=20)
    assert path.read_bytes() == precious
