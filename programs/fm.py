"""The written stages of fm.toml."""

from retune.language import Read, Table, Write, angle, cf32, conj, f32, stage


@stage
def demodulate(radio: Read(cf32, peek=2), sound: Write(f32), gain: float):
    """The frequency is how far the phase turns from one sample to the next."""
    sound[0] = gain * angle(radio[1] * conj(radio[0]))


@stage
def mix(
    bass: Read(f32), middle: Read(f32), treble: Read(f32), levels: Table(f32["band=3"]), audio: Write(f32)
):
    audio[0] = levels[0] * bass[0] + levels[1] * middle[0] + levels[2] * treble[0]
