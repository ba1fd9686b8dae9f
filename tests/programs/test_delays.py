"""A program with a long delay or a long firing runs to its end within the nodes' allowances, or is refused when it is submitted."""

import time

import pytest

import retune
from testbed import Call, Reader, noise

MIB = 1 << 20


def run_to_the_end(bed, stages, x, *, frame, may_be_refused=False, patience=12):
    """Feeds and closes the input `x` while it reads the stage `out`. Fails if output stops short of its end."""
    path = bed.folder / "program.toml"
    path.write_text(f'frame = {frame}\n[inputs]\nx = "f32[lane={x.shape[1]}]"\n{stages}\n[outputs]\nout = "out"\n')
    program = retune.Program.load(path)
    try:
        bed.cluster.submit(program, tune=False)
    except retune.ClusterError as refusal:
        assert may_be_refused, refusal
        return
    expected = program.run(x=x)["out"]
    reader = Reader(bed.cluster, expected=expected)
    Call(bed.cluster.feed, "x", x, close=True)
    began = time.monotonic()
    while not reader.call.ends_within(0.2):
        is_moving = time.monotonic() - (reader.last_arrival or began) < patience
        assert is_moving, f"stuck at token {reader.tokens} of {len(expected)}: {bed.cluster.status()['waiting_for']}"
    reader.call.result()
    assert reader.tokens == len(expected) and reader.is_exact


# A delay, and after it a piece that goes to the holders of the input.


def delay_then_filter(delay, taps):
    return (
        f'[stages.sum]\nfrom = {{ stream = "x", delay = {delay} }}\naxis = "lane"\n'
        f'[stages.out]\nkind = "fir"\nfrom = "sum"\ntaps = {taps}'
    )


def test_the_output_of_a_delayed_stream_reaches_its_end(bed):
    bed.start(3)
    run_to_the_end(bed, delay_then_filter(2000, taps=129), noise(5000, 16), frame=64)


def test_control_the_output_of_a_stream_with_a_short_delay_reaches_its_end(bed):
    bed.start(3)
    run_to_the_end(bed, delay_then_filter(64, taps=129), noise(5000, 16), frame=64)


def test_a_delay_longer_than_the_backlog_needs_no_disk_and_gives_output(bed):
    bed.start(3, disk="32MiB")
    run_to_the_end(bed, delay_then_filter(100_000, taps=513), noise(120_000, 256), frame=256)


# What must stay on disk: old input, or a carry that grows for longer than 16 frames.


def echo(delay):
    return f'[stages.out]\nkind = "add"\nfrom = ["x", {{ stream = "x", delay = {delay} }}]'


def feedback(delay):
    return (
        f'[stages.out]\nkind = "add"\nfrom = ["x", {{ stream = "fainter", delay = {delay} }}]\n'
        '[stages.fainter]\nkind = "scale"\nfrom = "out"\nby = 0.5'
    )


def test_an_echo_that_the_disks_cannot_hold_is_refused(bed):
    bed.start(3, disk="32MiB")
    run_to_the_end(bed, echo(80_000), noise(120_000, 256), frame=256, may_be_refused=True)


def test_control_a_short_echo_runs_on_the_same_disks(bed):
    bed.start(3, disk="32MiB")
    run_to_the_end(bed, echo(1000), noise(120_000, 256), frame=256)


def test_a_long_feedback_loop_has_room_for_its_snapshots_or_is_refused(bed):
    bed.start(3, memory="768MiB", disk="80MB")
    run_to_the_end(bed, feedback(40_000), noise(200_000, 256), frame=256, may_be_refused=True)


def test_control_a_short_feedback_loop_runs_on_the_same_disks(bed):
    bed.start(3, memory="768MiB", disk="80MB")
    run_to_the_end(bed, feedback(2000), noise(200_000, 256), frame=256)


LONG_FIRING = (
    '[stages.thin]\nkind = "select"\nfrom = "x"\naxis = "lane"\nstop = 32\n'
    '[stages.out]\nkind = "fir"\nfrom = "thin"\ntaps = 3\ndecimate = 300000'
)


def test_a_long_firing_has_room_for_its_held_tokens_or_is_refused(bed):
    bed.start(2, memory="768MiB", disk="170MB")
    run_to_the_end(bed, LONG_FIRING, noise(310_000, 256), frame=1024, may_be_refused=True, patience=30)


def test_control_the_long_firing_runs_on_larger_disks(bed):
    bed.start(2, memory="768MiB", disk="600MB")
    run_to_the_end(bed, LONG_FIRING, noise(310_000, 256), frame=1024, patience=30)


# One unit makes far more than the others: the first, with all the initial tokens, or one with a rare firing.


def peak_memory(bed, name):
    with open(f"/proc/{bed.processes[name].pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) * 1024


def delay_line(delay):
    return f'[stages.burst]\nkind = "smooth"\nfrom = {{ stream = "x", delay = {delay} }}\nweight = 0.5'


def sample_and_hold(tokens):
    return (
        f'[stages.mean]\nfrom = "x"\nover = {tokens}\n'
        f'[stages.burst]\nkind = "repeat"\nfrom = "mean"\ntimes = {tokens}'
    )


def check_memory(bed, stages, x):
    bed.start(3, memory="128MiB")
    stages += '\n[stages.out]\nkind = "max"\nfrom = "burst"\naxis = "lane"'
    run_to_the_end(bed, stages, x, frame=256, may_be_refused=True)
    peaks = {name: peak_memory(bed, name) // MIB for name in bed.names}
    assert max(peaks.values()) < 2 * 128, f"nodes with 128 MiB each took {peaks} MiB"


def test_initial_tokens_stay_within_the_memory_allowance(bed):
    check_memory(bed, delay_line(200_000), noise(1000, 1024))


def test_control_a_few_initial_tokens_stay_within_the_memory_allowance(bed):
    check_memory(bed, delay_line(1000), noise(1000, 1024))


def test_a_rare_firing_with_a_large_push_stays_within_the_memory_allowance(bed):
    check_memory(bed, sample_and_hold(400_000), noise(410_000, 256))
