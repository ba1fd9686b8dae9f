"""A run that 572a65b0 stored in the midst of something goes on as that release did. The `stored_*.py` made the archives."""

import json
import tomllib

import numpy as np
import pytest
import stored_losses
import stored_night
import stored_refusal
import stored_tables
import stored_turns
import your
from array_site import wait_for
from pyuvdata import UVData
from test_stored_data import archives_in, restore


def assert_as_the_old_release_went_on(site, *names):
    for name in names:
        assert site.load(f"out/{name}.npy").tobytes() == site.load(f"after/{name}.npy").tobytes(), name


def losses_of(site, path):
    return tomllib.loads((site.folder / path).read_text())["lost"]


@pytest.mark.parametrize("case", stored_losses.CASES)
def test_a_loss_costs_the_same_tokens_and_no_others(site, case):
    restore(site, f"losses/572a65b0-{case}.tar.xz")
    before = json.loads((site.folder / "status.json").read_text())["run"]
    [lost] = (before["missing"] or before["losses"][0])["input"]
    site.up()
    stored_losses.second_half(case, site)
    assert_as_the_old_release_went_on(site, "copies", "sums")
    for name in "copies", "sums":
        old, new = (losses_of(site, f"{it}/.{name}.npy.retune") for it in ("after", "out"))
        assert new["withheld"] == old["withheld"]
        assert new.get("through_state_from") == old.get("through_state_from")
        assert "void" not in new

    # The first part had been read and summed before any of it was lost.
    samples, part = stored_losses.SAMPLES.copy(), stored_losses.PART
    for start, end in lost["tokens"]:
        samples[max(start, part) : end] = 0
    assert not samples.all() and np.array_equal(site.load("out/copies.npy"), samples)
    site.save("x.npy", stored_losses.SAMPLES)
    site.retune("reference program.toml --input x=x.npy --output sums=again.npy --losses out/sums.npy")
    assert np.array_equal(site.load("again.npy"), site.load("out/sums.npy"))
    assert site.load("out/sums.npy")[2 * part :].all()


@archives_in("tables")
def test_queued_scans_keep_their_gains_and_inherit_those_that_are_set_later(site, archive):
    restore(site, archive)
    site.up()
    stored_tables.second_half(site)
    steps = sorted(it for gains in stored_tables.GAINS.values() for it in gains.items())
    starts, gains = zip(*steps, strict=True)
    found = np.concatenate([site.load(f"out/{name}.npy")[:, 0] for name in stored_tables.GAINS])
    assert np.array_equal(found, np.repeat(gains, np.diff([*starts, stored_tables.END])))
    assert_as_the_old_release_went_on(site, *stored_tables.GAINS)


@archives_in("refusal")
def test_a_new_gateway_refuses_the_sender_that_an_old_one_did(site, archive):
    restore(site, archive)
    site.up()
    stored_refusal.second_half(site)
    real = site.load("out/real.npy")
    assert not real[:, stored_refusal.REFUSED].any()
    assert np.delete(real, stored_refusal.REFUSED, axis=1).all()
    assert_as_the_old_release_went_on(site, "beams", "real")


@archives_in("turns")
def test_a_slice_that_had_changed_its_supplier_goes_on_with_new_ones(site, archive):
    restore(site, archive)
    before = json.loads((site.folder / "status.json").read_text())
    assert before["moved_slices"] > 0 and 0 < before["floor"] < before["ingested"]
    site.up()
    wait_for("the input to be known", lambda: site.mark("ingested") >= before["ingested"])
    stored_turns.second_half(site)
    assert np.array_equal(site.load("out/out.npy"), stored_turns.SAMPLES)


def test_a_night_goes_on_in_the_middle_of_a_scan(site):
    restore(site, "night/572a65b0.tar.xz")
    assert not (site.folder / "out/cut/visibilities.uvh5").exists()
    site.up()
    assert stored_night.second_half(site).count(": complete") >= 2
    for scan in "cut", "later":
        old, new = (your.Your(str(site.folder / it / scan / "beams-0.fil")) for it in ("after", "out"))
        count = old.your_header.nspectra
        assert (new.tstart, new.your_header.nspectra) == (old.tstart, count)
        assert np.array_equal(new.get_data(0, count), old.get_data(0, count))
        old, new = (
            UVData.from_file(site.folder / it / scan / "visibilities.uvh5") for it in ("after", "out")
        )
        assert not new.flag_array.any() and np.array_equal(new.time_array, old.time_array)
        assert np.array_equal(new.data_array, old.data_array)
