"""A host never waits for a best-effort guest. One with state that falls behind is evicted."""

import urllib.request

import numpy as np
import pytest
from testbed import HANG_SECONDS, Call, Reader, eventually, free_port, noise, require

import retune

FRAME, LANES = 4096, 16
SLOW = """from retune.language import *

@stage
def slow(x: Read(f32["lane"], pop=64), y: Write(f32)):
    total = x[0, 0]
    for turn in range(1000000):
        total = sin(total) + 1
    y[0] = total
"""
INPUT = f'[inputs]\nx = "f32[lane={LANES}]"\n'
STATELESS = INPUT + '[stages]\nslow = { kind = "slow.py", from = "x" }\n[outputs]\nout = "slow"\n'
WITH_STATE = STATELESS.replace('out = "slow"', 'out = "accumulate"\n[stages.accumulate]\nfrom = "slow"')
SECOND = '[inputs]\nsums = "f32"\n[stages.copy]\nfrom = "sums"\n[outputs]\nout = "copy"\n'
LARGE_TABLE = """from retune.language import *

@stage(independent="lane")
def large(x: Read(f32["lane"]), y: Write(f32["lane"]), t: Table(f32["k=2097152"])):
    y[0] = x[0] * t[0]
"""


def load(bed, text, slow=SLOW):
    (bed.folder / "slow.py").write_text(slow)
    (bed.folder / "large.py").write_text(LARGE_TABLE)
    (bed.folder / "program.toml").write_text(text)
    return retune.Program.load(bed.folder / "program.toml")


def start(bed, guest, **options):
    cluster = bed.start(2, disk="32MiB")
    cluster.submit(bed.copying(FRAME, LANES))
    cluster.add(load(bed, guest), "guest", at=0, **options)
    return cluster


def feed_more_than_the_disks_hold(bed):
    data = noise(300 * FRAME, LANES)
    Call(bed.cluster.feed, "x", data)
    return Reader(bed.cluster, expected=data), len(data)


def assert_the_host_gets_through(bed):
    host, tokens = feed_more_than_the_disks_hold(bed)
    assert eventually(lambda: host.tokens == tokens, HANG_SECONDS), bed.waiting_for()
    assert host.is_exact


def evicted(cluster):
    return [output["name"] for output in cluster.status()["run"]["outputs"] if output["evicted"]]


def test_a_slow_guest_with_state_is_evicted_and_its_reader_is_told(bed):
    cluster = start(bed, WITH_STATE, best_effort=True)
    consumer, arrays = cluster.read("guest.out", best_effort=True), []
    reading = Call(lambda: [arrays.append(array) for array in consumer])

    assert_the_host_gets_through(bed)

    assert reading.ends_within(HANG_SECONDS) and isinstance(reading.error, retune.Evicted)
    output = cluster.status()["run"]["outputs"][1]
    assert output["evicted"] and output["until"] == reading.error.position
    assert sum(map(len, arrays + consumer.missed)) == output["tokens"] > 0
    assert any("evicted `guest`" in decision["reason"] for decision in cluster.why())


def test_an_unread_guest_is_evicted_with_its_own_guest_and_a_new_leader_still_says_so(bed):
    cluster = start(bed, WITH_STATE, best_effort=True)
    cluster.add(load(bed, SECOND), "second", inputs={"sums": "guest.out"}, at=0, best_effort=True)

    assert_the_host_gets_through(bed)

    controller, address = bed.processes["controller"], f"127.0.0.1:{free_port()}"
    controller.kill()
    controller.wait()
    bed.spawn("controller", [*controller.args, "--http", address])
    assert evicted(cluster) == ["guest.out", "second.out"]
    assert "evicted, as its best-effort guest fell behind" in bed.run("status").stdout
    reader = bed.run("read", "second.out", "--to", "-", "--best-effort", seconds=HANG_SECONDS)
    assert reader.returncode == 1 and "missed tokens 0.." in reader.stderr and "evicted" in reader.stderr
    with urllib.request.urlopen(f"http://{address}/metrics") as page:
        assert 'retune_guest_output_ended{cause="evicted",output="guest.out"} 1' in page.read().decode()


def test_a_slow_guest_without_state_only_misses_outputs(bed):
    cluster = start(bed, STATELESS, best_effort=True)
    Reader(cluster, "guest.out", best_effort=True)

    assert_the_host_gets_through(bed)

    assert evicted(cluster) == []


@pytest.mark.parametrize("reader", ["its own", "a later guest's"])
def test_status_names_the_slow_state_that_a_holding_subscription_relies_on(bed, reader):
    cluster = start(bed, WITH_STATE, best_effort=reader != "its own")
    if reader != "its own":
        cluster.add(load(bed, SECOND), "second", inputs={"sums": "guest.out"}, at=0)
    # It confirms all before its start, so no subscription holds the floor down.
    Reader(cluster, cluster.status()["run"]["outputs"][-1]["name"], start=10**6)
    is_confirmed = eventually(lambda: cluster.status()["run"]["subscriptions"][-1]["confirmed"], HANG_SECONDS)
    require(is_confirmed, "the guest's reader to confirm its start")

    feed_more_than_the_disks_hold(bed)

    assert eventually(lambda: "the state of `guest.accumulate`" in "".join(bed.waiting_for()), HANG_SECONDS)
    assert not eventually(lambda: evicted(cluster) or "to confirm" in "".join(bed.waiting_for()), 4)


def test_a_slow_guest_is_evicted_when_the_host_needs_room_for_a_table(bed):
    cluster = bed.start(2, disk="96MiB")
    host = (
        f'frame = {FRAME}\n{INPUT}[stages.y]\nkind = "large.py"\nfrom = "x"\nt = 1.0\n[outputs]\nout = "y"\n'
    )
    cluster.submit(load(bed, host), lead=0.5)
    # A guest that reached a snapshot would let old versions expire, and the update would then need no eviction.
    slower = SLOW.replace("1000000", "16000000")
    cluster.add(load(bed, WITH_STATE, slower), "guest", at=0, best_effort=True)
    versions = (np.full(2097152, value, np.float32) for value in range(2, 20))
    with pytest.raises(retune.ClusterError, match="output has passed"):
        for position, values in enumerate(versions, 1):
            cluster.set_table("y.t", values, at=position)
    reader = Reader(cluster)
    cluster.feed("x", noise(40 * FRAME, LANES))
    require(eventually(lambda: reader.tokens == 40 * FRAME, HANG_SECONDS), "the host's output")
    require(not eventually(lambda: evicted(cluster), 5), "the guest to stay while there is room")

    cluster.set_table("y.t", next(versions))

    assert evicted(cluster) == ["guest.out"]
