"""A source, a consumer, a guest or the operator, as a process: `clients.py FOLDER ROLE NUMBER LIFE`.

Each uses only the public Python package, and notes what it is about to do before it does it.
"""

import itertools
import json
import random
import sys
import threading
import time
from pathlib import Path

import jobs
import retune
from record import Log, digest, lives, load, only

LAYOUTS = [None, None, "dealt", "held-turn", "corner-turn", "fetched", "unfused"]


def patiently(attempt):
    """Opening gives up when no controller has answered for 15 s, as documented."""
    while True:
        try:
            return attempt()
        except retune.Unreachable:
            log("unreachable")


def source():
    """It cannot repeat an earlier life's bytes, so it fills the gap before any strays and opens anew."""
    global log
    # The last source has no end of its own, and must be told of the stream's.
    end = setup["end"] + (number * 12345 if number < len(job.slices) - 1 else 10**12)
    for opening in itertools.count(1):
        opened = patiently(lambda: connect().source(job.input, range(*job.slices[number])))
        strays = [(each.start, each.stop) for each in opened.strays]
        log("open", position=opened.position, life=life, strays=strays)
        send(opened, min([end, *(first for first, _ in strays)]))
        if opened.position >= end:
            break
        flush(opened)
        log = Log(folder, f"{role}{number}.{life:04}.{opening:04}")
    log("closing", position=opened.position)
    opened.close()
    log("closed", position=opened.position)


def send(opened, end):
    while (first := opened.position) < end:
        dribbling = (folder / "dribble").exists()
        last = min(
            first + dice.randint(1, job.frame // dice.choice([2, 30, 1000]) if dribbling else job.frame), end
        )
        time.sleep(max(setup["clock"] + min(last, setup["paced"]) / setup["rate"] - time.time(), 0))
        while last > setup["paced"] and not (folder / "burst").exists():
            time.sleep(0.05)
        log("send", end=last)
        opened.send(job.samples(number, life, first, last))
        if dribbling or (folder / "faults").exists() and dice.random() < 0.01:
            flush(opened)
        log("acknowledged", position=opened.acknowledged)


def flush(opened):
    opened.flush()
    log("flushed", position=opened.position, acknowledged=opened.acknowledged)


def consumer():
    subscription, output, part = job.readers[number]
    axes = {part[0]: range(*part[1:])} if part else {}
    # Whole readers go on from the subscription's position, and sliced ones from their own.
    got = [
        e
        for events in lives(load(folder, f"consumer{number}"), f"consumer{number}")
        for e in only(events, "got")
    ]
    start = got[-1]["first"] + len(got[-1]["digests"]) if part and got else None
    del got
    opened = patiently(lambda: connect().read(output, subscription=subscription, start=start, **axes))
    log("open", position=opened.position, asked=start)
    while True:
        first, asked = opened.position, time.time()
        block = next(opened, None)
        if block is None:
            return log("end", position=opened.position)
        log("got", first=first, waited=round(time.time() - asked, 4), digests=[digest(t) for t in block])
        if subscription == "trailing" and not (folder / "burst").exists():
            due = setup["clock"] + opened.position * job.spacing / setup["rate"]
            time.sleep(max(due + jobs.TRAIL - time.time(), 0))
        elif (folder / "backlog").exists():
            time.sleep(len(block) * job.spacing / setup["rate"] / 3)
        elif (folder / "faults").exists() and dice.random() < 0.003:
            opened.commit()
            log("committed", position=opened.position)


def attempt(what, action, **fields):
    began = time.time()
    try:
        log(what, began=began, result=action(), **fields)
    except (retune.ClusterError, ValueError) as error:
        log(what, began=began, error=f"{type(error).__name__}: {error}", **fields)


def switches(cluster):
    while True:
        # Faults from outside fall inside a switch only by chance.
        hurried = (folder / "backlog").exists() or setup["foreign"] and (folder / "faults").exists()
        time.sleep(dice.uniform(0.5, 3) * (0.2 if hurried else setup["leisure"]))
        layout, without = dice.choice(LAYOUTS), dice.sample(setup["nodes"], dice.choice([0, 0, 1]))
        attempt("switch", lambda: cluster.switch(layout, without=without), layout=layout, without=without)  # noqa: B023


def update(cluster, turns):
    table = dice.choice(list(job.tables))
    version = turns[table] = (turns[table] + 1) % jobs.VERSIONS
    run = patiently(cluster.status)["run"]
    late = dice.random() < 0.2 and run["ingested"] > 0 and run["floor"] > 0
    later = (run.get("earliest_update") or 0) + dice.randrange(int(setup["rate"]))
    at = dice.randrange(run["floor"]) if late else dice.choice([None, later])
    fields = {"table": table, "version": version, "at": at, "late": late}
    attempt("set", lambda: cluster.set_table(table, job.tables[table][version], at=at), **fields)


def operator():
    cluster, turns = patiently(connect), dict.fromkeys(job.tables, 0)
    threading.Thread(target=switches, args=[cluster], daemon=True).start()
    while not (folder / "quiet").exists():
        time.sleep(dice.uniform(0.5, 4) * setup["leisure"])
        update(cluster, turns)


def guest():
    """Adds one guest after another, and reads each to its end. Its first act is to discard those of earlier lives."""
    cluster = patiently(connect)
    program = retune.Program.load(jobs.HERE / "guest.toml")
    for turn in itertools.count():
        discard_guests(cluster)
        if (folder / "burst").exists():
            return
        name = f"visit{life}_{turn}"
        try:
            added = cluster.add(program, name, force=True)
        except retune.ClusterError as error:
            log("not added", name=name, is_sure=not isinstance(error, retune.Unreachable), error=str(error))
            time.sleep(1)
            continue
        log("added", name=name, start=added.start, first=added.first_tokens["beams"])
        visit(cluster, name, added.start + int(dice.uniform(1, 5) * setup["rate"]))


def visit(cluster, name, until):
    try:
        end = patiently(lambda: cluster.remove(name, at=until))
    except retune.ClusterError:
        end = patiently(lambda: cluster.remove(name))
    log("removed", name=name, end=end)
    opened = patiently(lambda: cluster.read(f"{name}.peaks"))
    for block in opened:
        log("got", name=name, first=opened.position - len(block), digests=[digest(t) for t in block])
    log("end", name=name, position=opened.position)


def discard_guests(cluster):
    run = patiently(cluster.status)["run"]
    unread = {each["output"]: each["confirmed"] for each in run["subscriptions"] if "." in each["output"]}
    log("present", names=[each["name"].split(".")[0] for each in run["outputs"] if "." in each["name"]])
    for each in run["outputs"]:
        if each["name"] in unread and unread[each["name"]] != each["tokens"]:
            patiently(lambda: cluster.remove(each["name"], discard_unread=True))  # noqa: B023


def connect():
    return retune.Cluster(setup["cluster"])


if __name__ == "__main__":
    folder, role, number, life = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
    setup = json.loads((folder / "setup.json").read_text())
    job = jobs.make(setup["job"], setup["seed"])
    dice = random.Random(f"{setup['seed']} {setup['job']} {role} {number} {life}")
    log = Log(folder, f"{role}{number}.{life:04}")
    try:
        {"source": source, "consumer": consumer, "operator": operator, "guest": guest}[role]()
    except Exception as error:  # noqa: BLE001
        log("raised", error=f"{type(error).__name__}: {error}")
        sys.exit(1)
