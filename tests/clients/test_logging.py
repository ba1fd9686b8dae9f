"""A log that cannot be written stops nobody. A full disk under the log gives the same error as a pipe with no reader."""

import contextlib
import os
import resource
import signal
import subprocess
import termios

import numpy as np
import pytest

from edge_tools import chain, launch, voltages
from testbed import RETUNE, Call, eventually, require


def start_with_a_log_pipe(bed, name):
    """Returns the end of the pipe from which the log of `name` would be read, as by `tee` or `logger`."""
    os.mkfifo(bed.folder / f"{name}.log")
    pipe = os.open(bed.folder / f"{name}.log", os.O_RDONLY | os.O_NONBLOCK)
    bed.start(3)
    bed.stream()
    return pipe


@pytest.mark.parametrize("is_broken", [True, False], ids=["broken", "control"])
def test_a_controller_outlives_its_log(bed, is_broken):
    """A node dies, which the controller logs."""
    pipe = start_with_a_log_pipe(bed, "controller")
    if is_broken:
        os.close(pipe)

    bed.signal(["n2"], signal.SIGKILL)

    has_exited = eventually(lambda: bed.processes["controller"].poll() is not None, 5)
    assert not has_exited, f"it exited with {bed.processes['controller'].returncode}"
    assert bed.nodes_that_are("up") == ["n0", "n1"]


def test_a_node_starts_with_its_log_on_a_full_disk(bed):
    (bed.folder / "n2.log").symlink_to("/dev/full")
    bed.start(2)

    allowance = ["--cores", "1", "--memory", "256MiB", "--disk", "256MiB"]
    bed.spawn("n2", bed.command("node", "--name", "n2", "--dir", bed.folder / "data/n2", *allowance))

    assert eventually(lambda: "n2" in bed.nodes_that_are("up"), 5), f"it exited with {bed.processes['n2'].poll()}"


def test_a_gateway_outlives_the_file_that_takes_its_counts(bed):
    """Its standard output is a file that can grow no further after a second."""
    bed.start(2).submit(chain(bed, live=True))
    counts = bed.folder / "counts.json"
    words = ["gateway", "antennas", "--layout=plain", "--listen", "127.0.0.1:0", "--report", 0.2]
    ignore = lambda: signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    gateway = launch(bed, "gateway", *words, stdout=counts.open("w"), preexec_fn=ignore)
    require(eventually(lambda: "packets" in counts.read_text(), 10), "the gateway to report")

    resource.prlimit(gateway.pid, resource.RLIMIT_FSIZE, (counts.stat().st_size,) * 2)

    assert not eventually(lambda: gateway.poll() is not None, 3), f"it exited: {gateway.stderr.read()}"


FULL_DISK = """
mkdir disk && mount -t tmpfs -o size=400m none disk && cd disk || exit
export RETUNE_CLUSTER=trial/cluster.toml
$0 up --nodes 3 --dir trial --cores 1 --memory 256MiB --disk 100MiB && $0 submit ../chain.toml
timeout 10 $0 feed antennas --sky 1 --rate 4MB/s &
sleep 2
[ $1 = page_ends ] && truncate -s %4096 trial/logs/*
cat /dev/zero > junk
sleep 6
rm junk
wait
$0 down --dir trial
"""


@pytest.mark.parametrize("logs", ["page_ends", "control"])
def test_privileged_a_local_cluster_outlives_a_full_disk(bed, logs):
    """`retune up` keeps logs beside the data. Somebody fills that disk for six seconds. A log notices only when it
    needs a new page, so the logs are first padded to the end of theirs."""
    chain(bed)
    words = ["unshare", "--mount", "bash", "-c", FULL_DISK, RETUNE, logs]

    done = subprocess.run(words, cwd=bed.folder, capture_output=True, text=True)

    require("has started" in done.stdout, f"a run, not {done.stderr}")
    assert done.stdout.splitlines()[-1] == "processes stopped: 4"


def test_a_controller_goes_on_while_nobody_reads_its_log(bed):
    """The pipe is full, as when `tee` is stopped or its disk hangs. A node dies, which the controller logs."""
    start_with_a_log_pipe(bed, "controller")
    pipe = os.open(bed.folder / "controller.log", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(pipe, b"\n")

    bed.signal(["n2"], signal.SIGKILL)

    is_noticed = Call(eventually, lambda: bed.nodes_that_are("down") == ["n2"], 60)
    assert is_noticed.ends_within(90) and is_noticed.value, is_noticed.error


def test_samples_flow_while_the_terminal_is_stopped(bed):
    """As after Ctrl-S, or when `ssh` stalls. Both commands would draw a bar there."""
    bed.start(2).submit(chain(bed))
    samples, (_, terminal) = voltages(200_000), os.openpty()
    np.save(bed.folder / "in.npy", samples)
    termios.tcflow(terminal, termios.TCOOFF)
    commands = [
        ["feed", "antennas", "--from", bed.folder / "in.npy", "--close"],
        ["read", "beams", "--to", bed.folder / "out.npy"],
    ]

    running = [launch(bed, words[0], *words, stderr=terminal, env=os.environ | {"TERM": "xterm"}) for words in commands]

    assert [process.wait(60) for process in running] == [0, 0]
    assert np.array_equal(np.load(bed.folder / "out.npy"), chain(bed).run(antennas=samples)["beams"])


def test_commands_succeed_with_nowhere_to_say_so(bed):
    """They would name the run and the dump, and note that nothing is added and that the start is unknown."""
    bed.start(2)
    chain(bed)
    commands = [
        ["submit", bed.folder / "chain.toml", "-D", "start=unknown"],
        ["feed", "antennas", "--sky", "1", "--until", "50000"],
        ["feed", "antennas", "--sky", "1", "--until", "50000", "--close"],
        ["dump", "--from", "0", "--to", "1000", "-o", bed.folder / "burst.dada"],
        ["read", "beams", "--to", bed.folder / "beam{beam}.fil"],
    ]
    with open("/dev/full", "w") as full:
        codes = [launch(bed, words[0], *words, stdout=full, stderr=full).wait(60) for words in commands]

    assert codes == [0] * len(commands)
