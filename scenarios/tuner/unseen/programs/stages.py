"""The written stages of the programs in this folder."""

from retune.language import Read, State, Write, cf32, ci8, conj, f32, i16, sqrt, stage, tanh


@stage(independent=("pol", "channel"))
def cancel(
    x: Read(ci8["pol", "channel"], peek=13),
    w: State(cf32["tap=12", "pol", "channel"]),
    y: Write(f32["pol", "channel"]),
):
    """Subtracts what an adaptive filter predicts from the last twelve samples."""
    guess = cf32(0)
    for i in range(12):
        guess += w[i] * cf32(x[i])
    error = cf32(x[12]) - guess
    for i in range(12):
        w[i] += error * conj(cf32(x[i])) * f32(1e-6)
    y[0] = error.real**2 + error.imag**2


@stage(independent="sensor")
def rank(x: Read(i16["sensor"], peek=65), y: Write(f32["sensor"])):
    """Counts the neighbours that are smaller than the middle sample."""
    below = f32(0)
    for i in range(65):
        if x[i] < x[32]:
            below += 1
    y[0] = below


@stage
def soften(x: Read(f32[...]), y: Write(f32[...]), last: State(f32[...])):
    """A low-pass filter that saturates."""
    last = 0.3 * last + 0.7 * tanh(x[0])
    y[0] = 0.8 * last


@stage
def level(x: Read(f32[...]), y: Write(f32[...]), means: State(f32["scale=8", ...])):
    """Divides by the greatest of eight running levels."""
    greatest = f32(1e-3)
    for k in range(8):
        means[k] += (x[0] * x[0] - means[k]) / f32(4 << k)
        greatest = max(greatest, sqrt(means[k]))
    y[0] = x[0] / greatest


@stage(independent="row")
def track(x: Read(f32["row", "column"]), y: Write(f32["row", "column"]), mean: State(f32["row"])):
    """Removes a running mean that goes along each row, and on into the next token."""
    for k in range(x.shape[1]):
        mean += (x[0, k] - mean) * f32(0.05)
        y[0, k] = x[0, k] - mean


@stage
def alarm(x: Read(f32), y: Write(f32), means: State(f32["scale=24"])):
    """The largest step between running means of many lengths. It has no axis to split along."""
    greatest = f32(0)
    for k in range(24):
        means[k] += (x[0] - means[k]) / f32(k + 2)
        greatest = max(greatest, abs(x[0] - means[k]))
    y[0] = greatest
