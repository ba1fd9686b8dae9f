"""Prometheus, systemd and a terminal, each with the real thing."""

import os
import pty
import re
import select
import shutil
import signal
import socket
import subprocess
import termios
from urllib.parse import urlsplit

import pyte
from deployment import PATIENCE, RETUNE, ROOT, wait_for

DEPLOY = ROOT / "deploy"


def test_prometheus_scrapes_the_metrics_and_notices_a_dead_node(site):
    site.up_with_credentials("--nodes", 4).flow()
    site.await_output()
    metrics = site.http("GET", "metrics", right="watch").content
    subprocess.run(["promtool", "check", "metrics"], input=metrics, check=True)
    alerts = (DEPLOY / "prometheus/alerts.yml").read_text()
    # These need a slow node, a gateway or an ended guest. The tests of gateways and guests check theirs.
    assert set(re.findall(r"retune_\w+", alerts)) <= {
        "retune_node_slow",
        "retune_guest_output_ended",
        "retune_antenna_arrived_ratio",
        "retune_feed_clipping",
        "retune_feed_weak",
        "retune_gateway_report_age_seconds",
        "retune_gateway_unusable_sender",
        "retune_gateway_counts_total",
        *re.findall(r"retune_\w+", metrics.decode()),
    }

    shutil.copytree(DEPLOY / "prometheus", site.folder / "keys", dirs_exist_ok=True)
    config, address = site.folder / "keys/prometheus.yml", urlsplit(site.urls[0])
    config.write_text(
        re.sub(r"targets: .*", f'targets: ["{address.netloc}"]', config.read_text()).replace("10s", "1s")
    )
    with socket.create_server((address.hostname, 0)) as spare:
        listen = "%s:%d" % spare.getsockname()
    site.spawn(
        "prometheus", f"--config.file={config}", f"--web.listen-address={listen}", "--storage.tsdb.path=tsdb"
    )

    def query(expression):
        words = ["promtool", "query", "instant", f"http://{listen}", expression]
        return subprocess.run(words, capture_output=True, text=True).stdout.strip()

    wait_for("a rate", lambda: query("retune_ingest_bytes_per_second > 0"))
    os.kill(site.pid("node2"), signal.SIGKILL)
    wait_for("an alert", lambda: query('ALERTS{alertname="RetuneNodeDown", node="node2"}'))


def test_the_antennas_of_a_slice_that_is_being_filled_count_as_not_arriving(site):
    site.up_with_credentials("--nodes", 2)
    site.run("submit", ROOT / "programs/live.toml", "-Dantennas=8", "-Dchannels=64", "-Dbeams=2", "-Dintegrate=8")
    site.run("fill", "antennas", "arrived", "--slice=antenna=6..8")

    def shares():
        metrics = site.http("GET", "metrics", right="watch").text
        return re.findall(r'^retune_antenna_arrived_ratio.antenna="(\d)".* (\S+)$', metrics, re.MULTILINE)

    wait_for("the metric", lambda: shares() == [("6", "0"), ("7", "0")])


def test_each_alert_fires_when_it_should_and_is_explained():
    subprocess.run(["promtool", "test", "rules", ROOT / "tests/operating/alerts.yml"], check=True)
    for alert in re.findall(r"alert: (\w+)", (DEPLOY / "prometheus/alerts.yml").read_text()):
        assert alert in (ROOT / "docs/operations.md").read_text()
        assert alert in (ROOT / "tests/operating/alerts.yml").read_text()


def test_privileged_systemd_accepts_the_units(tmp_path):
    for unit in DEPLOY.glob("systemd/*.service"):
        (tmp_path / unit.name).write_text(unit.read_text().replace("/usr/local/bin/retune", RETUNE))
        verdict = subprocess.run(
            ["systemd-analyze", "verify", tmp_path / unit.name], capture_output=True, text=True
        )
        assert verdict.returncode == 0 and "retune" not in verdict.stderr, verdict.stderr


def test_top_puts_trouble_first_and_admits_when_it_is_out_of_date(site):
    site.up("--nodes", 4).flow()
    ours, theirs = pty.openpty()
    termios.tcsetwinsize(theirs, (30, 100))
    top = site.start("top", stdin=theirs, stdout=theirs, start_new_session=True)
    screen = pyte.Screen(100, 30)
    terminal = pyte.ByteStream(screen)

    def shows(pattern):
        def look():
            while select.select([ours], [], [], 0)[0]:
                terminal.feed(os.read(ours, 1 << 16))
            return re.search(pattern, "\n".join(screen.display))

        wait_for(pattern, look)

    shows(r"retune running +4 of 4 nodes up.*\n.*rate [\d.]+ MB/s")
    os.kill(site.pid("node2"), signal.SIGKILL)
    shows(r"NODE .*\nnode2 +down")
    os.write(ours, b"sss")
    shows(r"NODE .*\nnode0 ")
    site.source.kill()
    shows("waiting for the source of `antennas`")
    os.kill(site.status()["controller_pid"], signal.SIGKILL)
    shows("out of date")
    os.write(ours, b"q")
    assert top.wait(PATIENCE) == 0
    assert termios.tcgetattr(theirs)[3] & termios.ECHO
