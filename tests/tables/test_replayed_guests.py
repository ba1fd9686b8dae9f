"""A replay of a guest gives the cluster's bits, or is refused."""

import re

import numpy as np
import pytest
from files_kit import Shell
from testbed import eventually, require

FRAME, SCANS = 256, 11
GAINED = """frame = 256
inputs.x = "f32[lane=4]"
tables.gains = 1.0
stages.y = { from = "x", kind = "gain", gains = "gains" }
outputs.out = "y"
"""
PLAIN = 'inputs.x = "f32[lane=4]"\nstages.y = { from = "x", kind = "copy" }\noutputs.out = "y"\n'
HOST = """frame = 256
inputs.x = "f32[lane=4]"
stages.fast = { from = "x", kind = "gain" }
stages.slow = { from = "fast", kind = "sum", over = 8 }
outputs = { fast = "fast", slow = "slow" }
"""
GUEST = """inputs.fast = { token = "f32[lane=4]" }
inputs.slow = { token = "f32[lane=4]"%s }
stages.seen = { from = "fast", kind = "copy" }
stages.y = { from = "slow", kind = "gain" }
outputs = { seen = "seen", out = "y" }
"""
REPLAY = "reference gained.toml --history history --guest scan1 --input x=in.npy --output out=again.npy"


def prepare(bed, first):
    shell = Shell.of_cluster(bed)
    texts = dict(gained=GAINED, plain=PLAIN, host=HOST, guest=GUEST % "", stated=GUEST % ", every = 8")
    for name, text in texts.items():
        shell.write(f"{name}.toml", text.encode())
    np.save(bed.folder / "seven.npy", np.full(4, 7, np.float32))
    shell.does(f"submit {first}.toml --no-tune")
    return shell


def test_a_guest_replays_only_with_the_rates_that_it_had(bed):
    shell, at = prepare(bed, "host"), 4 * FRAME
    shell.does(f"add guest.toml --at {at}")
    shell.does(f"set guest.y.gains=seven.npy --at {at + FRAME}")
    bed.cluster.feed("x", np.ones((40 * FRAME, 4), np.float32), close=True)
    np.save(bed.folder / "fast.npy", bed.cluster.read("fast").all()[at:])
    np.save(bed.folder / "slow.npy", bed.cluster.read("slow").all()[at // 8 :])
    made = bed.cluster.read("guest.out").all()
    shell.does("tables --save history")
    replay = (
        "--history history --guest guest --input fast=fast.npy --input slow=slow.npy --output out=again.npy"
    )
    is_done, said = shell.tries(f"reference guest.toml {replay}")
    assert not is_done and "1/8" in said
    shell.does(f"reference stated.toml {replay}")
    assert shell.load("again.npy").tobytes() == made.tobytes()

    # As an earlier release has saved it.
    guests = bed.folder / "history/guests.toml"
    guests.write_text(re.sub(r"rates = .*\n", "", guests.read_text()))
    is_done, said = shell.tries(f"reference guest.toml {replay}")
    assert not is_done and "does not say which rate" in said


def queue_scans(bed, shell, program):
    for scan in range(2, SCANS + 1):
        shell.does(f"replace {program}.toml --name scan{scan} --at {scan * FRAME}")
    bed.cluster.feed("x", np.ones(((SCANS + 2) * FRAME, 4), np.float32), close=True)


def forget_first_scan(bed):
    """Returns its output."""
    outputs = [bed.cluster.read(f"scan{scan}.out").all() for scan in range(1, SCANS + 1)]
    bed.cluster.read("out").all()

    def is_forgotten():
        return all(it["name"] != "scan1.out" for it in bed.cluster.status()["run"]["outputs"])

    require(eventually(is_forgotten, 120), "the run to forget the first scan")
    return outputs[0]


@pytest.mark.parametrize("is_saved_in_time", [False, True])
def test_a_forgotten_scan_does_not_replay_without_an_update_at_position_zero(bed, is_saved_in_time):
    shell = prepare(bed, "gained")
    shell.does(f"replace gained.toml --name scan1 --at {FRAME}")
    shell.does("tables --save history")
    shell.does("set scan1.gains=seven.npy --at 0")
    queue_scans(bed, shell, "gained")
    if is_saved_in_time:
        require(
            eventually(lambda: bed.cluster.status()["run"]["horizon"] > 2 * FRAME, 60), "the horizon to move"
        )
        shell.does("tables --save history")
    made = forget_first_scan(bed)
    np.save(bed.folder / "in.npy", np.ones((FRAME, 4), np.float32))
    assert shell.tries("tables --save history")[0] == shell.tries(REPLAY)[0] == is_saved_in_time
    assert np.all(made == 7) and (not is_saved_in_time or np.array_equal(shell.load("again.npy"), made))


def test_a_forgotten_scan_replays_on_all_the_input_from_where_it_began(bed):
    shell = prepare(bed, "gained")
    shell.does(f"replace gained.toml --name scan1 --at {FRAME}")
    queue_scans(bed, shell, "plain")
    shell.does("tables --save history")
    made = forget_first_scan(bed)
    shell.does("tables --save history")
    np.save(bed.folder / "in.npy", np.ones(((SCANS + 1) * FRAME, 4), np.float32))
    shell.does(REPLAY)
    assert np.array_equal(shell.load("again.npy")[: len(made)], made)
