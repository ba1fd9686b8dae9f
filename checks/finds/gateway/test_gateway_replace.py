"""`retune replace` in a run whose input has packed samples."""

import os
import time

import pytest
from gateway_kit import Array, PackedVdif, audit, await_flags, start, start_or_refusal, stop, to
from testbed import Reader, require


def begin(bed, telescope, replaces):
    telescope.submit(bed, keep=30)
    array = Array(bed, telescope, to(gateway := start(bed, "first", telescope)))
    readers = [Reader(bed.cluster, name) for name in ["samples", "flags"]]
    await_flags(bed, telescope, telescope.rate)
    if replaces:
        done = bed.run("replace", bed.folder / "program.toml", "--name", "scan2")
        require(done.returncode == 0, f"a replacement, not {done.stderr}")
        for name in ["scan2.samples", "scan2.flags"]:
            Reader(bed.cluster, name)
        require(all(it.call.ends_within(30) for it in readers), "the old outputs to end")
    time.sleep(8)
    return array, gateway


def restart(bed, replaces):
    telescope = PackedVdif()
    stop(begin(bed, telescope, replaces)[1])
    gateway, refusal = start_or_refusal(bed, "second", telescope)
    assert gateway, f"the same command is now refused: {refusal}"


@pytest.mark.open_bug("A62")
def test_a_vdif_gateway_can_be_restarted_after_a_replace(bed):
    restart(bed, replaces=True)


def test_control_a_vdif_gateway_can_be_restarted(bed):
    restart(bed, replaces=False)


def pooling(bed, replaces):
    """Only a new standby hears every second frame."""
    telescope = PackedVdif(antennas=1, byte=", byte=1")
    array, active = begin(bed, telescope, replaces)
    array.send_to(active, standby := start(bed, "standby", telescope))
    time.sleep(1)
    array.route = lambda position, _: [standby] if position // telescope.heap % 2 else [active, standby]
    first = array.sent + telescope.heap
    await_flags(bed, telescope, end := first + 3 * telescope.rate)
    share = audit(bed, telescope, first, end)[0].mean()
    assert share > 0.75, (
        f"{share:.0%} of the samples are real; the standby has salvaged {standby.counts['salvaged_samples']}"
    )


@pytest.mark.open_bug("A62")
def test_a_standby_that_starts_after_a_replace_supplies_its_samples(bed):
    pooling(bed, replaces=True)


def test_control_a_standby_that_starts_late_supplies_its_samples(bed):
    pooling(bed, replaces=False)


def wrong_bits(bed, replaces):
    """After a restart of the gateway, the station sends four bits a sample, and its headers say so."""
    telescope = PackedVdif(antennas=1, byte=", byte=1")
    array, gateway = begin(bed, telescope, replaces)
    stop(gateway)
    telescope.sample_bits = 4
    array.send_to(gateway := start(bed, "second", telescope))
    time.sleep(2)
    counts = stop(gateway)
    require(counts["packets"] > 0, "packets")
    assert counts["real_samples"] == 0, (
        f"{counts['real_samples']} bytes of 4-bit samples are real, and are unpacked as 2-bit ones"
    )


@pytest.mark.open_bug("A62")
def test_frames_that_contradict_the_unpack_are_refused_after_a_replace(bed):
    wrong_bits(bed, replaces=True)


def test_control_frames_that_contradict_the_unpack_are_refused(bed):
    wrong_bits(bed, replaces=False)


def replace_by_itself(bed, name):
    path = f"{os.environ['RETUNE_PROJECT']}/programs/{name}.toml"
    small = [path, "-Dantennas=4", "-Dchannels=64", "-Dbeams=4", "-Dintegrate=16"]
    bed.start(2)
    require(bed.run("submit", *small).returncode == 0, "the program to be accepted")
    done = bed.run("replace", *small, "--name=scan2", seconds=60)
    assert done.returncode == 0, done.stderr


@pytest.mark.open_bug("A62")
def test_the_program_for_meerkats_digitisers_can_replace_itself(bed):
    replace_by_itself(bed, "digitisers")


def test_control_the_program_for_f_engines_can_replace_itself(bed):
    replace_by_itself(bed, "channelised")
