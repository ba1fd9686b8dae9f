"""Input that the nodes have released cannot be compared, so sending it again is never acknowledged."""

import re

import numpy as np
import pytest
from array_site import noise, wait_for

SAMPLES = noise(100_000)
FED = 65_536


@pytest.fixture
def reader(site):
    """Reads the beams of a stream whose first samples have been released."""
    site.submit("kestrel", "--fixed-tables", nodes=3, frame=4096)
    reader = site.start("read beams --to beams.npy")
    site.save("first.npy", SAMPLES[:FED])
    site.retune("feed antennas --from first.npy")
    wait_for("input to be released", lambda: site.mark("floor") > FED / 2)
    return reader


def assert_the_beams_are_exact(site, reader):
    site.finish(reader)
    assert site.load("beams.npy").tobytes() == site.reference(antennas=SAMPLES).tobytes()


@pytest.mark.parametrize("length", [100, 16_384, len(SAMPLES)])
def test_other_bytes_for_released_tokens_are_not_acknowledged(site, reader, length):
    site.save("other.npy", np.concatenate([noise(100, seed=1), SAMPLES[100:length]]))
    refusal = site.refusal("feed antennas --from other.npy --at 0 --close")

    end = int(re.search(r"go on from token (\d+)", refusal)[1])
    assert 0 < end <= FED
    assert [(it["acknowledged"], it["end"]) for it in site.mark("sources")] == [(FED, None)]


def test_a_file_that_has_grown_is_continued_although_its_start_is_released(site, reader):
    site.save("first.npy", SAMPLES)
    site.retune("feed antennas --from first.npy --at 0 --close")
    assert_the_beams_are_exact(site, reader)


def test_released_samples_are_skipped_on_request_and_the_others_are_still_compared(site, reader):
    site.save("rest.npy", SAMPLES[100:])
    assert "--skip-released" in site.refusal("feed antennas --from rest.npy --at 100")
    assert "other bytes" in site.refusal("feed antennas --from rest.npy --at 99 --skip-released")
    site.retune("feed antennas --from rest.npy --at 100 --skip-released --close")
    assert_the_beams_are_exact(site, reader)


def test_a_count_goes_on_although_its_start_is_released(site):
    site.up("--nodes 2 --cores 1 --memory 512MiB --disk 512MiB")
    (site.folder / "count.toml").write_text(
        'frame = 1024\n[stages.y]\nkind = "scale"\nfrom = "count"\nby = 1.0\ntype = "f32"\n[outputs]\nout = "y"\n'
    )
    site.retune("submit count.toml")
    reader = site.start("read out --to out.npy")
    site.retune("feed count --count 10000")
    wait_for("input to be released", lambda: site.mark("floor") > 5000)
    site.retune("feed count --count 20000 --close")
    site.finish(reader)
    assert np.array_equal(site.load("out.npy"), np.arange(20_000))
