"""Tables that change while spead2 sends, and the replay of their history."""

import json
import re
import tempfile
from pathlib import Path

import numpy as np
from array_site import ANTENNAS, BEAMS, CHANNELS, INTEGRATE, TAPS, noise, wait_for
from digitisers import Array, Gateway
from numpy.lib.stride_tricks import sliding_window_view

RANDOM = np.random.default_rng(0)


def gains():
    return np.exp(2j * np.pi * RANDOM.random((ANTENNAS, CHANNELS))).astype(np.complex64)


def weights():
    return RANDOM.integers(-127, 128, (CHANNELS, BEAMS, ANTENNAS, 2), np.int8)


def update(site, table, values, options=""):
    """Always through the same file, so that only the cluster has the earlier contents."""
    site.save("new.npy", values)
    return int(site.retune(f"set {table}=new.npy {options}").split()[-1])


def earliest(complaint):
    return int(re.search(r"earliest position that will do\D*(\d+)", complaint)[1])


def test_updates_through_switches_and_a_crash_are_replayed_to_the_same_bits(site):
    site.submit("live", "--lead 2 --keep 600", sample_rate=250_000)
    gateway, saver = Gateway(site, "--close"), site.start("tables --save history --follow")
    readers = [site.start(f"read {name} --to {name}.npy") for name in ["beams", "real"]]
    array, updates = Array(gateway.address), []
    site.await_progress()
    updates.append(("gains", update(site, "gains", gains())))
    site.retune("switch --layout corner-turn")
    updates.append(("weights", update(site, "weights", weights())))
    site.kill("node2")
    at = site.mark("horizon") + 3 * array.rate + 1
    updates.append(("gains", update(site, "gains", gains(), f"--at {at}")))
    site.retune("switch --layout dealt")
    while site.mark("floor") <= at:
        site.await_progress()
    array.stop()
    gateway.counts()
    for child in [*readers, saver]:
        site.finish(child)

    listed = [(it["table"], it["from"]) for it in json.loads(site.retune("tables --json"))["version"]]
    assert listed[2:] == updates and updates[-1][1] == at
    for name in ["antennas", "arrived"]:
        site.retune(f"dump {name} --from 0 --output {name}.npy")
    inputs = {name: site.load(f"{name}.npy") for name in ["antennas", "arrived"]}
    beams = site.load("beams.npy")
    assert beams.tobytes() == site.reference("--history history", **inputs).tobytes()
    changed = (beams != site.reference(**inputs)).any(axis=(1, 2))
    # Gains change nothing in a spectrum whose samples were all lost, so the first that has any is the first to change.
    has_samples = sliding_window_view(inputs["arrived"].any(axis=1), TAPS).any(axis=1)
    first = -(-updates[0][1] // CHANNELS)
    first += has_samples[first:].argmax()
    assert has_samples[first] and first * CHANNELS < updates[1][1], "no sample arrived under the new gains alone"
    assert changed.any() and changed.argmax() == first // INTEGRATE


def test_the_first_spectrum_at_or_after_the_position_is_the_first_to_change(site):
    site.submit("kestrel", integrate=1)
    samples, silence = noise(100_000), np.zeros((ANTENNAS, CHANNELS), np.complex64)
    update(site, "gains", silence, f"--at {100 * CHANNELS}")
    update(site, "gains", silence + 1, f"--at {200 * CHANNELS + 1}")
    update(site, "weights", 0 * weights(), f"--at {300 * CHANNELS - 1}")
    site.save("in.npy", samples)
    site.retune("feed antennas --from in.npy --close")
    site.retune("read beams --to beams.npy")
    wanted = site.reference(antennas=samples)
    wanted[100:201] = wanted[300:] = 0
    np.testing.assert_array_equal(site.load("beams.npy"), wanted)


def test_a_refusal_names_a_position_that_will_do(site):
    site.submit("kestrel", "--lead 1")
    site.start("read beams --to beams.npy")
    site.retune("feed antennas --sky 1 --until 100000")
    site.await_rest()
    site.save("good.npy", gains())
    site.save("wide.npy", gains().repeat(2, axis=0))
    site.save("nan.npy", np.where(np.arange(CHANNELS) == 5, np.complex64("nan"), gains()))
    reasons = {"good": "too late", "wide": "must be", "nan": "channel=5] is not finite"}
    complaints = {name: site.refusal(f"set gains={name}.npy --at 5") for name in reasons}
    assert all(reason in complaints[name] for name, reason in reasons.items())
    (at,) = set(map(earliest, complaints.values()))
    assert "too late" in site.refusal(f"set gains=good.npy --at {at - 1}")
    site.retune(f"set gains=good.npy --at {at}")

    site.start("feed antennas --sky 1 --rate 4MB/s")
    site.await_progress()
    later = earliest(site.refusal("set gains=good.npy --at 5"))
    assert later > site.mark("horizon")
    site.retune(f"set gains=good.npy --at {later}")
    # Repeating an update that is in force, as after a lost reply, is no error.
    site.retune(f"set gains=good.npy --at {at}")
    assert len(site.retune("tables").splitlines()) == 5


def contents_at_hand(site, table):
    """Nodes drop a version a moment after output has passed it, and only a save shows when."""
    with tempfile.TemporaryDirectory(dir=site.folder) as folder:
        site.start(f"tables --save {folder}/history").communicate()
        return list(Path(folder).glob(f"history/{table}-*.npy"))


def test_a_replay_refuses_a_history_that_is_stale_or_lacks_contents(site):
    site.submit("kestrel")
    update(site, "gains", gains(), "--at 5000")
    site.retune("tables --save early")
    update(site, "gains", gains(), "--at 9000")
    site.save("in.npy", noise(300_000))
    site.retune("feed antennas --from in.npy")
    site.await_rest()
    site.retune("tables --save whole")
    site.retune("feed antennas --sky 1 --until 300000 --close")
    site.retune("read beams --to beams.npy")

    replay = f"run {site.program} --input antennas=in.npy --output beams=again.npy --history"
    site.retune(f"{replay} whole")
    assert site.load("again.npy").tobytes() == site.load("beams.npy").tobytes()
    assert "complete only up to" in site.refusal(f"{replay} early")
    wait_for("the nodes to drop the old gains", lambda: len(contents_at_hand(site, "gains")) == 1)
    assert "are gone" in site.refusal("tables --save late")
    assert "from position 5000" in site.refusal(f"{replay} late")


def test_no_more_versions_are_taken_than_the_nodes_have_room_for(site):
    site.submit("kestrel", nodes=2, antennas=512, beams=1024)
    site.save("weights.npy", np.ones((CHANNELS, 1024, 512, 2), np.int8))
    for at in [10**9, 2 * 10**9]:
        site.retune(f"set weights=weights.npy --at {at}")
    assert "room" in site.refusal(f"set weights=weights.npy --at {3 * 10**9}")
