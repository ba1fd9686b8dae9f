"""Judges a record against the promises of judged.md. It never talks to a cluster.

Each check gives (how many cases it saw, a figure, what was wrong).
"""

import bisect
import functools
import itertools
import json
import math
import re
import statistics

import jobs
import model
from machine import DISK_MIB, MEMORY_MIB
from record import digest, lives, load, only

MIB = 2**20


class Record:
    def __init__(self, folder):
        self.setup = json.loads((folder / "setup.json").read_text())
        self.job = jobs.make(self.setup["job"], self.setup["seed"])
        logs = load(folder)
        self.trial, self.orders = logs["trial"], [e for life in lives(logs, "operator0") for e in life]
        self.sources = [lives(logs, f"source{n}") for n in range(len(self.job.slices))]
        self.consumers = [lives(logs, f"consumer{n}") for n in range(len(self.job.readers))]
        self.guests = [e for life in lives(logs, "guest0") for e in life]
        self.harm = logs.get("harm", [])
        self.trial += self.harm
        self.listed = [
            v for e in only(self.trial, "tables") for v in e["version"] if v["origin"] != "the program"
        ]
        self.updates = [e for e in only(self.orders, "set") if "result" in e]

    def openings(self, source):
        """The lives that opened, in the order in which they did."""
        return sorted(((only(e, "open")[0], e) for e in source if only(e, "open")), key=lambda p: p[0]["t"])

    @property
    def end(self):
        closed = [e["position"] for source in self.sources for life in source for e in only(life, "closing")]
        sent = [
            max((e["end"] for life in source for e in only(life, "send")), default=0)
            for source in self.sources
        ]
        return min(closed + sent)

    def versions(self):
        """The acknowledged updates, and those that failed in doubt but which the cluster lists."""
        steps = {table: {0: 0} for table in self.job.tables}
        for update in self.updates:
            steps[update["table"]][update["result"]] = update["version"]
        known = {
            v["blake3"]: steps[v["table"]][v["from"]] for v in self.listed if v["from"] in steps[v["table"]]
        }
        in_doubt = [e for e in only(self.orders, "set") if "error" in e and not e["late"]]
        for listed in self.listed:
            table, at = listed["table"], listed["from"]
            if tried := [e["version"] for e in in_doubt if e["table"] == table and e["at"] in (at, None)]:
                steps[table].setdefault(at, known.get(listed["blake3"], tried[-1]))
        return {table: sorted(each.items()) for table, each in steps.items()}

    @functools.cached_property
    def answer(self):
        starts = []
        for source in self.sources:
            starts.append([(0, 0)])
            for opened, life in self.openings(source):
                sent = max((e["end"] for e in only(life, "send")), default=0)
                starts[-1] = jobs.overwritten(starts[-1], opened["position"], sent, opened["life"])
        return self.job.answer(starts, self.versions(), self.end)

    @functools.cached_property
    def expected(self):
        return [
            [digest(token[slice(*part[1:])] if part else token) for token in self.answer[output]]
            for _, output, part in self.job.readers
        ]

    def got(self, consumer):
        return [e for life in self.consumers[consumer] for e in only(life, "got")]

    def phases(self, name):
        return [(e["began"], e["t"]) for e in only(self.trial, "phase") if e["name"] == name]

    def faults(self, pattern):
        return [e for e in only(self.trial, "fault") if re.search(pattern, e["name"])]


def acknowledged(life):
    return max((e["position"] for e in only(life, "acknowledged", "flushed", "closed")), default=0)


def bits(r):
    seen, wrong = 0, []
    for n, expected in enumerate(r.expected):
        pairs = [pair for e in r.got(n) for pair in enumerate(e["digests"], e["first"])]
        seen += len(pairs)
        if bad := [k for k, found in pairs if k >= len(expected) or expected[k] != found]:
            wrong.append(f"consumer{n}: {len(bad)} wrong tokens, from {bad[0]} to {bad[-1]}")
    return seen, "", wrong


def order(r):
    seen, wrong = 0, []
    for n, consumer in enumerate(r.consumers):
        for life in consumer:
            for e in only(life, "open", "got"):
                if e["what"] == "open":
                    position = e["position"]
                    continue
                seen += 1
                if e["first"] != position:
                    wrong.append(f"consumer{n} got {e['first']} in place of {position}")
                position = e["first"] + len(e["digests"])
    return seen, "", wrong


def resumption(r):
    seen, wrong = 0, []
    for n, consumer in enumerate(r.consumers):
        reached = committed = 0
        for e in (e for life in consumer for e in life):
            if e["what"] == "got":
                reached = max(reached, e["first"] + len(e["digests"]))
            elif e["what"] == "committed":
                committed = e["position"]
            elif e["what"] == "open":
                seen += reached > 0
                if not committed <= e["position"] <= reached or e["asked"] not in (None, e["position"]):
                    wrong.append(
                        f"consumer{n} resumed at {e['position']}; had {reached}, committed {committed}"
                    )
    return seen, "", wrong


def ending(r):
    ends = [
        (n, e["position"]) for n, each in enumerate(r.consumers) for life in each for e in only(life, "end")
    ]
    wrong = [
        f"consumer{n} ended at {at}, not {len(r.expected[n])}" for n, at in ends if at != len(r.expected[n])
    ]
    for n, _ in ends:
        if missing := set(range(len(r.expected[n]))).difference(
            *(range(e["first"], e["first"] + len(e["digests"])) for e in r.got(n))
        ):
            wrong.append(f"consumer{n} never got token {min(missing)}")
    return len(ends), "", wrong


def takeover(r):
    """An earlier life's acknowledgement, however late, must lie below where every later one began."""
    seen, wrong = 0, []
    for n, source in enumerate(r.sources):
        safe = sent = 0
        for opened, life in r.openings(source):
            seen += sent > 0
            if not safe <= opened["position"] <= sent:
                wrong.append(
                    f"source{n}.{opened['life']} began at {opened['position']}; acked {safe}, sent {sent}"
                )
            safe, sent = max(safe, acknowledged(life)), max([sent, *(e["end"] for e in only(life, "send"))])
    return seen, "", wrong


def flushes(r):
    """Counts the sources that began inside a frame."""
    events = [e for source in r.sources for life in source for e in life]
    found = only(events, "flushed")
    wrong = [
        f"flushed {e['position']}, acked {e['acknowledged']}"
        for e in found
        if e["acknowledged"] != e["position"]
    ]
    seen = sum(e["position"] % r.job.frame > 0 for e in only(events, "open"))
    figure = (
        f"{len(found)} flushes, {sum(bool(e['strays']) for e in only(events, 'open'))} openings with strays"
    )
    return seen, figure, wrong + takeover(r)[2] + bits(r)[2]


def surplus(r):
    """A slice that is still open may be taken while there is room, as docs/guarantees.md says."""
    found = only(r.trial, "late")
    wrong = [
        f"source{e['number']} was acknowledged to {e['acknowledged']}"
        for e in found
        if "error" not in e and e["number"] == 0
    ]
    return (
        len(found),
        "",
        wrong + [f"{e['name']} waits; status: {e['waiting']}" for e in only(r.trial, "unanswered")],
    )


def hung_store(r):
    """With etcd it may be that no controller leads by then, and none need answer."""
    found = [e for e in only(r.trial, "hung") if e["answers"] or not e["etcd"]]
    return (
        len(found),
        "",
        [f"status said {e['answers']}" for e in found if "control store" not in str(e["answers"])],
    )


def hung_disk(r):
    """Only while the sources send, since an idle disk cannot be seen to hang."""
    pausing = r.setup["clock"] + r.setup["paced"] / r.setup["rate"]
    found = [
        e
        for e, fault in itertools.pairwise(only(r.trial, "hung", "fault"))
        if fault.get("name") == "hang_disk" and e.get("answers") and e["t"] - 4 < pausing
    ]
    return (
        len(found),
        "",
        [f"status said {e['answers']}" for e in found if "the disk" not in str(e["answers"])],
    )


def survival(pattern):
    def check(r):
        seen = len(r.faults(pattern))
        return seen, "", (takeover(r)[2] + bits(r)[2] + ending(r)[2] + progress(r)[2]) if seen else []

    return check


def harm(r):
    """Counts the faults from outside that began inside a switch."""
    switches = only(r.orders, "switch")
    inside = [e for e in r.harm if any(s["began"] < e["began"] < s["t"] for s in switches)]
    seen, _, wrong = survival("")(r)
    return seen, f"{len(inside)} of {len(r.harm)} from outside fell in a switch" if r.harm else "", wrong


def progress(r):
    times = [e["seconds"] for e in only(r.trial, "recovered")]
    wrong = [e["error"] for e in only(r.trial, "stuck")] + [
        f"{e['names']} died" for e in only(r.trial, "died")
    ]
    return len(times) + len(wrong), f"slowest {max(times, default=0)} s", wrong


def repair(r):
    wrong = [
        f"{e['error']}: {e['status']['single_copies']} single copies; {e['status']['waiting_for'][:1]}"
        for e in only(r.trial, "unrepaired")
    ]
    seen, _, lost = survival("in_turn|until_repaired")(r)
    return seen + len(wrong), "", wrong + lost


def restart(r):
    return (
        len(r.faults("(kill|empty|stale).*(node|etcd|leader|everything)|power")),
        "",
        [e["error"] for e in only(r.trial, "up failed")],
    )


def silence(r):
    """Only a source that has been replaced, or has passed the stream's end, may be told off."""
    wrong = [e["error"] for each in r.consumers for life in each for e in only(life, "raised")]
    closings = [e["t"] for source in r.sources for life in source for e in only(life, "closing")]
    for source in r.sources:
        for number, life in enumerate(source):
            for e in only(life, "raised"):
                replaced = number + 1 < len(source) and "taken over" in e["error"]
                is_past = re.search("stream was closed|another source ended this input", e["error"])
                ended = is_past and any(t < e["t"] for t in closings)
                if not replaced and not ended:
                    wrong.append(e["error"])
    return len(only(r.trial, "fault")), "", wrong + [e["error"] for e in only(r.orders, "raised")]


def smoothness(r, during, switch=None):
    """The stall, slip and least rate of the worst-off consumer at these times. Behind a backlog, slip is None."""
    # A gap that runs on into the first fault counts up to the moment when that began.
    harmed = min((e["began"] for e in r.faults("") if e["began"] >= during[1]), default=math.inf)
    figures = []
    live = [each for each, reader in zip(r.consumers, r.job.readers) if reader[0] != "trailing"]
    for life in (life for each in live for life in each):
        got = only(life, "got")
        # A consumer's first wait is for its own connections, and is no gap between outputs.
        near = [e for e in got[1:] if during[0] < e["t"] and e["t"] - e["waited"] < during[1]]
        if not near:
            continue
        times, reached = (
            [e["t"] for e in got],
            [(e["first"] + len(e["digests"])) * r.job.spacing for e in got],
        )
        delays = [t - r.setup["clock"] - position / r.setup["rate"] for t, position in zip(times, reached)]
        first, last = bisect.bisect(times, during[0]), bisect.bisect(times, during[1])
        # Each plan's usual behaviour is taken from the 2 s on its side of the switch.
        sides = (
            [(switch["began"] - 2, switch["began"]), (switch["t"], switch["t"] + 2)] if switch else [during]
        )
        sides = [range(bisect.bisect(times, a), bisect.bisect(times, b)) for a, b in sides]
        sides = [side for side in sides if len(side) > 1 and times[side[-1]] > times[side[0]]]
        rate, slip = r.setup["rate"], None
        if is_behind := any(a <= during[0] <= b for a, b in r.phases("backlog")):
            rates = [(reached[s[-1]] - reached[s[0]]) / (times[s[-1]] - times[s[0]]) for s in sides]
            rate = min(rates, default=rate)
        elif sides and first < last:
            slip = max(delays[first:last]) - max(statistics.median(delays[k] for k in s) for s in sides)
        length = max(1, 4 * r.job.spacing / rate)
        shares = [
            (reached[bisect.bisect(times, times[k] + length) - 1] - reached[k]) / (rate * length)
            for k in range(max(first - 1, 0), last)
            if times[k] + length <= min(during[1], times[-1])
        ]
        # Behind a backlog a consumer paces itself. If it never had to wait, its rate says nothing of the cluster's.
        if is_behind and sum(e["waited"] for e in near) < 0.01:
            shares = []
        natural = 0 if is_behind else max(r.job.frame, r.job.spacing) / rate
        gap = max(e["waited"] - max(e["t"] - harmed, 0) for e in near)
        figures.append((gap - natural, slip, min(shares, default=None)))
    return worst(figures)


def worst(figures):
    known = [[each[n] for each in figures if each[n] is not None] for n in range(3)]
    return max(known[0], default=0), max(known[1], default=None), min(known[2], default=None)


def described(stall, slip, least_rate):
    slip, least_rate = (
        "-" if slip is None else f"{slip:.2f} s",
        "-" if least_rate is None else f"{least_rate:.0%}",
    )
    return f"stall {stall:.2f} s, slip {slip}, least rate {least_rate}"


def switches(name):
    """A switch returns once the new plan answers. The old one goes a moment later, and 2 s more are judged."""

    def check(r):
        phases, every = r.phases(name), only(r.orders, "switch")
        found, calm = [], []
        for e, later in itertools.zip_longest(every, every[1:]):
            for last in (b for a, b in phases if "result" in e and a < e["began"] and e["t"] < b):
                end = min(e["t"] + 2.5, last)
                found.append((smoothness(r, (e["began"], end), e), e))
                if 2 * end - e["began"] < min(last, later["began"] if later else last):
                    calm.append(smoothness(r, (end, 2 * end - e["began"])))
        hiccups = [e["seconds"] for e in only(r.trial, "hiccup") if any(a < e["t"] < b for a, b in phases)]
        figure = (
            f"at worst {described(*worst([figures for figures, _ in found]))}; "
            f"without a switch {described(*worst(calm)) if calm else 'no stretch was long enough'}; "
            f"own hiccup {max(hiccups, default=0):.2f} s"
        )
        wrong = [
            f"{described(stall, slip, rate)} at epoch {e['result']} ({e['layout']})"
            for (stall, slip, rate), e in found
            if stall > 0.5 or (slip or 0) > 0.5 or (rate is not None and rate < 0.5)
        ]
        return len(found), figure, wrong

    return check


def epochs(r):
    found = [e["result"] for e in only(r.orders, "switch") if "result" in e]
    return len(found), "", [f"epoch {b} after {a}" for a, b in itertools.pairwise(found) if b <= a]


def full_store(r):
    found = only(r.trial, "full")
    # A block is admitted if it begins below the limit.
    over = [e for e in found if e["ingested"] >= e["limit"] + r.job.frame]
    wrong = [f"{e['ingested']} taken, beyond {e['limit']}" for e in over]
    return len(found), "", wrong + ["status was waiting for nothing" for e in found if not e["waiting"]]


def updates(r):
    listed = {(v["table"], v["from"]) for v in r.listed}
    acting = [e for e in r.updates if e["result"] < r.end]
    wrong = [f"asked {e['at']}, got {e['result']}" for e in r.updates if e["at"] not in (None, e["result"])]
    if only(r.trial, "tables"):
        wrong += [
            f"{e['table']} at {e['result']} is lost"
            for e in r.updates
            if (e["table"], e["result"]) not in listed
        ]
    return len(acting), "", wrong + (bits(r)[2] if acting else [])


def refusals(r):
    found = [e for e in only(r.orders, "set") if e["late"] or r.job.name == "fixed"]
    return len(found), "", [f"{e['table']} was accepted at {e['result']}" for e in found if "result" in e]


def is_committing(consumer, since):
    """A commit needs a controller, so one that began within 1.5 s of their death keeps its consumer from reading."""
    pairs = (pair for life in consumer for pair in itertools.pairwise(life))
    return any(b["what"] == "committed" and a["t"] < since + 1.5 < b["t"] for a, b in pairs)


def leaderless(r):
    """Of a stream that had caught up, and whose horizon had had its 5 s of lead."""
    seen, wrong = 0, []
    for before, e in itertools.pairwise(only(r.trial, "flowing", "leaderless", "fault")):
        pausing = r.setup["clock"] + r.setup["paced"] / r.setup["rate"]
        if (before["what"], e["what"]) == ("flowing", "leaderless") and e["t"] + 3 < pausing:
            seen += 1
            acks = [a for life in r.sources[0] for a in only(life, "acknowledged")]
            taken = [b for a, b in itertools.pairwise(acks) if b["position"] > a["position"]]
            flows = [("acknowledgement", taken)]
            for n, (subscription, _, _) in enumerate(r.job.readers):
                is_rare = r.job.spacing / r.setup["rate"] > 1
                if subscription != "trailing" and not is_rare and not is_committing(r.consumers[n], e["t"]):
                    flows.append((f"output for consumer{n}", r.got(n)))
            for what, events in flows:
                if not any(e["t"] + 1.5 < each["t"] < e["t"] + 3 for each in events):
                    wrong.append(f"no {what} from 1.5 to 3 s after the controllers died")
    return seen, "", wrong


def allowances(r):
    samples = [e for e in only(r.trial, "usage") if e["name"].startswith("node")]
    memory, disk = (max((e[key] for e in samples), default=0) / MIB for key in ("memory", "disk"))
    wrong = [f"{memory:.0f} MiB resident"] * (memory > MEMORY_MIB) + [f"{disk:.0f} MiB stored"] * (
        disk > DISK_MIB + 1
    )
    return len(samples), f"most {memory:.0f} MiB", wrong


def flat(key, slack, unit):
    """The median of the last quarter of a long life may exceed that of its second by a fifth, plus `slack`."""

    def check(r):
        series, figures, wrong = {}, [], []
        samples = only(r.trial, "usage") if r.setup["soak"] else []
        for e in samples:
            series.setdefault((e["name"], key == "disk" or e["pid"]), []).append(e[key] / unit)
        longest = max(map(len, series.values()), default=0)
        for (name, _), values in sorted(series.items()):
            if len(values) >= max(longest / 2, 8) and any(values):
                quarter = len(values) // 4
                early, late = (
                    statistics.median(values[quarter : 2 * quarter]),
                    statistics.median(values[-quarter:]),
                )
                figures.append(f"{name} {early:.0f}>{late:.0f}")
                # A controller that becomes leader gains a link with each node and client.
                leading = 12 * (key == "files" and name.startswith("controller"))
                if late > 1.2 * early + slack + leading:
                    wrong.append(f"{name} grew from {early:.0f} to {late:.0f}")
        return len(figures), ", ".join(figures), wrong

    return check


def guests(r):
    """Each guest against the model of the guest alone, on the host's beams from its start to its end."""
    wrong, tokens = [], 0
    for added in only(r.guests, "added"):
        name, own = added["name"], [e for e in r.guests if e.get("name") == added["name"]]
        end = min([r.end, *(e["end"] for e in only(own, "removed"))])
        count = max((end // jobs.CHANNELS - jobs.TAPS + 1) // r.job.integrate - added["first"], 0)
        beams = r.answer["beams"][added["first"] :]
        got = [pair for e in only(own, "got") for pair in enumerate(e["digests"], e["first"])]
        expected = model.peaks(beams[: len(got)], r.job.integrate) if got and len(beams) else []
        tokens += len(got)
        if added["first"] != -(-added["start"] // r.job.spacing):
            wrong.append(f"{name} starts at {added['start']}, and reads from token {added['first']}")
        if got != list(enumerate(map(digest, expected))):
            wrong.append(f"{name} got wrong tokens, or not in order")
        wrong += [
            f"{name} ended at {e['position']}, not {count}"
            for e in only(own, "end")
            if e["position"] != count
        ]
        later = [e["names"] for e in only(r.guests, "present") if e["t"] > added["t"]]
        wrong += [f"{name} was added, and later not listed"] * any(name not in names for names in later)
    listed = {name for e in only(r.guests, "present") for name in e["names"]}
    refused = [e["name"] for e in only(r.guests, "not added") if e["is_sure"]]
    wrong += [f"{name} was refused, and joined all the same" for name in refused if name in listed]
    wrong += [f"a guest raised {e['error']}" for e in only(r.guests, "raised")]
    seen = len(only(r.guests, "end"))
    return (
        seen,
        f"{tokens} tokens, {len(refused)} refusals",
        wrong + (bits(r)[2] + order(r)[2] if seen else []),
    )


CHECKS = {
    1: survival("empty_node"),
    2: survival("cut_power"),
    3: bits,
    4: order,
    5: switches("calm"),
    6: switches("backlog"),
    7: harm,
    8: full_store,
    9: survival("stale_node"),
    10: takeover,
    11: ending,
    12: resumption,
    13: silence,
    14: restart,
    15: repair,
    16: survival("leader|etcd"),
    17: survival("isolate|deafen"),
    18: leaderless,
    19: updates,
    20: refusals,
    21: epochs,
    22: progress,
    23: allowances,
    24: flat("memory", 16, MIB),
    25: flat("files", 8, 1),
    26: flat("disk", 64, MIB),
    32: survival("drain"),
    33: survival("rot_node"),
    49: flushes,
    50: surplus,
    51: hung_store,
    52: hung_disk,
    58: guests,
}


def report(records):
    """Prints the table, and tells whether every promise that was tested was kept."""
    promises = re.findall(r"^\| (\d+) \| (.*?) \|", (jobs.HERE / "judged.md").read_text(), re.MULTILINE)
    kept = True
    for number, words in promises:
        check = CHECKS.get(int(number))
        results = [(r.job.name, *check(r)) for r in records] if check else []
        seen = sum(result[1] for result in results)
        wrong = [f"{name}: {each}" for name, _, _, complaints in results for each in complaints]
        kept &= not wrong
        verdict = "BROKEN" if wrong else "kept" if seen else "not tested here"
        print(f"{number:>3} {verdict:<15} {seen or '':>7}  {words[:100]}")
        for line in [f"{name}: {figure}" for name, count, figure, _ in results if count and figure] + wrong[
            :8
        ]:
            print(f"{'':30}{'! ' * (line in wrong)}{line.strip()[:400]}")
    return kept
