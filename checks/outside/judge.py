"""Judges a record against the promises, by their numbers in PROMISES.md."""

import json
import re
import zlib
from collections import defaultdict

import jobs
import model
import numpy as np
import pace

TIMED = ("who", "plain", "loop", "part")


def number(pattern, text):
    return int(re.search(pattern, text)[1])


class Judge:
    def __init__(self, events):
        self.kept, self.broken, self.counts, self.events = (
            defaultdict(int),
            defaultdict(list),
            {},
            defaultdict(list),
        )
        over = next((event.time for event in events if event.kind == "over"), np.inf)
        anew = next((event.time for event in events if event.kind == "anew"), 0)
        for event in events:
            if anew < event.time < over or event.kind in ("settings", "expected", "peak", "exit"):
                self.events[event.verb if event.kind == "order" else event.kind].append(event)
        self.settings, self.faults = self.events["settings"][0], self.events["fault"]
        self.job = jobs.job_of(vars(self.settings))
        started = next((e.time for e in self.events["submit"] if e.ok), 0)
        self.statuses = [(e, json.loads(e.said)) for e in self.events["status"] if e.ok and e.began > started]
        for away in self.events["gone back"]:  # See K24.
            self.statuses = [(e, it) for e, it in self.statuses if e.time < away.began or e.began > away.time]
        self.final = next(status["run"] for _, status in reversed(self.statuses) if status["run"])
        runs = [status["run"] for _, status in self.statuses if status["run"] and status["confirmed"]]
        self.until = {output["name"]: output["until"] for run in [*runs, self.final] for output in run["outputs"]}
        # A wrong or lost output breaks these too, if the run has the faults that they speak of.
        self.under_faults = [5, 9] * bool(self.faults) + [8] * any(fault.aimed for fault in self.faults)
        self.under_faults += [10] * any(fault.fault == "lost_disk" for fault in self.faults)
        self.under_faults += [21] * any(fault.fault == "flipped_bits" for fault in self.faults)
        self.under_faults += [promise for e in self.events["at stake"] for promise in e.promises]
        self.casuals = {e.name for e in self.events["reading"] if e.best_effort}
        for e in self.events["expected"]:
            self.rule(e.promises, e.holds, f"expected that {e.what} (waiting for: {e.waiting})", e)
        for check in self.checks():
            check()
        self.counts |= {
            "faults": len(self.faults),
            "faults in switches": sum(fault.aimed for fault in self.faults),
        }
        self.counts |= {verb: sum(e.ok for e in self.events[verb]) for verb in ("switch", "set", "add")}
        self.counts["worst starvation, %"] = int(100 * np.mean([e.share for e in self.events["starved"]] or [0]))
        self.counts |= {e.what: e.count for e in self.events["counted"]}
        for verb in "switch", "add":
            self.counts[f"{verb} refused"] = sum(not (e.ok or e.unknown) for e in self.events[verb])

    def checks(self):
        return [self.bits, self.order, self.removals, self.answers, self.fills, self.stalls, self.pace, self.processes]

    def rule(self, promises, holds, complaint, event=None):
        for promise in promises:
            if holds:
                self.kept[promise] += 1
            else:
                self.broken[promise].append((self.when(event) if event else "") + complaint)

    def when(self, event):
        """Also says how crowded the machine was in the five seconds before. That excuses nothing."""
        shares = [e.share for e in self.events["starved"] if event.time - 5 < e.time < event.time + 1] or [0]
        return f"at {event.time - self.settings.time:.1f} s, starved {np.mean(shares):.0%}: "

    def is_accounted_for(self, name, run):
        """A guest may leave the status only once the floor has passed its end, and while eight others that ended stay."""
        end, ended = self.until.get(name), sum(each["until"] is not None for each in run["outputs"])
        may_be_forgotten = end is not None and end <= run["floor"] and ended >= 8
        return may_be_forgotten or any(each["name"] == name for each in run["outputs"])

    def acked_before(self, source, time):
        return max(
            (e.position for e in self.events["acked"] if e.source == source and e.time < time), default=0
        )

    def content(self):
        """Which life's token stands at each position. The output `who` says so, and must agree with what sources saw."""
        size = max(
            [e.end for e in self.events["sent"]] + [e.end for e in self.events["got"] if e.output == "who"]
        )
        owners, told = np.zeros((size, 2), np.uint32), np.zeros(size, bool)
        for e in self.events["got"]:
            if e.output == "who":
                tokens, known = (
                    np.repeat(e.data, np.diff([*e.rows, e.end - e.first]), axis=0),
                    told[e.first : e.end],
                )
                self.rule(
                    [26],
                    (owners[e.first : e.end] == tokens)[known].all(),
                    f"tokens from {e.first} changed between two readings",
                    e,
                )
                owners[e.first : e.end], told[e.first : e.end] = tokens, True
        for source in (0, 1):
            column, explained = owners[:, source], ~told
            for e in self.events["opened"]:
                if e.source == source:
                    acked = self.acked_before(source, e.began)
                    self.rule(
                        [1, 11, 15, 27],
                        e.position >= acked,
                        f"{e.name} reopened at {e.position}, with {acked} acknowledged",
                        e,
                    )
                    sent = max(
                        (s.end for s in self.events["sent"] if s.life == e.life and s.source == source),
                        default=0,
                    )
                    acked = max(
                        (a.position for a in self.events["acked"] if a.life == e.life and a.source == source),
                        default=0,
                    )
                    mine = slice(e.position, min(acked, sent))
                    column[mine][~told[mine]] = e.life
                    lost = e.position + np.flatnonzero(column[mine] != e.life)
                    promises = [1, 6, 11, 15, 26, *self.under_faults] + [68] * bool(self.final["filled"])
                    self.rule(
                        promises,
                        not len(lost),
                        f"{len(lost)} acknowledged tokens of {e.name} were replaced, from {lost[:1]}",
                        e,
                    )
                    explained[e.position : sent] |= column[e.position : sent] == e.life
            for each in self.final["filled"]:
                if bool(each["range"][0]) == source:
                    zeros = slice(each["first"], each["end"])
                    self.rule([68], self.settings.fill_after, "zeros were filled in unasked")
                    self.rule([69], not column[zeros].any(), f"the zeros listed as {each} are not zeros")
                    explained[zeros] = True
            self.rule(
                [2, 26],
                explained.all(),
                f"token {explained.argmin()} of source{source} is neither sent nor listed as zeros",
            )
        self.counts["MB of input"] = size * self.settings.lanes * 4 // 10**6
        return owners[: told.sum()] if told.any() else owners

    def tables(self, table="key"):
        """A table's versions, by position. The cluster's last list must agree with what each `set` was told."""
        lists = [(e, json.loads(e.said)["version"]) for e in self.events["tables"] if e.ok]
        lists = [(e, [each for each in versions if each["table"] == table]) for e, versions in lists]
        updates = [e for e in self.events["set"] if e.table == table]
        listed = (
            [(each["from"], number(r"key(\d+)|$", each["origin"] + " key0")) for each in lists[-1][1]]
            if lists
            else [(0, 0)]
        )
        returned = {number(r"(\d+)", e.said): e.version for e in updates if e.ok}
        for e in updates:
            places = [place for place, version in listed if version == e.version]
            if e.ok and lists and e.time < lists[-1][0].began:
                place = number(r"(\d+)", e.said)
                self.rule(
                    [59],
                    e.at in (None, place) and dict(listed).get(place, -1) >= e.version,
                    f"the update at {place} is not listed",
                    e,
                )
                self.rule([52], len(places) <= 1, f"one update acted at {places}", e)
            elif not e.ok and not e.unknown:
                self.rule([53], not places, f"an update acted after: {e.said}", e)
            if e.at == 1 or self.settings.fixed:
                self.rule([60], not e.ok, "an update in the past, or to fixed tables, was taken", e)
        return dict(listed) if lists else {0: 0} | returned

    def reference(self):
        """The right outputs of the host."""
        expected = model.outputs(owners := self.content(), versions := self.tables(), **vars(self.settings))
        self.wide(model.keyer(owners, versions, **vars(self.settings)), len(owners))
        self.files(owners, expected["plain"])
        return expected

    def bits(self):
        expected = self.reference()
        for e in self.events["flushed"]:
            self.rule([15], e.acknowledged == e.position, f"a flush to {e.position} returned at {e.acknowledged}", e)
        self.bases = {"plain": 0, "loop": 0}  # The host's sum with which each stream begins.
        for e in self.events["add"]:
            name = f"{e.guest}.out"
            if e.ok:
                first, start = number(r"from token (\d+)", e.said), number(r"position (\d+)", e.said)
                expected[name], self.bases[name] = (
                    self.job.guest(e.stage, expected[e.reads][first:]),
                    self.bases[e.reads] + first,
                )
                self.rule(
                    [63],
                    e.reads != "plain" or first == -(-start // self.job.over),
                    f"{name} starts at position {start}, but sum {first}",
                    e,
                )
                self.rule([65], self.is_accounted_for(name, self.final), f"{name} was added, and is gone", e)
            elif not e.unknown:
                self.rule([53], name not in self.until, f"{name} was added after: {e.said}", e)
        for e in self.events["got"]:
            if e.output not in model.UNSUMMED:
                right = expected[e.output][e.first : e.end, e.part]
                differs = e.data[: len(right)].view(np.uint32) != right.view(np.uint32)
                wrong = e.first + np.flatnonzero(differs.any(tuple(range(1, differs.ndim))))
                promises = (
                    [72]
                    if e.name in self.casuals
                    else [63]
                    if "." in e.output
                    else [30] + [64] * (len(self.bases) > 2)
                )
                promises += (
                    [2, *self.under_faults]
                    + [59] * bool(self.events["set"])
                    + [69] * bool(self.final["filled"])
                )
                self.rule(
                    promises,
                    not len(wrong),
                    f"{e.name} got {len(wrong)} wrong tokens of {e.output}, from {wrong[:1]}",
                    e,
                )
                self.counts["tokens compared"] = self.counts.get("tokens compared", 0) + len(right)

    def wide(self, keyed, known):
        for e in self.events["got"]:
            if e.output == "wide" and e.end <= known:
                is_exact = zlib.crc32(keyed(e.first, e.end)) == e.crc
                self.rule([2, 30, *self.under_faults], is_exact, f"{e.name} got wrong tokens from {e.first}", e)
                self.counts["wide tokens"] = self.counts.get("wide tokens", 0) + e.end - e.first

    def files(self, owners, plain):
        for e in self.events["dumped"]:
            acked = min(self.acked_before(source, e.began) for source in (0, 1))
            self.rule([56, 88], e.end >= acked, f"a dump ended at {e.end}, with {acked} acknowledged", e)
            right = np.hstack(
                [
                    model.samples(e.first, owners[e.first : e.end, source], self.settings.lanes // 2)
                    for source in (0, 1)
                ]
            )
            self.rule(
                [26, 88],
                e.end > len(owners) or zlib.crc32(right) == e.crc,
                f"the dump of {e.first}..{e.end} has other bytes",
                e,
            )
            self.counts["dumps"] = self.counts.get("dumps", 0) + 1
        for e in self.events["recorded"]:
            self.rule(
                [3, 84],
                np.array_equal(e.data, plain),
                f"the file's {len(e.data)} tokens are not the {len(plain)} of the output",
                e,
            )

    def order(self):
        """Each reader goes on exactly where it was. After a restart it may go back, unless it gave its index."""
        at, farthest, committed = {}, defaultdict(int), defaultdict(int)
        length = min((e.position for e in self.events["closing"]), default=np.inf)
        for e in sorted(
            self.events["reading"] + self.events["got"] + self.events["ended"] + self.events["committed"],
            key=lambda e: e.time,
        ):
            if e.kind == "committed":
                committed[e.name] = e.position
                continue
            promises = [73] if e.name in self.casuals else [3, 28] + [8] * (8 in self.under_faults)
            for missed in e.missed:
                self.rule(
                    promises,
                    e.name in self.casuals and missed.start <= farthest[e.name],
                    f"{e.name} skipped to {missed}",
                    e,
                )
                at[e.name], farthest[e.name] = missed.stop, max(farthest[e.name], missed.stop)
            if e.kind == "reading":
                self.rule(
                    promises,
                    committed[e.name] <= e.position <= farthest[e.name] and e.asked in (None, e.position),
                    f"{e.name} resumed at {e.position}",
                    e,
                )
                at[e.name] = e.position
            elif e.kind == "got":
                self.rule(
                    promises,
                    e.first == at[e.name],
                    f"{e.name} got token {e.first} in place of {at[e.name]}",
                    e,
                )
                at[e.name], farthest[e.name] = e.end, max(farthest[e.name], e.end)
            else:
                until = self.until.get(e.output)
                end = length if until is None else min(length, until)
                due = end if e.output in model.UNSUMMED else max(self.job.count(end) - self.bases[e.output], 0)
                holds = (
                    at[e.name] == due or until is not None and self.faults and at[e.name] > due
                )  # See K28.
                self.rule(
                    [29] if until is None else [66],
                    holds,
                    f"{e.name} ended at {at[e.name]} in place of {due}",
                    e,
                )

    def removals(self):
        for e in self.events["evicted"]:
            self.rule([127], self.until[e.output] == e.position, f"{e.name} was told of an eviction at {e.position}", e)
        for e in self.events["stop"] + self.events["remove"]:
            first = next(
                ask
                for ask in self.events["asked"]
                if ask.verb == e.verb and vars(ask).get("guest") == vars(e).get("guest")
            )
            acked = min(
                self.acked_before(source, first.time) for source in range(self.job.sources)
            )  # A repeat is told what the first one did.
            if e.verb == "stop":
                unread = acked - max(got.end for got in self.events["got"] if got.output == "who")
                self.rule(
                    [11, 55],
                    not e.ok or unread < model.FRAME,
                    f"a plain stop discarded {unread} acknowledged, unread tokens",
                    e,
                )
            elif e.ok and (name := e.guest + ".out" * (e.guest != "plain")) in self.bases:
                end = number(r"position (\d+)", e.said)
                start = max(
                    (
                        number(r"position (\d+)", add.said)
                        for add in self.events["add"]
                        if add.ok and add.guest == e.guest
                    ),
                    default=0,
                )
                self.rule(
                    [11, 55],
                    max(start, end) >= acked,
                    f"a plain remove ended {name} at {end}, with {acked} acknowledged",
                    e,
                )
                if self.statuses[-1][0].began > e.time:
                    self.rule(
                        [65],
                        self.until.get(name) == end,
                        f"{name} was removed at {end}, but ends at {self.until.get(name)}",
                        e,
                    )

    def answers(self):
        """No answer is older than its request."""
        switches = [(e.time, number(r"epoch (\d+)", e.said), e) for e in self.events["switch"] if e.ok]
        for _, epoch, e in switches:
            self.rule(
                [34],
                all(epoch > before for time, before, _ in switches if time < e.began),
                f"a switch returned epoch {epoch}",
                e,
            )
        stopped = min((e.time for e in self.events["asked"] if e.verb == "stop"), default=np.inf)
        before = []
        for e, status in self.statuses:
            if e.time < stopped:
                epoch = max((epoch for time, epoch, _ in switches if time < e.began), default=0)
                added = {f"{add.guest}.out" for add in self.events["add"] if add.ok and add.time < e.began}
                is_fresh = (
                    status["run"]
                    and status["epoch"] >= epoch
                    and all(self.is_accounted_for(name, status["run"]) for name in added)
                )
                self.rule(
                    [56],
                    is_fresh,
                    f"{status['controller']} showed epoch {status['epoch']}, after {epoch} and {len(added)} guests",
                    e,
                )
            if status["run"]:
                floor, leader = status["run"]["floor"], status["controller_pid"]
                highest, its_leader = max(
                    [(f, pid) for time, f, pid in before[-20:] if time < e.began], default=(0, leader)
                )
                self.rule(
                    [31 if its_leader == leader else 56],
                    floor >= highest,
                    f"status showed the floor at {floor}, after {highest}",
                    e,
                )
                before.append((e.time, floor, leader))
            if not self.faults and not self.events["exit"]:
                self.rule(
                    [47],
                    all(node["state"] != "down" for node in status["nodes"]),
                    "a healthy node was marked down",
                    e,
                )

    def fills(self):
        """A source that was never without an acknowledgement for `fill_after` had something on its way."""
        for each in self.final["filled"]:
            same = lambda other: (other["range"], other["first"]) == (each["range"], each["first"])  # noqa: B023
            e = next(
                e for e, status in self.statuses if status["run"] and any(map(same, status["run"]["filled"]))
            )
            since = e.time - self.settings.fill_after - 3
            times = [
                a.time
                for a in self.events["acked"]
                if a.source == bool(each["range"][0]) and since < a.time < e.time
            ]
            silence = np.diff([since, *times, e.time]).max()
            self.rule(
                [70],
                silence > self.settings.fill_after - 0.3,
                f"a source was filled that had paused for only {silence:.2f} s",
                e,
            )

    def calm_switches(self):
        return [
            e
            for e in self.events["switch"] + self.events["add"] + self.events["replace"]
            if (e.ok or "called off" in e.said) and not self.faults and not self.events["exit"]
        ]

    def pace(self):
        """The slip and the least rate of each switch that was kept, in the scenes whose input is steady or all stored."""
        is_behind = self.settings.scene == "backlog"
        for name in TIMED * (is_behind or "steady" in vars(self.settings)):
            got = [e for e in self.events["got"] if e.name == name]
            reached = [e.end * (1 if name == "who" else self.job.over) for e in got]
            over = min(e.time for e in self.events["ending"])
            for e in (e for e in self.calm_switches() if e.ok and e.verb == "switch" and got):
                rate = None if is_behind else self.settings.rate * model.FRAME
                slip, least = pace.of_switch(got, reached, e.began, e.time, over, rate, self.job.spacing)
                self.rule([32], slip <= 0.5, f"{name} slipped by {slip:.2f} s: {e.said.strip()}", e)
                self.rule([32], least >= 0.5, f"{name} fell to {least:.0%} of its rate: {e.said.strip()}", e)
                for what, figure in ("worst slip, ms", 1000 * slip), ("worst fall in rate, %", 100 - 100 * least):
                    self.counts[what] = max(self.counts.get(what, 0), int(figure))

    def stalls(self):
        """From a switch's request until 2 s after it has returned, in runs with no fault, unless the sleeper lost a tenth of it."""
        switches = self.calm_switches()
        for name in TIMED:
            times = np.array([e.time for e in self.events["got"] if e.name == name] or [0])
            late = np.zeros(len(times) - 1, bool)
            for e in self.events["overslept"]:
                late |= (
                    (times[1:] > e.began) & (times[:-1] < e.time) & (np.diff(times) < 10 * (e.time - e.began))
                )
            since = times[:-1]
            if name == "who" and self.settings.scene in (
                "overload",
                "burst",
            ):  # It is cheap, so it runs ahead and then waits for a full store.
                ends = [e.end for e in self.events["got"] if e.name == name][1:]
                for source in (0, 1):
                    acks = np.array(
                        [(e.position, e.time) for e in self.events["acked"] if e.source == source]
                    )
                    since = np.maximum(
                        since, acks[np.searchsorted(acks[:, 0], ends).clip(max=len(acks) - 1), 1]
                    )
            natural = self.job.spacing / model.FRAME / self.settings.rate
            if self.settings.scene == "backlog":  # The reader paces itself, and no output waits for its input.
                since, natural = times[1:] - [e.waited for e in self.events["got"] if e.name == name][1:], 0
            gaps = np.where(late, 0, times[1:] - since - natural)
            for e in switches * (len(times) > 1):
                stall = gaps[(times[1:] > e.began) & (times[:-1] < e.time + 2)].max(initial=0)
                self.rule(
                    [4] + [64] * (e.verb == "add") + [139] * (e.verb == "replace") + [141] * (not e.ok),
                    stall <= 0.5,
                    f"{name} stalled for {stall:.2f} s: {e.said.strip()}",
                    e,
                )
                self.counts["worst stall, ms"] = max(self.counts.get("worst stall, ms", 0), int(stall * 1000))

    def processes(self):
        for what, promise in [("memory", 75), ("disk", 76)] * (not self.settings.cluster):
            e = max((e for e in self.events["peak"] if e.what == what), key=lambda e: e.mib / e.allowed)
            self.rule(
                [promise], e.mib <= e.allowed, f"{e.node} took {e.mib} MiB of {what}, of {e.allowed:.0f}", e
            )
            self.counts[f"worst {what}, %"] = int(100 * e.mib / e.allowed)
        bad_disks = {
            fault.victims[0] for fault in self.faults if fault.fault == "bad_disk"
        }  # These may exit, but not panic.
        deaths = [
            e
            for e in self.events["exit"]
            if e.process.startswith(("node", "controller", "gateway"))
            and (e.panic or e.process not in bad_disks)
        ]
        self.rule(
            [43],
            not deaths,
            f"{len(deaths)} exits, the first {deaths and (deaths[0].process, deaths[0].code, deaths[0].panic)}",
        )
        is_replaced = self.settings.fill_after or any(
            fault.arguments == (True,) and fault.fault == "paused" for fault in self.faults
        )
        for e in self.events["raised"]:
            if e.name.startswith("source") and any(each.time < e.time for each in self.events["refusable"]):
                continue
            if "cannot be undone" in e.error and any(each.process == e.name for each in self.events["left behind"]):
                continue
            if "rolled back" in e.error and any(each.began < e.time < each.time for each in self.events["gone back"]):
                continue
            if not (e.name.startswith("source") and is_replaced and re.search("later source|zeros", e.error)):
                self.rule(
                    [56 if re.search("no output|no program", e.error) else 42],
                    False,
                    f"{e.name} raised {e.error}",
                    e,
                )
        self.rule([42] * bool(self.faults), True, "")
