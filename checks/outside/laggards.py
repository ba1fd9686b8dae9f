"""Scenes of work that is too slow: an owner of state that its heir must overtake, and a best-effort guest."""

import time

from scenes import scene
from trial import background, eventually

# The guest's stage costs many times what the nodes can compute, and its state cannot skip any input.
SLOW_GUEST = """[inputs]
feed = "u32[lane={lanes}]"
[tables]
key = 1
[stages]
toil = {{ kind = "keyed.py", from = "feed", turns = 6000000 }}
out = {{ kind = "accumulate", from = "toil", overflow = "wrap" }}
[outputs]
out = "out"
"""


def change_leader(t):
    with t.fault("killed", [t.leader()]):
        time.sleep(4)


@scene(state=True, nodes=4, lanes=32, tune=False)
def mirrors(t):
    """Each node in turn crawls, and a switch takes its work away. Meanwhile it dies, or another node or the leader does."""
    t.operate("updates")
    for owner, loss in zip(t.nodes, t.dice.sample(["owner", "other", "leader", None], 4), strict=True):
        t.order("switch", "--layout", "corner-turn", "--force")
        with t.fault("stuttering", [owner]):
            time.sleep(3)
            switch = background(t.order, "switch", "--layout", "corner-turn", "--without", owner, "--force")
            time.sleep(t.dice.uniform(0.3, 2))
            if loss == "leader":
                change_leader(t)
            elif loss:
                other = t.dice.choice([name for name in t.nodes if name != owner])
                with t.fault("killed", [owner if loss == "owner" else other]):
                    time.sleep(3)
            switch.join()
            time.sleep(3)
        t.expect([12, 125], t.flows(), "output flows after state has left a slow node")
    t.finish([8, 125])


@scene(nodes=3, lanes=32, rate=10, readers="who,plain,loop", loss=["node", "leader"])
def slow_guest(t):
    """A best-effort guest with state cannot keep up. A node or the leader dies before it is evicted."""
    t.operate("updates")
    (path := t.folder / "slow.toml").write_text(SLOW_GUEST.format(lanes=t.settings.lanes))
    flags = ["--name", "slow", "--input", "feed=plain", "--best-effort", "--force"]
    # Nobody reads the guest, so the judge needs only its name.
    added = t.order("add", path, *flags, guest="slow", stage="accumulate", reads="plain")
    assert added.ok, f"the guest was refused: {added.said}"
    time.sleep(t.dice.uniform(3, 8))
    if t.settings.loss == "leader":
        change_leader(t)
    else:
        with t.fault("killed", [t.dice.choice(t.nodes)]):
            time.sleep(3)
    t.expect([67, 126], t.flows(), "the host's output flows beside a slow guest")
    is_evicted = eventually(lambda: "evicted" in t.order("why", seconds=3).said, 90)
    t.expect([127], is_evicted, "`why` says within 90 s that the guest was evicted")
    t.expect([67, 126], t.flows(), "the host's output flows after the eviction")
    t.finish([67, 126])
