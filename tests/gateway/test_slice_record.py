"""What a gateway records of its slice binds later gateways, feeds, fills and closes."""

import time

import numpy as np
from edge_tools import mark, stored
from gateway_kit import (
    Array,
    FEngines,
    PackedVdif,
    Plain,
    acknowledged,
    audit,
    await_flags,
    start,
    start_or_refusal,
    stop,
    to,
)
from testbed import Reader, eventually, require

import retune


def feed(bed, samples):
    np.save(bed.folder / "part.npy", samples)
    return bed.run("feed", "antennas", "--from", bed.folder / "part.npy")


def must(done):
    require(done.returncode == 0, f"success, not {done.stderr}")


def restart_without_origin(bed, feeds):
    telescope = Plain(origin=640).submit(bed)
    array = Array(bed, telescope, to(first := start(bed, "first", telescope, "--origin=640")))
    await_flags(bed, telescope, telescope.rate)
    stop(first)
    if feeds:
        end = acknowledged(bed, "antennas")
        feed(bed, telescope.sky(end, end + 1024))
    if second := start_or_refusal(bed, "second", telescope)[0]:
        array.send_to(second)
        time.sleep(2)
        stop(second)
    is_wrong = audit(bed, telescope)[1]
    assert not is_wrong.any(), f"{is_wrong.sum()} positions have wrong samples that are flagged as real"


def test_a_slice_keeps_its_origin_although_a_file_was_fed_to_it(bed):
    restart_without_origin(bed, feeds=True)


def test_a_slice_keeps_its_origin(bed):
    restart_without_origin(bed, feeds=False)


def feed_twice(bed, has_gateway):
    telescope = Plain().submit(bed)
    must(feed(bed, telescope.sky(0, 1024)))
    if has_gateway and (gateway := start_or_refusal(bed, "gateway", telescope)[0]):
        stop(gateway)
    feed(bed, telescope.sky(0, 1024))
    assert acknowledged(bed, "antennas") == 1024, "the file is in the stream twice, without --again"


def test_a_file_is_not_fed_twice_although_a_gateway_ran_in_between(bed):
    feed_twice(bed, has_gateway=True)


def test_a_file_is_not_fed_twice(bed):
    feed_twice(bed, has_gateway=False)


def close_by_feed(bed, stops_gateway):
    """The close must come while some flags are on their way, so five runs are tried."""
    telescope = PackedVdif(rate=1_024_000, frame=4096, heap=4096)
    bed.start(2)
    for run in range(5):
        must(bed.run("submit", telescope.write_program(bed)))
        close_one_run(bed, telescope, start(bed, f"gateway{run}", telescope), stops_gateway)
        must(bed.run("stop", "--discard-unread"))


def close_one_run(bed, telescope, gateway, stops_gateway):
    """As layouts.md says for VDIF. The flags are closed too, if nothing else has ended their reader."""
    array = Array(bed, telescope, to(gateway))
    samples, flags = Reader(bed.cluster, "samples"), Reader(bed.cluster, "flags")
    await_flags(bed, telescope, telescope.rate)
    if stops_gateway or bed.run("feed", "antennas", "--close").returncode != 0:
        stop(gateway)
        must(bed.run("feed", "antennas", "--close"))
    if not flags.call.ends_within(3):
        must(bed.run("feed", "arrived", "--close"))
    require(samples.call.ends_within(20) and flags.call.ends_within(20), "the stream to end")
    array.send_to()
    unflagged = samples.tokens // 4 - flags.tokens * telescope.stretch
    assert unflagged == 0, f"the last {unflagged} acknowledged tokens have no flags, for good"


def test_closing_a_live_vdif_stream_leaves_no_sample_without_its_flag(bed):
    close_by_feed(bed, stops_gateway=False)


def test_closing_a_vdif_stream_after_its_gateway_has_stopped(bed):
    close_by_feed(bed, stops_gateway=True)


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


def test_a_restarted_gateway_does_not_move_the_channels_of_its_slice(bed):
    restart(bed, "meerkat-fengine")


def test_a_gateway_that_is_restarted_with_the_same_layout(bed):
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


def test_a_gateway_that_lacks_its_flags_option_does_not_write_another_inputs_flags(bed):
    second_input(bed)


def test_gateways_of_two_inputs_with_flags_of_their_own(bed):
    second_input(bed, "--flags=outer_arrived")


def fill(bed, slices, slice_of):
    """The command of clients.md, with the slice that the dead gateway had."""
    telescope = FEngines(antennas=2, groups=64, rate=320).submit(bed)
    gateways = [start(bed, f"gateway{n}", telescope, "--slice", slices[n], "--wait=1") for n in range(2)]
    array = Array(bed, telescope, lambda _, lane: [gateways[slice_of(*lane)]])
    flags, _ = Reader(bed.cluster, "flags"), Reader(bed.cluster, "samples")
    await_flags(bed, telescope, telescope.rate)
    gateways[0].process.kill()
    done, wanted = bed.run("fill", "antennas", "arrived", "--slice", slices[0]), array.sent + telescope.rate
    goes_on = eventually(lambda: flags.tokens * telescope.stretch >= wanted, 8)
    assert goes_on, (
        f"output stands still; fill said: {done.stderr.strip()}; filled: {[it['input'] for it in mark(bed, 'filled')]}"
    )


def test_a_dead_gateways_slice_of_channels_can_be_filled(bed):
    fill(bed, ["channel=0..16", "channel=16..1024"], lambda antenna, group: group > 0)


def test_a_dead_gateways_slice_of_antennas_can_be_filled(bed):
    fill(bed, ["antenna=0", "antenna=1"], lambda antenna, group: antenna)


def test_closing_one_of_two_live_slices_ends_the_flags_of_both(bed):
    telescope = Plain().submit(bed)
    halves = ["antenna=0..2", "antenna=2..4"]
    gateways = [start(bed, f"gateway{n}", telescope, "--slice", halves[n]) for n in range(2)]
    Array(bed, telescope, lambda _, lane: [gateways[lane // 2]])
    samples, flags = Reader(bed.cluster, "samples"), Reader(bed.cluster, "flags")
    await_flags(bed, telescope, telescope.rate)
    must(bed.run("feed", "antennas", "--slice", halves[0], "--close"))
    assert samples.call.ends_within(30) and flags.call.ends_within(30), bed.waiting_for()
    assert samples.tokens == flags.tokens * telescope.stretch
