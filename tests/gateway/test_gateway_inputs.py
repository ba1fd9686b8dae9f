"""Gateways of different inputs have nothing to do with each other, even if their antennas have the same numbers."""

import numpy as np

import retune
from edge_tools import ANTENNAS, HEAP, Digitisers, Gateway, mark, stored, voltages
from testbed import eventually, require

PATIENCE = 60

TWO_BANDS = """
frame = 4096
[parameters]
sample_rate = 50_000
[inputs]
low = "ci8[antenna=8]"
high = "ci8[antenna=8]"
low_flags = { token = "u8[antenna=8]", every = 64 }
high_flags = { token = "u8[antenna=8]", every = 64 }
[stages]
a = { kind = "copy", from = "low" }
b = { kind = "copy", from = "high" }
c = { kind = "copy", from = "low_flags" }
d = { kind = "copy", from = "high_flags" }
[outputs]
a = "a"
b = "b"
c = "c"
d = "d"
"""


def submit(bed, **options):
    path = bed.folder / "bands.toml"
    path.write_text(TWO_BANDS)
    bed.start(3).submit(retune.Program.load(path), fixed_tables=True, **options)


def start_gateway(bed, name, band):
    return Gateway(bed, name, "--flags", f"{band}_flags", input=band)


def test_a_dead_antenna_is_not_given_the_samples_of_another_input(bed):
    """Each input has one dead antenna, and only one of them a standby."""
    submit(bed)
    low = start_gateway(bed, "low", "low")
    high = [start_gateway(bed, name, "high") for name in ["active", "standby"]]
    arrays = [
        Digitisers(bed, dict.fromkeys(range(1, ANTENNAS), [low])),
        Digitisers(bed, dict.fromkeys(range(ANTENNAS - 1), high)),
    ]
    arrays[1].LOOP = voltages(101 * HEAP, seed=1)
    for array in arrays:
        array.start()
    end = 50 * HEAP

    assert eventually(lambda: mark(bed, "ingested") >= end, PATIENCE), "the stream has stopped"

    wrong = np.count_nonzero(stored(bed, "low", 0, end)[:, 0].any(axis=1))
    assert wrong == 0, f"{wrong} samples were stored for an antenna that sent none"
    flags = stored(bed, "high_flags", 0, end)
    assert not arrays[1].lost(flags)[:, :-1].any()
    assert np.array_equal(stored(bed, "high", 0, end)[:, :-1], arrays[1].expected(flags)[:, :-1])


def test_a_gateway_does_not_keep_another_input_from_being_filled(bed):
    submit(bed, fill_after=2)
    gateways = [start_gateway(bed, *it) for it in [("high", "high"), ("active", "low"), ("standby", "low")]]
    array = Digitisers(bed, dict.fromkeys(range(ANTENNAS), gateways))
    array.start()
    require(eventually(lambda: mark(bed, "ingested") > 50_000, PATIENCE), "samples to flow")

    gateways[0].process.kill()
    end = array.sent + 8 * HEAP

    assert eventually(lambda: mark(bed, "ingested") >= end, PATIENCE), "the absent input was never filled"
