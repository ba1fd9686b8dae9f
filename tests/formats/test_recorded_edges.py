"""Recorded files that disagree with the program or with each other are refused, and damaged ones are flagged."""

import struct

import numpy as np
import pytest
from array_site import Site
from test_recorded_files import (
    RAW_TOKEN,
    VDIF_TOKEN,
    assert_read,
    joined,
    program,
    raw_block,
    refusal,
    write_filterbank,
    write_vdif,
)

FILL = struct.pack("<I", 0x11223344)
TWO_BITS = 'bits = 2, bit_order = "little", coding = "odd"'
UNPACK = "run unpack.toml --input x=in.vdif --output y=y.npy"


def unpacking(folder, token, arguments, last='kind = "copy"'):
    (folder / "unpack.toml").write_text(f"""
        inputs.x = "{token}"
        stages.copy = {{ from = "x" }}
        stages.unpack = {{ from = "copy", {arguments} }}
        stages.last = {{ from = "unpack", {last} }}
        outputs.y = "last"
    """)
    return Site(folder)


@pytest.mark.parametrize(
    ("frames", "token", "arguments"),
    [
        (dict(channels=1), "u8[antenna=4]", TWO_BITS),
        (
            dict(channels=8, is_complex=True),
            "u8[antenna=4, byte=4]",
            TWO_BITS + ', complex = true, axis = "channel"',
        ),
        (
            dict(channels=1, bits=4),
            "u8[antenna=4, byte=8]",
            'bits = 4, bit_order = "little", coding = "offset"',
        ),
    ],
    ids=range(3),
)
def test_packed_vdif_unpacks_to_what_baseband_reads(tmp_path, frames, token, arguments):
    values, _ = write_vdif(tmp_path / "in.vdif", **frames)
    unpacking(tmp_path, token, arguments).retune(UNPACK)
    np.testing.assert_array_equal(np.load(tmp_path / "y.npy"), values.squeeze())
    assert "must be u8[antenna=4]" in refusal(tmp_path / "in.vdif", "u8[antenna=4]")


@pytest.mark.parametrize(
    ("frames", "arguments", "cure"),
    [
        ({}, 'bits = 2, coding = "odd"', 'bit_order = "little"'),
        ({}, 'bits = 2, bit_order = "little"', 'coding = "odd"'),
        (dict(bits=4), TWO_BITS, "bits = 4"),
        (dict(bits=8), TWO_BITS, "take it out"),
        (dict(is_complex=True), TWO_BITS, "complex = true"),
        (dict(channels=4), TWO_BITS, "4 along `channel`"),
    ],
    ids=range(6),
)
def test_vdif_is_refused_if_the_program_would_unpack_it_wrongly(tmp_path, frames, arguments, cure):
    write_vdif(tmp_path / "in.vdif", **dict(channels=1) | frames)
    site = unpacking(
        tmp_path, "u8[antenna=4, byte=4]", arguments, 'kind = "channelize", channels = 16, taps = 2'
    )
    assert cure in site.refusal(UNPACK)


@pytest.mark.parametrize("channels", [2, 16], ids=["small", "large"])
@pytest.mark.parametrize("filled", [(0, 2), (8.5, 10.5)], ids=["first", "within"])
def test_every_frame_that_a_recorder_has_filled_is_flagged(tmp_path, channels, filled):
    values, frames = write_vdif(path := tmp_path / "in.vdif", threads=1, channels=channels, edv=1)
    (start, end), whole = (int(it * len(frames[0])) for it in filled), path.read_bytes()
    joined(path, [whole[:start], FILL * ((end - start) // 4), whole[end:]])
    is_real = np.ones((25, 1), np.int8)
    is_real[int(filled[0]) : int(np.ceil(filled[1]))] = 0
    # Filled frames have no time, so the stream begins with the first sound one.
    first, values = is_real.argmax(), values[:, 0] * np.repeat(is_real, 800, axis=0)
    token = f"i8[antenna=1, channel={channels}]"
    assert_read(path, token, values[800 * first :], is_real[first:], flags="u8[antenna=1]", stretch=800)


def test_the_number_of_an_invalid_frame_does_not_overrule_the_programs_rate(tmp_path):
    _, frames = write_vdif(path := tmp_path / "in.vdif")
    frames[13][3] |= 0x80
    frames[13][4] = 10
    said = refusal(joined(path, frames), VDIF_TOKEN, parameters="sample_rate = 8000")
    assert ": 1 of the frames" in said


@pytest.mark.parametrize("command", ["run", "reference"])
def test_commands_with_no_cluster_check_files_against_the_declared_band(tmp_path, command):
    band = '{{ middle = {}, width = {}, order = "{}" }}'.format
    values, token = write_filterbank(path := tmp_path / "in.fil"), "u8[channel=24]"
    assert_read(path, token, values, band=band(1412e6, 24e6, "falling"))
    assert "falling channels" in refusal(path, token, command=command, band=band(1412e6, 24e6, "rising"))
    path = joined(tmp_path / "in.raw", [raw_block(0, OBSFREQ=1400, OBSBW=3)])
    assert "at 1400 MHz" in refusal(path, RAW_TOKEN, command=command, band=band(800e6, 3e6, "rising"))


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path)
    site.up("--nodes 2 --cores 1 --memory 512MiB --disk 512MiB")
    yield site
    site.close()


def test_stations_whose_files_begin_at_different_times_are_not_put_side_by_side(site):
    values, frames = write_vdif(site.folder / "early.vdif", threads=2, edv=1)
    joined(site.folder / "late.vdif", frames[2:])
    program(site.folder, "i8[antenna=3, pol=2, channel=2]")
    site.retune("submit copy.toml")
    reader = site.start("read out_x --to x.npy")
    site.retune("feed x --slice antenna=0 --from early.vdif --close")
    said = site.refusal("feed x --slice antenna=1 --from late.vdif")
    assert "begin at 2020-03-04T05:06:07.1Z" in said and "began at 2020-03-04T05:06:07Z" in said
    site.retune("feed x --slice antenna=2 --from early.vdif --close")
    site.retune("feed x --slice antenna=1 --from late.vdif --at 0 --close")
    site.finish(reader)
    wanted = np.stack([values[:-800], values[800:], values[:-800]], axis=1)
    np.testing.assert_array_equal(site.load("x.npy"), wanted)


def test_of_two_bands_that_begin_apart_and_are_fed_at_once_one_is_refused(site):
    keys = dict(STT_IMJD=60000, STT_SMJD=100, TBIN=1e-6, OBSBW=3)
    for index in range(2):
        joined(site.folder / f"{index}.raw", [raw_block(index, OBSFREQ=1400 + 3 * index, **keys)])
    program(site.folder, "ci8[antenna=2, pol=2, channel=6]")
    site.retune("submit copy.toml")
    feeds = [site.start(f"feed x --slice channel={3 * it}..{3 * it + 3} --from {it}.raw") for it in range(2)]
    said = "".join(it.communicate(timeout=120)[1] for it in feeds)
    assert any(it.returncode == 1 for it in feeds) and "these files begin at" in said
