"""DADA and GUPPI RAW files as real recorders write them."""

import pytest
from files_kit import Shell, copying, dada, flags, guppi_block, voltages
from testbed import require


def run_heaps(folder, instrument, heap, pols, dtype):
    """Such a file is [heap][channel][pol][time], and only its INSTRUMENT says so."""
    shell, values = Shell(folder), voltages(4 * heap, 24, pols, 2).astype(dtype)
    stored = values.reshape(4, heap, 24, pols, 2).transpose(0, 2, 3, 1, 4)
    bits = 8 * values.itemsize
    shell.write(
        "x.dada",
        dada(stored, INSTRUMENT=instrument, NBIT=bits, NCHAN=24, NPOL=pols, RESOLUTION=stored[0].nbytes),
    )
    copying(folder, dict(x=f"ci{bits}[channel=24, pol={pols}]"))
    if shell.tries("run p.toml --input x=x.dada --output out_x=x.npy")[0]:
        wrong = (shell.load("x.npy") != values).mean()
        assert not wrong, f"the file was read without a word, and {wrong:.0%} of its values are misplaced"


@pytest.mark.parametrize(
    ("instrument", "heap", "pols", "dtype"),
    [("LowCBF", 32, 2, "i2"), ("MeerKAT", 256, 2, "i1"), ("KPSR", 128, 1, "i1")],
)
@pytest.mark.open_bug("A68")
def test_a_dada_file_that_is_packed_in_heaps_is_not_misread(tmp_path, instrument, heap, pols, dtype):
    run_heaps(tmp_path, instrument, heap, pols, dtype)


def test_control_a_listed_instruments_file_is_not_misread(tmp_path):
    run_heaps(tmp_path, "MKBF", 256, 2, "i1")


def run_guppi(folder, pieces):
    """The flag of each block's length, or None after a refusal; and what was said."""
    shell = Shell(folder)
    copying(folder, dict(x="ci8[antenna=1, pol=2, channel=4]", arrived=flags(1)))
    shell.write("x.raw", pieces)
    succeeded, said = shell.tries("run p.toml --input x=x.raw --output out_arrived=flags.npy")
    return shell.load("flags.npy").ravel().tolist() if succeeded else None, said


def block(index, **keys):
    return guppi_block(voltages(64, 1, 2, 4, 2), index, **keys)


def end_with_zeros(folder, count):
    real, said = run_guppi(folder, [block(0), block(64), bytes(count)])
    assert real == [1, 1], said


@pytest.mark.open_bug("F36")
def test_zeros_after_the_last_guppi_block_are_left_out(tmp_path):
    end_with_zeros(tmp_path, 80)


def test_control_fewer_zeros_than_a_card_are_left_out(tmp_path):
    end_with_zeros(tmp_path, 79)


def flags_of_packets(folder, *keys_of_blocks):
    """A whole block is 16 packets of 64 bytes."""
    usual = dict(PKTSIZE=64, NPKT=16, NDROP=0, DROPBLK=0)
    real, said = run_guppi(folder, [block(16 * at, **usual | keys) for at, keys in enumerate(keys_of_blocks)])
    require(real is not None, f"the file to be read: {said}")
    return real


@pytest.mark.open_bug("A69")
def test_a_block_that_lacks_its_last_packets_is_not_real(tmp_path):
    assert flags_of_packets(tmp_path, {}, dict(NPKT=8), {}, {}) == [1, 0, 1, 1]


@pytest.mark.open_bug("A69")
def test_a_sound_block_is_real_though_it_carries_an_earlier_ones_dropblk(tmp_path):
    assert flags_of_packets(tmp_path, {}, dict(NDROP=8), {}, dict(DROPBLK=0.5)) == [1, 0, 1, 1]


def test_control_a_block_that_lacks_inner_packets_is_not_real(tmp_path):
    assert flags_of_packets(tmp_path, {}, dict(NDROP=8), {}, {}) == [1, 0, 1, 1]
