"""The headers that retune writes mean the same to their readers, and come from checked parameters."""

import datetime

import astropy.units as u
import numpy as np
import pytest
import your
from array_site import ANTENNAS, CHANNELS, ROOT, SMALL, noise, wait_for
from astropy.time import Time
from baseband import dada
from edge_tools import dada_header

import retune

START = "2016-12-31T18:00:00.75Z"
"""That day ended with a leap second."""
OBSERVATION = dict(sample_rate=1e6, frequency=300e6, start=START)


def test_dspsr_and_baseband_find_the_true_start_and_kind_of_a_beam(site):
    site.submit("voltages", "--keep 60 --subscription default --subscription two", nodes=2, **OBSERVATION)
    power = '[inputs]\nexact = "ci32[beam=8, pol=2, channel=64]"\n[stages.scale]\nfrom = "exact"\nby = 1.0\n'
    power += 'type = "cf32"\n[stages.power]\nfrom = "scale"\n[outputs]\nout = "power"'
    (site.folder / "power.toml").write_text(power)
    site.retune("add power.toml --at 0")
    site.retune("feed antennas --sky 1 --until 4096 --close")
    site.retune("dump --from 96 --to 1000 -o dump.dada")
    for output in "voltages", "power.out":
        site.retune(f"read {output} --slice beam=0 --to {output}.dada")
    site.retune("read beams --subscription two --slice beam=0 --slice stokes=0..2 --to iq.dada")

    for name in "dump", "voltages", "power.out":
        header = dada_header(site.folder / f"{name}.dada")
        # The filter's delay is 1.5 spectra of 64 µs.
        picoseconds = "750000000000" if name == "dump" else "750096000000"
        assert (header["UTC_START"], header["PICOSECONDS"]) == ("2016-12-31-18:00:00", picoseconds)
        with open(site.folder / f"{name}.dada", "rb") as file:
            assert dada.DADAHeader.fromfile(file).time.datetime64 == np.datetime64(START[:-1] + "0096")
    assert [header[key] for key in ("NBIT", "INSTRUMENT", "NPOL", "STATE")] == ["32", "dspsr", "2", "PPQQ"]
    assert dada_header(site.folder / "iq.dada")["STATE"] == "Other"


def test_a_recording_with_a_header_of_the_first_release_is_resumed(site):
    site.submit("kestrel", "--subscription default --subscription whole", nodes=2, frame=4096, **OBSERVATION)
    path, read = site.folder / "old.dada", "read beams --slice beam=0 --to"
    reader = site.start(f"{read} old.dada")
    site.retune("feed antennas --sky 1 --until 20000")
    wait_for("some to be confirmed", lambda: any(it["confirmed"] for it in site.mark("subscriptions")))
    reader.kill()
    reader.wait()
    header = dada_header(path) | dict(UTC_START="2016-12-31-18:00:00.750096", NBIT="-32", INSTRUMENT="retune")
    header["MJD_START"] = "57753.7500086816666667"
    del header["PICOSECONDS"], header["WRITER"]
    with path.open("r+b") as file:
        file.write(
            "".join(f"{key:12} {value}\n" for key, value in header.items()).encode().ljust(4096, b"\0")
        )
    site.retune("feed antennas --sky 1 --until 40000 --close")

    assert "another header" in site.refusal(f"{read} old.dada --start 2016-12-31T18:00:00.76")
    site.retune(f"{read} old.dada")

    site.retune(f"{read} new.dada --subscription whole")
    spectra = (site.folder / "new.dada").read_bytes()[4096:]
    assert path.read_bytes()[4096:] == spectra
    assert dada_header(path) == header | dict(FILE_SIZE=str(len(spectra)))


def test_a_guest_has_its_own_frequency_and_its_hosts_clock(site):
    site.submit("kestrel", nodes=2, **OBSERVATION)
    guest = site.program.replace("frequency=3", "frequency=6")
    assert "-D sample_rate=1000000" in site.refusal(f"add {guest.replace('rate=1000', 'rate=2000')}")
    assert f"-D start={START}" in site.refusal(f"add {guest.replace('T18', 'T19')}")
    assert "its own frequency" in site.retune(f"add {guest} --name next --at 0")
    copy = '[inputs]\nx = "f32[beam=8, channel=64]"\n[stages.copy]\nfrom = "x"\n[outputs]\nbeams = "copy"'
    (site.folder / "last.toml").write_text(copy)
    site.retune("add last.toml --input x=next.beams --at 0")
    site.retune("feed antennas --sky 1 --until 20000 --close")

    cluster = retune.Cluster(site.folder / "cluster/cluster.toml")
    for output, megahertz in ("beams", 300), ("next.beams", 600), ("last.beams", 600):
        assert cluster.labels(output).frequencies[0] == megahertz * 1e6
        site.retune(f"read {output} --slice beam=0 --to {output}.fil")
        assert your.Your(str(site.folder / f"{output}.fil")).fch1 == megahertz + 31 / 64


@pytest.mark.parametrize("rate", [1e6, 39.0625e6], ids=["another_rate", "the_default_rate"])
def test_a_guests_defaults_yield_to_its_hosts_settings(site, rate):
    site.submit("kestrel", nodes=2, **OBSERVATION | dict(sample_rate=rate))
    sizes = "".join(f" -D {name}={value}" for name, value in SMALL.items())
    copy = '[parameters]\nstart = "2020-01-01T00:00:00Z"\nfrequency = 600e6\n[inputs]\n'
    copy += 'beams = "f32[beam=8, channel=64]"\n[stages.copy]\nfrom = "beams"\n[outputs]\nout = "copy"'
    (site.folder / "copy.toml").write_text(copy)
    guests = {
        "plain.beams": (f"program.toml{sizes}", 300e6),
        "rate.beams": (f"program.toml{sizes} -D sample_rate={rate}", 300e6),
        "band.beams": (f"program.toml{sizes} -D frequency=600e6", 600e6),
        "copy.out": ("copy.toml", 600e6),
    }

    cluster = retune.Cluster(site.folder / "cluster/cluster.toml")
    host = cluster.labels("beams")
    for output, (guest, frequency) in guests.items():
        site.retune(f"add {guest} --name {output.split('.')[0]} --at 0")
        labels = retune.Cluster(site.folder / "cluster/cluster.toml").labels(output)
        assert (labels.start, labels.interval, labels.frequencies[0]) == (
            host.start,
            host.interval,
            frequency,
        )


def test_transposed_and_big_endian_arrays_are_fed_and_set(site):
    site.submit("kestrel", nodes=2, frame=4096)
    gains = np.random.default_rng(0).random((ANTENNAS, CHANNELS, 2)) @ [0.1, 0.1j]
    site.save("plain.npy", gains.astype("<c8"))
    site.save("gains.npy", gains.astype(">c8", "F"))
    site.save("in.npy", np.asfortranarray(noise(20_000)))
    site.retune("set gains=gains.npy --at 0")
    site.retune("feed antennas --from in.npy --close")
    site.retune("read beams --to beams.npy")
    for table in "plain.npy", "gains.npy":
        wanted = site.reference(f"-D gains={table}", antennas=noise(20_000))
        assert site.load("beams.npy").tobytes() == wanted.tobytes() and wanted.any()


def load(**defines):
    return retune.Program.load(ROOT / "programs/kestrel.toml", **SMALL, **defines)


def test_a_start_is_understood_however_python_spells_it():
    text = "2024-05-06T07:08:09.123456"
    time = Time(text, precision=6)
    printed = [
        time.isot,
        time.iso,
        time.yday,
        time.fits,
        f"{time.iso} UTC",
        "2024-05-06T09:08:09.123456+02:00",
    ]
    objects = [Time(text), time.tai, Time(time, format="mjd"), np.datetime64(text, "ns"), time.datetime]
    wanted = load(start=text + "Z").labels("beams").start
    for start in [*printed, *objects, time.datetime.replace(tzinfo=datetime.UTC)]:
        assert load(start=start).labels("beams").start == load().labels("beams", start=start).start == wanted


def test_a_start_may_be_in_astropys_short_and_long_forms():
    for text in "2024:060", "2024:060:07:08", "+02024-02-29", "+02024-02-29T07:08:09.500", "2024-02-29 07:08":
        assert load(start=text).labels("beams").start == load(start=Time(text)).labels("beams").start


def test_quantities_are_converted_to_hertz():
    found = load(sample_rate=1 * u.MHz, frequency=0.3 * u.GHz).labels("beams")
    wanted = load(**OBSERVATION).labels("beams")
    assert found.interval == wanted.interval and np.array_equal(found.frequencies, wanted.frequencies)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *(
            ("start", it)
            for it in ["today", "61409.5", "20270104", "2027-02-30T10:00:00", "2016-12-31T23:59:60Z"]
        ),
        ("start", "2027-01-04T10:00:00[Europe/Paris]"),
        ("start", "10:30"),
        ("start", "2023:366"),
        ("start", 5 * u.s),
        ("sample_rate", -1e6),
        ("sample_rate", 1 * u.us),
        ("frequency", [1, 2] * u.MHz),
    ],
)
def test_a_parameter_that_cannot_label_anything_is_refused_at_once(name, value):
    with pytest.raises(retune.ProgramError, match=f"cannot use the parameter `{name}`"):
        load(**{name: value})
