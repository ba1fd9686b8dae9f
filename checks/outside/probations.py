"""Scenes of probations: plans that must be undone with no stall, and faults while one is on probation."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from laggards import HEAVY_STATE, catches_up, crawl, mishap, new_owner, place_state, worst_delay
from scenes import scene
from trial import Trial, background, eventually


def propose_in_vain(t: Trial, owners: list[str], force: bool) -> None:
    catches_up(t)
    epoch, usual, delay = eventually(t.status, 15)["epoch"], worst_delay(t, 3), 0.0
    with ThreadPoolExecutor() as pool:
        switch = pool.submit(place_state, t, owners, force)
        while not switch.done():
            delay = max(delay, worst_delay(t, 0.3))
    delay, answer = max(delay, worst_delay(t, 2)), switch.result()
    stays = not (answer.ok or answer.unknown) and eventually(t.status, 15)["epoch"] == epoch
    t.expect([33, 141], stays, f"a plan that is too slow is not kept: {answer.said.strip()}")
    t.expect(
        [141],
        delay < usual + 5.5,
        f"it adds 5 s of delay at most; that went from {usual:.2f} to {delay:.2f} s",
    )


@scene(**HEAVY_STATE, tune=False, etcd=False, sliced=False, how=["processor", "link"])
def bad_plan(t: Trial) -> None:
    """Plans give state to a node that stutters, or whose link cannot carry it. The latter are forced."""
    t.log("at stake", promises=[141])
    slow, other = t.dice.sample(t.nodes, 2)
    assert t.order("switch", "--without", slow, "--force").ok, "the node could not be left out"
    time.sleep(5)
    t.operate("updates")
    with t.fault(*crawl(t, slow, t.settings.how)):
        for owners in [slow], [slow, other], [other, slow]:
            propose_in_vain(t, owners, force=t.settings.how == "link")
    t.finish([39, 141])


@scene(**HEAVY_STATE | {"toil": 3000}, tune=False, etcd=False, sliced=False)
def busy_plan(t: Trial) -> None:
    """Three nodes are busy with state. A plan shares it with a fourth, whose link cannot carry that."""
    t.log("at stake", promises=[141])
    slow, *busy = t.dice.sample(t.nodes, len(t.nodes))
    assert place_state(t, busy).ok, "the state could not be spread"
    time.sleep(5)
    t.operate("updates")
    with t.fault(*crawl(t, slow, "link")):
        time.sleep(5)
        for owners in [slow, *busy], [*busy, slow]:
            assert catches_up(t), "the cores cannot carry even the present plan"
            propose_in_vain(t, owners, force=False)
    t.finish([39, 141])


@scene(
    **HEAVY_STATE | {"toil": [0, 300], "readers": ["who,plain,loop,casual", "who,plain,loop,trailing"]},
    trails="loop",
    trail=2,
    lead=[0.5, 2],
    homes=[0, 2],
    flushes=True,
)
def probation(t: Trial) -> None:
    """State is moved again and again. At some moment of each switch a fault strikes, or the input pauses."""
    t.log("at stake", promises=[8, 142])
    t.operate("updates")
    until, owner, aimed = time.monotonic() + 70, new_owner(t), 0
    while time.monotonic() < until:
        eventually(t.are_all_up, 20)
        heirs = t.dice.sample([name for name in t.nodes if name != owner], t.dice.choice([1, 2, 3]))
        switch = background(place_state, t, heirs)
        time.sleep(t.dice.uniform(0.1, 1.3))
        aimed += switch.is_alive()
        everybody = t.nodes + t.controllers
        others = [("killed", t.sources), ("paused", t.sources[:1], True), ("killed", everybody), None]
        fault = mishap(t, owner, heirs) if t.dice.random() < 0.75 else t.dice.choice(others)
        t.pace = 1 if fault else 0
        with t.fault(*fault) if fault else contextlib.nullcontext():
            time.sleep(t.dice.choice([0.1, 0.5, 2, 4]))
        t.pace, owner = 1, heirs[0]
        switch.join(30)
        t.expect([57, 142], not switch.is_alive(), "the switch ends within 30 s of the fault")
        due = int(t.board["due"])
        if not t.expect(
            [37, 142], eventually(lambda at=due: t.output() > at, 30), "output goes on within 30 s"
        ):
            break
    t.count("faults in probations", aimed)
    t.finish([8, 142])
