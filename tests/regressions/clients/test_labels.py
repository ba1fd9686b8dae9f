"""Headers and labels say what the samples really are."""

import numpy as np
import pytest

import retune
from edge_tools import CHANNELS, START, chain, dada_header
from testbed import free_port, require


@pytest.mark.open_bug("A12")
def test_channels_in_another_order_do_not_get_the_frequencies_of_the_old_one(bed):
    """`select` puts the channels in order of frequency, as np.fft.fftshift does. The input is one tone.
    "Channels have frequencies if the output has all those of a `channelize`, in their own order." """
    program = chain(bed)
    order = np.fft.fftshift(np.arange(CHANNELS))
    program.output("shifted", program.stage("select", program.stream("detect"), axis="channel", indices=order))
    tone = 50 * np.exp(2j * np.pi * 5 / CHANNELS * np.arange(20_000))
    samples = np.stack([tone.real, tone.imag], axis=-1).round().astype(np.int8)[:, None].repeat(8, axis=1)
    outputs, hertz = program.run(antennas=samples), 300e6 + 5 / CHANNELS * 1e6
    peak = lambda name: outputs[name].sum(axis=(0, 1)).argmax()
    require(program.labels("beams").frequencies[peak("beams")] == hertz, "true labels before the `select`")

    frequencies = program.labels("shifted").frequencies

    assert frequencies is None or frequencies[peak("shifted")] == hertz


@pytest.mark.open_bug("A12")
def test_a_dump_of_two_polarisations_has_the_true_bandwidth(bed):
    """The band is 1 MHz wide and has not been divided into channels."""
    path = bed.folder / "dual.toml"
    chain(bed)
    path.write_text((bed.folder / "chain.toml").read_text().replace("ci8[antenna=8]", "ci8[antenna=8, pol=2]"))
    cluster = bed.start(2)
    cluster.submit(retune.Program.load(path))
    cluster.feed("antennas", np.ones((5000, 8, 2, 2), np.int8))

    dump = bed.run("dump", "--from", "0", "--to", "4096", "-o", bed.folder / "burst.dada")

    require(dump.returncode == 0, f"a dump, not {dump.stderr}")
    header = dada_header(bed.folder / "burst.dada")
    assert (float(header["BW"]), int(header["NCHAN"])) == (1.0, 1)


@pytest.mark.parametrize("delay", [0, pytest.param(3 * CHANNELS, marks=pytest.mark.open_bug("A12"))], ids=["control", "delayed"])
def test_a_pulse_is_labelled_with_its_own_time(bed, delay):
    """ "To make a filter start at the first sample, delay its read", and a token's interval "is centred on the
    samples that the token was made from". The input is one impulse, at each of several times."""
    program = chain(bed)
    program.reconnect("channelize", program.stream("antennas").delayed(delay) if delay else program.stream("antennas"))
    program.output("power", program.stage("power", program.stream("channelize")))
    labels, errors = program.labels("power"), []
    for sample in range(5000, 5000 + CHANNELS, 4):
        samples = np.zeros((12_000, 8, 2), np.int8)
        samples[sample] = 100
        power = program.run(antennas=samples)["power"].sum(axis=(1, 2), dtype=float)
        middles = (labels.times(range(len(power))) - np.datetime64(START[:-1])) / np.timedelta64(1, "us") + CHANNELS / 2
        errors.append(np.average(middles, weights=power) - sample)

    assert abs(np.mean(errors)) < 2, f"pulses are labelled {np.mean(errors):.0f} samples late"


@pytest.mark.open_bug("F5")
def test_any_output_can_be_sent_as_spead(bed):
    """ "Any output can be sent." This program says nothing of the sky."""
    cluster = bed.start(2)
    cluster.submit(bed.copying(frame=64, lanes=2))
    cluster.feed("x", np.ones((64, 2)), close=True)

    read = bed.run("read", "out", "--to", f"spead://127.0.0.1:{free_port()}")

    assert read.returncode == 0, read.stderr
