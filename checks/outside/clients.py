"""A client as a process of its own: `clients.py FOLDER NAME ROLE ARGUMENTS`. Each uses only the public package."""

import json
import os
import queue
import random
import re
import sys
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import jobs
import model
import numpy as np
import record
import retune


def patiently(opening):
    """Opening gives up when no controller has answered for 15 s, as documented."""
    right = "feed" if role in ("source", "supplier", "straggler") else "read" if role == "reader" else "cluster"
    while True:
        try:
            return opening(
                retune.Cluster(folder / (f"keys/{right}.toml" if settings["credentials"] else "cluster.toml"))
            )
        except retune.Unreachable:
            pass


def source(index):
    """Sends what is due. It cannot repeat an earlier life's bytes, so it fills the gap before any strays and opens anew."""
    surplus = 2**61 if is_endless(index) else 777 * index
    host = (folder / f"{name}.host").read_text() if settings["homes"] else None
    while True:
        began = time.monotonic()
        opened = patiently(lambda cluster: cluster.source(job.input, host=host, **job.part(index)))
        life, stray = (
            time.monotonic_ns() // 10**5 % 2**31 + 1,
            min([each.start for each in opened.strays], default=2**62),
        )
        log("opened", source=index, life=life, position=opened.position, began=began)
        threading.Thread(target=note_acknowledgements, args=[opened, index, life], daemon=True).start()
        while (first := opened.position) < (end := min(stray, int(board["end"]) + surplus)):
            most = random.choice([30, 1000, 2 * model.FRAME]) if board["dribbling"] else 2 * model.FRAME
            last = min(first + random.randint(1, most), end, int(board["due"]))
            if last <= first:
                time.sleep(0.01)
                continue
            log("sent", source=index, life=life, first=first, end=last)
            opened.send(job.samples(index, life, first, last))
            board[f"sent{index}"] = last
            if board["dribbling"] or settings["flushes"] and random.random() < 0.005:
                opened.flush()
                log("flushed", position=opened.position, acknowledged=opened.acknowledged)
        if opened.position < stray:
            log("closing", source=index, position=opened.position)
            opened.close()
            return log("acked", source=index, life=life, position=opened.position)
        opened.flush()


def is_endless(index):
    """Such a source must be told of the stream's end."""
    return settings["endless"] and index == job.sources - 1


def straggler(index):
    """Sends to a slice after the stream has ended."""
    try:
        with patiently(lambda cluster: cluster.source(job.input, **job.part(index))) as opened:
            opened.send(job.samples(index, 1, 0, 24 * model.FRAME))
    except retune.ClusterError as error:
        (folder / f"{name}.error").write_text(str(error))


def playback(rate):
    """Sends the files of samples and of their flags, a quarter of a second at a time. See nights.py."""
    files = {it: np.load(folder / f"{it}.npy") for it in ("antennas", "arrived")}
    sources = {it: patiently(lambda cluster: cluster.source(it)) for it in files}  # noqa: B023
    steps = 4 * len(files["antennas"]) // rate
    for step in range(1, steps + 1):
        for it, opened in sources.items():
            if opened.position < (end := len(files[it]) * step // steps):
                opened.send(files[it][opened.position : end])
                time.sleep(0.125)
    for opened in sources.values():
        opened.close()


def supplier(number):
    """All suppliers send the bytes of one life. While it has a file `.late`, this one trails by a second."""
    width = settings["lanes"] // 2
    first = [{"lane": range(number * width, (number + 1) * width)}] * (number < 2)

    def samples(part, position):
        index, opened = part["lane"].start // width, sys._getframe(1).f_locals["source"]
        if not hasattr(opened, "is_noted"):
            opened.is_noted = True
            log("opened", source=index, life=1, position=position, began=time.monotonic())
            (folder / f"slice{index}.holder").write_text(name)
        while position < (end := int(board["end"])):
            log("acked", source=index, life=1, position=opened.acknowledged)
            board[f"acked{index}"] = max(board[f"acked{index}"], opened.acknowledged)
            lag = (folder / f"{name}.late").exists() * settings["rate"] * model.FRAME
            if (last := min(position + random.randint(1, 2 * model.FRAME), end, int(board["due"]) - lag)) > position:
                log("sent", source=index, life=1, first=position, end=last)
                board[f"sent{index}"] = max(board[f"sent{index}"], last)
                return model.samples(position, np.ones(last - position, np.uint32), width)
            time.sleep(0.02)
        log("closing", source=index, position=position)

    patiently(lambda cluster: cluster.supply("x", samples, first=first, host=(folder / f"{name}.host").read_text()))


def note_acknowledgements(opened, index, life, known=0):
    while True:
        if (position := opened.acknowledged) > known:
            log("acked", source=index, life=life, position=position)
            board[f"acked{index}"] = known = position
        time.sleep(0.02)


def reader(output, best_effort=False):
    """`who`, `loop` and `part` resume at their own index, and the others at their subscription's."""
    slot, per_token = name if name in record.BOARD else "guest", 1 if output in model.UNSUMMED else job.over
    start = int(board[slot]) // per_token if name in ("who", "loop", "part") else None
    lanes = job.some if name == "part" or name == "loop" and settings["sliced"] else {}
    opened = patiently(
        lambda cluster: cluster.read(
            output, subscription=slot, start=start, best_effort=best_effort, **lanes
        )
    )
    log("reading", position=opened.position, asked=start, missed=list(opened.missed), best_effort=best_effort)
    notice = None
    while True:
        while name == "trailing" and board["due"] - board[slot] < settings["trail"] * settings["rate"] * model.FRAME:
            time.sleep(0.02)
        told, asked = len(opened.missed), time.monotonic()
        try:
            tokens = next(opened, None)
        except retune.Evicted as error:
            tokens = None
            log("evicted", output=output, position=error.position)
        if opened.may_differ_from is not None and notice != (notice := (opened.may_differ_from, [*opened.void])):
            log("told", may_differ_from=opened.may_differ_from, void=opened.void)
        if tokens is None:
            return log("ended", output=output, position=opened.position, missed=opened.missed[told:])
        first, rows = opened.position - len(tokens), np.arange(len(tokens))
        if output == "who":  # Only the rows at which a sender changes are kept.
            rows = np.flatnonzero(np.r_[True, (tokens[1:] != tokens[:-1]).any(1)])
        if output == "wide":  # It is judged by its checksum. The start of each frame shows where it is cached.
            rows = np.s_[-first % model.FRAME :: model.FRAME]
        part = next((slice(it.start, it.stop) for it in lanes.values()), slice(None))
        log(
            "got",
            output=output,
            first=first,
            end=opened.position,
            rows=rows,
            data=tokens[rows],
            crc=zlib.crc32(tokens),
            part=part,
            waited=time.monotonic() - asked,
            withheld=opened.withheld,
            through_state_from=opened.through_state_from,
            missed=opened.missed[told:],
        )
        board[slot] = opened.position * per_token
        if board["throttled"]:  # To three times the rate, so that a backlog lasts.
            time.sleep(len(tokens) * per_token / (3 * settings["rate"] * model.FRAME))
        elif settings["commits"] and random.random() < 0.003:
            opened.commit()
            log("committed", position=opened.position)


def follower():
    """Reads its output of one scan after another, and resumes at its own index. See scans.py."""
    per_token, path = 1 if name == "who" else model.OVER, folder / f"{name}.place"
    place = np.memmap(path, np.int64, "r+" if path.exists() else "w+", shape=1)  # One word, which no kill can tear.
    ahead = queue.Queue()

    def open_ahead(number, position):
        """Opening takes some tenths of a second, which are no gap in the cluster's output."""
        while True:
            is_last, scans = board["go"], json.loads((folder / "scans.json").read_text())
            for prefix, start in scans[number:]:
                opened = patiently(lambda cluster: cluster.read(prefix + name, subscription=name, start=position))
                ahead.put((number, prefix, start, opened))
                number, position = number + 1, 0
            if is_last:
                return
            time.sleep(0.01)

    opening = ThreadPoolExecutor().submit(open_ahead, *divmod(int(place[0]), 2**32))
    opening.add_done_callback(lambda _: ahead.put(None))
    for number, prefix, start, opened in iter(ahead.get, None):
        for tokens in opened:
            first, rows = opened.position - len(tokens), np.arange(len(tokens))
            if name == "who":
                first, rows = start + first, np.flatnonzero(np.r_[True, (tokens[1:] != tokens[:-1]).any(1)])
            log("got", output=name, scan=prefix, first=first, end=first + len(tokens), rows=rows, data=tokens[rows])
            place[0], board[name] = number * 2**32 + opened.position, start + opened.position * per_token
        log("ended", output=prefix + name, position=opened.position)
        place[0] = (number + 1) * 2**32
    opening.result()


def latecomer(request):
    """Connects, and makes one request when it is told to go. Its link is cut by then."""
    cluster = patiently(lambda cluster: cluster.status() and cluster)
    while not board["go"]:
        time.sleep(0.02)
    try:
        cluster.unsubscribe("spare") if request == "unsubscribe" else cluster.stop(discard_unread=True)
    except retune.ClusterError as error:
        (folder / f"{name}.error").write_text(type(error).__name__)
    time.sleep(300)


def crowd():
    """Makes subscriptions until one is refused."""
    cluster = retune.Cluster(folder / "cluster.toml")
    try:
        for number in range(5000):
            cluster.read("plain", subscription=f"crowd{number}".ljust(200, "x"), best_effort=True)
    except (retune.Error, ValueError) as error:
        (folder / f"{name}.error").write_text(str(error))


def sleeper():
    """Shows when the machine itself stood still."""
    while True:
        began = time.monotonic()
        time.sleep(0.01)
        if time.monotonic() - began > 0.05:
            log("overslept", began=began)


folder, name, role, arguments = Path(sys.argv[1]), sys.argv[2], sys.argv[3], json.loads(sys.argv[4])
settings, board, log = (
    json.loads((folder / "settings.json").read_text()),
    record.open_board(folder),
    record.open_log(folder, name),
)
job = jobs.job_of(settings)
try:
    globals()[role](*arguments)
except (retune.Error, ValueError) as error:
    is_past_the_end = re.search("stream was closed|another source ended this input", str(error))
    if role == "source" and is_endless(*arguments) and is_past_the_end:
        log("told of the end")
        os._exit(0)
    log("raised", error=f"{type(error).__name__}: {error}")
    print(error, flush=True)
    os._exit(1)  # A follower's other thread would keep it alive.
