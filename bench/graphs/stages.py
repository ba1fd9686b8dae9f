"""The written stages of the benchmark graphs. twins.c has the same arithmetic."""

from retune.language import *


@stage
def soften(x: Read(f32), y: Write(f32)):
    y[0] = 0.9 * x[0] / (1 + abs(x[0]))


@stage
def exchange(a: Read(f32), b: Read(f32), low: Write(f32), high: Write(f32)):
    low[0] = min(a[0], b[0])
    high[0] = max(a[0], b[0])


@stage(independent=("antenna", "channel"))
def flag(x: Read(cf32["antenna", "channel"], pop=64), y: Write(cf32["antenna", "channel"], push=64)):
    """Blanks by spectral kurtosis, as programs/kurtosis.py does."""
    total, squares = f32(0), f32(0)
    for voltage in x:
        power = voltage.real**2 + voltage.imag**2
        total += power
        squares += power**2
    if abs(1.03125 * (64 * squares / total**2 - 1) - 1) <= 0.75:
        for t in range(64):
            y[t] = x[t]


@stage
def limit(x: Read(cf32[...]), y: Write(cf32[...])):
    """Scales down whatever is too loud."""
    power = x[0].real ** 2 + x[0].imag ** 2
    y[0] = x[0] * (0.75 / sqrt(power)) if power > 0.5625 else x[0]


@stage
def requantize(x: Read(cf32[...]), y: Write(ci8[...])):
    y[0] = ci8(clip(round(x[0].real * 200), -127, 127), clip(round(x[0].imag * 200), -127, 127))


@stage
def power(x: Read(ci8[...], pop=16), y: Write(i32[...])):
    total = i32(0)
    for v in x:
        total += i32(v.real) * v.real + i32(v.imag) * v.imag
    y[0] = total


@stage
def normalize(x: Read(f32[...]), mean: State(f32[...]), y: Write(f32[...])):
    y[0] = (x[0] - mean) / max(mean, 1)
    mean += (x[0] - mean) / 64


@stage
def churn(x: Read(f32["k"]), y: Write(f32["k"]), turns: int):
    """Heavy work on a token whose elements all depend on each other, so that it cannot be split along its axis."""
    value = x[0, 0]
    for k in range(len(x[0])):
        for _ in range(turns):
            value = 0.5 * sin(value + x[0, k])
        y[0, k] = value
