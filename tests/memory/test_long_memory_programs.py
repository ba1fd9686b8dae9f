"""Programs whose needs go on growing after the first frames: a long delay, or the held tokens of a long firing.

No fault is injected. The cluster may refuse such a program. Once it has accepted it, output must flow, within the nodes' allowances.
"""

import pytest

import retune
from allowances import is_accepted, load, peak_mib
from testbed import Call, Reader, eventually, noise

FRAME = 1024


def echo(bed, lanes, delay):
    """The loop of docs/programs.md."""
    return load(
        bed,
        f'frame = {FRAME}\n[inputs]\nx = "f32[lane={lanes}]"\n'
        f'[stages.mix]\nkind = "add"\nfrom = ["x", {{ stream = "fainter", delay = {delay} }}]\n'
        '[stages.fainter]\nkind = "scale"\nfrom = "mix"\nby = 0.5\n[outputs]\nout = "mix"\n',
    )


def delay_line(bed, delay):
    """It has no state."""
    return load(
        bed,
        f'frame = {FRAME}\n[inputs]\nx = "f32[lane=16]"\n'
        f'[stages.y]\nkind = "add"\nfrom = ["x", {{ stream = "x", delay = {delay} }}]\n[outputs]\nout = "y"\n',
    )


def long_firing(bed, frames):
    """A written stage that pops so many frames of a sixteenth of the input, as in programs/bandpass.toml."""
    (bed.folder / "total.py").write_text(
        "from retune.language import *\n"
        '@stage(independent="lane")\n'
        f'def total(x: Read(f32["lane"], pop={frames * FRAME}), y: Write(f32["lane"])):\n'
        "    for value in x:\n"
        "        y[0] += value\n"
    )
    return load(
        bed,
        f'frame = {FRAME}\n[inputs]\nx = "f32[lane=64]"\n'
        '[stages.few]\nkind = "select"\nfrom = "x"\naxis = "lane"\nstop = 4\n'
        '[stages.total]\nkind = "total.py"\nfrom = "few"\n[outputs]\nout = "total"\n',
    )


def assert_read_to_the_end(bed, program, samples, reader_is_late=False, guest=None):
    if not is_accepted(bed, program, tune=False):
        return
    try:
        if guest:
            bed.cluster.add(guest, "guest", best_effort=True)
    except retune.ClusterError as refusal:
        print("refused:", refusal)
    expected = program.run(x=samples)["out"]
    Call(bed.cluster.feed, "x", samples, close=True)
    if reader_is_late:
        eventually(lambda: any("disks are full" in line for line in bed.cluster.status()["waiting_for"]), 15)
    reader = Reader(bed.cluster, expected=expected)

    def progress():
        run = bed.cluster.status()["run"]
        return run["ingested"], run["floor"], reader.tokens

    before = None
    while not reader.call.ends_within(12) and progress() != before:
        before = progress()
    assert reader.tokens == len(expected) and reader.is_exact, (
        f"nothing has moved for 12 s, with {reader.tokens} of {len(expected)} outputs read; waiting for {bed.waiting_for()}"
    )


def assert_within_memory(bed, program):
    bed.start(3, memory="64MiB", disk="600MiB")
    if not is_accepted(bed, program, tune=False):
        return
    bed.keep_feeding(noise(8 * FRAME, 64), times_a_second=5)
    Reader(bed.cluster)
    eventually(lambda: peak_mib(bed) > 3 * 64, 20)
    assert peak_mib(bed) <= 1.25 * 64, f"a node with --memory 64MiB has had {peak_mib(bed)} MiB resident"


def test_a_loop_with_a_long_delay_flows_on_the_disks_that_were_accepted(bed):
    bed.start(3, disk="16MB")
    assert_read_to_the_end(bed, echo(bed, 16, delay=100_000), noise(600_000, 16))


def test_a_long_delay_line_flows_on_the_disks_that_were_accepted(bed):
    bed.start(3, disk="16MB")
    assert_read_to_the_end(bed, delay_line(bed, delay=500_000), noise(600_000, 16))


def test_a_best_effort_guest_with_a_long_delay_line_does_not_stop_its_host(bed):
    bed.start(3, disk="16MB")
    assert_read_to_the_end(bed, bed.copying(FRAME, 16), noise(600_000, 16), guest=delay_line(bed, delay=500_000))


def test_a_long_firing_recovers_from_a_backlog(bed):
    # A snapshot has 16 MB at most, so these disks would do if the backlog left room for two.
    bed.start(2, disk="64MB")
    assert_read_to_the_end(bed, long_firing(bed, frames=1000), noise(1100 * FRAME, 64), reader_is_late=True)


def test_a_loop_with_a_long_delay_stays_within_the_memory_that_was_accepted(bed):
    assert_within_memory(bed, echo(bed, 64, delay=300_000))


def test_the_initial_tokens_of_a_long_delay_stay_within_the_memory_that_was_accepted(bed):
    stages = '[stages.copy]\nfrom = [{ stream = "x", delay = 1000000 }]\n[outputs]\nout = "copy"\n'
    assert_within_memory(bed, load(bed, f'frame = {FRAME}\n[inputs]\nx = "f32[lane=64]"\n{stages}'))


def test_control_a_loop_with_a_short_delay_flows(bed):
    bed.start(3, disk="16MB")
    assert_read_to_the_end(bed, echo(bed, 16, delay=16_000), noise(600_000, 16))


def test_control_a_short_delay_line_flows(bed):
    bed.start(3, disk="16MB")
    assert_read_to_the_end(bed, delay_line(bed, delay=16_000), noise(600_000, 16))


def test_control_a_shorter_firing_recovers_from_a_backlog(bed):
    bed.start(2, disk="64MB")
    assert_read_to_the_end(bed, long_firing(bed, frames=20), noise(1100 * FRAME, 64), reader_is_late=True)


def test_control_a_loop_with_a_short_delay_stays_within_memory(bed):
    assert_within_memory(bed, echo(bed, 64, delay=16_000))
