"""Every `--at` takes a time, and DADA beams name their source."""

import numpy as np
import pytest
from array_site import ANTENNAS, CHANNELS, noise
from astropy.time import Time
from files_kit import read_dada

import retune

CLOCK = dict(sample_rate=1024, start="2027-01-04T10:00:00Z")


def test_every_at_takes_a_time(site):
    site.submit("kestrel", nodes=2, **CLOCK)
    site.save("gains.npy", np.ones((ANTENNAS, CHANNELS), np.complex64))
    site.save("in.npy", noise(2048))
    assert "position 1536" in site.retune("set gains=gains.npy --at 2027-01-04T10:00:01.5Z")
    assert "position 8192" in site.retune(f"add {site.program} --name side --at 2027-01-04T11:00:08+01:00")
    assert "position 12288" in site.retune("remove side --at 2027-01-04T10:00:12")
    assert "position 16384" in site.retune(f"replace {site.program} --name next --at 2027-01-04T10:00:16Z")
    site.retune("feed antennas --from in.npy")
    site.retune("feed antennas --from in.npy --at 2027-01-04T10:00:02Z")
    assert site.status()["run"]["sources"][0]["acknowledged"] == 4096
    assert "is not in this run" in site.refusal("set gains=gains.npy --at 2027-01-03T10:00:00Z")

    cluster, gains = retune.Cluster(site.folder / site.cluster_file), site.load("gains.npy")
    assert cluster.set_table("next.gains", gains, at=Time("2027-01-04T11:00:37", scale="tai")) == 3600 * 1024
    cluster.stop(discard_unread=True)
    site.submit_to_running("kestrel")
    with pytest.raises(ValueError, match="does not state its `start`"):
        cluster.set_table("gains", gains, at="2027-01-04T10:00:01Z")


def test_dada_beams_name_their_source_and_those_of_an_earlier_release_are_continued(site):
    site.submit(
        "kestrel", nodes=2, source_name="B0329+54", source_ra="03:32:59.4", source_dec="-00:34:43", **CLOCK
    )
    site.save("in.npy", noise(8192))
    site.retune("feed antennas --from in.npy --close")
    read = "read beams --slice beam=1 --to one.dada"
    site.retune(read)
    path = site.folder / "one.dada"
    header = read_dada(path)[0]
    assert [header[it] for it in ("SOURCE", "RA", "DEC")] == [
        "B0329+54",
        "03:32:59.400000",
        "-00:34:43.000000",
    ]
    assert "another header" in site.refusal(f"{read} --source-name Vela")

    whole = path.read_bytes()
    lines = [it for it in whole[:4096].split(b"\n") if not it.startswith((b"BEAM ", b"RA ", b"DEC "))]
    for beam, outcome in (b"beam2", site.refusal), (b"beam1", site.retune):
        path.write_bytes(b"\n".join(lines).replace(b"B0329+54", beam).ljust(4096, b"\0") + whole[4096:])
        outcome(read)
    assert path.read_bytes()[4096:] == whole[4096:]
