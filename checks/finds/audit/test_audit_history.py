"""A followed history keeps the tables of every guest, even if a name is used again."""

import tomllib

import pytest
from array_site import wait_for
from audit_kit import project_tests

import retune

changes = project_tests("guests/test_many_changes")
COUNT = 300


def follow(site, last_name):
    cluster = changes.start(site)
    follower, source = site.start("tables --save history --follow"), cluster.source("x")
    wait_for("the follower", lambda: site.mark("history_subscriptions"))
    for scan in range(1, COUNT + 1):
        cluster.replace(changes.program(scan), f"scan{scan}", at=scan * changes.FRAME)
        if scan >= changes.QUEUED:
            changes.observe(cluster, source, scan - changes.QUEUED)
    for scan in range(COUNT - changes.QUEUED + 1, COUNT):
        changes.observe(cluster, source, scan)

    def saved():
        return tomllib.loads((site.folder / "history/history.toml").read_text())["version"]

    before = saved()
    try:
        cluster.replace(changes.program(COUNT + 1), last_name, at=(COUNT + 1) * changes.FRAME)
    except retune.ClusterError:
        return
    for _ in range(3):
        source.send(changes.samples_of(0))
    source.close()
    site.finish(follower)
    after = saved()
    lost = [it for it in before if it not in after]
    assert not lost, f"the history no longer lists {lost}"


@pytest.mark.open_bug("F40", timing=True, only=AssertionError)
def test_a_history_keeps_a_guest_whose_name_is_used_again(site):
    follow(site, "scan1")


def test_control_a_new_name(site):
    follow(site, "another")
