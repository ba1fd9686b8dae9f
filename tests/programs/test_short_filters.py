"""A filter with fewer taps than its step gives every token that its input allows."""

import numpy as np
import pytest
from scipy.signal import upfirdn

import retune

TAPS = [1.0, 2.0]


def load(folder, stage):
    (folder / "p.toml").write_text(
        'frame = 64\nparameters = { sample_rate = 1.0, frequency = 1.0, start = "2027-01-01T00:00:00Z" }\n'
        f'inputs.x = "f32"\noutputs.out = "y"\n[stages.y]\ncoefficients = {TAPS}\n{stage}\n'
    )
    return retune.Program.load(folder / "p.toml")


@pytest.mark.parametrize("initial", [[], [5.0], [5.0, 6.0, 7.0]])
@pytest.mark.parametrize("step", [3, 4, 9])
def test_a_fir_is_numpys_at_every_length(tmp_path, step, initial):
    read = f'{{ stream = "x", delay = {len(initial)}, initial = {initial} }}' if initial else '"x"'
    program = load(tmp_path, f'kind = "fir"\nfrom = {read}\ndecimate = {step}')
    for length in [*range(2, 12), *range(200, 210)]:
        x = np.arange(1, length + 1, dtype=np.float32)
        expected = np.convolve([*initial, *x], TAPS, "valid")[::step].tolist()
        assert program.reference(x=x)["out"].tolist() == program.run(x=x)["out"].tolist() == expected


def test_a_resampler_needs_no_token_beyond_its_taps(tmp_path):
    x = np.arange(1, 12, dtype=np.float32)
    found = load(tmp_path, 'kind = "resample"\nfrom = "x"\nup = 2\ndown = 7').run(x=x)["out"]
    assert found.tolist() == upfirdn(TAPS, x, 2, 7).tolist()


def test_a_cluster_gives_the_same_tokens_and_times_through_a_replacement(bed):
    cluster, program = bed.start(2), load(bed.folder, 'kind = "fir"\nfrom = "x"\ndecimate = 4')
    cluster.submit(program)
    cluster.replace(program, "next", at=128)
    unpadded = load(bed.folder, 'kind = "fir"\nfrom = "x"\ndecimate = 2').labels("out")
    # A token's interval is centred on its taps.
    assert cluster.labels("out").start == unpadded.start - np.timedelta64(1, "s")
    cluster.feed("x", x := np.arange(258, dtype=np.float32), close=True)
    found = np.concatenate([cluster.read(name).all() for name in ("out", "next.out")])
    assert found.tolist() == np.convolve(x, TAPS, "valid")[::4].tolist()
