"""Siblings of A58: a gateway starts with options that contradict what its run has done."""

import time

import pytest
from edge_tools import stored
from gateway_kit import Array, FEngines, Plain, audit, await_flags, start, start_or_refusal, stop, to

import retune

LAYOUT = """
timestamp = 0x1600
samples = 0x4300
order = ["channel", "time", "pol"]
[place]
antenna = { item = 0x4101 }
channel = { item = 0x4103, first = 16 }
"""


def restart(bed, layout):
    """The band begins at channel 16, so the first gateway has a layout's file."""
    (file := bed.folder / "layout.toml").write_text(LAYOUT)
    telescope = FEngines(first_channel=16, options=FEngines.options[1:]).submit(bed)
    array = Array(bed, telescope, to(first := start(bed, "first", telescope, "--layout", file)))
    await_flags(bed, telescope, telescope.rate)
    stop(first)
    if second := start_or_refusal(bed, "second", telescope, "--layout", layout or file)[0]:
        array.send_to(second)
        time.sleep(2)
        stop(second)
    is_wrong = audit(bed, telescope)[1]
    assert not is_wrong.any(), f"{is_wrong.sum()} positions have other channels' samples, flagged as real"


@pytest.mark.open_bug("A58")
def test_a_restarted_gateway_does_not_move_the_channels_of_its_slice(bed):
    restart(bed, "meerkat-fengine")


def test_control_a_gateway_that_is_restarted_with_the_same_layout(bed):
    restart(bed, None)


TWO_INPUTS = """
frame = 2048
[parameters]
sample_rate = 51200
[inputs]
antennas = "ci8[antenna=4]"
arrived = { token = "u8[antenna=4]", every = 64 }
outer = "ci8[antenna=4]"
outer_arrived = { token = "u8[antenna=4]", every = 64 }
[stages]
a = { kind = "copy", from = "antennas" }
b = { kind = "copy", from = "arrived" }
c = { kind = "copy", from = "outer" }
d = { kind = "copy", from = "outer_arrived" }
[outputs]
a = "a"
b = "b"
c = "c"
d = "d"
"""


def second_input(bed, *options):
    """The gateway of `outer` starts with `options`. That of `antennas` is sound, and its antenna 0 is dead."""
    (path := bed.folder / "two.toml").write_text(TWO_INPUTS)
    bed.start(2).submit(retune.Program.load(path))
    telescope = Plain()
    inner = start(bed, "inner", telescope)
    if outer := start_or_refusal(bed, "outer", telescope, *options, input="outer")[0]:
        Array(bed, telescope, to(outer))
    Array(bed, telescope, lambda _, lane: [inner] * (lane != 0))
    await_flags(bed, telescope, 3 * telescope.rate)
    wrong = stored(bed, "arrived", 0, 3 * telescope.rate)[:, 0].sum()
    assert wrong == 0 and inner.process.poll() is None, (
        f"{wrong} flags of the dead antenna are 1; {inner.last_words}"
    )


@pytest.mark.open_bug("A58")
def test_a_gateway_that_lacks_its_flags_option_does_not_write_another_inputs_flags(bed):
    second_input(bed)


def test_control_gateways_of_two_inputs_with_flags_of_their_own(bed):
    second_input(bed, "--flags=outer_arrived")
