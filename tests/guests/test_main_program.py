"""Sources are checked against the program that runs at their position, and that program labels the samples."""

import json
import re
import struct

import numpy as np
import pytest
from array_site import ROOT, wait_for

import retune

RIGHT, WRONG = 'bits = 2, bit_order = "little", coding = "odd"', "bits = 2"
FRAME = 1000


@pytest.fixture(autouse=True)
def cluster(site):
    site.up("--nodes 2 --cores 1 --memory 512MiB --disk 256MiB")
    return retune.Cluster(site.folder / site.cluster_file)


def unpacking(site, name, arguments):
    (site.folder / f"{name}.toml").write_text(
        f'frame = {FRAME}\nparameters.sample_rate = 1e5\ninputs.x = "u8[antenna=1]"\n'
        f'inputs.arrived = {{ token = "u8[antenna=1]", every = {FRAME} }}\n'
        f'stages.unpack = {{ from = "x", {arguments} }}\nstages.copy.from = "arrived"\n'
        'outputs = { y = "unpack", flags = "copy" }\n'
    )
    return f"{name}.toml"


def vdif(site, name, second, bits):
    """Four frames."""
    headers = [[second, 40 << 24 | it, (32 + FRAME) // 8, bits - 1 << 26 | 7, 0, 0, 0, 0] for it in range(4)]
    payload = np.random.default_rng(second).bytes(FRAME)
    (site.folder / f"{name}.vdif").write_bytes(b"".join(struct.pack("<8I", *it) + payload for it in headers))
    return f"{name}.vdif"


@pytest.mark.parametrize("at", [0, 2 * FRAME])
def test_a_file_is_refused_if_a_replacement_would_unpack_it_wrongly(site, at):
    site.retune(f"submit {unpacking(site, 'first', RIGHT)}")
    site.retune(f"replace {unpacking(site, 'next', WRONG)} --at {at}")
    assert "`unpack`" in site.refusal(f"feed x --from {vdif(site, 'a', 0, 2)}")


def test_each_scan_takes_the_files_that_it_unpacks_and_other_guests_have_no_say(site):
    site.retune(f"submit {unpacking(site, 'first', RIGHT)}")
    site.retune(f"replace {unpacking(site, 'next', RIGHT.replace('2', '4'))} --at {4 * FRAME}")
    site.retune(f"add {unpacking(site, 'trial', WRONG)} --at 0 --best-effort")
    site.retune(f"feed x --from {vdif(site, 'a', 0, 2)}")
    assert "`unpack`" in site.refusal(f"feed x --from {vdif(site, 'b', 1, 2)} --again")
    site.retune(f"feed x --from {vdif(site, 'c', 1, 4)} --again")


def test_a_vdif_gateway_starts_once_the_first_program_has_left(site, cluster):
    site.retune(f"submit {unpacking(site, 'first', RIGHT)}")
    site.retune(f"replace first.toml --name next --at {FRAME}")
    for output in "y", "flags", "next.y", "next.flags":
        site.start(f"read {output} --to {output}.npy")
    site.retune(f"feed x --from {vdif(site, 'a', 0, 2)}")
    wait_for(
        "the first program to leave",
        lambda: not re.search(r"(?<!next\.)unpack", site.mark("plans")[-1]["summary"]),
    )
    gateway = site.start("gateway x --listen 127.0.0.1:0 --layout vdif --stations 7 --origin 0")
    assert "listening" in gateway.stdout.readline(), gateway.communicate()[1]


RECEIVER = """
frame = 1024
parameters = {{ sample_rate = 1e6, frequency = 1400e6, start = "2024-03-01T12:00:00Z" }}
inputs.x = {{ token = "ci8[antenna=1]"{band} }}
stages.channelize = {{ from = "x", channels = 16, taps = 4 }}
outputs.spectra = "channelize"
"""


@pytest.mark.parametrize(
    "band", ["", ', band = { middle = "frequency", width = 1e6 }'], ids=["plain", "band"]
)
def test_dumps_and_later_guests_have_the_frequency_of_their_scan(site, cluster, band):
    def megahertz(first, end):
        site.retune(f"dump --from {first} --to {end} -o x.dada --force")
        return float(re.search(rb"FREQ\s+(\S+)", (site.folder / "x.dada").read_bytes())[1])

    (site.folder / "p.toml").write_text(RECEIVER.format(band=band))
    site.retune("submit p.toml")
    site.retune("replace p.toml --name scan2 -D frequency=800e6 --at 8192")
    site.retune("add p.toml --name beside --at 10240")
    site.retune("replace p.toml --name scan3 --at 16384")
    cluster.feed("x", np.ones((32768, 1, 2), np.int8), close=True)
    assert [megahertz(8190, 8192), megahertz(8192, 8194), megahertz(16384, 20000)] == [1400, 800, 1400]
    assert "changes at sample 8192" in site.refusal("dump --from 8000 --to 9000 -o both.dada")
    assert cluster.labels("beside.spectra").frequencies[0] == 800e6


@pytest.mark.parametrize(
    ("host", "verb", "band"),
    [
        ("frb.toml -D trials=200", "replace", dict(frequency=1400e6, sample_rate=39.0625e6)),
        ("kestrel.toml", "add", dict(frequency=600e6, sample_rate=20e6)),
    ],
)
def test_a_search_that_joins_gives_the_dm_of_the_runs_band(site, cluster, host, verb, band):
    sizes, spectrum = "-D antennas=8 -D channels=64 -D beams=8 -D integrate=16", 64 * 16
    site.retune(f"submit {ROOT}/programs/{host} {sizes}" + "".join(f" -D {k}={v}" for k, v in band.items()))
    site.retune(f"{verb} {ROOT}/programs/frb.toml {sizes} -D trials=200 --name scan2 --at {256 * spectrum}")
    rate, middle = band["sample_rate"], band["frequency"]
    highest, lowest = middle + rate / 2 - rate / 64, middle - rate / 2
    dm = 80 * spectrum / rate / (4.148808e15 * (lowest**-2 - highest**-2))
    sky = retune.Sky(8, 1, [retune.Burst(1560 * spectrum, dm, 0.25, 1.8)], **band)
    cluster.feed("antennas", sky.samples(2560 * spectrum), close=True)
    [found] = site.start("trigger scan2.scores").communicate(timeout=120)[0].splitlines()
    assert json.loads(found)["dm"] == pytest.approx(dm, rel=0.05)
