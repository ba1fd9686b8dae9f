"""VDIF, GUPPI RAW and SIGPROC files are read as baseband and your read them, or refused with the cause named."""

import shutil
import struct
import subprocess
from pathlib import Path

import astropy.units as u
import numpy as np
import pytest
import your
from array_site import RETUNE, Site
from astropy.time import Time
from baseband import data, guppi, vdif
from baseband.base.encoding import EIGHT_BIT_1_SIGMA, FOUR_BIT_1_SIGMA
from your.formats.filwriter import make_sigproc_object

START = Time("2020-03-04T05:06:07", precision=9)
RANDOM = np.random.default_rng(0)


def program(folder, token, flags=None, stretch=10, parameters="", band="", frame=333):
    """Copies its inputs. The odd frame makes reads begin inside bytes, frames and blocks."""
    inputs = {"x": f'{{ token = "{token}"{band and ", band = " + band} }}'}
    inputs |= {"arrived": f'{{ token = "{flags}", every = {stretch} }}'} if flags else {}
    lines = [f"frame = {frame * (stretch if flags else 1)}", "[parameters]", parameters, "[inputs]"]
    lines += [f"{name} = {text}" for name, text in inputs.items()]
    lines += ["[stages]", *(f'copy_{name} = {{ kind = "copy", from = "{name}" }}' for name in inputs)]
    lines += ["[outputs]", *(f'out_{name} = "copy_{name}"' for name in inputs)]
    (folder / "copy.toml").write_text("\n".join(lines))
    return list(inputs)


def run(path, token, command="run", **options):
    names = program(path.parent, token, **options)
    words = [RETUNE, command, "copy.toml", f"--input=x={path.name}", "--force"]
    words += [f"--output=out_{name}={name}.npy" for name in names]
    done = subprocess.run(words, cwd=path.parent, capture_output=True, text=True, check=False)
    assert done.returncode in (0, 1), done.stderr
    said = " ".join(word for word in done.stderr.split() if word not in "│|")
    return [] if done.returncode else [np.load(path.with_name(f"{name}.npy")) for name in names], said


def assert_read(path, token, *wanted, **options):
    for command in ["run", "reference"]:
        found, said = run(path, token, command, **options)
        assert len(found) == len(wanted), said
        for one, other in zip(found, wanted, strict=True):
            np.testing.assert_array_equal(one.squeeze(), other.squeeze())
    return said


def refusal(path, token, **options):
    found, said = run(path, token, **options)
    assert not found
    return said


def parts(values):
    return np.stack([values.real, values.imag], -1) if np.iscomplexobj(values) else values


def sample(folder, name):
    return Path(shutil.copy(name, folder))


def joined(path, pieces):
    path.write_bytes(b"".join(pieces))
    return path


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path)
    site.up("--nodes 2 --cores 1 --memory 512MiB --disk 512MiB")
    yield site
    site.close()


def vdif_values(path, **options):
    """What baseband reads, scaled back to whole numbers."""
    with vdif.open(path, "rs", squeeze=False, **options) as file:
        values, bits = parts(file.read()), file.bps
    scaled = {4: values * FOUR_BIT_1_SIGMA, 8: values * EIGHT_BIT_1_SIGMA - 0.5}.get(bits, values)
    return np.rint(scaled).astype(np.int8)


def write_vdif(path, threads=4, channels=2, bits=2, is_complex=False, edv=0, start=START):
    """Writes 2.5 s, in frames of 0.1 s and 800 samples. Returns the values, and the frames in the file's order."""
    shape = dict(nthread=threads, nchan=channels, bps=bits, complex_data=is_complex, samples_per_frame=800)
    noise = RANDOM.normal(0, 2, (25 * 800, threads, channels, 2))
    with vdif.open(path, "ws", sample_rate=8 * u.kHz, time=start, edv=edv, squeeze=False, **shape) as file:
        file.write(noise @ [1, 1j] if is_complex else noise[..., 0])
    frames = np.frombuffer(path.read_bytes(), np.uint8).reshape(25 * threads, -1)
    return vdif_values(path, sample_rate=8 * u.kHz), [bytearray(frame) for frame in frames]


@pytest.mark.parametrize(
    ("name", "token", "rate"),
    [
        (data.SAMPLE_VDIF, "i8[antenna=8]", None),
        (data.SAMPLE_VDIF, "i8[antenna=4, pol=2, channel=1]", None),
        (data.SAMPLE_MWA_VDIF, "ci8[channel=2]", 1.28 * u.MHz),
        (data.SAMPLE_AROCHIME_VDIF, "ci8[pol=2, channel=1024]", 390625 * u.Hz),
        (data.SAMPLE_BPS1_VDIF, "i8[antenna=1, channel=16]", 8 * u.MHz),
    ],
    ids=["vlba", "split", "mwa", "chime", "one-bit"],
)
def test_telescopes_vdif_files_are_read(tmp_path, name, token, rate):
    assert_read(
        sample(tmp_path, name), token, vdif_values(name, sample_rate=rate).reshape(-1, *lengths(token))
    )


def lengths(token):
    return [int(axis.split("=")[1]) for axis in token[:-1].split(",")] + [2] * token.startswith("c")


@pytest.mark.parametrize("edv", [False, 0, 1], ids=["legacy", "edv0", "edv1"])
@pytest.mark.parametrize("bits", [1, 2, 4, 8])
@pytest.mark.parametrize("token", ["i8[antenna=19, channel=1]", "ci8[antenna=3, channel=4]"])
def test_vdif_that_baseband_writes_is_read(tmp_path, edv, bits, token):
    token = token.replace("channel=1", "channel=2") if bits == 1 else token
    values, _ = write_vdif(tmp_path / "in.vdif", *lengths(token)[:2], bits, token[0] == "c", edv)
    assert_read(tmp_path / "in.vdif", token, values)


VDIF_TOKEN = "i8[antenna=4, channel=2]"


def test_vdif_frames_are_placed_by_their_headers(tmp_path):
    values, frames = write_vdif(tmp_path / "in.vdif")
    frames += frames[10:30]
    assert_read(
        joined(tmp_path / "in.vdif", (frames[it] for it in RANDOM.permutation(120))), VDIF_TOKEN, values
    )


def test_vdif_stays_packed_in_a_token_of_bytes(tmp_path):
    _, frames = write_vdif(tmp_path / "in.vdif", channels=1)
    payloads = np.array([list(frame[32:]) for frame in frames]).reshape(25, 4, -1, 2)
    assert_read(tmp_path / "in.vdif", "u8[antenna=4, byte=2]", payloads.swapaxes(1, 2).reshape(-1, 4, 2))


def damaged_vdif(path):
    """Returns the values that are left, and their flags for each 64 samples."""
    values, frames = write_vdif(path)
    is_real = np.ones((25, 4), np.int8)
    is_real.flat[[1, 13, 22, 40, 41, 42, 43, 57, 99]] = 0
    for index in [1, 13, 99]:
        frames[index][3] |= 0x80
    frames[57] = struct.pack("<I", 0x11223344) * (len(frames[57]) // 4)
    joined(path, frames[:22] + frames[23:40] + frames[44:])
    is_real = np.repeat(is_real, 800, axis=0)
    return values * is_real[..., None], is_real[: 312 * 64].reshape(-1, 64, 4).min(axis=1)


def test_invalid_and_missing_vdif_frames_are_flagged_or_refused(tmp_path):
    values, flags = damaged_vdif(path := tmp_path / "in.vdif")
    assert "9 of the frames are invalid or missing, the first at sample 0 of thread 1" in refusal(
        path, VDIF_TOKEN
    )
    assert_read(path, VDIF_TOKEN, values, flags, flags="u8[antenna=4]", stretch=64)
    pairs = values.reshape(-1, 2, 2, 2), flags.reshape(-1, 2, 2).min(axis=2)
    assert_read(path, "i8[antenna=2, pol=2, channel=2]", *pairs, flags="u8[antenna=2]", stretch=64)


def test_feed_sends_the_flags_of_each_slice_of_a_vdif_file(site):
    values, flags = damaged_vdif(site.folder / "in.vdif")
    program(site.folder, VDIF_TOKEN, "u8[antenna=4]", 64, 'sample_rate = 1e6\nstart = "unknown"', frame=16)
    site.retune("submit copy.toml")
    readers = [site.start(f"read out_{name} --to {name}.npy") for name in ["x", "arrived"]]
    feeds = [site.start(f"feed x --from in.vdif --slice antenna={it} --close") for it in ["0..1", "1..4"]]
    assert all("-D sample_rate=8000 -D start=2020-03-04T05:06:07Z" in site.finish(it) for it in feeds)
    for reader in readers:
        site.finish(reader)
    np.testing.assert_array_equal(site.load("x.npy"), values)
    np.testing.assert_array_equal(site.load("arrived.npy"), flags)


def test_vdif_files_are_joined_and_are_not_appended_across_a_gap(site):
    values, frames = write_vdif(site.folder / "in.vdif", edv=1)
    for index in range(5):
        joined(site.folder / f"{index}.vdif", frames[20 * index :][:20])
    program(site.folder, VDIF_TOKEN)
    site.retune("submit copy.toml")
    reader = site.start("read out_x --to x.npy")
    site.retune("feed x --from 1.vdif 0.vdif")
    assert "4000 samples lie between" in site.refusal("feed x --from 3.vdif")
    site.retune("feed x --from 2.vdif 3.vdif 4.vdif --close")
    site.finish(reader)
    np.testing.assert_array_equal(site.load("x.npy"), values)


def test_vdif_seconds_count_leap_seconds(site):
    """This file counts its seconds from 2000."""
    sample(site.folder, data.SAMPLE_AROCHIME_VDIF)
    program(site.folder, "ci8[pol=2, channel=1024]", parameters="sample_rate = 390625")
    site.retune("submit copy.toml")
    with vdif.open(data.SAMPLE_AROCHIME_VDIF, "rs", sample_rate=390625 * u.Hz) as file:
        assert f"start={file.start_time.isot.rstrip('0')}Z" in site.retune(
            "feed x --from sample_arochime.vdif"
        )


@pytest.mark.parametrize(("edv", "parameters"), [(1, ""), (0, "sample_rate = 8000")])
def test_vdif_that_lacks_the_end_of_every_second_is_not_closed_up(tmp_path, edv, parameters):
    _, frames = write_vdif(tmp_path / "in.vdif", edv=edv)
    path = joined(tmp_path / "in.vdif", (frame for frame in frames if frame[4] != 9))
    assert "8 of the frames are invalid or missing" in refusal(path, VDIF_TOKEN, parameters=parameters)


def test_the_ragged_ends_of_a_vdif_file_are_left_out_with_a_note(tmp_path):
    values, frames = write_vdif(tmp_path / "in.vdif")
    said = assert_read(
        joined(tmp_path / "in.vdif", [*frames[1:98], frames[98][:50]]), VDIF_TOKEN, values[800:-800]
    )
    assert all(words in said for words in ["first 800 samples", "last 800 samples", "last 50 bytes"])


@pytest.mark.parametrize(
    ("frames", "byte", "bits", "cause"),
    [
        (slice(9, 10), 15, 0x80, "complex channels"),
        (slice(9, 10), 15, 0x08, "of 4 bits"),
        (slice(9, 10), 8, 0x01, "frame at byte 3888 has 440 bytes"),
        (slice(9, 10), 12, 0x01, "both have a thread 1"),
        (slice(9, 10), 4, 0x01, "two different frames"),
        (slice(9, 10), 7, 0x01, "frames jump"),
        (slice(9, 10), 5, 0x01, "numbered up to 258"),
        (slice(None), 15, 0x0C, "3 bits"),
        (slice(None), 19, 0xAA, "Mark 5B"),
        (slice(None), 11, 0x40, "version"),
    ],
)
def test_vdif_headers_that_cannot_be_heeded_are_refused(tmp_path, frames, byte, bits, cause):
    _, written = write_vdif(tmp_path / "in.vdif", edv=1)
    for frame in written[frames]:
        frame[byte] ^= bits
    assert cause in refusal(joined(tmp_path / "in.vdif", written), VDIF_TOKEN)


@pytest.mark.parametrize(
    ("name", "token", "cause"),
    [
        (data.SAMPLE_VLBI_VDIF, "i8[antenna=8]", "frames jump"),
        (data.SAMPLE_DRAO_CORRUPT, "ci8[antenna=2, channel=8]", "5 bits"),
        (data.SAMPLE_VDIF, "ci8[antenna=4]", "its samples are i8[antenna=8, channel=1]"),
        (data.SAMPLE_VDIF, "i8[channel=8]", "must be i8[channel=8]"),
        (data.SAMPLE_VDIF, "i8[pol=2, antenna=4]", "must be"),
        (data.SAMPLE_PUPPI, "ci8[channel=4, pol=2]", "ci8[antenna=1, pol=2, channel=4]"),
        (data.SAMPLE_VEGAS, "ci8[pol=2, channel=32]", "cut short"),
        (data.SAMPLE_BLC, "ci8[pol=2, channel=64]", "cut short"),
    ],
    ids=range(8),
)
def test_telescopes_files_that_do_not_fit_are_refused(tmp_path, name, token, cause):
    assert cause in refusal(sample(tmp_path, name), token)


@pytest.mark.parametrize("extension", ["vdif", "raw", "fil"])
@pytest.mark.parametrize("content", [b"", bytes(9000), b"\xff" * 9000, RANDOM.bytes(9000)], ids=range(4))
def test_files_of_another_kind_are_refused(tmp_path, extension, content):
    assert f"in.{extension}:" in refusal(joined(tmp_path / f"in.{extension}", [content]), "i8[antenna=8]")


def test_overlapping_samples_of_a_puppi_file_appear_once(tmp_path):
    with guppi.open(data.SAMPLE_PUPPI, "rs") as file:
        assert_read(sample(tmp_path, data.SAMPLE_PUPPI), "ci8[pol=2, channel=4]", parts(file.read()))


@pytest.mark.parametrize("keys", [{}, {"pktfmt": "SIMPLE"}, {"directio": 1}], ids=str)
@pytest.mark.parametrize(("antennas", "pols", "channels"), [(1, 2, 4), (1, 1, 40), (3, 2, 12)])
def test_guppi_that_baseband_writes_is_read(tmp_path, keys, antennas, pols, channels):
    values = RANDOM.integers(-128, 128, (3 * 2048, antennas, pols, channels, 2))
    keys = keys | dict(npol=pols, nchan=antennas * channels, nants=antennas, samples_per_frame=2048)
    with guppi.open(
        tmp_path / "in.raw", "ws", sample_rate=1 * u.MHz, time=START, squeeze=False, **keys
    ) as file:
        file.write((values @ [1, 1j]).swapaxes(1, 2).reshape(len(values), pols, -1))
    assert_read(tmp_path / "in.raw", f"ci8[antenna={antennas}, pol={pols}, channel={channels}]", values)


RAW_TOKEN, RAW = "ci8[antenna=2, pol=2, channel=3]", RANDOM.integers(-128, 128, (500, 2, 2, 3, 2), np.int8)


def raw_block(number, **keys):
    """As the recorders of arrays write it: NPOL counts polarisations, and samples are padded like the header."""
    samples = RAW[100 * number :][:100].transpose(1, 3, 0, 2, 4).tobytes()
    usual = dict(NANTS=2, OBSNCHAN=6, NPOL=2, NBITS=8, BLOCSIZE=2400, PKTSIZE=240, PKTIDX=70 + 10 * number)
    cards = [f"{key:8}= {value!r:>20}" for key, value in (usual | keys).items() if value is not None]
    pieces = ["".join(card.ljust(80) for card in [*cards, "END"]).encode(), samples]
    return b"".join(piece + bytes(-len(piece) % 512 if keys.get("DIRECTIO") else 0) for piece in pieces)


@pytest.mark.parametrize("keys", [{}, {"DIRECTIO": "1"}, {"PKTIDX": None}, {"PKTSIZE": None}], ids=str)
def test_guppi_of_an_array_is_read(tmp_path, keys):
    assert_read(joined(tmp_path / "in.raw", (raw_block(it, **keys) for it in range(5))), RAW_TOKEN, RAW)


def test_missing_guppi_blocks_and_dropped_packets_are_flagged_or_refused(tmp_path):
    path = joined(tmp_path / "in.raw", [raw_block(0), raw_block(2, NDROP=3), raw_block(4)])
    assert "300 samples, from number 100 on" in refusal(path, RAW_TOKEN)
    values, flags = (RAW.T * np.repeat([1, 0, 1, 0, 1], 100)).T, np.repeat([1, 0, 0, 0, 1], 20).reshape(-1, 2)
    assert_read(path, RAW_TOKEN, values, flags, flags="u8[antenna=2]")


@pytest.mark.parametrize(
    "keys",
    [
        dict([it])
        for it in dict(NBITS=4, NANTS=4, NPOL=3, BLOCSIZE=2399, OVERLAP=100, PKTFMT="VDIF", TBIN=2).items()
    ],
    ids=str,
)
def test_guppi_headers_that_cannot_be_heeded_are_refused(tmp_path, keys):
    said = refusal(joined(tmp_path / "in.raw", [raw_block(0), raw_block(1, **keys)]), RAW_TOKEN)
    assert all(key in said for key in keys)


def test_guppi_files_are_joined_and_dated_by_their_packet_index(site):
    with guppi.open(data.SAMPLE_PUPPI, "rs") as file:
        file.seek(960)
        start, values = file.time, parts(file.read())
    for index, block in enumerate(np.fromfile(data.SAMPLE_PUPPI, np.uint8).reshape(4, -1)):
        block.tofile(site.folder / f"{index}.raw")
    program(site.folder, "ci8[pol=2, channel=4]", parameters="sample_rate = 250")
    site.retune("submit copy.toml")
    reader = site.start("read out_x --to x.npy")
    assert "missing" in site.refusal("feed x --from 1.raw 3.raw")
    assert f"start={start.isot.rstrip('0')}Z" in site.retune("feed x --from 3.raw 1.raw 2.raw --close")
    site.finish(reader)
    np.testing.assert_array_equal(site.load("x.npy"), values)


def test_feed_refuses_files_that_contradict_the_declared_band(site):
    band = '{ middle = 1403e6, width = 6e6, sideband = "lower", order = "falling" }'
    program(site.folder, "ci8[antenna=2, pol=2, channel=6]", band=band)
    site.retune("submit copy.toml")

    def feed(middle, width):
        joined(site.folder / "in.raw", [raw_block(0, OBSFREQ=middle, OBSBW=width)])
        return "feed x --from in.raw --slice channel=3..6"

    assert "rising channels" in site.refusal(feed(1401.5, 3))
    assert "a width of 6 MHz" in site.refusal(feed(1401.5, -6))
    assert "middle at 1404.5 MHz" in site.refusal(feed(1404.5, -3))
    assert "frequency" not in site.retune(feed(1401.5, -3))


def write_filterbank(path, dtype=np.uint8, products=1, **keys):
    """`keys` are put in the place of your's, with their values as bytes."""
    values = RANDOM.uniform(0, 60000, (1000, products * 24)).astype(np.uint16).astype(dtype)
    band = dict(nchans=24, foff=-1.0, fch1=1423.5, tsamp=1e-3, tstart=60000.5)
    header = make_sigproc_object(path.name, "B0329+54", nbits=8 * values.itemsize, nifs=products, **band)
    for key in keys:
        setattr(header, key, None)
    header.write_header(str(path))
    added = [struct.pack("<I", len(key)) + key.encode() + value for key, value in keys.items()]
    joined(path, [path.read_bytes()[:16], *added, path.read_bytes()[16:]])
    header.append_spectra(values, str(path))
    return values


@pytest.mark.parametrize(("dtype", "element"), [(np.uint8, "u8"), (np.uint16, "u16"), (np.float32, "f32")])
def test_filterbanks_that_your_writes_are_read(tmp_path, dtype, element):
    values = write_filterbank(path := tmp_path / "in.fil", dtype)
    np.testing.assert_array_equal(your.Your(str(path)).get_data(0, 1000), values)
    assert_read(path, f"{element}[channel=24]", values)
    assert_read(path, f"{element}[beam=1, channel=24]", values)


def test_a_filterbank_of_stokes_parameters_needs_their_axis(tmp_path):
    values = write_filterbank(path := tmp_path / "in.fil", products=4)
    assert_read(path, "u8[stokes=4, channel=24]", values.reshape(-1, 4, 24))
    assert "pol=4, channel=24" in refusal(path, "u8[channel=96]")


@pytest.mark.parametrize(
    ("key", "value", "cause"),
    [
        ("nbits", struct.pack("<i", 2), "nbits is 2"),
        ("nchans", struct.pack("<i", -1), "nchans"),
        ("data_type", struct.pack("<i", 2), "data_type is 2"),
        ("nsamples", struct.pack("<i", 999), "nsamples is 999"),
        ("signed", b"\x01", "`signed` is 1"),
        ("signed", b"\xff", "i8[channel=24]"),
        ("gain", b"1234", "gain"),
    ],
    ids=range(7),
)
def test_filterbank_headers_that_cannot_be_heeded_are_refused(tmp_path, key, value, cause):
    write_filterbank(tmp_path / "in.fil", **{key: value})
    assert cause in refusal(tmp_path / "in.fil", "u8[channel=24]")
