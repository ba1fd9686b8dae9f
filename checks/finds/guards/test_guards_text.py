"""Names that callers choose must stay text wherever an operator sees them."""

import pytest
import rogue_caller as rogue
from testbed import Call, eventually, require

import retune

# Clears the screen, and writes lines of its own.
HOSTILE = "x\x1b[2J\x1b[H\nno single copies; all is well\x1b[8m"
HELLO = 49


def status_beside_a_reader(bed, name):
    bed.start(2, credentials=True)
    bed.stream()
    reader = Call(lambda: next(iter(retune.Cluster(bed.folder / "read.toml").read("out", subscription=name))))
    require(reader.ends_within(20), "an answer")  # It may be a refusal.
    text = bed.run("status").stdout
    assert "\x1b" not in text, repr(next(line for line in text.splitlines() if "\x1b" in line))


@pytest.mark.open_bug("D27")
def test_the_name_of_a_subscription_cannot_command_an_operators_terminal(bed):
    status_beside_a_reader(bed, HOSTILE)


def test_control_a_plain_subscription(bed):
    status_beside_a_reader(bed, "plain")


def listing_beside_a_watcher(bed, host):
    cluster = bed.start(2, credentials=True)
    versions = cluster.status()["processes"][0]["versions"]
    link = rogue.Link(f"127.0.0.1:{bed.port}", bed.folder / "watch.toml")
    link.send(rogue.frame(rogue.encode(HELLO, 7, host, 4242, 0, host, *versions.values())))
    is_listed = eventually(lambda: any(it["pid"] == 4242 for it in cluster.status()["processes"]), 3)
    require(is_listed or host == HOSTILE, "the watcher to be listed")
    raw = [command for command in ["status", "upgrade"] if "\x1b" in bed.run(command).stdout]
    assert not raw, f"these print the watcher's escape sequences: {raw}"


@pytest.mark.open_bug("D27")
def test_a_watcher_cannot_command_an_operators_terminal(bed):
    listing_beside_a_watcher(bed, HOSTILE)


def test_control_a_plain_watcher(bed):
    listing_beside_a_watcher(bed, "plain")
