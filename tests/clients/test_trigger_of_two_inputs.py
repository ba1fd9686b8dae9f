"""`trigger --dump` saves every input that the search is made from, also a slow one."""

import numpy as np
import pytest
from burst_kit import BLOCK, PROGRAMS, SIZES, SPECTRUM, Trigger, burst, is_of
from testbed import require

import retune


def scaled_search(folder, spectra):
    """frb.toml, with its powers scaled by an input that has one token for so many spectra."""
    inputs = f"""[inputs]
        antennas = "ci8[antenna=antennas]"
        level = {{ token = "f32", every = {spectra * SPECTRUM} }}
        #"""
    stages = f"""[stages.held]
        kind = "repeat"
        from = "level"
        times = {spectra}
        [stages.scaled]
        kind = "multiply"
        from = ["detect", "held"]
        [stages.bursts]
        from = "scaled"
    """
    text = (PROGRAMS / "frb.toml").read_text().replace("[inputs]\n", inputs, 1)
    (path := folder / "slow.toml").write_text(text.replace('[stages.bursts]\nfrom = "detect"', stages))
    return retune.Program.load(path, **SIZES)


@pytest.mark.parametrize("spectra", [256, 16], ids=["no token begins in the sweep", "several do"])
def test_a_dump_has_every_token_of_a_slow_input_that_holds_during_the_sweep(bed, spectra):
    cluster, wanted = bed.start(2), burst(3 * 256 + 150, 60, 3)
    sky = retune.Sky(8, bursts=[wanted], sample_rate=39.0625e6, frequency=600e6).samples(8 * BLOCK)
    cluster.submit(scaled_search(bed.folder, spectra), keep=100, tune=False)
    trigger = Trigger(bed, "--dump", "dumps", "--slices", "1")
    levels = (1 + np.arange(8 * 256 // spectra) * 1e-6).astype("f4")
    cluster.feed("level", levels, close=True)
    cluster.feed("antennas", sky, close=True)
    candidates = [it for it in trigger.finish(None) if is_of(it, wanted)]
    require(candidates, f"the burst: {trigger.warnings()}")
    assert trigger.process.returncode == 0, trigger.warnings()
    (file,) = [it for it in candidates[-1]["files"] if "level" in it]
    first, end = (candidates[-1]["samples"][it] for it in ["start", "end"])
    every = spectra * SPECTRUM
    require(end % every, "a sweep that ends within a token")
    assert np.array_equal(np.load(bed.folder / file), levels[first // every : end // every + 1])
