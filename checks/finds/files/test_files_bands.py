"""Headers that contradict the program's band or another slice, and the labels that then come out."""

import numpy as np
import pytest
from files_kit import (
    Shell,
    copying,
    dada,
    filterbank,
    guppi_block,
    read_dada,
    read_filterbank,
    vdif_frames,
    voltages,
)
from testbed import require


def tone(cycles_a_sample, samples):
    wave = 50 * np.exp(2j * np.pi * cycles_a_sample * np.arange(samples))
    return np.rint(np.stack([wave.real, wave.imag], -1)).astype(np.int8)


SPECTROMETER = """
[parameters]
sample_rate = 1e6
frequency = 1400e6
[inputs]
x = "ci8[antenna=1]"
[stages]
channelize = { from = "x", channels = 16, taps = 4 }
power = { from = "channelize" }
[outputs]
spectra = "power"
"""


def find_a_tone_of_guppi(bed, sideband):
    """One coarse channel of 1 MHz at 1400 MHz, with a tone at 1400.25 MHz on the sky."""
    shell = Shell.of_cluster(bed)
    shell.write("p.toml", SPECTROMETER.encode())
    shell.does("submit p.toml")
    shell.write(
        "x.raw", guppi_block(tone(0.25 * sideband, 4096).reshape(-1, 1, 1, 1, 2), 0, OBSBW=1.0 * sideband)
    )
    succeeded, said = shell.tries("feed x --from x.raw --close")
    if not succeeded:
        require(sideband < 0, f"an upper sideband to be fed: {said}")
        return
    shell.does("read spectra --to x.fil")
    frequencies, spectra = read_filterbank(bed.folder / "x.fil")
    assert frequencies[spectra.sum(0).argmax()] == 1400.25


@pytest.mark.open_bug("A70")
def test_a_guppi_file_of_a_lower_sideband_does_not_get_mirrored_labels(bed):
    find_a_tone_of_guppi(bed, -1)


def test_control_a_guppi_file_of_an_upper_sideband_gets_true_labels(bed):
    find_a_tone_of_guppi(bed, 1)


def sky_frequency(keys, data):
    """Of the strongest tone in a DADA file of channelised voltages, in MHz."""
    channels, width = int(keys["NCHAN"]), float(keys["BW"]) / int(keys["NCHAN"])
    values = np.frombuffer(data, np.int8).reshape(-1, channels, 2) @ [1, 1j]
    fine, coarse = np.unravel_index(abs(np.fft.fft(values, axis=0)).argmax(), values.shape)
    return float(keys["FREQ"]) + (coarse - (channels - 1) / 2 + np.fft.fftfreq(len(values))[fine]) * width


def copy_falling_voltages(bed, sideband):
    shell = Shell.of_cluster(bed)
    band = f'{{ middle = 1400e6, width = 4e6, order = "falling"{sideband} }}'
    copying(bed.folder, dict(x=f'{{ token = "ci8[channel=4]", band = {band} }}'), "sample_rate = 1e6")
    shell.does("submit p.toml")
    values = np.zeros((1024, 4, 2), np.int8)
    values[:, 1] = tone(0.25, 1024)
    shell.write("in.dada", dada(values, NCHAN=4, BW=-4))
    succeeded, said = shell.tries("feed x --from in.dada --close")
    if not (succeeded and shell.tries("read out_x --to out.dada")[0]):
        require(not sideband, f"a band that states its sideband to be fed and read: {said}")
        return
    before, after = (sky_frequency(*read_dada(bed.folder / name)) for name in ["in.dada", "out.dada"])
    assert after == before, f"a copy has moved the tone from {before} to {after} MHz"


@pytest.mark.open_bug("A70")
def test_voltages_with_a_negative_bandwidth_keep_their_sideband(bed):
    copy_falling_voltages(bed, "")


def test_control_voltages_keep_a_sideband_that_the_band_states(bed):
    copy_falling_voltages(bed, ', sideband = "lower"')


def run_filterbank_of_another_band(folder, frequencies):
    """Its channels fall from 1403.5 MHz. The program's rise, and are at 600 MHz."""
    shell = Shell(folder)
    copying(
        folder,
        dict(x='{ token = "f32[channel=8]", band = { middle = 600e6, width = 400e6, order = "rising" } }'),
    )
    fields = [
        ("data_type", 1),
        *frequencies,
        ("nbits", 32),
        ("tstart", 60000.5),
        ("tsamp", 1e-3),
        ("nifs", 1),
    ]
    shell.write("x.fil", filterbank(np.ones((100, 8), np.float32), fields))
    assert not shell.tries("run p.toml --input x=x.fil --output out_x=x.npy")[0], (
        "a file of another band is accepted"
    )


@pytest.mark.open_bug("A70")
def test_a_filterbank_with_a_table_of_frequencies_is_checked_against_the_band(tmp_path):
    table = [("fchannel", 1403.5 - channel) for channel in range(8)]
    run_filterbank_of_another_band(
        tmp_path, [("FREQUENCY_START", None), ("nchans", 8), *table, ("FREQUENCY_END", None)]
    )


def test_control_a_filterbank_with_fch1_is_checked_against_the_band(tmp_path):
    run_filterbank_of_another_band(tmp_path, [("nchans", 8), ("fch1", 1403.5), ("foff", -1.0)])


def run_vdif_of_1_khz(folder, width):
    shell = Shell(folder)
    token = f'{{ token = "i8[antenna=1]", band = {{ middle = 1400e6, width = {width} }} }}'
    copying(folder, dict(x=token), f"sample_rate = {2 * width}")
    shell.write(
        "x.vdif",
        vdif_frames(voltages(5000, 1), samples=200, extension=(3 << 24 | 1, 0xACABFEED, 0, 0)).values(),
    )
    return shell.tries("run p.toml --input x=x.vdif --output out_x=x.npy")[0]


@pytest.mark.open_bug("A70")
def test_vdif_whose_headers_give_another_width_is_refused(tmp_path):
    assert not run_vdif_of_1_khz(tmp_path, 8000), "a band of 1 kHz is accepted for one of 8 kHz"


def test_control_vdif_of_the_declared_width_is_read(tmp_path):
    assert run_vdif_of_1_khz(tmp_path, 1000)


def feed_beside(bed, **keys):
    """Whether a file with these keys is put beside one that has a sample every microsecond from 12:00:00."""
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="ci8[antenna=2]"))
    shell.does("submit p.toml")
    shell.write("0.dada", dada(voltages(2000, 2)))
    shell.write("1.dada", dada(voltages(2000, 2), **keys))
    shell.does("feed x --slice antenna=0 --from 0.dada")
    return shell.tries("feed x --slice antenna=1 --from 1.dada")[0]


@pytest.mark.open_bug("A65")
def test_slices_of_different_rates_are_not_put_side_by_side(bed):
    assert not feed_beside(bed, TSAMP=2, BW=0.5), (
        "sample 1000 is of 1 ms in one slice, and of 2 ms in the other"
    )


def test_control_slices_of_different_starts_are_not_put_side_by_side(bed):
    assert not feed_beside(bed, UTC_START="2024-03-01-12:00:01")
