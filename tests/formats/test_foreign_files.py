"""DADA and .npy files, as other programs write them, are read rightly or refused with the cause named."""

import itertools
import subprocess

import numpy as np
import pytest
from array_site import RETUNE
from baseband import dada, data

COPY = """frame = 100
[parameters]
sample_rate = 1e6
frequency = 300e6
start = "unknown"
[inputs]
x = "{}"
[stages.copy]
from = "x"
[outputs]
out = "copy"
"""
TOKEN, SIZES = "ci8[antenna=4, pol=2, channel=4]", dict(NANT=4, NPOL=2, NCHAN=4)
SAMPLES = np.random.default_rng(0).integers(-128, 128, (1024, 4, 2, 4, 2), np.int8)


def write_dada(path, samples=SAMPLES, **keys):
    usual = dict(HEADER="DADA", HDR_SIZE=4096, UTC_START="2027-01-04-10:00:00", FREQ=300, BW=1, TSAMP=1)
    keys = usual | dict(NBIT=8, NDIM=2) | SIZES | keys
    text = "".join(f"{key} {value}\n" for key, value in keys.items() if value is not None)
    path.write_bytes(text.encode().ljust(4096, b"\0") + samples.tobytes())
    return path


def read(path, token=TOKEN):
    """The tokens that retune finds in a file, or None if it refuses, and all that it says."""
    path.with_name("copy.toml").write_text(COPY.format(token))
    words = [RETUNE, "run", "copy.toml", "--input", f"x={path.name}", "--output", "out=found.npy"]
    done = subprocess.run(words, cwd=path.parent, capture_output=True, text=True, check=False)
    assert done.returncode in (0, 1), done.stderr
    said = " ".join(word for word in done.stderr.split() if word not in "│|")
    return None if done.returncode else np.load(path.with_name("found.npy")), said


def assert_read(path, wanted=SAMPLES, token=TOKEN):
    found, said = read(path, token)
    assert np.array_equal(found, wanted), said
    return said


@pytest.mark.parametrize("order", ["TAPF", "TAFP", "TFPA", "tfps", "TAFPT", "TAFTP", "TPTFA", "BTFAP"])
def test_axes_are_put_in_the_order_of_the_token(tmp_path, order):
    inner = order.upper().replace("S", "A").replace("B", "")[1:]
    axes = [1 + "TAPF".index(letter) for letter in (inner if "T" in inner else "T" + inner)]
    blocks = SAMPLES.reshape(4, 256, 4, 2, 4, 2).transpose(0, *axes, 5)
    assert_read(write_dada(tmp_path / "in.dada", blocks, ORDER=order, INNER_T=256))


@pytest.mark.parametrize("token", ["ci8[pol=4, channel=2, antenna=4]", "ci8[channel=4, lane=8]"])
def test_axes_that_cannot_be_matched_are_refused(tmp_path, token):
    found, said = read(write_dada(tmp_path / "in.dada", ORDER="TAPF"), token)
    assert found is None and "cannot be matched" in said


@pytest.mark.parametrize("bits", [8, 16])
def test_offset_binary_is_converted(tmp_path, bits):
    wanted = SAMPLES.astype(int) * (1 if bits == 8 else 251)
    stored = (wanted + 2 ** (bits - 1)).astype(f"uint{bits}")
    path = write_dada(tmp_path / "in.dada", stored, NBIT=bits, ENCODING="OFFSETBINARY")
    assert_read(path, wanted, TOKEN.replace("ci8", f"ci{bits}"))


@pytest.mark.parametrize(
    "keys",
    [
        dict(ORDER="FTAP"),
        dict(ORDER="TAFTP"),
        dict(ORDER="TFP"),
        dict(ORDER="TXYZ"),
        dict(INNER_T=2**62, ORDER="TAFTP"),
        dict(ENCODING="GRAY"),
        dict(INSTRUMENT="CASPSR"),
        dict(STATE="PPQQ"),
        dict(ORDER="T F P A"),
        dict(NBEAM=2),
        dict(NBEAM=2, ORDER="TBAPF"),
        dict(NBEAM=2, BYTES_PER_SECOND=128e6),
        dict(NBEAM=2, RESOLUTION=128),
        dict(NBEAM=3, NANT=2),
        dict(PICOSECONDS="nan"),
        dict(MJD_START="5.555555555e4"),
        dict(UTC_START="2027-01-04 at 10:00"),
        dict(UTC_START="2027-01-04 25:00:00"),
        *(dict(UTC_START=f"2027-01-04-10:00:00 {rest}") for rest in ["AEST", "pm", "UTC +2", "(local time)"]),
        dict(NBIN=2),
        dict(NDAT=1000),
        dict(OBS_OFFSET=-64),
        dict(FREQ="1.4 GHz"),
        dict(TSAMP="0,5"),
        dict(UTC_START="01/04/2027-10:00:00"),
        dict(UTC_START="2016-12-31-23:59:60"),
        dict(MJD_START="55555.55555"),
        dict(PICOSECONDS=5 * 10**11, UTC_START="2027-01-04-10:00:00.25"),
    ],
    ids=str,
)
def test_a_key_that_cannot_be_heeded_is_named(tmp_path, keys):
    found, said = read(write_dada(tmp_path / "in.dada", **keys))
    assert found is None and next(iter(keys)) in said


@pytest.mark.parametrize(
    "keys",
    [
        dict(PICOSECONDS="0.0"),
        dict(STATE="Complex"),
        dict(UTC_START="yyyy-mm-dd-hh:mm:ss"),
    ],
    ids=str,
)
def test_a_header_whose_meaning_is_clear_is_read(tmp_path, keys):
    assert_read(write_dada(tmp_path / "in.dada", **keys))


def test_an_order_is_heeded_before_a_remark(tmp_path):
    assert_read(write_dada(tmp_path / "in.dada", SAMPLES.swapaxes(1, 3), ORDER="TFPA as recorded"))


def test_the_meerkat_sample_is_read_as_baseband_reads_it(tmp_path):
    (tmp_path / "in.dada").symlink_to(data.SAMPLE_MEERKAT_DADA)
    with dada.open(data.SAMPLE_MEERKAT_DADA, "rs") as file:
        assert_read(tmp_path / "in.dada", file.read(), "i8[pol=2]")


def test_what_follows_file_size_is_read_unless_it_may_be_rubbish(tmp_path):
    path, half = tmp_path / "in.dada", SAMPLES[:512]
    assert_read(write_dada(path, FILE_SIZE=half.nbytes))
    assert "not committed" in assert_read(write_dada(path, FILE_SIZE=half.nbytes, INSTRUMENT="retune"), half)
    with write_dada(path, half, FILE_SIZE=half.nbytes).open("ab") as file:
        file.write(bytes(4096) + half.tobytes())
    assert "no DADA header" in read(path)[1]


def test_every_spelling_of_the_start_is_heeded_and_tells_observations_apart(site):
    (site.folder / "copy.toml").write_text(COPY.format(TOKEN))
    site.up("--nodes 2 --cores 1 --memory 256MiB --disk 128MiB")
    site.retune("submit copy.toml")
    spellings = [
        dict(PICOSECONDS=25 * 10**10),
        dict(PICOSECONDS=25 * 10**10, UTC_START="2027-01-04-10:00:00.25"),
        dict(PICOSECONDS=25 * 10**10, MJD_START="61409.4166666666666667"),
        dict(UTC_START="2027-01-04 10:00:00.25"),
        dict(UTC_START="2027-01-04T10:00:00.25Z", FREQ="unset"),
        dict(UTC_START="1799056800.25"),
        dict(MJD_START="61409.4166695601851852"),
        dict(MJD_START="61409.4166695601851852", UTC_START=None),
        dict(PICOSECONDS="250000000000.0"),
        dict(MJD_START="6.14094166695601851852E+04"),
        dict(MJD_START="614094166695601851852e-16", UTC_START="yyyy-mm-dd-hh:mm:ss"),
        dict(UTC_START="2027-01-04-10:00:00.25 start of scan 3"),
        dict(UTC_START="2027-01-04  10:00:00.25 (UTC) first sample"),
        dict(UTC_START="1799056800.25 Unix time"),
        dict(OFFSET=250_000 * SAMPLES[0].nbytes),
    ]
    for keys in spellings:
        write_dada(site.folder / "a.dada", **keys)
        assert "-D start=2027-01-04T10:00:00.25Z" in site.retune("feed x --from a.dada --at 0"), keys

    write_dada(site.folder / "a.dada", FREQ=None)
    for keys in dict(UTC_START="1799143200.0"), dict(PICOSECONDS=10**6), dict(BW=2), dict(ORDER="TFPA"):
        write_dada(site.folder / "b.dada", FREQ=None, OBS_OFFSET=SAMPLES.nbytes, **keys)
        assert "another observation" in site.refusal("feed x --from a.dada b.dada"), keys


@pytest.mark.parametrize(
    ("element", "code"),
    [("ci8", "i1"), ("ci16", "i2"), ("f32", "f4"), ("u64", "u8"), ("cf32", "c8"), ("cf64", "c16")],
)
def test_an_array_is_read_in_any_order_of_axes_and_bytes(tmp_path, element, code):
    values = {"ci": SAMPLES, "cf": SAMPLES @ [1, 1j]}.get(element[:2], SAMPLES[..., 0])
    for byte_order, order in itertools.product("<>", "CF"):
        np.save(tmp_path / "in.npy", array := values.astype(byte_order + code, order))
        assert_read(tmp_path / "in.npy", array, TOKEN.replace("ci8", element))
