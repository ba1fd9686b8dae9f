"""Several files, or several commands, for one stream."""

import time

import numpy as np
import pytest
from files_kit import (
    Shell,
    copying,
    dada,
    distant_shell,
    filterbank,
    guppi_block,
    voltages,
)
from testbed import Reader, eventually, require

GUPPI = "ci8[antenna=1, pol=2, channel=4]"


def blocks(indices, **keys):
    return [guppi_block(voltages(64, 1, 2, 4, 2), index, **keys) for index in indices]


def submitted(bed, inputs, parameters="", **options):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, inputs, parameters, **options)
    shell.does("submit p.toml")
    return shell


def interrupt_a_feed_of_another_time(bed, lives):
    """The interrupted feeds hear the controller 0.1 s late. That only widens the moment."""
    shell, distant = submitted(bed, dict(x="ci8[antenna=2]")), distant_shell(bed, 0.1)
    shell.write("0.dada", dada(voltages(2000, 2)))
    shell.write("1.dada", dada(voltages(2000, 2), UTC_START="2024-03-01-12:00:01"))
    shell.does("feed x --slice antenna=0 --from 0.dada")
    line = "feed x --slice antenna=1 --from 1.dada"
    for seconds in lives:
        feed = distant.start(line)
        time.sleep(seconds)
        feed.kill()
        was_refused = feed.wait() == 1
        assert not shell.tries(line)[0], (
            f"after a kill at {seconds:.2f} s, samples of 12:00:01 lie beside those of 12:00:00"
        )
        if was_refused:
            return
    require(False, "a feed to live until its refusal")


@pytest.mark.open_bug("A65")
def test_a_file_of_another_time_is_still_refused_after_its_feed_was_killed(bed):
    interrupt_a_feed_of_another_time(bed, np.arange(0.3, 3, 0.04))


def test_control_a_file_of_another_time_is_refused_twice(bed):
    interrupt_a_feed_of_another_time(bed, [4, 20])


def skip_a_guppi_file(bed, first, third, **keys):
    shell = submitted(bed, dict(x=GUPPI))
    shell.write("0000.raw", blocks(first, **keys))
    shell.write("0002.raw", blocks(third, **keys))
    shell.does("feed x --from 0000.raw")
    assert not shell.tries("feed x --from 0002.raw")[0], "a gap of three blocks was closed up"


@pytest.mark.open_bug("A67")
def test_a_gap_before_a_guppi_file_of_one_block_is_refused(bed):
    skip_a_guppi_file(bed, [0, 64, 128], [384])


@pytest.mark.open_bug("A67")
def test_a_gap_is_refused_if_the_recording_began_before_pktstart(bed):
    skip_a_guppi_file(bed, [0, 64, 128], [384, 448], PIPERBLK=64, PKTSTART=16)


def test_control_a_gap_before_a_guppi_file_of_two_blocks_is_refused(bed):
    skip_a_guppi_file(bed, [0, 64, 128], [384, 448])


def feed_a_slice_file_by_file(bed, gain):
    shell = submitted(bed, dict(x="ci8[antenna=2]"))
    for number in range(2):
        values = voltages(1000, 2, 2)
        values[:, 1] *= gain
        shell.write(f"{number}.dada", dada(values, NANT=2, OBS_OFFSET=number * values.nbytes))
        succeeded, said = shell.tries(f"feed x --slice antenna=1 --from {number}.dada")
        assert succeeded, said


@pytest.mark.open_bug("F36")
def test_the_next_file_of_a_dead_antenna_is_not_taken_for_the_last(bed):
    feed_a_slice_file_by_file(bed, gain=0)


def test_control_the_next_file_of_a_live_antenna_is_appended(bed):
    feed_a_slice_file_by_file(bed, gain=1)


def join_late_after_zeros(bed, commands):
    """Antenna 1 is filled for 4,000 samples. Its recorder begins only at the time of sample 3,000."""
    shell = submitted(bed, dict(x="ci8[antenna=2]"))
    shell.write("0.dada", dada(voltages(4000, 2)))
    for number in range(3):
        values = voltages(2000, 2)
        shell.write(f"1{number}.dada", dada(values, PICOSECONDS=3 * 10**9, OBS_OFFSET=number * values.nbytes))
    shell.does("feed x --slice antenna=0 --from 0.dada")
    shell.does("fill x --slice antenna=1")
    require(eventually(lambda: bed.cluster.status()["run"]["ingested"] >= 3000, 20), "zeros to be written")
    refusals = [
        said
        for fed, said in (shell.tries(f"feed x --slice antenna=1 --from {it}") for it in commands)
        if not fed
    ]
    end = bed.cluster.source("x", antenna=range(1, 2)).position
    assert refusals or end == 9000, (
        f"every feed succeeded, and the samples up to 9,000 were stored as those up to {end}"
    )


@pytest.mark.open_bug("A65")
def test_files_of_another_time_are_refused_though_the_first_lies_wholly_among_zeros(bed):
    join_late_after_zeros(bed, ["10.dada", "11.dada", "12.dada"])


def test_control_those_files_are_refused_in_one_command(bed):
    join_late_after_zeros(bed, ["10.dada 11.dada 12.dada"])


def feed_two_filterbanks(bed, order):
    """Each is one second of the same observation."""
    shell = submitted(bed, dict(x="f32[channel=4]"), "sample_rate = 1000")
    for part in order:
        fields = dict(nchans=4, nbits=32, fch1=1400.0, foff=-1.0, tsamp=1e-3, tstart=60000.5 + part / 86400)
        shell.write(f"{part}.fil", filterbank(voltages(1000, 4).astype(np.float32), fields.items()))
    shell.does(f"feed x --from {order[0]}.fil")
    return shell.tries(f"feed x --from {order[1]}.fil")[0]


@pytest.mark.open_bug("A67")
def test_filterbanks_of_one_observation_are_not_appended_backwards(bed):
    assert not feed_two_filterbanks(bed, [1, 0]), "the first second was appended after the next"


def test_control_filterbanks_of_one_observation_are_appended_in_order(bed):
    assert feed_two_filterbanks(bed, [0, 1])


def go_on_beside_zeros(bed, refused_file):
    """Antenna 1 is filled by hand. A feed of it is refused, and antenna 0 then gets more samples."""
    shell = submitted(bed, dict(x="i8[antenna=2]"))
    for name, shape in dict(first=(3200, 1), more=(3200, 1), last=(3200, 1), misshapen=(3200, 5)).items():
        np.save(bed.folder / f"{name}.npy", voltages(*shape))
    for antenna in range(2):
        shell.does(f"feed x --slice antenna={antenna} --from first.npy")
    shell.does("fill x --slice antenna=1")
    shell.does("feed x --slice antenna=0 --from more.npy")
    reader = Reader(bed.cluster, "out_x")
    require(eventually(lambda: reader.tokens >= 6000, 20), "the zeros to keep up")
    require(not shell.tries(f"feed x --slice antenna=1 --from {refused_file}")[0], "a refusal")
    shell.does("feed x --slice antenna=0 --from last.npy")
    assert eventually(lambda: reader.tokens >= 9000, 20), (
        f"the zeros have stopped, and output stands at {reader.tokens}"
    )


@pytest.mark.open_bug("C79")
def test_a_feed_that_is_refused_as_a_repeat_does_not_end_a_fill(bed):
    go_on_beside_zeros(bed, "first.npy")


def test_control_a_feed_that_is_refused_for_its_shape_does_not_end_a_fill(bed):
    go_on_beside_zeros(bed, "misshapen.npy")
