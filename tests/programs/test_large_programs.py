"""A cluster runs a program of 10,000 stages, and turns down what would not fit in its control store."""

import numpy as np
import pytest

import retune


def load(folder, gains, padding=""):
    stages = [f"s{at + 1} = {{ kind = 'scale', by = {by}, from = 's{at}' }}" for at, by in enumerate(gains)]
    lines = [f"# {padding}", "inputs.s0 = 'f32'", f"outputs.y = 's{len(gains)}'", "[stages]", *stages]
    (folder / "large.toml").write_text("\n".join(lines))
    return retune.Program.load(folder / "large.toml")


def test_ten_thousand_stages_give_the_right_bits(cluster, tmp_path):
    random = np.random.default_rng(1)
    gains, x = random.uniform(0.99, 1.01, 10_000), random.normal(size=100).astype(np.float32)
    cluster.submit(load(tmp_path, gains))
    cluster.feed("s0", x, close=True)
    # The reference would take minutes, since it looks at every stage for each firing.
    for gain in gains.astype(np.float32):
        x = x * gain
    assert cluster.read("y").all().tobytes() == x.tobytes()


def test_a_program_that_does_not_compress_is_refused_and_leaves_no_trace(cluster, tmp_path):
    noise = np.random.default_rng(2).bytes(500_000).hex()
    with pytest.raises(retune.ClusterError, match="when compressed"):
        cluster.submit(load(tmp_path, [2], noise))
    cluster.submit(load(tmp_path, [2], "0" * len(noise)))
