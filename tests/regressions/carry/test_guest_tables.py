"""A version of a guest's table holds from its position, as one of the host's does."""

import numpy as np
import pytest

import retune
from testbed import require

FRAME = 256
EVERY = 1000
UPDATE_AT = 200 * EVERY
HOST = f"""
frame = {FRAME}
[inputs]
x = "f32"
[tables]
gains = 1.0
[stages.slow]
kind = "decimate"
from = "x"
by = {EVERY}
[stages.gain]
from = "slow"
gains = "gains"
[outputs]
out = "gain"
"""
GUEST = '[inputs]\nslow = "f32"\n[tables]\ngains = 1.0\n[stages.gain]\nfrom = "slow"\ngains = "gains"\n[outputs]\nout = "gain"\n'


def set_both_tables_at_one_position(bed, *, guest_starts_at):
    """The guest repeats the host's last stage, on the same stream and with the same versions of the table."""
    cluster = bed.start(3)
    for name, text in [("host", HOST), ("guest", GUEST)]:
        (bed.folder / f"{name}.toml").write_text(text)
    cluster.submit(retune.Program.load(bed.folder / "host.toml"))
    guest = cluster.add(retune.Program.load(bed.folder / "guest.toml"), "guest", at=guest_starts_at)
    for table in ["gains", "guest.gains"]:
        cluster.set_table(table, np.float32(2), at=UPDATE_AT)
    cluster.feed("x", np.ones(UPDATE_AT + 10 * EVERY, np.float32), close=True)

    host, first = cluster.read("out").all(), guest.first_tokens["slow"]
    require(np.argmax(host == 2) == UPDATE_AT // EVERY, "the host's table to change where it was told to")
    changed = first + np.argmax(cluster.read("guest.out").all() == 2)
    assert changed == UPDATE_AT // EVERY, f"the guest's table changed at position {changed * EVERY}"


@pytest.mark.open_bug("A18")
def test_a_guest_that_starts_between_two_tokens_takes_a_table_at_its_position(bed):
    set_both_tables_at_one_position(bed, guest_starts_at=10 * FRAME)


def test_control_a_guest_that_starts_on_a_token_takes_a_table_at_its_position(bed):
    set_both_tables_at_one_position(bed, guest_starts_at=3 * EVERY)
