"""The written stage of resample.toml."""

from retune.language import Read, Write, f32, firing, i16, stage, u32


def scramble(n: u32):
    """A number that looks random, and that every node agrees on."""
    n = (n ^ (n >> 16)) * 0x9E3779B1
    n = (n ^ (n >> 15)) * 0x85EBCA77
    return n ^ (n >> 13)


@stage
def dither(sound: Read(f32[...]), rounded: Write(i16[...])):
    """Adds triangular noise before rounding, so that the error does not follow the music."""
    bits = scramble(firing())
    noise = (f32(bits >> 16) - f32(bits & 0xFFFF)) / 65536
    rounded[0] = i16(round(sound[0] + noise))
