"""The live tuner against frozen plans, under conditions that change every minute."""

import statistics
import subprocess
from pathlib import Path

from runs import NODES, ROOT, each, scenario_file, speed, together

PHASE_SECONDS = 60
FROZEN_SECONDS = 12
# The rate that the model is told for a link with no cap, in bytes a second.
FREE_LINK = 1.25e9
GAIN = 1.3


class Phases:
    """One scenario, scaled to the lab."""

    def __init__(self, lab, name):
        self.lab, self.name, self.scenario = lab, name, f"tuner/{name}.toml"
        own = scenario_file(self.scenario)
        settings = scenario_file(f"tuner/{own['extends']}") | own
        self.program = ROOT / "scenarios/tuner" / settings["program"]
        # The kernel grants no less than a twentieth of a core, so the slowest nodes need half a core to be slowed from.
        self.share = max(0.5, 1 / lab.scale)
        self.caps = [it | {"rate": self.share * 1e6 * float(it["rate"].removesuffix("MB/s"))} for it in settings["fault"]]
        self.slowdowns = settings["slowdown"]
        start, hold = settings["load"]["warm_up"], settings["load"]["hold"]
        self.spans = [(at, at + PHASE_SECONDS) for at in range(start, start + hold, PHASE_SECONDS)]

    def run(self, label, caps, flags=(), **changes):
        memory, disk = (f"{megabytes * self.share:.0f}MB" for megabytes in (1500, 4000))
        # Nodes with a part of a core each are not pinned, or two busy ones could share a core while another idles.
        cluster = {"core_share": self.share, "memory": memory, "disk": disk, "pinned": self.share == 1}
        fault = [it | {"rate": speed(it["rate"])} for it in caps]
        return self.lab.run(f"{self.name}-{label}", self.scenario, None, flags, cluster=cluster, fault=fault, **changes)

    def conditions(self, phase):
        """The caps and the slowdowns of one phase, as if they lasted for ever."""
        now = statistics.mean(self.spans[phase])
        caps = [it for it in self.caps if it["at"] <= now < it["at"] + it["lasting"]]
        slowdowns = [it for it in self.slowdowns if it["from"] <= now < it.get("until", now + 1)]
        caps = [{"kind": "link", "on": it["on"], "rate": it["rate"], "at": 0} for it in caps]
        return caps, [{key: it[key] for key in ("on", "shape", "speed")} for it in slowdowns]

    def short_list(self):
        """The frozen plans that the model puts first of some thousands, each with the phases to measure it in."""

        def nodes(caps, slowdowns):
            for name in (f"node{number}" for number in range(NODES)):
                factor = min((it["speed"] for it in slowdowns if name in it["on"]), default=1)
                link = min((it["rate"] for it in caps if it["on"] == "every node" or name in it["on"]), default=FREE_LINK)
                yield f"{self.share * factor}:{link}"

        phases = [",".join(nodes(*self.conditions(phase))) for phase in range(len(self.spans))]
        words = [self.lab.retune.parent / "examples/frozen_plans", self.program, self.lab.folder / f"plans-{self.name}"]
        listing = subprocess.run([*words, *phases], check=True, stdout=subprocess.PIPE, text=True).stdout
        return {file: list(map(int, phases.split(","))) for file, phases in map(str.split, listing.splitlines())}

    def through_all(self, plan):
        """One plan's rate in each phase. The phases are short, and only the steady end of each counts."""
        start = self.spans[0][0]
        shrink = lambda at: 2 + (at - start) * FROZEN_SECONDS / PHASE_SECONDS
        caps = [it | {"at": shrink(it["at"]), "lasting": it["lasting"] * FROZEN_SECONDS / PHASE_SECONDS} for it in self.caps]
        slowdowns = [it | {key: shrink(it[key]) for key in ("from", "until") if key in it} for it in self.slowdowns]
        load = {"warm_up": 2, "hold": FROZEN_SECONDS * len(self.spans)}
        run = self.run(f"plan{Path(plan).stem}", caps, ["--no-tuner", f"--plan={plan}"], slowdown=slowdowns, load=load)
        return {phase: run.mean_rate(shrink(begin) + 4, shrink(end)) for phase, (begin, end) in enumerate(self.spans)}

    def frozen(self):
        """Each listed plan's measured rate in each of its phases.

        Plans that suit a phase can take turns in one run. One that does not would leave its backlog to the next.
        """
        listed = self.short_list()
        rivals = [plan for plan in listed if len(listed[plan]) == len(self.spans)]
        rates = dict(zip(rivals, together(self.through_all, rivals)))

        def measure(phase):
            caps, slowdowns = self.conditions(phase)
            run = lambda label, **changes: self.run(label, caps, ["--no-tuner"], slowdown=slowdowns, **changes)
            plans = [plan for plan in listed if phase in listed[plan] and plan not in rivals]
            return self.lab.survey(run, f"frozen{phase}", plans)

        for phase, found in enumerate(together(measure, range(len(self.spans)))):
            for plan, (rate, *_) in found.items():
                rates.setdefault(plan, {})[phase] = rate
        return rates

    def best_frozen(self, over):
        """The highest rate of any one plan, where `over` makes one figure of its rates in all phases."""
        return max(over(it.values()) for it in self.frozen().values() if len(it) == len(self.spans))


def flat_out(lab, name):
    case = Phases(lab, name)
    jobs = [lambda seed=seed: case.run(f"live{seed}", case.caps) for seed in range(lab.seeds)]
    plans, *live = together(lambda job: job(), [case.frozen, *jobs])
    rates = [[run.mean_rate(*span) for span in case.spans] for run in live]
    lines = []
    for words, over in ("in the worst phase", min), ("in the mean", statistics.mean):
        to_beat = case.best_frozen(over)
        gains = [over(it) / to_beat for it in rates]
        figures = f"{each(gains, '{:.2f}')} times {speed(to_beat)}"
        lines.append((min(gains) >= GAIN, f"{GAIN} times the best frozen plan, {words}", figures))
    # The plan that the tuner ends a phase on may be better than any on the list.
    settled = [[run.mean_rate(end - 20, end) for run in live] for _, end in case.spans]
    best = [max(own + [it.get(phase, 0) for it in plans.values()]) for phase, own in enumerate(settled)]
    parts = [[100 * rate / most for rate, most in zip(it, best)] for it in rates]
    figures = ", ".join(each(it, "{:.0f}") for it in parts) + f"% of {each(map(speed, best), '{}')}"
    lines.append((min(map(min, parts)) >= 85, "85% of the best plan for each phase", figures))
    switches = [[run.switches(*span) for span in case.spans] for run in live]
    return [*lines, (max(map(max, switches)) <= 2, "2 switches a phase", ", ".join(each(it, "{}") for it in switches))]


def steady(lab, name):
    """Input comes by the clock, at a rate that no frozen plan could carry through all phases."""
    case = Phases(lab, name)
    load = {"rate": speed(GAIN * case.best_frozen(min))}
    reports = together(lambda seed: case.run(f"steady{seed}", case.caps, load=load).report, range(lab.seeds))
    p99, refused = [it["delay"]["p99"] for it in reports], [it["refused_bytes"] / 1e6 for it in reports]
    figures = f"at {load['rate']}, p99 {each(p99, '{:.2f}')} s, {each(refused, '{:.0f}')} MB refused"
    return [(max(p99) <= 2 and not any(refused), f"{GAIN} times the best frozen plan held within 2 s", figures)]
