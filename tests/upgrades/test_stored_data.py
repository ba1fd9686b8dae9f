"""What an earlier release stored opens whole, and its run goes on where it was. `stored_run.py` made the archives."""

import base64
import json
import os
import secrets
import shutil
import signal
import socket
import struct
import subprocess
import tarfile
import tomllib
from pathlib import Path

import numpy as np
import pytest
import stored_gateway
import stored_scans
import stored_tracking
import stored_trigger
from array_site import ROOT, wait_for
from stored_run import PROGRAM, QUIET, etcd, second_half
from testbed import RETUNE

import retune

ARCHIVES = sorted(path.name for path in Path(__file__).parent.glob("*.tar.xz"))
OLDEST = "bccd3e95-embedded.tar.xz"


def archives_in(folder):
    paths = sorted(Path(__file__).parent.glob(f"{folder}/*.tar.xz"))
    assert paths
    return pytest.mark.parametrize("archive", [f"{folder}/{path.name}" for path in paths])


def restore(site, archive):
    """Unpacks the archive. The cluster gets a loopback address of its own, so that tests can run side by side."""
    with tarfile.open(Path(__file__).parent / archive) as tar:
        tar.extraction_filter = lambda member, _: member
        tar.extractall(site.folder)
    shutil.copytree(site.folder / "before", site.folder, dirs_exist_ok=True)
    cluster = site.folder / "cluster"
    old_host = tomllib.loads((cluster / "layout.toml").read_text())["host"]
    host = "127" + "".join(f".{1 + secrets.randbelow(254)}" for _ in range(3))
    for path in cluster.glob("*.toml"):
        path.write_text(path.read_text().replace(old_host, host))
    if (site.folder / "etcd.json").exists():
        fill_etcd(site)


def fill_etcd(site):
    """Has a cluster of another name start the same etcd, so that none of our controllers sees it empty."""
    scratch = site.folder / "scratch"
    scratch.mkdir()
    shutil.copy(site.folder / "cluster/layout.toml", scratch)
    try:
        site.retune("up --dir scratch")
        for key, value in json.loads((site.folder / "etcd.json").read_text()).items():
            etcd(scratch, "put", key=key, value=value)
    finally:
        site.retune("down --dir scratch")
    for member in scratch.glob("etcd?"):
        shutil.move(member, site.folder / "cluster")


def assert_the_outputs_are_those_of_the_old_release(site):
    expected = sorted(site.folder.glob("after/[!.]*"))
    assert {path.suffix for path in expected} == {".npy", ".fil", ".dada"}
    for path in expected:
        assert (site.folder / "before/out" / path.name).stat().st_size < path.stat().st_size
        assert (site.folder / "out" / path.name).read_bytes() == path.read_bytes(), path.name


@pytest.mark.parametrize("archive", ARCHIVES)
def test_the_run_goes_on_where_it_was(site, archive):
    restore(site, archive)
    site.up()
    before, now = json.loads((site.folder / "status.json").read_text()), site.status()["run"]
    assert 0 < before["floor"] < before["ingested"] and before["filled"]
    filled = [{"other_axes": {}} | stretch for stretch in before["filled"]]
    assert (now["id"], now["filled"]) == (before["id"], filled)
    for old, new in zip(before["subscriptions"], now["subscriptions"], strict=True):
        assert old["confirmed"] > 0 and all(old[key] == new[key] for key in ("name", "output", "confirmed"))
    versions = json.loads((site.folder / "tables.json").read_text())["version"]
    assert json.loads(site.retune("tables --json"))["version"] == versions
    assert "--again" in site.refusal(f"feed {QUIET} --from quiet0.npy")

    second_half(site)
    assert_the_outputs_are_those_of_the_old_release(site)
    site.retune(
        f"reference {PROGRAM} --history history --input antennas=antennas.npy --output peaks=replay.npy"
    )
    assert site.load("replay.npy").tobytes() == site.load("after/peaks.npy").tobytes()
    logs = "".join(path.read_text() for path in site.folder.glob("cluster/logs/node*"))
    assert "damaged" not in logs and "unreadable" not in logs


@archives_in("scans")
def test_each_old_scan_keeps_its_samples_and_a_failed_one_can_be_mended(site, archive):
    restore(site, archive)
    site.up()
    stored_scans.second_half(site)
    samples, start = site.load("x.npy")[:, 0], stored_scans.SCANS * stored_scans.SCAN
    handover = stored_scans.FED + stored_scans.SCAN
    parts = dict(
        monitor=(start + stored_scans.FRAME, handover),
        mend=(stored_scans.FAULT, handover),
        last=(handover, None),
    )
    for guest, part in parts.items():
        assert np.array_equal(site.load(f"out/{guest}.out.npy"), samples[slice(*part)]), guest
    # Between a fault and its mend, no main program is promised.
    for name, end in ("frequencies-before-the-mend", stored_scans.FAULT), ("frequencies", len(samples)):
        old, new = (site.load(f"{it}/{name}.npy")[: end // stored_scans.FRAME] for it in ("after", "out"))
        submitted = 1400 + np.arange(len(old)) * stored_scans.FRAME // stored_scans.SCAN
        assert ((new == old) | (old == 0) & (new == submitted)).all(), new


@archives_in("gateway")
def test_a_gateways_slice_keeps_its_flags_its_origin_and_its_salvage(site, archive):
    restore(site, archive)
    site.up()
    stored_gateway.second_half(site)
    assert not np.array_equal(site.load("after/stored.npy"), site.load("after/salvaged.npy"))
    for name in "stored", "salvaged", "flags", "beams", "real":
        assert site.load(f"out/{name}.npy").tobytes() == site.load(f"after/{name}.npy").tobytes(), name


@archives_in("trigger")
def test_a_search_with_a_boxcar_keeps_its_bits_and_is_replaced_by_one_that_the_trigger_reads(site, archive):
    restore(site, archive)
    site.up()
    assert "[stages.bursts]" in (refusal := site.refusal("trigger")) and 'from = "detect"' in refusal
    site.retune(f"replace {ROOT}/programs/frb.toml --name new {stored_trigger.DEFINES}")
    (start,) = (it["from"] for it in site.status()["run"]["outputs"] if it["name"] == "new.scores")
    readers = [site.start("read scores --to scores.npy"), site.start("trigger new.scores")]
    # The archive's sky repeats its noise, which the new search takes for interference.
    fed, spectrum = stored_trigger.FED, stored_trigger.SPECTRUM
    bursts = [retune.Burst(end * spectrum, 25, 0, 0.8) for end in stored_trigger.ENDS[2:]]
    sky = retune.Sky(stored_trigger.ANTENNAS, 1, bursts)
    site.save("rest.npy", rest := sky.samples((stored_trigger.SPECTRA - fed) * spectrum, fed * spectrum))
    site.retune("feed antennas --from rest.npy --close")
    _, lines = map(site.finish, readers)
    found = [json.loads(it) for it in lines.splitlines() if it.startswith("{")]
    ends = [(it["beam"], it["sample"] / spectrum) for it in found]
    assert ends == [(2, pytest.approx(end, abs=stored_trigger.STEP)) for end in stored_trigger.ENDS[2:]]

    stored_trigger.save_sky(site, 0, fed)
    site.save("sky.npy", np.concatenate([site.load("sky.npy"), rest]))
    site.retune(
        f"reference program.toml {stored_trigger.DEFINES} --input antennas=sky.npy --output scores=all.npy"
    )
    # The old trigger had confirmed 39 tokens of 32 spectra. The last one has its turn before the new start.
    end = -(-start // (32 * spectrum))
    assert end > 39 and site.load("scores.npy").tobytes() == site.load("all.npy")[39:end].tobytes()


def test_an_old_tracking_guest_keeps_its_bits_beside_a_new_one(site):
    restore(site, "tracking/d8f0b98b.tar.xz")
    site.up()
    site.retune("add program.toml -D antennas=8 -D channels=64 -D beams=1 --best-effort --name late")
    stored_tracking.second_half(site)
    assert site.load("new.npy").tobytes() == site.load("after.npy").tobytes()


def test_an_old_run_gets_a_fingerprint_and_no_controller_leads_it_under_another(site):
    def store(value):
        etcd(cluster, "put", key=entry["key"], value=base64.b64encode(value).decode())

    restore(site, "bccd3e95-etcd.tar.xz")
    site.up()
    cluster, everything = site.folder / "cluster", base64.b64encode(b"\0").decode()
    entries = etcd(cluster, "range", key=everything, range_end=everything)["kvs"]
    [entry] = [it for it in entries if base64.b64decode(it["key"]).endswith(b"fingerprint")]
    value = base64.b64decode(entry["value"])
    assert value[-16:].hex() == "4eb5aef2d6016cd9b7d8b9e361f8e5a8", "this build would refuse stored runs"

    # A commit after this change would seal the store without it, and it would count as damage.
    os.kill(site.status()["controller_pid"], signal.SIGKILL)
    store(value[:-1] + bytes([value[-1] ^ 1]))
    logs = list(cluster.glob("logs/controller*"))
    wait_for("the others to refuse", lambda: sum("the same graph" in log.read_text() for log in logs) == 2)

    store(value)
    site.retune("down --dir cluster")
    site.up()
    second_half(site)
    assert_the_outputs_are_those_of_the_old_release(site)


def test_an_old_memo_still_exposes_a_control_store_that_has_lost_its_records(site):
    restore(site, OLDEST)
    shutil.rmtree(site.folder / "cluster/controller0")
    site.start("up --dir cluster")
    log = site.folder / "cluster/logs/node0.log"
    wait_for("the node to refuse", lambda: log.exists() and "belongs to another cluster" in log.read_text())


@pytest.mark.parametrize("harm", ["damaged memo", "empty folder"])
def test_a_node_with_a_harmed_disk_rejoins(site, harm):
    restore(site, OLDEST)
    memo = site.folder / "cluster/node0/memo"
    if harm == "damaged memo":
        memo.write_bytes(bytes(byte ^ 1 for byte in memo.read_bytes()))
    else:
        shutil.rmtree(memo.parent)
    site.up()
    second_half(site)
    assert_the_outputs_are_those_of_the_old_release(site)


def test_a_node_that_an_old_controller_refuses_says_why_and_changes_nothing(site):
    restore(site, OLDEST)
    (site.folder / "cluster/logs").mkdir()
    folder = site.folder / "cluster/node0"
    before = [(folder / name).read_bytes() for name in ("blocks", "memo")]
    with socket.create_server(("127.0.0.1", 0)) as controller:
        address = f"127.0.0.1:{controller.getsockname()[1]}"
        words = [RETUNE, "--controller", address, "node", "--dir", folder, "--cores=1", "--memory=256MiB"]
        with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as node:
            try:
                controller.settimeout(60)
                with controller.accept()[0] as call:
                    # The node's own greeting, with another version.
                    greeting = call.recv(16, socket.MSG_WAITALL)
                    call.sendall(greeting[:8] + struct.pack("<I", 7) + greeting[12:])
                    said = node.communicate(timeout=30)[1]
            finally:
                node.kill()
    assert node.returncode == 1 and "version 1.7" in said
    assert [(folder / name).read_bytes() for name in ("blocks", "memo")] == before


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


@pytest.mark.parametrize("body", [b"\1\2", b"\1\2\3\4"], ids=["a field fewer", "a field more"])
def test_an_intact_memo_that_cannot_be_decoded_stops_its_node_and_is_kept(site, body):
    restore(site, OLDEST)
    covered = struct.pack("<IH", len(body), 1) + body
    sealed = 2 * (struct.pack("<I", crc32c(covered)) + covered)
    memo = site.folder / "cluster/node0/memo"
    memo.write_bytes(sealed)
    assert "another version of retune wrote it" in site.refusal("up --dir cluster")
    assert memo.read_bytes() == sealed
