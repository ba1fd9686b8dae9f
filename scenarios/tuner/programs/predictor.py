"""The written stage of predictor.toml: a least-mean-squares filter, which gives the error of its prediction."""

from retune.language import Read, State, Write, f32, stage


@stage(independent="line")
def surprise(x: Read(f32["line"]), y: Write(f32["line"]), z: State(f32["line", "memory=2*taps"]), taps: int):
    # The state has the weights, and then the last samples.
    error = x[0]
    for k in range(taps):
        error = error - z[k] * z[taps + k]
    newer = x[0]
    for k in range(taps):
        older = z[taps + k]
        z[k] = z[k] + 0.01 * error * older
        z[taps + k] = newer
        newer = older
    y[0] = error
