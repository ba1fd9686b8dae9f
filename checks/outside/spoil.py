"""Spoils a good record in one way after another, to show that the judge notices."""

import copy
import json
from types import SimpleNamespace

import numpy as np
from beams import BeamJudge
from gateways import STRETCH
from judge import Judge
from racks import ChainJudge
from successors import SuccessorJudge


def middle(events, kind, **fields):
    found = [
        e
        for e in events
        if e.kind == kind and all(getattr(e, key, None) == value for key, value in fields.items())
    ]
    return found[len(found) // 2]


def change(kind, fields, **changes):
    def spoil(events):
        event = middle(events, kind, **fields)
        vars(event).update({key: how(getattr(event, key)) for key, how in changes.items()})

    return spoil


def stall(events):
    began = middle(events, "order", verb="switch", ok=True).began
    events[:] = [e for e in events if e.kind != "overslept"]
    for e in events:
        if e.kind == "got" and began < e.time < began + 0.7:
            e.time = began + 0.7


SPOILS = {
    "one wrong bit": (
        2,
        change(
            "got",
            {"name": "plain"},
            data=lambda data: data ^ np.eye(*data.shape, k=data.shape[1] - 1, dtype=data.dtype),
        ),
    ),
    "a gap": (3, lambda events: events.remove(middle(events, "got", name="plain"))),
    "a repeat": (3, lambda events: events.append(middle(events, "got", name="plain"))),
    "a stall in a switch": (4, stall),
    "acknowledged input replaced by zeros": (1, change("got", {"name": "who"}, data=lambda data: data * 0)),
    "an early end": (29, change("closing", {"source": 0}, position=lambda position: position + 500)),
    "an update that is forgotten": (
        59,
        change("order", {"verb": "set", "ok": True}, said=lambda _: "from 77"),
    ),
    "an update that acts after an error": (
        53,
        change("order", {"verb": "set", "ok": True}, ok=lambda _: False),
    ),
    "a stale status": (56, change("order", {"verb": "status", "ok": True}, began=lambda began: began + 1000)),
    "a wrong guest": (63, change("got", {"name": "guest0"}, data=lambda data: data + 1)),
    "a removal in the past": (
        55,
        change("order", {"verb": "remove", "ok": True}, said=lambda _: "position 5"),
    ),
    "too much memory": (75, change("peak", {"what": "memory"}, mib=lambda _: 9999)),
}


def flip_a_bit(array):
    flipped = array.copy()
    flipped.reshape(-1).view(np.uint8)[0] ^= 1
    return flipped


def lose_a_stretch(events):
    """It becomes zeros and is flagged so, but no salvage file has it."""
    e = middle(events, "stored")
    e.samples, e.flags = e.samples.copy(), e.flags.copy()
    e.samples[:STRETCH, 0] = e.flags[0, 0] = 0


def lose_the_last_beams(events):
    events.remove([e for e in events if e.kind == "got" and e.name == "beams"][-1])


CHAIN_SPOILS = {
    "one wrong bit in a real sample": (80, change("stored", {}, samples=flip_a_bit)),
    "zeros flagged as real": (80, change("stored", {}, flags=np.ones_like)),
    "one stretch neither stored nor salvaged": (11, lose_a_stretch),
    "salvage files that lack an antenna": (
        11,
        change("salvage", {}, held=lambda held: {it for it in held if it[1] != 0}),
    ),
    "a stream that ends one stretch early": (
        11,
        change("stored", {}, samples=lambda it: it[:-STRETCH], flags=lambda it: it[:-1]),
    ),
    "one wrong bit in a mended dump": (88, change("stored", {}, mended=flip_a_bit)),
    "one wrong bit in a beam": (2, change("got", {"name": "beams"}, data=flip_a_bit)),
    "one wrong bit in `real`": (2, change("got", {"name": "real"}, data=flip_a_bit)),
    "a gap in the beams": (3, lambda events: events.remove(middle(events, "got", name="beams"))),
    "beams that end early": (29, lose_the_last_beams),
}


def copy_of(event, **changes):
    return SimpleNamespace(**vars(event) | changes)


def dole_out(events):
    """No single gap is long, but output crawls for two seconds after a switch."""
    returned = middle(events, "order", verb="switch", ok=True).time
    for e in events:
        if e.kind == "got" and 0 < e.time - returned < 2:
            e.time = returned + min(5 * (e.time - returned), 2)


def delay_a_switch(events):
    """Its output comes 0.7 s late, and the delays on both sides are as they were."""
    switch = middle(events, "order", verb="switch", ok=True)
    for e in events:
        if e.kind == "got" and switch.began < e.time < switch.time + 0.3:
            e.time = min(e.time + 0.7, switch.time + 0.7)
    events.sort(key=lambda e: e.time)


def forget_an_acknowledged_sample(events):
    last = [e for e in events if e.kind == "acked" and e.source == 0][-1]
    events.append(copy_of(last, kind="opened", life=9, position=last.position - 1))


def forget_a_commit(events):
    first = middle(events, "reading", name="plain")
    events.append(copy_of(first, kind="committed", time=first.time - 0.01, position=1))


def leak(events):
    usage = {"kind": "usage", "process": "node0", "pid": 1, "memory": 50, "disk": 50}
    events += [copy_of(events[-1], **usage, files=count) for count in range(100)]


def move_an_update(events):
    for e in events:
        if e.kind == "order" and e.verb == "tables" and e.ok:
            listed = json.loads(e.said)
            listed["version"][len(listed["version"]) // 4]["from"] += 64
            e.said = json.dumps(listed)


BEAM_SPOILS = {
    "one wrong bit in a beam": (2, change("got", {"name": "plain"}, data=flip_a_bit)),
    "one wrong bit in a slice": (2, change("got", {"name": "part"}, data=flip_a_bit)),
    "an update that acts one spectrum late": (2, move_an_update),
    "a source that goes on before an acknowledged sample": (27, forget_an_acknowledged_sample),
    "a reader that resumes beyond a gap": (28, change("reading", {"name": "plain"}, position=lambda it: it + 1)),
    "a reader that resumes before its commit": (28, forget_a_commit),
    "output that is doled out": (32, dole_out),
    "a slip": (32, delay_a_switch),
    "an early end": (29, lambda events: events.remove([e for e in events if e.kind == "got" and e.name == "plain"][-1])),
    "a leak": (43, leak),
} | {what: SPOILS[what] for what in ("a gap", "a repeat", "a wrong guest", "a stall in a switch")}


def tell_nobody(events):
    events[:] = [e for e in events if e.kind != "told"]


def list_no_resumption(events):
    for e in events:
        if e.kind == "order" and e.verb == "status" and e.ok and (status := json.loads(e.said))["run"]:
            e.said = json.dumps(status | {"run": status["run"] | {"resumed": []}})


# These need a record that counts void tokens.
SUCCESSOR_SPOILS = {"no reader is told": (402, tell_nobody), "no resumption is listed": (26, list_no_resumption)}
BY_SCENE = {"successors": (SuccessorJudge, SUCCESSOR_SPOILS), "calm": (Judge, SPOILS), "calm_beams": (BeamJudge, BEAM_SPOILS), "salvage": (ChainJudge, CHAIN_SPOILS)}


def all_are_caught(events):
    judge, spoils = BY_SCENE[events[0].scene]
    before, caught = judge(events).broken, []
    for what, (promise, spoil) in spoils.items():
        spoiled = [copy.copy(event) for event in events]
        spoil(spoiled)
        caught.append(len(judge(spoiled).broken[promise]) > len(before[promise]))
        print(f"{what}: P{promise} is {'broken, as it should be' if caught[-1] else 'NOT broken'}")
    return all(caught)
