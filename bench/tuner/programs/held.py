"""The written stages of the programs in this folder."""

from retune.language import Read, State, Write, cf32, ci8, clip, cos, exp, f32, i16, i32, sin, stage, u16


@stage(independent="sensor")
def biquads(x: Read(f32["sensor"]), y: Write(f32["sensor"]), z: State(f32["sensor", "delay=48"])):
    value = x[0]
    for section in range(24):
        out = 0.2 * value + z[2 * section]
        z[2 * section] = 0.4 * value + 0.37 * out + z[2 * section + 1]
        z[2 * section + 1] = 0.2 * value - 0.19 * out
        value = out
    y[0] = value


@stage(independent="pixel")
def rank(x: Read(i16["pixel"], pop=3, peek=11), y: Write(i16["pixel"])):
    median = x[0]
    for i in range(11):
        below, equal = i32(0), i32(0)
        for j in range(11):
            below += i32(x[j] < x[i])
            equal += i32(x[j] == x[i])
        if below <= 5 and below + equal > 5:
            median = x[i]
    y[0] = median


@stage(independent="carrier")
def lock(
    x: Read(ci8["carrier"]),
    y: Write(cf32["carrier"]),
    phase: State(f32["carrier"]),
    step: State(f32["carrier"]),
):
    turned = cf32(x[0]) * cf32(cos(phase), -sin(phase))
    error = clip(turned.imag * turned.real / 16384, -1, 1)
    step = clip(step + 0.0001 * error, -0.1, 0.1)
    phase = (phase + step + 0.01 * error) % 6.2831855
    y[0] = turned


@stage(independent="string")
def saturate(x: Read(f32["string"]), y: Write(f32["string"])):
    value = clip(x[0], -4, 4)
    for _ in range(6):
        value = 0.9 * sin(value) * exp(-0.01 * value * value)
    y[0] = value


@stage
def layer(x: Read(f32["feature"]), y: Write(f32["unit=29"])):
    for unit in range(29):
        total = f32(0)
        for i in range(len(x[0])):
            total += x[0, i] * f32((unit * 7 + i * 3) % 11 - 5)
        y[0, unit] = max(total, 0)


@stage(independent="line")
def roots(x: Read(u16["line"]), y: Write(f32["line"])):
    goal = f32(x[0]) + 1
    guess = goal
    while guess * guess * guess > goal * 1.001:
        guess = (2 * guess + goal / (guess * guess)) / 3
    y[0] = guess
