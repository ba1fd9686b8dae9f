"""After an unknown outcome "`retune status` shows what happened" (docs/clients.md). So nothing may happen after that."""

import time

import retune
from testbed import Call, noise, require
from two_leaders import SlowLink


def leave_in_doubt(bed, request):
    """Makes a request whose bytes are held up on the way, until its caller has given up. Returns their link."""
    link = SlowLink(bed.port)
    bed.write_cluster_file(bed.folder / "remote.toml", link.port)
    remote = retune.Cluster(bed.folder / "remote.toml")
    remote.status()
    link.flowing.clear()
    call = Call(request, remote)
    require(call.ends_within(25) and isinstance(call.error, retune.ClusterError), "the request to fail")
    return link


def deliver(link):
    link.flowing.set()
    time.sleep(3)


def test_a_submit_that_status_did_not_show_never_starts(bed):
    cluster, program = bed.start(3), bed.copying(frame=1024, lanes=4)
    link = leave_in_doubt(bed, lambda remote: remote.submit(program))
    require(cluster.status()["state"] == "idle", "the submit not to have arrived")
    deliver(link)
    assert cluster.status()["state"] == "idle"


def test_a_submit_does_not_start_after_a_whole_later_run(bed):
    cluster, program = bed.start(3), bed.copying(frame=1024, lanes=4)
    link = leave_in_doubt(bed, lambda remote: remote.submit(program))
    cluster.submit(program)
    cluster.stop()
    deliver(link)
    assert cluster.status()["state"] == "idle"


def test_a_stop_that_status_did_not_show_never_discards_later_input(bed):
    cluster = bed.start(3)
    cluster.submit(bed.copying(frame=1024, lanes=4))
    link = leave_in_doubt(bed, lambda remote: remote.stop(discard_unread=True))
    require(cluster.status()["state"] == "running", "the stop not to have arrived")
    cluster.feed("x", noise(4096, 4))
    deliver(link)
    assert cluster.status()["state"] == "running", "the run was stopped, and input that came after the error is gone"


def test_nor_does_a_stop_that_was_held_up_behind_another_request(bed):
    """The leader hangs up at the first, and has by then read the second too."""
    cluster = bed.start(3)
    cluster.submit(bed.copying(frame=1024, lanes=4))

    def pause_and_stop(remote):
        time.sleep(0.4)  # Its beats stop once two are unanswered, so none comes between the requests.
        pause = Call(remote.pause_tuner)
        time.sleep(0.1)
        try:
            remote.stop(discard_unread=True)
        finally:
            require(pause.ends_within(5), "the other request to fail")

    deliver(leave_in_doubt(bed, pause_and_stop))
    assert cluster.status()["state"] == "running"
