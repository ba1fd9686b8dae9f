"""The written stages of pulsar.toml."""

from retune.language import Read, Write, cf32, cos, f32, f64, firing, floor, i64, sin, stage, tau


@stage
def dechirp(
    spectrum: Read(cf32["sample", "pol"]),
    dechirped: Write(cf32["sample", "pol"]),
    dispersion: float,
    frequency: float,
    sample_rate: float,
):
    """Undoes the dispersion's phase, so that every frequency arrives with the middle of the band."""
    points = len(spectrum[0])
    for k in range(points):
        offset = f64((k + points // 2) % points - points // 2) * (sample_rate / points)
        turns = dispersion / frequency**2 * offset**2 / (frequency + offset)
        # There can be millions of turns, so only their fraction is rounded to f32.
        angle = f32(tau * (turns - floor(turns)))
        factor = cf32(cos(angle), -sin(angle))
        for pol in range(len(spectrum[0, 0])):
            dechirped[0, k, pol] = spectrum[0, k, pol] * factor


@stage
def fold(
    block: Read(cf32["sample", "pol"]),
    powers: Write(f64["bin=bins"]),
    hits: Write(f64["bin=bins"]),
    first: int,
    kept: int,
    bins: int,
    samples_per_turn: float,
):
    """Adds the power of each sample that is kept to the bin of its phase, and counts the samples in each bin."""
    for n in range(first, first + kept):
        turns = f64(firing() * kept + n) / samples_per_turn
        at = min(i64((turns - floor(turns)) * bins), bins - 1)
        power = f32(0)
        for voltage in block[0, n]:
            power += voltage.real * voltage.real + voltage.imag * voltage.imag
        powers[0, at] += power
        hits[0, at] += 1
