"""Shows that the judge can fail: each change to a copy of a record must draw a new complaint."""

import copy

from judge import CHECKS
from record import only


def flip_a_bit(r):
    r.got(0)[-1]["digests"][-1] ^= 1


def drop_a_block(r):
    life = max(r.consumers[0], key=len)
    life.remove(only(life, "got")[1])


def repeat_a_block(r):
    life = max(r.consumers[0], key=len)
    life.append(only(life, "got")[0])


def forget_an_acknowledged_sample(r):
    life = r.openings(r.sources[0])[-1][1]
    position = only(life, "acknowledged")[-1]["position"] - 1
    r.sources[0].append([{"what": "open", "t": life[-1]["t"] + 1, "position": position, "life": 999}])


def end_early(r):
    only(r.consumers[0][-1], "end")[0]["position"] -= 1


def resume_beyond_a_gap(r):
    only(r.consumers[0][0], "open")[0]["position"] += 1


def stall(r):
    for block in r.got(0):
        block["waited"] += 10


def dole_out(r):
    """No single wait is long, but output crawls for two seconds after a switch."""
    switch = next(
        e for e in only(r.orders, "switch") if "result" in e and e["began"] > r.phases("calm")[0][0]
    )
    for block in r.got(0):
        if 0 < (since := block["t"] - switch["t"]) < 2:
            block["t"] = switch["t"] + min(5 * since, 2)


def move_an_update(r):
    next(e for e in r.updates if e["result"] < r.end)["result"] += 64
    del r.expected


def leak(r):
    r.setup["soak"] = 1
    for count, sample in enumerate(only(r.trial, "usage")):
        sample.update(pid=0, files=count)


SPOILERS = {
    flip_a_bit: 3,
    drop_a_block: 4,
    repeat_a_block: 4,
    forget_an_acknowledged_sample: 10,
    end_early: 11,
    resume_beyond_a_gap: 12,
    stall: 5,
    dole_out: 5,
    move_an_update: 3,
    leak: 25,
}


def all_are_caught(record):
    caught = True
    for spoil, number in SPOILERS.items():
        before, spoiled = CHECKS[number](record), copy.deepcopy(record)
        try:
            spoil(spoiled)
        except (IndexError, StopIteration):
            print(f"{spoil.__name__}: the record has nothing to spoil")
            continue
        seen, _, wrong = CHECKS[number](spoiled)
        new = [each for each in wrong if each not in before[2]]
        caught &= bool(new) or not seen
        print(
            f"{spoil.__name__}: {f'caught by {number}: {new[0]}' if new else 'MISSED' if seen else 'no case'}"
        )
    return caught
