"""A search that joins a run works out `dm` from defaults that the run has overruled."""

import pytest
from burst_kit import BLOCK, PROGRAMS, SIZES, Trigger, burst, defines, is_of
from testbed import require

import retune


def dm_and_truth(bed, host, verb, band, repeats_the_band):
    cluster = bed.start(3)
    sizes = {name: value for name, value in SIZES.items() if host == "frb.toml" or name != "trials"}
    require(
        bed.run("submit", PROGRAMS / host, *defines(**sizes, **band)).returncode == 0, "the host to start"
    )
    own = defines(**SIZES, **(band if repeats_the_band else {}))
    joined = bed.run(verb, PROGRAMS / "frb.toml", "--name", "scan2", "--at", str(BLOCK), *own)
    if joined.returncode and not repeats_the_band:
        require("frequency" in joined.stderr or "sample_rate" in joined.stderr, f"a reason: {joined.stderr}")
        return None, None  # A refusal would be sound.
    require(joined.returncode == 0, f"the search to join: {joined.stderr}")
    real = burst(spectrum=1560, trial=80, amplitude=1.8, **band)
    cluster.feed("antennas", retune.Sky(SIZES["antennas"], 1, [real], **band).samples(10 * BLOCK), close=True)
    found = Trigger(bed, "scan2.scores").finish()
    require([is_of(it, real) for it in found] == [True], f"one candidate for the burst, not {found}")
    return found[0]["dm"], real.dm


CASES = {
    "frequency": ("frb.toml", "replace", {"frequency": 1400e6}),
    "sample_rate": ("kestrel.toml", "add", {"frequency": 600e6, "sample_rate": 20e6}),
}


@pytest.mark.parametrize("case", CASES)
@pytest.mark.open_bug("A62")
def test_a_search_that_joins_a_run_gives_the_dm_of_the_runs_band(bed, case):
    dm, truth = dm_and_truth(bed, *CASES[case], repeats_the_band=False)
    assert dm is None or dm == pytest.approx(truth, rel=0.05)


@pytest.mark.parametrize("case", CASES)
def test_control_the_dm_is_right_if_the_band_is_given_again(bed, case):
    dm, truth = dm_and_truth(bed, *CASES[case], repeats_the_band=True)
    assert dm == pytest.approx(truth, rel=0.05)
