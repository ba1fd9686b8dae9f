"""What is sent while the cluster and its gateway are replaced, as in an upgrade with one stop, can be dumped afterwards."""

import signal
import socket

import numpy as np
import pytest
from edge_tools import mark
from gateway_kit import Array, Plain, audit, await_flags, spead, start, start_or_refusal, stop, to
from testbed import Reader, eventually, require


def test_a_gateway_that_awaits_its_port_hears_the_senders_once_the_last_has_left_it(bed):
    telescope = Plain().submit(bed, keep=600)
    array = Array(bed, telescope, to(old := start(bed, "old", telescope, "--origin=0")))
    await_flags(bed, telescope, telescope.frame)
    port = f"--listen=127.0.0.1:{old.address[1]}"
    assert "in use" in start_or_refusal(bed, "slip", telescope, listen=port)[1]
    new = start(bed, "new", telescope, "--await-port", listen=port)
    assert new.roles == ["standby"] and new.address == old.address
    stop(old)
    await_flags(bed, telescope, end := array.sent + telescope.rate)
    flags, is_wrong = audit(bed, telescope, end=end)
    assert flags[-400:].any() and not is_wrong.any()


@pytest.mark.parametrize("has_hole", [False, True])
def test_a_dump_is_made_of_the_salvage_alone_once_the_zeros_are_released(bed, has_hole):
    telescope = Plain().submit(bed)
    old = start(bed, "old", telescope, "--origin=0", "--wait=5")
    bed.signal(bed.names, signal.SIGSTOP)
    hole, end = (4 * telescope.heap, 1) if has_hole else None, 10 * telescope.heap
    array = Array(bed, telescope, lambda *place: [old] * (place != hole and place[0] < end))
    require(eventually(lambda: old.counts.get("packets") == 40 - has_hole, 30), "all packets to come")
    # No node may get its samples, and they may be on their way.
    for name in bed.names:
        bed.processes[name].kill()
    require(eventually(lambda: old.process.terminate() or old.process.poll() is not None, 30), "it to end")
    for name in bed.names:
        bed.processes[name].wait()
        bed.spawn(name, bed.processes[name].args)
    array.send_to(start(bed, "new", telescope))
    [Reader(bed.cluster, output) for output in ["samples", "flags"]]
    require(eventually(lambda: mark(bed, "floor") > 2 * end, 60), "the zeros to be confirmed")
    path = bed.folder / "stop.npy"
    dump = ["dump", "antennas", "--from=0", f"--to={end}", "-o", path, "--force"]
    require(eventually(lambda: "released" in bed.run(*dump).stderr, 30), "them to be released")

    sky, dump = telescope.sky(0, end), [*dump, f"--salvage={old.salvage}"]
    if has_hole:
        assert "tokens 4096 to 5119" in " ".join(bed.run(*dump).stderr.split())
        sky[4096:5120, 1] = 0
    done = bed.run(*dump, *["--allow-holes"] * has_hole)
    assert done.returncode == 0, done.stderr
    assert np.array_equal(np.load(path), sky)


@pytest.mark.parametrize(
    "is_old",
    [False, pytest.param(True, marks=pytest.mark.open_bug("A713", shows="they are believed", timing=True))],
)
def test_late_samples_do_not_stand_in_for_released_ones_that_the_stream_had_as_real(bed, is_old):
    """A second sender uses the number of antenna 0, two seconds behind the true one."""
    telescope = Plain(antennas=2).submit(bed)
    gateway = start(bed, "gateway", telescope, "--origin=0")
    rate, heap = telescope.rate, telescope.heap
    rival = socket.socket(type=socket.SOCK_DGRAM)

    def route(position, lane):
        if lane == 0 and (late := position - 2 * rate) >= 0:
            rival.sendto(
                spead(late // heap + 1, {0x1600: late, 0x3101: 0}, b"\x81" * 2 * heap), gateway.address
            )
        return [gateway]

    Array(bed, telescope, route)
    [Reader(bed.cluster, output) for output in ["samples", "flags"]]
    require(eventually(lambda: mark(bed, "floor") > 6 * rate, 60), "the samples to be confirmed")
    path = bed.folder / "dump.npy"
    dump = [
        "dump",
        "antennas",
        f"--from={rate}",
        f"--to={2 * rate}",
        "--slice=antenna=0..1",
        "-o",
        path,
        "--force",
    ]
    require(eventually(lambda: "released" in bed.run(*dump).stderr, 30), "them to be released")
    stop(gateway)
    for file in gateway.salvage.glob("*.pcap") if is_old else []:
        # Earlier releases wrote no item 0x7109. An unused one with the same checksum takes its place.
        item, unused = bytes.fromhex("f109000000000001"), bytes.fromhex("f10a000000000000")
        file.write_bytes(file.read_bytes().replace(item, unused))

    dump.append(f"--salvage={gateway.salvage}")
    assert bed.run(*dump).returncode != 0, "they are believed"
    assert bed.run(*dump, "--allow-holes").returncode == 0
    assert not np.load(path).any(), "they are believed"
    assert np.load(bed.folder / "dump.npy.doubted").any()
