"""A command acts only on the run that was there when it first reached the cluster."""

import time


import retune
from control_plane import through_proxy
from testbed import Call, Reader, eventually, noise, require

FRAME, LANES = 1024, 4


def replace_the_run_under(bed, call, *, replaces=True):
    """A client has seen the first run. `call` asks the controller about it, and then opens a second connection, which is
    slow to come about. Meanwhile that run is stopped, and another is submitted."""
    cluster, program = bed.start(3), bed.copying(FRAME, LANES)
    cluster.submit(program)
    proxy, file = through_proxy(bed)
    remote = retune.Cluster(file)
    remote.status()
    proxy.holds_new_connections, before = True, proxy.connections
    pending = Call(call, remote)
    require(eventually(lambda: proxy.connections > before, 5), "the client to open a second connection")
    if replaces:
        cluster.stop()
        cluster.submit(program)
    proxy.heal()
    require(pending.ends_within(20), "the call to return")
    return pending


def test_a_feed_does_not_put_its_samples_into_the_next_run(bed):
    feed = replace_the_run_under(bed, lambda remote: remote.feed("x", noise(10 * FRAME, LANES), close=True))
    sources = bed.cluster.status()["run"]["sources"]
    assert feed.refused and not sources, f"the next run was fed, and its input ended: {sources}"


def test_control_a_feed_is_only_delayed_if_its_run_stays(bed):
    call = lambda remote: remote.feed("x", noise(10 * FRAME, LANES), close=True)
    replace_the_run_under(bed, call, replaces=False).result()


def test_a_read_that_failed_does_not_make_the_next_run_lose_its_output(bed):
    """The failed `read` was best-effort. The next run's `default` subscription must still hold its output."""
    read = replace_the_run_under(bed, lambda remote: remote.read("out", best_effort=True))
    require(read.refused, "the read to fail")
    tokens = noise(100 * FRAME, LANES)
    bed.cluster.feed("x", tokens, close=True)
    time.sleep(1)
    reader = Reader(bed.cluster, expected=tokens)
    assert reader.call.ends_within(15) and reader.tokens == len(tokens), f"{read.error}; later: {reader.call.error}"


def test_a_submit_that_was_given_up_does_not_start_after_a_later_run(bed):
    """A `submit` is held up on its way, and its caller gives up. A whole other run comes and goes. Then it arrives."""
    cluster, program = bed.start(3), bed.copying(FRAME, LANES)
    proxy, file = through_proxy(bed)
    remote = retune.Cluster(file)
    remote.status()
    proxy.hold()
    submit = Call(remote.submit, program)
    require(submit.ends_within(25) and isinstance(submit.error, retune.OutcomeUnknown), "an unknown outcome")
    require(cluster.status()["state"] == "idle", "status to show that nothing was submitted")
    cluster.submit(program)
    cluster.stop()
    proxy.heal()
    assert not eventually(lambda: cluster.status()["run"], 5), "the abandoned submission has started"
