"""What is sent while the cluster and its gateway are replaced, as in an upgrade with one stop, can be dumped afterwards."""

import signal

import numpy as np
import pytest
from edge_tools import mark
from gateway_kit import Array, Plain, audit, await_flags, start, start_or_refusal, stop, to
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
