"""A burst search that begins with a written stage, which fails at its 2,000th spectrum."""

SEARCH = """[inputs]
detect = "f32[beam=8, channel=64]"
[stages]
clean = { kind = "clean.py", from = "detect" }
bursts = { from = "clean", fft_order = true, trials = 200, highest = 618.92e6, lowest = 580.47e6 }
[outputs]
scores = "bursts"
"""
CLEAN = """from retune.language import *
@stage
def clean(x: Read(f32["beam", "channel"]), y: Write(f32["beam", "channel"]), n: State(i32)):
    n += 1
    assert n < 2000
    for b in range(8):
        for c in range(64):
            y[0][b, c] = x[0][b, c]
"""


def write_cleaned_search(folder):
    (folder / "g.toml").write_text(SEARCH)
    (folder / "clean.py").write_text(CLEAN)
    return folder / "g.toml"
