"""A cluster runs a program of 10,000 stages, and turns down what would not fit in its control store."""

import numpy as np
import pytest

import retune


def load(folder, count, padding=""):
    gains = np.random.default_rng(0).uniform(0.99, 1.01, count)
    stages = [f"s{at + 1} = {{ kind = 'scale', by = {by}, from = 's{at}' }}" for at, by in enumerate(gains)]
    lines = [f"# {padding}", "inputs.s0 = 'f32'", f"outputs.y = 's{count}'", "[stages]", *stages]
    (folder / "large.toml").write_text("\n".join(lines))
    return retune.Program.load(folder / "large.toml")


def test_ten_thousand_stages_give_the_bits_of_the_reference(cluster, tmp_path):
    program, x = load(tmp_path, 10_000), np.random.default_rng(1).normal(size=100).astype(np.float32)
    cluster.submit(program)
    cluster.feed("s0", x, close=True)
    assert cluster.read("y").all().tobytes() == program.reference(s0=x)["y"].tobytes()


def test_a_program_that_does_not_compress_is_refused_and_leaves_no_trace(cluster, tmp_path):
    noise = np.random.default_rng(2).bytes(500_000).hex()
    with pytest.raises(retune.ClusterError, match="when compressed"):
        cluster.submit(load(tmp_path, 1, noise))
    cluster.submit(load(tmp_path, 1, "0" * len(noise)))
