"""A guest that fails harms only itself, even if it is the last reader of an input."""

import time

import numpy as np
import pytest

import retune
from testbed import Call, eventually, require

FRAME = 256
TOKENS = 40 * FRAME
FAILS_AT = 10 * FRAME + 7
FRAGILE = f"""
from retune.language import *


@stage
def fragile(x: Read(i32["lane"]), y: Write(i32["lane"])):
    assert firing() != {FAILS_AT}
    for lane in range(len(x[0])):
        y[0, lane] = x[0, lane]
"""


def program(bed, name, inputs, kind):
    """Each input `i` goes through one stage to the output `from_i`."""
    (bed.folder / "fragile.py").write_text(FRAGILE)
    lines = [f"frame = {FRAME}", "[inputs]", *(f'{each} = "i32[lane=4]"' for each in inputs)]
    lines += [f'[stages.after_{each}]\nkind = "{kind}"\nfrom = "{each}"' for each in inputs]
    lines += ["[outputs]", *(f'from_{each} = "after_{each}"' for each in inputs)]
    (bed.folder / f"{name}.toml").write_text("\n".join(lines))
    return retune.Program.load(bed.folder / f"{name}.toml")


def outlive_a_guest(bed, *, inputs, guest_reads, removal):
    """A guest joins a host that copies its inputs. `removal` ends an output of the host. The guest then fails,
    and the input pauses for a moment."""
    cluster, data = bed.start(3), np.arange(4 * TOKENS, dtype=np.int32).reshape(-1, 4)
    cluster.submit(program(bed, "host", inputs, "copy"))
    cluster.add(program(bed, "guest", [guest_reads], "fragile.py:fragile"), "guest", at=0)
    if removal:
        cluster.remove(removal[0], at=removal[1])
    host = Call(cluster.read("from_x").all)
    for each in inputs:
        cluster.feed(each, data[: TOKENS // 2])
    guest = Call(cluster.read(f"guest.from_{guest_reads}").all)
    require(guest.ends_within(15) and isinstance(guest.error, retune.StageFault), "the guest to fail")
    time.sleep(3)
    for each in inputs:
        cluster.feed(each, data[TOKENS // 2 :], close=True)

    assert host.ends_within(15), f"the host has stopped: {bed.waiting_for()}"
    assert host.error is None, f"the run is {cluster.status()['state']}, and the host's reader got: {host.error}"
    np.testing.assert_array_equal(host.result(), data)


def test_a_failing_guest_spares_the_output_that_it_is_to_replace_later(bed):
    outlive_a_guest(bed, inputs=["x"], guest_reads="x", removal=("from_x", 1000 * TOKENS))


def test_control_a_failing_guest_spares_an_output_that_is_to_stay(bed):
    outlive_a_guest(bed, inputs=["x"], guest_reads="x", removal=None)


def test_a_failing_guest_that_has_taken_over_one_input_spares_the_outputs_of_another(bed):
    outlive_a_guest(bed, inputs=["x", "flags"], guest_reads="flags", removal=("from_flags", FRAME))


def test_control_a_failing_guest_that_shares_one_input_spares_the_outputs_of_another(bed):
    outlive_a_guest(bed, inputs=["x", "flags"], guest_reads="flags", removal=None)


def lose_the_last_output(bed):
    """A guest takes over from the host's only output, and fails. All that there is of either output has been read."""
    cluster, data = bed.start(3), np.arange(4 * TOKENS, dtype=np.int32).reshape(-1, 4)
    cluster.submit(program(bed, "host", ["x"], "copy"))
    cluster.add(program(bed, "guest", ["x"], "fragile.py:fragile"), "guest", at=0)
    cluster.remove("from_x", at=FRAME)
    cluster.feed("x", data)
    np.testing.assert_array_equal(cluster.read("from_x").all(), data[:FRAME])
    guest = Call(cluster.read("guest.from_x").all)
    require(guest.ends_within(30) and isinstance(guest.error, retune.StageFault), "the guest to fail")
    assert eventually(lambda: "no output is left" in str(cluster.status()["waiting_for"]), 30), bed.waiting_for()
    return cluster, data


def test_the_input_is_kept_for_another_guest_if_a_fault_leaves_no_output(bed):
    cluster, data = lose_the_last_output(bed)
    with pytest.raises(retune.ClusterError, match="kept for a guest"):
        cluster.stop()

    cluster.add(program(bed, "mended", ["x"], "copy"), "mended", at=FAILS_AT)
    cluster.source("x").close()
    np.testing.assert_array_equal(cluster.read("mended.from_x").all(), data[FAILS_AT:])
    cluster.stop()


def test_input_that_is_kept_for_another_guest_can_be_discarded(bed):
    cluster, _ = lose_the_last_output(bed)
    cluster.stop(discard_unread=True)


def spreading(bed):
    """A guest that fails amid the six firings that one position gives its last stage."""
    (bed.folder / "fragile.py").write_text(FRAGILE.replace("i32", "f32"))
    lines = [f"frame = {FRAME}", '[inputs]\nx = "f32[lane=4]"']
    lines += ['[stages.six]\nkind = "resample"\nfrom = "x"\nup = 6\ndown = 1\ncoefficients = [1, 1, 1, 1, 1, 1]']
    lines += ['[stages.last]\nkind = "fragile.py:fragile"\nfrom = "six"', '[outputs]\nout = "last"']
    (bed.folder / "spreading.toml").write_text("\n".join(lines))
    return retune.Program.load(bed.folder / "spreading.toml")


def test_a_reader_gets_the_sound_tokens_that_share_a_position_with_a_fault(bed):
    cluster, data = bed.start(2), np.arange(4 * TOKENS, dtype=np.float32).reshape(-1, 4)
    host = bed.copying(frame=FRAME, lanes=4)
    cluster.submit(host)
    cluster.add(spreading(bed), "guest", at=0)
    cluster.remove("out", at=FRAME)
    cluster.feed("x", data)
    cluster.read("out").all()
    arrays = []
    with pytest.raises(retune.StageFault, match=f"its firing {FAILS_AT}"):
        arrays.extend(array.copy() for array in cluster.read("guest.out"))
    np.testing.assert_array_equal(np.concatenate(arrays), data.repeat(6, axis=0)[:FAILS_AT])

    # The input of that position is still kept for an heir.
    assert eventually(lambda: f"position {FAILS_AT // 6}" in str(bed.waiting_for()), 30), bed.waiting_for()
    cluster.add(host, "heir", at=FAILS_AT // 6)
    cluster.source("x").close()
    np.testing.assert_array_equal(cluster.read("heir.out").all(), data[FAILS_AT // 6 :])
