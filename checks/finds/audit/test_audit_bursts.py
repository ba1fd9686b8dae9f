"""One burst gives one candidate (docs/bursts.md). The input is that of journal/burst-search.md."""

import json

import pytest
from audit_kit import PROJECT


def candidates(site, amplitude):
    site.up("--nodes 3 --cores 1 --memory 512MiB --disk 256MiB")
    shape = "-D antennas=6 -D channels=64 -D beams=8 -D integrate=16 -D trials=160"
    site.retune(f"submit {PROJECT}/programs/frb.toml {shape}")
    trigger = site.start("trigger")
    burst = f"at=1100000,dm=1.1,direction=-0.5,amplitude={amplitude}"
    site.retune(f"feed antennas --sky 93 --burst {burst} --until 2500000 --close")
    found = [json.loads(line) for line in site.finish(trigger).splitlines() if line.startswith("{")]
    return [(it["beam"], it["snr"]) for it in found]


@pytest.mark.open_bug("A71")
def test_a_bright_burst_gives_one_candidate(site):
    found = candidates(site, 2.5)
    assert len(found) == 1, f"beams and their snr: {found}"


def test_control_a_fainter_burst(site):
    assert len(candidates(site, 1.5)) == 1
