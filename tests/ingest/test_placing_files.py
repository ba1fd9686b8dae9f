"""Files and their flags go only where the records of the slices show that they belong."""

import subprocess
import time

import numpy as np
import pytest
from files_kit import (
    RATE,
    SAMPLES,
    Shell,
    copying,
    dada,
    distant_shell,
    filterbank,
    flags,
    guppi_block,
    make_nodes_distant,
    vdif_frames,
    voltages,
)
from testbed import Reader, eventually, require


def feed_beside(bed, **keys):
    """Whether a file with these keys is put beside one that has a sample every microsecond from 12:00:00."""
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="ci8[antenna=2]"))
    shell.does("submit p.toml")
    shell.write("0.dada", dada(voltages(2000, 2)))
    shell.write("1.dada", dada(voltages(2000, 2), **keys))
    shell.does("feed x --slice antenna=0 --from 0.dada")
    return shell.tries("feed x --slice antenna=1 --from 1.dada")[0]


def test_slices_of_different_rates_are_not_put_side_by_side(bed):
    assert not feed_beside(bed, TSAMP=2, BW=0.5), (
        "sample 1000 is of 1 ms in one slice, and of 2 ms in the other"
    )


def test_slices_of_different_starts_are_not_put_side_by_side(bed):
    assert not feed_beside(bed, UTC_START="2024-03-01-12:00:01")


def close_and_read(bed, lines):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="i8[antenna=2]", arrived=flags(2)), f"sample_rate = {RATE}")
    shell.does("submit p.toml")
    shell.write("x.vdif", vdif_frames(voltages(23 * SAMPLES, 2)).values())
    for line in lines:
        shell.does(line)
    stuck = []
    for name in ["out_x", "out_arrived"]:
        try:
            shell.tries(f"read {name} --to {name}.npy", seconds=10)
        except subprocess.TimeoutExpired:
            stuck.append((name, len(shell.load(f"{name}.npy"))))
    assert not stuck, f"these readers never end: {stuck}; the cluster waits for {bed.waiting_for()}"


def test_a_bare_close_ends_a_stream_whose_flags_feed_has_made(bed):
    close_and_read(bed, ["feed x --from x.vdif", "feed x --close"])


def test_a_close_with_the_file_ends_the_flags_too(bed):
    close_and_read(bed, ["feed x --from x.vdif --close"])


def kill_between_samples_and_flags(bed, options):
    """The nodes answer 50 ms late. That only lengthens the time for which the flags trail the samples."""
    make_nodes_distant(bed, 0.05)
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="i8[antenna=2]", arrived=flags(2)), f"sample_rate = {RATE}")
    shell.write("x.vdif", vdif_frames(voltages(203 * SAMPLES, 2)).values())
    line, staged = f"feed x --from x.vdif {options}", 0

    def acknowledged():
        return {it["input"]: it["acknowledged"] for it in bed.cluster.status()["run"]["sources"]}

    for _ in range(12):
        shell.does("submit p.toml")
        feed, deadline = shell.start(line), time.monotonic() + 30
        while (
            feed.poll() is None and acknowledged().get("x") != 203 * SAMPLES and time.monotonic() < deadline
        ):
            time.sleep(0.002)
        feed.kill()
        if feed.wait() < 0 and acknowledged().get("arrived", 0) < 203:
            staged += 1
            said = shell.tries(line)[1]
            rows = bed.cluster.source("arrived").position
            assert rows == 203, (
                f"the stream has {rows} of 203 rows of flags after the feed was repeated: {said}"
            )
        shell.does("stop --discard-unread")
    require(staged, "a kill while the flags trailed")


def test_a_feed_that_is_killed_before_its_last_flags_goes_on(bed):
    kill_between_samples_and_flags(bed, "")


def test_a_closing_feed_that_is_killed_there_goes_on(bed):
    kill_between_samples_and_flags(bed, "--close")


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


def test_a_file_of_another_time_is_still_refused_after_its_feed_was_killed(bed):
    interrupt_a_feed_of_another_time(bed, np.arange(0.3, 3, 0.04))


def test_a_file_of_another_time_is_refused_twice(bed):
    interrupt_a_feed_of_another_time(bed, [4, 20])


def skip_a_guppi_file(bed, first, third, **keys):
    shell = submitted(bed, dict(x=GUPPI))
    shell.write("0000.raw", blocks(first, **keys))
    shell.write("0002.raw", blocks(third, **keys))
    shell.does("feed x --from 0000.raw")
    assert not shell.tries("feed x --from 0002.raw")[0], "a gap of three blocks was closed up"


def test_a_gap_before_a_guppi_file_of_one_block_is_refused(bed):
    skip_a_guppi_file(bed, [0, 64, 128], [384])


def test_a_gap_is_refused_if_the_recording_began_before_pktstart(bed):
    skip_a_guppi_file(bed, [0, 64, 128], [384, 448], PIPERBLK=64, PKTSTART=16)


def test_a_gap_before_a_guppi_file_of_two_blocks_is_refused(bed):
    skip_a_guppi_file(bed, [0, 64, 128], [384, 448])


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


def test_files_of_another_time_are_refused_though_the_first_lies_wholly_among_zeros(bed):
    join_late_after_zeros(bed, ["10.dada", "11.dada", "12.dada"])


def test_those_files_are_refused_in_one_command(bed):
    join_late_after_zeros(bed, ["10.dada 11.dada 12.dada"])


def feed_two_filterbanks(bed, order):
    """Each is one second of the same observation."""
    shell = submitted(bed, dict(x="f32[channel=4]"), "sample_rate = 1000")
    for part in order:
        fields = dict(nchans=4, nbits=32, fch1=1400.0, foff=-1.0, tsamp=1e-3, tstart=60000.5 + part / 86400)
        shell.write(f"{part}.fil", filterbank(voltages(1000, 4).astype(np.float32), fields.items()))
    shell.does(f"feed x --from {order[0]}.fil")
    return shell.tries(f"feed x --from {order[1]}.fil")[0]


def test_filterbanks_of_one_observation_are_not_appended_backwards(bed):
    assert not feed_two_filterbanks(bed, [1, 0]), "the first second was appended after the next"


def test_filterbanks_of_one_observation_are_appended_in_order(bed):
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


def test_a_feed_that_is_refused_as_a_repeat_does_not_end_a_fill(bed):
    go_on_beside_zeros(bed, "first.npy")


def test_a_feed_that_is_refused_for_its_shape_does_not_end_a_fill(bed):
    go_on_beside_zeros(bed, "misshapen.npy")


@pytest.mark.parametrize("parameters", ["", f"sample_rate = {RATE}"])
def test_a_gap_between_vdif_files_of_less_than_a_second_is_refused(bed, parameters):
    shell = submitted(bed, dict(x="i8[antenna=1]"), parameters)
    for first in 0, 3, 10:
        shell.write("part.vdif", vdif_frames(voltages(3 * SAMPLES, 1), first).values())
        assert shell.tries("feed x --from part.vdif")[0] == (first < 10)


@pytest.mark.parametrize("keys", [{}, dict(PKTSIZE=128)])
def test_guppi_files_of_one_block_are_appended_in_order(bed, keys):
    shell = submitted(bed, dict(x=GUPPI))
    for index in 0, 64, 128, 256:
        shell.write("part.raw", blocks([index], **keys))
        assert shell.tries("feed x --from part.raw")[0] == (index < 256)
