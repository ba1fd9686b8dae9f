"""Spoils a good record in one way after another, to show that the judge notices."""

import copy

import numpy as np
from judge import Judge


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


def all_are_caught(events):
    """It needs a record of the scene `calm`, which has all of these events."""
    before, caught = Judge(events).broken, []
    for what, (promise, spoil) in SPOILS.items():
        spoiled = [copy.copy(event) for event in events]
        spoil(spoiled)
        caught.append(len(Judge(spoiled).broken[promise]) > len(before[promise]))
        print(f"{what}: P{promise} is {'broken, as it should be' if caught[-1] else 'NOT broken'}")
    return all(caught)
