"""Headers and labels say what the samples really are."""

import numpy as np
import pytest

import retune
from edge_tools import CHANNELS, START, chain, dada_header
from testbed import free_port, require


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


@pytest.mark.parametrize("delay", [0, 3 * CHANNELS], ids=["control", "delayed"])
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


def test_any_output_can_be_sent_as_spead(bed):
    """ "Any output can be sent." This program says nothing of the sky."""
    cluster = bed.start(2)
    cluster.submit(bed.copying(frame=64, lanes=2))
    cluster.feed("x", np.ones((64, 2)), close=True)

    read = bed.run("read", "out", "--to", f"spead://127.0.0.1:{free_port()}")

    assert read.returncode == 0, read.stderr


def plain_program(bed):
    text = f'frame = 64\n[parameters]\nsample_rate = 1e6\nfrequency = 1e8\nstart = "{START}"\n[inputs]\nx = "f32"\n'
    (bed.folder / "plain.toml").write_text(text + '[stages.copy]\nfrom = "x"\n[outputs]\nsame = "copy"\n')
    return retune.Program.load(bed.folder / "plain.toml")


def first_sample(labels):
    return (labels.start - np.datetime64(START[:-1])) / np.timedelta64(1, "us")


def with_an_echo(stage, x, program):
    mix = stage("add", x, program.stream("fainter").delayed(100))
    stage("scale", mix, name="fainter", by=0.5)
    return mix


FIRST_SAMPLES = {
    "delay line": (lambda stage, x, _: stage("copy", x.delayed(5000)), -5000),
    "filter": (lambda stage, x, _: stage("fir", x, taps=9), 4),
    "centred filter": (lambda stage, x, _: stage("fir", x.delayed(4), taps=9), 0),
    "two paths": (lambda stage, x, _: stage("add", x, x.delayed(10)), -5),
    "stacked and back": (lambda stage, x, _: stage("unstack", stage("stack", x, axis="row=8")), 0),
    "long delayed sum": (lambda stage, x, _: stage("sum", x.delayed(30), over=100_000), -30),
    "baseline": (lambda stage, x, _: stage("subtract", x, stage("repeat", stage("mean", x, over=50).delayed(1), times=50)), 0),
    "echo": (with_an_echo, 0),
}


@pytest.mark.parametrize("case", FIRST_SAMPLES)
def test_the_first_token_is_centred_on_the_samples_that_it_is_made_from(bed, case):
    program, (build, sample) = plain_program(bed), FIRST_SAMPLES[case]
    program.output("y", build(program.stage, program.stream("x"), program))

    assert first_sample(program.labels("y")) == sample


@pytest.mark.parametrize("up, down", [(3, 4), (160, 147), (5, 1)])
def test_a_resampled_pulse_is_labelled_to_within_half_a_sample(bed, up, down):
    program = plain_program(bed)
    program.output("y", program.stage("resample", program.stream("x"), up=up, down=down))
    pulse = program.run(x=np.exp(-(((np.arange(20_000) - 9000) / 50) ** 2)).astype(np.float32))["y"]

    middles = first_sample(program.labels("y")) + (np.arange(len(pulse)) + 0.5) * down / up

    assert abs(np.average(middles, weights=pulse) - 9000.5) < 0.5


PICKS = {
    "first of eight": lambda stage, x: stage("decimate", x, by=8),
    "last of eight": lambda stage, x: stage("decimate", x, by=8, phase=7),
    "one of many": lambda stage, x: stage("decimate", x, by=5000, phase=17),
    "first way": lambda stage, x: stage("split", x, ways=4)[0],
    "last way": lambda stage, x: stage("split", x, lengths=[3, 1])[1],
    "dealt and gathered": lambda stage, x: stage("join", (ways := stage("split", x, lengths=[5, 1]))[0], ways[1], lengths=[5, 1]),
    "short filter": lambda stage, x: stage("fir", x, taps=3, decimate=16),
    "up": lambda stage, x: stage("resample", x, up=5, down=1),
    "up a little": lambda stage, x: stage("resample", x, up=160, down=147),
    "down": lambda stage, x: stage("resample", x, up=3, down=4),
}


@pytest.mark.parametrize("case", PICKS)
def test_a_token_that_holds_the_time_is_labelled_with_it(bed, case):
    """Each sample's value is the time of its own middle."""
    program = plain_program(bed)
    program.output("y", PICKS[case](program.stage, program.stream("x")))
    labels, times = program.labels("y"), program.run(x=np.arange(20_000, dtype=np.float32) + 0.5)["y"]

    edges = (labels.times(range(len(times) + 1)) - np.datetime64(START[:-1])) / np.timedelta64(1, "us")

    assert abs(np.mean((edges[:-1] + edges[1:]) / 2 - times)) < 0.01


def negate_every_other(stage, x):
    ways = stage("split", x, ways=2)
    return stage("join", ways[0], stage("scale", ways[1], by=-1, overflow="saturate"))


def down_and_up(stage, x, **options):
    even = stage("cast", stage("decimate", x, by=2), type="cf32")
    return stage("cast", stage("resample", even, up=2, down=1, **options), type="ci8", overflow="saturate")


def keep_the_image(stage, x):
    """Twice the even samples, less all samples, is the band shifted by half."""
    return stage("subtract", down_and_up(stage, x, taps=1), x, type="ci8", overflow="saturate")


BEFORE_A_CHANNELIZER = {
    "an image in place of the band": (keep_the_image, False),
    "repeated": (lambda stage, x: stage("repeat", stage("decimate", x, by=2), times=2), False),
    "resampled": (down_and_up, True),
    "shifted by half the band": (negate_every_other, False),
    "antennas swapped": (lambda stage, x: stage("join", (ways := stage("split", x, axis="antenna", ways=2))[1], ways[0], axis="antenna"), True),
    "mirrored": (lambda stage, x: stage("conjugate", x, overflow="saturate"), False),
    "mixed": (lambda stage, x: stage("multiply", x, x, overflow="saturate"), False),
    "made real": (lambda stage, x: stage("real", x), False),
    "delayed": (lambda stage, x: stage("copy", x.delayed(3)), True),
    "some antennas": (lambda stage, x: stage("select", x, axis="antenna", stop=4), True),
    "half the band": (lambda stage, x: stage("decimate", x, by=2), True),
}


@pytest.mark.parametrize("case", BEFORE_A_CHANNELIZER)
def test_a_band_that_may_have_been_moved_has_no_frequencies(bed, case):
    program, (build, is_kept) = chain(bed), BEFORE_A_CHANNELIZER[case]
    spectra = program.stage("channelize", build(program.stage, program.stream("antennas")), name="again", channels=64, taps=4)
    program.output("power", program.stage("power", spectra))
    tone = 8 * np.exp(2j * np.pi * 5 / CHANNELS * np.arange(20_000))
    samples = np.stack([tone.real, tone.imag], axis=-1).round().astype(np.int8)[:, None].repeat(8, axis=1)
    peak = program.run(antennas=samples)["power"].sum(axis=(0, 1)).argmax()

    frequencies = program.labels("power").frequencies

    assert frequencies[peak] == 300e6 + 5 / CHANNELS * 1e6 if is_kept else frequencies is None


def test_only_the_channels_of_a_channelizer_have_frequencies(bed):
    program = chain(bed)
    stage, beams = program.stage, program.stream("detect")
    backwards = stage("select", beams, axis="channel", indices=np.arange(CHANNELS)[::-1])
    program.output("stacked", stage("stack", program.stream("antennas"), axis=f"channel={CHANNELS}"))
    program.output("half_backwards", stage("join", beams, backwards, axis="beam"))
    program.output("turned", stage("transpose", stage("mean", beams, over=10_000), axes=["channel", "beam"]))

    assert [program.labels(it).frequencies for it in ["stacked", "half_backwards"]] == [None, None]
    assert np.array_equal(program.labels("turned").frequencies, program.labels("beams").frequencies)


def test_a_guest_has_the_labels_of_its_host_from_where_it_begins(bed):
    cluster = bed.start(2)
    cluster.submit(chain(bed))
    tap = retune.Program()
    tap.output("beams", tap.stage("copy", tap.input("detect", f"f32[beam=4, channel={CHANNELS}]")))
    for name, guest in [("tap", tap), ("twin", chain(bed))]:
        cluster.add(guest, name, at=100 * 1024)

        host, labels = cluster.labels("beams"), cluster.labels(f"{name}.beams")
        assert labels.start == host.times(100) and np.array_equal(labels.frequencies, host.frequencies)
