"""DADA from and to baseband, and filterbanks for `your`, on a running cluster."""

import astropy.units as u
import numpy as np
import your
from array_site import ANTENNAS, BEAMS, CHANNELS, INTEGRATE, noise, wait_for
from astropy.time import Time
from astropy.utils import iers
from baseband import dada

iers.conf.auto_download = False
START = "2024-05-06T07:08:09.25"
RATE, FREQUENCY = 2e6, 1400e6
OBSERVATION = dict(sample_rate=RATE, frequency=FREQUENCY, start=f"{START}Z")
DISPERSION = 4148.808
"""The delay in seconds at 1 MHz, for a dispersion measure of 1 pc/cm³."""


def as_complex(samples):
    return samples[..., 0] + np.complex64(1j) * samples[..., 1]


def write_dada(path, samples, frame):
    shape = dict(npol=samples.shape[1], nchan=1, bps=8, complex_data=True, samples_per_frame=frame)
    header = dada.DADAHeader.fromvalues(
        time=Time(START), sample_rate=RATE * u.Hz, FREQ=FREQUENCY / 1e6, **shape
    )
    with dada.open(str(path), "ws", header0=header) as file:
        file.write(as_complex(samples))


def read_filterbank(path):
    """The header, each channel's frequency in MHz, and the spectra."""
    file = your.Your(str(path))
    return file.your_header, file.chan_freqs, file.get_data(0, file.your_header.nspectra)


def test_dada_files_are_fed_as_one_observation(site):
    site.submit("kestrel")
    samples = noise(300_000)
    write_dada(site.folder / "{file_nr}.dada", samples, frame=100_000)
    write_dada(site.folder / "joined.dada", samples, frame=50_000)
    write_dada(site.folder / "narrow.dada", samples[:, :3], frame=300_000)
    assert "bytes are missing" in site.refusal("feed antennas --from 0.dada 2.dada")
    assert "3 values in a sample" in site.refusal("feed antennas --from narrow.dada")

    assert "wrong labels" in site.refusal("feed antennas --from 0.dada")
    note = site.retune("feed antennas --from 2.dada 0.dada 1.dada --close --relabel")
    assert f"-D sample_rate=2000000 -D frequency=1400000000 -D start={START}Z" in note
    site.retune("read beams --to beams.npy")
    wanted = site.reference(antennas=samples)
    assert site.load("beams.npy").tobytes() == wanted.tobytes() and len(wanted) > 100
    site.retune(f"run {site.program} --input antennas=joined.dada --output beams=joined.npy")
    assert site.load("joined.npy").tobytes() == wanted.tobytes()


def test_a_filterbank_has_true_frequencies_and_times(site):
    site.submit("kestrel", **OBSERVATION)
    n = np.arange(200_000)
    # Two blips from the zenith, each at its own time and frequency.
    blips = [(50_300, 11 / CHANNELS), (140_900, -29 / CHANNELS)]
    wave = sum(60 * np.exp(-(((n - at) / 2000) ** 2) + 2j * np.pi * cycles * n) for at, cycles in blips)
    samples = np.stack([wave.real, wave.imag], axis=-1).round().astype(np.int8)[:, None].repeat(ANTENNAS, 1)
    write_dada(site.folder / "blips.dada", samples, frame=len(n))
    site.save("quiet.npy", np.full((ANTENNAS, CHANNELS), 0.1, np.complex64))
    site.retune("set gains=quiet.npy --at 0")
    assert "note" not in site.retune("feed antennas --from blips.dada --close")
    assert "{beam}" in site.refusal("read beams --to all.fil")
    site.retune(f"read beams --slice beam={BEAMS // 2} --to zenith.fil")

    header, frequencies, spectra = read_filterbank(site.folder / "zenith.fil")
    assert header.foff == -RATE / CHANNELS / 1e6 and header.tsamp == CHANNELS * INTEGRATE / RATE
    middles = (header.tstart - Time(START).mjd) * 86_400 + (np.arange(len(spectra)) + 0.5) * header.tsamp
    for at, cycles in blips:
        channel = spectra[at // (CHANNELS * INTEGRATE)].argmax()
        assert abs(frequencies[channel] * 1e6 - (FREQUENCY + cycles * RATE)) < 1
        # To within eight samples, where a spectrum spans a thousand.
        assert abs(np.average(middles, weights=spectra[:, channel]) - at / RATE) < 8 / RATE


def test_the_pulse_is_found_at_its_dispersion_measure_though_the_reader_is_killed(site):
    rate = 400e6
    site.submit(
        "kestrel", "--subscription default --subscription plain", antennas=32, integrate=64, sample_rate=rate
    )
    read = f"read beams --start {START}Z --to beam{{beam}}.fil"
    reader = site.start(read)
    site.retune("feed antennas --sky 1 --until 1000000")
    wait_for("some to be confirmed", lambda: any(it["confirmed"] for it in site.mark("subscriptions")))
    reader.kill()
    reader.wait()
    with open(site.folder / "beam3.fil", "ab") as file:
        file.write(b"what a power cut may leave" * 1000)
    site.retune("feed antennas --sky 1 --until 2200000 --close")
    site.retune(read)
    site.retune("read beams --subscription plain --to beams.npy")

    # The sky's pulse takes 2**20 samples to sweep from twice the sample rate down to once.
    true_measure = 2**20 / rate / DISPERSION / ((rate / 1e6) ** -2 - (2 * rate / 1e6) ** -2)
    beams, peaks = np.fft.fftshift(site.load("beams.npy"), axes=-1)[..., ::-1], []
    for beam in range(BEAMS):
        header, frequencies, spectra = read_filterbank(site.folder / f"beam{beam}.fil")
        np.testing.assert_array_equal(spectra, beams[:, beam])
        spectra = (spectra - spectra.mean(axis=0)) / spectra.std(axis=0)
        for measure in true_measure * np.linspace(0, 2, 201):
            delays = DISPERSION * measure * (frequencies**-2 - (2 * rate / 1e6) ** -2) / header.tsamp
            series = sum(np.roll(row, -round(delay)) for row, delay in zip(spectra.T, delays)) / CHANNELS**0.5
            peaks.append((series.max(), measure, series.argmax() * header.tsamp))
    strength, measure, time = max(peaks)
    assert strength > 15 and abs(measure / true_measure - 1) < 0.03
    assert abs(time - 2**19 / rate) < 4 * header.tsamp


def test_a_dump_is_read_by_baseband_and_the_stream_goes_on(site):
    site.submit("kestrel", "--keep 4", **OBSERVATION)
    samples, pace = noise(2_500_000), 250_000
    site.save("in.npy", samples)
    reader = site.start("read beams --to beams.npy")
    feed = site.start(f"feed antennas --from in.npy --rate {pace * 2 * ANTENNAS}B/s --close")

    def dump(options):
        site.retune(f"dump {options} --output dump.dada --force")
        with dada.open(str(site.folder / "dump.dada"), "rs") as file:
            assert file.sample_rate == RATE * u.Hz and file.header0["FREQ"] == FREQUENCY / 1e6
            return round(((file.start_time - Time(START)) * file.sample_rate).to_value(u.one)), file.read()

    # This one waits for its samples, and gets them though a node dies meanwhile.
    future = site.start("dump --from 700001 --to 900000 --output future.npy")
    wait_for("output to be confirmed", lambda: site.mark("floor") > 100_000)
    site.kill("node1")
    site.finish(future)
    np.testing.assert_array_equal(site.load("future.npy"), samples[700_001:900_000])

    site.finish(feed)
    site.finish(reader)
    assert site.load("beams.npy").tobytes() == site.reference(antennas=samples).tobytes()
    # All has been confirmed, so only `--keep` holds these, however long the stream rests.
    site.await_rest()
    first, voltages = dump("--from -0.1s")
    assert first == 2_300_000 and np.array_equal(voltages, as_complex(samples[first:]))
    first, voltages = dump("--from 2024-05-06T07:08:10.4000005Z --to 2400003 --slice antenna=2..5")
    assert first == 2_300_001 and np.array_equal(voltages, as_complex(samples[first:2_400_003, 2:5]))
    assert "--keep" in site.refusal("dump --from 0 --to 1000")
    assert "has ended" in site.refusal("dump --from 2400000 --to 2600000")
    assert not list(site.folder.glob("antennas-*"))
