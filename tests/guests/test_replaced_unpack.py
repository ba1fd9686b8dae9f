"""A replacement that unpacks VDIF against the headers of a source that is already running."""

import signal
import socket
import time

import numpy as np
import pytest
from edge_tools import mark
from files_kit import RATE, SAMPLES, Shell, flags, vdif_frames, voltages
from testbed import Call, Reader, eventually, free_port, require

CHANGE, END = 30, 60
PROGRAM = f"""frame = {SAMPLES}
parameters.sample_rate = {RATE}
parameters.start = "2020-01-01T00:16:40Z"
inputs.x = "u8[antenna=1]"
inputs.arrived = {flags(1)}
stages.unpack = {{ from = "x", bits = 2, bit_order = "little", coding = "%s" }}
stages.copy.from = "arrived"
outputs = {{ y = "unpack", flags = "copy" }}
"""


def two_bit_frames(values):
    """Byte 15 of a header holds the number of bits, less one."""
    return [frame[:15] + bytes([1 << 2]) + frame[16:] for frame in vdif_frames(values).values()]


def unpacked(values):
    codes = (values.view(np.uint8) ^ 0x80) >> np.arange(0, 8, 2) & 3
    return 2 * codes.reshape(-1, 1) - 3


def replace_behind(bed, source, coding):
    """Whether the replacement's first samples were flagged as real. They must then be right."""
    shell, port, values = Shell.of_cluster(bed), free_port(), voltages(END * SAMPLES, 1)
    (bed.folder / "first.toml").write_text(PROGRAM % "odd")
    (bed.folder / "next.toml").write_text(PROGRAM % coding)
    shell.does("submit first.toml")
    if source == "feed":
        shell.write("x.vdif", two_bit_frames(values))
        bed.processes[source] = shell.start(f"feed x --from x.vdif --rate {RATE // 2}B/s")
        require(eventually(lambda: mark(bed, "ingested") > 0, 20), "a running feed")
    else:
        bed.processes[source] = shell.start(f"gateway x --listen 127.0.0.1:{port} --layout vdif --stations 0")
        require("listening" in (said := bed.processes[source].stdout.readline()), f"a gateway, not {said}")
    replaced, said = shell.tries(f"replace next.toml --at {CHANGE * SAMPLES}")
    if not replaced:
        require("`unpack`" in said, f"a refusal for the headers, not {said}")
        return False
    samples = Reader(bed.cluster, "next.y", unpacked(values[CHANGE * SAMPLES :]))
    real = Reader(bed.cluster, "next.flags", np.ones((END, 1)))
    if source == "gateway":
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for frame in two_bit_frames(values):
                sender.sendto(frame, ("127.0.0.1", port))
                time.sleep(SAMPLES / RATE)
    is_real = eventually(lambda: samples.tokens and real.tokens, 20) and real.is_exact
    assert samples.is_exact or not is_real, f"{samples.tokens} samples are misread, and flagged as real"
    return is_real


@pytest.mark.parametrize("source", ["gateway", "feed"])
def test_a_replacement_does_not_misread_a_running_source(bed, source):
    replace_behind(bed, source, "signed")


@pytest.mark.parametrize("source", ["gateway", "feed"])
def test_control_with_the_coding_of_the_headers(bed, source):
    assert replace_behind(bed, source, "odd")


def submit_odd(bed, program=PROGRAM, *nodes):
    shell = Shell.of_cluster(bed, *nodes)
    (bed.folder / "first.toml").write_text(program % "odd")
    (bed.folder / "next.toml").write_text(program.replace("bits = 2", "bits = 4") % "offset")
    shell.does("submit first.toml")
    return shell


def test_no_program_takes_over_samples_that_are_stored_in_another_packing(bed):
    shell = submit_odd(bed, PROGRAM.replace("antenna=1", "antenna=2"))
    shell.write("x.vdif", two_bit_frames(voltages(END * SAMPLES, 1)))
    shell.does("feed x --slice antenna=0 --from x.vdif")
    shell.does(f"add next.toml --name guest --at {CHANGE * SAMPLES}")
    for line in "replace next.toml", "remove y":
        is_done, said = shell.tries(f"{line} --at {CHANGE * SAMPLES}")
        assert not is_done and "would misread" in said, said
    shell.does("feed x --slice antenna=1 --from x.vdif")
    shell.does("replace next.toml")


@pytest.mark.parametrize("follows", [True, False])
def test_a_gateway_checks_each_frame_against_the_program_that_reads_it(bed, follows):
    shell, port, values = submit_odd(bed), free_port(), voltages((END + CHANGE) * SAMPLES, 1)
    gateway = shell.start(f"gateway x --listen 127.0.0.1:{port} --layout vdif --stations 0")
    bed.processes["gateway"] = gateway
    require("listening" in (said := gateway.stdout.readline()), f"a gateway, not {said}")
    shell.does(f"replace next.toml --at {CHANGE * SAMPLES}")
    shell.does(f"replace first.toml --at {END * SAMPLES}")
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for row, frame in enumerate(two_bit_frames(values)):
            bits = 4 if follows and CHANGE <= row < END else 2
            sender.sendto(frame[:15] + bytes([bits - 1 << 2]) + frame[16:], ("127.0.0.1", port))
            time.sleep(SAMPLES / RATE)
    assert bed.cluster.read("flags").all().all()
    assert bed.cluster.read("next.flags").all().ravel().tolist() == [follows] * (END - CHANGE)


def test_no_guest_is_added_to_misread_input_that_is_kept(bed):
    shell = submit_odd(bed)
    shell.does(f"replace first.toml --at {CHANGE * SAMPLES}")
    shell.does("remove first --discard-unread")
    shell.write("x.vdif", two_bit_frames(voltages(END * SAMPLES, 1)))
    shell.does("feed x --from x.vdif")
    assert "would misread" in shell.tries(f"add next.toml --at {CHANGE * SAMPLES}")[1]


@pytest.mark.parametrize("head_start", [0, 0.02, 0.05, 0.3])
def test_a_waiting_replacement_and_a_feed_that_it_misreads_do_not_both_succeed(bed, head_start):
    shell = submit_odd(bed, PROGRAM.replace("antenna=1", "antenna=2"), 3)
    shell.write("x.vdif", two_bit_frames(voltages(END * SAMPLES, 1)))
    bed.signal(["n0"], signal.SIGSTOP)
    Call(lambda: (time.sleep(4), bed.signal(["n0"], signal.SIGCONT)))
    replace = shell.start(f"replace next.toml --at {CHANGE * SAMPLES}")
    time.sleep(head_start)
    is_fed, said = shell.tries("feed x --slice antenna=0 --from x.vdif")
    assert (replace.wait(50) == 0) != is_fed
    assert "would misread" in (replace.stdout.read() if is_fed else said)


def test_a_guest_that_takes_over_by_a_discard_keeps_its_bits_and_then_guards_the_input(bed):
    shell, values = submit_odd(bed, PROGRAM), voltages(END * SAMPLES, 1)
    frames = two_bit_frames(values)
    shell.write("a.vdif", frames[:CHANGE])
    shell.write("b.vdif", frames[CHANGE:])
    shell.does("add next.toml --name guest --at 0")
    shell.does("feed x --from a.vdif --flags arrived")
    before = next(bed.cluster.read("guest.y", subscription="before")).copy()
    for output in "y", "flags":
        shell.does(f"remove {output} --discard-unread")
    is_fed, said = shell.tries("feed x --from b.vdif --flags arrived")
    assert not is_fed and "unpack" in said
    shell.does("feed x --close")
    assert np.array_equal(bed.cluster.read("guest.y").all()[: len(before)], before)


def test_samples_that_were_stored_with_no_controller_are_not_misread(bed):
    shell = submit_odd(bed, PROGRAM.replace("antenna=1", "antenna=2"), 3)
    shell.write("x.vdif", two_bit_frames(voltages(END * SAMPLES, 1)))
    feed = bed.processes["feed"] = shell.start(f"feed x --slice antenna=0 --from x.vdif --rate {RATE}B/s")

    def sources():
        return [it for it in bed.cluster.status()["run"]["sources"] if it["input"] == "x"]

    require(eventually(lambda: any(it["acknowledged"] for it in sources()), 20), "a running feed")
    bed.processes["controller"].kill()
    time.sleep(8)
    feed.kill()
    bed.spawn("controller", bed.processes["controller"].args)
    assert "would misread" in shell.tries(f"replace next.toml --at {CHANGE * SAMPLES}")[1]
