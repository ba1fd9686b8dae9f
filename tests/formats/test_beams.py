"""Voltage beams and Stokes parameters leave as SPEAD, DADA and filterbanks, and all agree on times and frequencies."""

import socket
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import spead2
import spead2.recv
import your
from array_site import ANTENNAS, CHANNELS, INTEGRATE, PATIENCE, ROOT, SMALL, TAPS, noise, wait_for
from astropy.utils import iers
from baseband import dada

import retune

iers.conf.auto_download = False
START, RATE, FREQUENCY = np.datetime64("2024-05-06T07:08:09.25", "ns"), 2e6, 1400e6
OBSERVATION = dict(sample_rate=RATE, frequency=FREQUENCY, start=f"{START}Z")
FREQUENCIES = FREQUENCY + np.fft.fftfreq(CHANNELS, 1 / RATE)
SAMPLES = noise(2 * (12 * INTEGRATE + TAPS) * CHANNELS).reshape(-1, ANTENNAS, 2, 2)


def times(count, spectra):
    """When each token of so many spectra begins. The first spectrum is centred on the middle of its filter."""
    samples = (TAPS - 1) / 2 * CHANNELS + np.arange(count) * spectra * CHANNELS
    return START + np.rint(samples / RATE * 1e9).astype("timedelta64[ns]")


def run(site, output, samples=SAMPLES):
    """Starts the program with only `output` held, and returns what that should be."""
    site.submit("voltages", f"--subscription default={output}", **OBSERVATION)
    site.save("in.npy", samples)
    return site.reference(output=output, antennas=samples)


def receive(stream):
    items, heaps = spead2.ItemGroup(), []
    for heap in stream:
        items.update(heap)
        heaps.append({name: np.copy(item.value) for name, item in items.items()})
    return heaps


@pytest.mark.parametrize(
    "output, scheme, spectra", [("voltages", "spead+tcp", 1), ("beams", "spead", INTEGRATE)]
)
def test_spead2_reads_back_beams(site, output, scheme, spectra):
    wanted = run(site, output)[:, 2:4]
    stream = spead2.recv.Stream(spead2.ThreadPool(), ring_config=spead2.recv.RingStreamConfig(heaps=256))
    with socket.socket(type=socket.SOCK_STREAM if "tcp" in scheme else socket.SOCK_DGRAM) as listener:
        listener.bind(("127.0.0.1", 0))
        if "tcp" in scheme:
            listener.listen()
            stream.add_tcp_reader(listener)
        else:
            # All the packets fit the socket's buffer, so that a crowded machine loses none.
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
            stream.add_udp_reader(listener)
        address = f"{scheme}://127.0.0.1:{listener.getsockname()[1]}"
    with ThreadPoolExecutor() as pool:
        try:
            receiving = pool.submit(receive, stream)
            site.retune("feed antennas --from in.npy --close")
            site.retune(f"read {output} --slice beam=2..4 --to {address} --rate 2MB/s")
            heaps = receiving.result(PATIENCE)
        finally:
            stream.stop()
    assert [heap["token"] for heap in heaps] == list(range(len(wanted)))
    np.testing.assert_array_equal(np.stack([heap["data"] for heap in heaps]), wanted, strict=True)
    assert [heap["utc"] for heap in heaps] == list(times(len(wanted), spectra).astype(np.int64))
    np.testing.assert_array_equal(heaps[0]["frequency"], FREQUENCIES)


def read_dada(path):
    """The header and the data, as [time, channel, the rest]."""
    with open(path, "rb") as file:
        header = dada.DADAHeader.fromfile(file)
        data = np.frombuffer(file.read(), {8: np.int8, 32: np.float32}[header["NBIT"]])
    assert data.nbytes == header["FILE_SIZE"] and header["ORDER"] == "TFP"
    return header, data.reshape(-1, header["NCHAN"], header["NPOL"] * header["NDIM"])


@pytest.mark.parametrize(
    "output, spectra, state",
    [("voltages", 1, "Analytic"), ("exact", 1, "Analytic"), ("beams", INTEGRATE, "Stokes")],
)
def test_dada_files_hold_beams_and_go_on_after_a_kill(site, output, spectra, state):
    # Each half is more than a frame.
    samples = noise(600_000).reshape(-1, ANTENNAS, 2, 2)
    wanted = run(site, output, samples)
    site.save("half.npy", samples[:150_000])
    site.save("rest.npy", samples[150_000:])
    assert "{beam}" in site.refusal(f"read {output} --to all.dada")
    reader, path = site.start(f"read {output} --to {{beam}}.dada"), site.folder / "5.dada"
    site.retune("feed antennas --from half.npy")
    wait_for("some output", lambda: path.exists() and path.stat().st_size > 4096)
    reader.kill()
    reader.wait()
    site.retune("feed antennas --from rest.npy --close")
    site.retune(f"read {output} --to {{beam}}.dada")

    header, data = read_dada(path)
    by_channel = np.moveaxis(wanted[:, 5], 2, 1).reshape(data.shape)
    np.testing.assert_array_equal(data, by_channel[:, np.argsort(FREQUENCIES)])
    assert header["STATE"] == state and abs(header.time.datetime64 - times(1, spectra)[0]) < np.timedelta64(5, "ns")
    assert float(header["TSAMP"]) == pytest.approx(spectra * CHANNELS / RATE * 1e6)
    assert float(header["FREQ"]) * 1e6 == pytest.approx(FREQUENCIES.mean(), abs=1)
    assert float(header["BW"]) * 1e6 == pytest.approx(RATE)
    if output == "voltages":
        with dada.open(str(path), "rs") as file:
            np.testing.assert_array_equal(file.read().ravel(), data.reshape(-1, 2) @ [1, 1j])


def test_a_filterbank_holds_stokes_parameters_and_python_gives_the_same_labels(site):
    wanted = run(site, "beams")
    site.retune("feed antennas --from in.npy --close")
    labels = retune.Cluster(site.folder / "cluster/cluster.toml").labels("beams")
    site.retune("read beams --slice beam=3 --to stokes.fil")
    np.testing.assert_array_equal(labels.frequencies, FREQUENCIES)
    np.testing.assert_array_equal(labels.times(range(12)), times(12, INTEGRATE))

    file, order = your.Your(str(site.folder / "stokes.fil")), np.argsort(-FREQUENCIES)
    np.testing.assert_array_equal(file.get_data(0, len(wanted), npoln=4), wanted[:, 3][..., order])
    np.testing.assert_allclose(file.chan_freqs * 1e6, FREQUENCIES[order], rtol=1e-12)


def test_a_tone_in_real_samples_lies_in_the_channel_that_is_labelled_with_its_frequency(tmp_path):
    text = (ROOT / "programs/kestrel.toml").read_text().replace('"ci8[', '"i8[')
    (tmp_path / "real.toml").write_text(text)
    program = retune.Program.load(tmp_path / "real.toml", **SMALL, sample_rate=RATE, frequency=RATE / 4)
    labels, tone = program.labels("beams"), 11 / 128 * RATE
    wave = np.rint(9 * np.cos(2 * np.pi * tone * np.arange(5000) / RATE)).astype(np.int8)
    powers = program.run(antennas=wave[:, None].repeat(ANTENNAS, axis=1))["beams"].sum(axis=(0, 1))
    assert labels.frequencies[powers.argmax()] == tone and labels.interval == 2 * CHANNELS * INTEGRATE / RATE
    assert np.isnat(labels.start) and not np.isnat(program.labels("beams", start=f"{START}Z").start)
