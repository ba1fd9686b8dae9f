"""A controller that has been deposed, and does not know it yet, must not answer from what it remembers."""

import numpy as np
import pytest

import retune
from testbed import Call, noise, require
from two_leaders import TwoLeaders

GUEST = '[inputs]\nout = "f32[lane=4]"\n[stages.z]\nkind = "copy"\nfrom = "out"\n[outputs]\nz = "z"\n'


def depose(leaders, *, wakes=True):
    """The leader is paused, and its way to etcd is slow when it wakes. Without `wakes`, it is killed."""
    leaders.cut_from_etcd()
    leaders.pause()
    if not wakes:
        leaders.bed.processes["first"].kill()
    return leaders.successor()


def ask_after_waking(leaders, ask):
    """Asks as a new client of the whole cluster, after all that it asks about has returned."""
    leaders.wake()
    call = Call(lambda: ask(retune.Cluster(leaders.bed.file)))
    require(call.ends_within(25), "an answer")
    assert call.error is None, f"the client was told: {call.error}"
    return call.value


def add_a_guest_under_the_successor(bed, **options):
    leaders = TwoLeaders(bed)
    leaders.cluster.submit(bed.copying(frame=1024, lanes=4))
    leaders.cluster.feed("x", noise(4096, 4))
    (bed.folder / "guest.toml").write_text(GUEST)
    depose(leaders, **options).add(retune.Program.load(bed.folder / "guest.toml"), "guest")
    return leaders


def test_a_guest_that_was_added_can_be_read(bed):
    ask_after_waking(add_a_guest_under_the_successor(bed), lambda cluster: cluster.read("guest.z"))


def test_control_a_guest_can_be_read_if_the_former_leader_is_dead(bed):
    ask_after_waking(add_a_guest_under_the_successor(bed, wakes=False), lambda cluster: cluster.read("guest.z"))


def test_a_run_that_was_submitted_can_be_fed(bed):
    leaders = TwoLeaders(bed)
    depose(leaders).submit(bed.copying(frame=1024, lanes=4))
    ask_after_waking(leaders, lambda cluster: cluster.source("x"))


def test_status_shows_a_run_that_was_submitted(bed):
    leaders = TwoLeaders(bed)
    depose(leaders).submit(bed.copying(frame=1024, lanes=4))
    assert ask_after_waking(leaders, retune.Cluster.status)["state"] == "running"


def test_a_dump_to_the_newest_sample_has_all_that_was_acknowledged(bed):
    leaders, tokens = TwoLeaders(bed), noise(8192, 4)
    leaders.cluster.submit(bed.copying(frame=1024, lanes=4))
    leaders.cluster.feed("x", tokens[:4096])
    depose(leaders).feed("x", tokens[4096:])
    leaders.wake()
    done = bed.run("dump", "--from", "0", "-o", bed.folder / "dump.npy", seconds=25)
    assert done.returncode == 0, done.stderr
    assert len(np.load(bed.folder / "dump.npy")) == len(tokens), done.stdout


def test_tables_lists_an_update_that_had_returned(bed):
    path = bed.folder / "gain.toml"
    path.write_text('frame = 1024\n[inputs]\nx = "f32[lane=4]"\n[tables]\ngains = 1\n[stages.gain]\nfrom = "x"\n[outputs]\nout = "gain"\n')
    leaders = TwoLeaders(bed)
    leaders.cluster.submit(retune.Program.load(path))
    leaders.cluster.feed("x", noise(4096, 4))
    position = depose(leaders).set_table("gains", np.full(4, 2.0))
    leaders.wake()
    done = bed.run("tables", "--json", seconds=25)
    assert f'"from": {position}' in done.stdout, done.stdout + done.stderr
