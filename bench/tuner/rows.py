"""One function for each row of the table in docs/tuner.md. Each returns lines of a verdict, a target and a figure."""

import re
import statistics
import subprocess

import phases
from runs import NODES, ROOT, each, in_turn, scenario_file, speed, together

ONE_SLOW = (NODES - 0.7) / NODES
LOAD = 0.8
PLANS = 56
PROGRAMS = sorted(path.stem for path in (ROOT / "programs").glob("*.toml"))
LAYOUTS = ("dealt", "held-turn", "corner-turn", "fetched", "unfused")


def seeded(lab, name, *words, **changes):
    return together(lambda seed: lab.run(f"{name}-{seed}", *words, **changes), range(lab.seeds))


def undisturbed(lab, program="kestrel", **define):
    """Flat out. That is a little more than can be sustained, so every load that is taken from it is on the high side."""
    name = "-".join(["undisturbed", program, *map(str, define.values())])
    load = {"rate": "flat-out", "warm_up": 5, "hold": 15}
    return lab.run(name, "calm.toml", program, load=load, define=define).report["delivered_rate"]


def plan(lab, program, defines, *words):
    """What `retune plan` prints, or nothing if it finds no plan."""
    defines = [f"-D{name}={value}" for name, value in defines.items()]
    return subprocess.run([lab.retune, "plan", program, *defines, *words], capture_output=True, text=True).stdout


def delays(runs):
    """Whether p99 delay was under 2 s with nothing refused, and the figures."""
    p99 = [run.report["delay"]["p99"] for run in runs]
    refused = sum(run.report["refused_bytes"] > 0 for run in runs)
    return max(p99) < 2 and not refused, f"p99 {each(p99, '{:.2f}')} s" + f", {refused} refused" * bool(refused)


def first(series, start, condition):
    """Seconds from `start` until the condition first holds."""
    return next((at - start for at, value in series if at >= start and condition(value)), None)


def within(times, limit):
    return all(time is not None and time <= limit for time in times)


def links(lab):
    """Every link is capped. The prediction is read at a light load, and compared with a run flat out."""
    fault = [{"kind": "link", "on": "every node", "rate": speed(undisturbed(lab) / NODES), "at": 0}]
    probe = {"rate": "flat-out", "warm_up": 5, "hold": 15}
    limit = lab.run("all-links", "tuner/slow-link.toml", fault=fault, load=probe).report["delivered_rate"]
    load = {"rate": speed(limit / 2), "warm_up": 10, "hold": 10}
    runs = seeded(lab, "links", "tuner/slow-link.toml", fault=fault, load=load)
    said = [statistics.median(it["run"]["capacity"] for at, it in run.statuses if 10 <= at < 20) for run in runs]
    errors = [100 * (rate / limit - 1) for rate in said]
    return [(max(map(abs, errors)) <= 20, "predicted within 20%", f"{each(errors, '{:+.0f}')}% of {speed(limit)}")]


def guilty(lab):
    usual = undisturbed(lab) / NODES
    fault = [
        {"kind": "link", "on": "every node", "rate": speed(usual), "at": 0},
        {"kind": "link", "on": "node2", "rate": speed(usual / 5), "at": 15},
        {"kind": "link", "on": "node7", "loss": 0.007, "delay": 0.015, "at": 15},
    ]
    load = {"rate": speed(0.2 * usual * NODES), "hold": 35}
    runs = seeded(lab, "guilty", "tuner/slow-link.toml", fault=fault, load=load)
    named = [sorted({it["name"] for _, status in run.statuses for it in status["nodes"] if it["blame"]}) for run in runs]
    is_met = all("node2" in it and set(it) <= {"node2", "node7"} for it in named)
    switches = [run.switches() for run in runs]
    figures = f"{each(map('+'.join, named), '{}')}, switches {each(switches, '{}')}"
    return [(is_met and not any(switches), "the capped node2 named, and nobody else but the lossy node7", figures)]


def stopped(lab, period):
    """At a light load one node is stopped for 95% of each period, until the end."""
    starts = [5 + period * count for count in range(round(30 / period))]
    fault = [{"kind": "pause", "on": "node3", "at": at, "lasting": 0.95 * period} for at in starts]
    load = {"rate": speed(0.1 * undisturbed(lab)), "warm_up": 5, "hold": 25}
    runs = seeded(lab, f"stopped-{period}", "calm.toml", fault=fault, load=load)
    parts = [100 * statistics.mean(bool(it["blame"]) for at, it in run.node("node3") if 20 <= at < 30) for run in runs]
    told = [any("node3 is stopped" in it or "of node3 runs" in it for it in run.why()) for run in runs]
    figures = f"in {each(parts, '{:.0f}')}% of statuses, and by why in {sum(told)} of {len(runs)} runs"
    return [(min(parts) == 100 and all(told), f"a node that runs for 5% of every {period} s is always named", figures)]


def layouts(lab):
    def predicted(*words):
        found = re.search(r"predicted rate +([\d.]+) ([kMG]?)B", plan(lab, *words))
        return float(found[1]) * 1000 ** " kMG".index(found[2] or " ") if found else 0

    cases = [(ROOT / f"programs/{name}.toml", {}, f"--nodes={nodes}") for name in PROGRAMS for nodes in (3, 8, 12)]
    # Rates are printed to three figures.
    is_beaten = lambda case: any(predicted(*case, f"--layout={it}") > 1.01 * predicted(*case) for it in LAYOUTS)
    beaten = sum(map(is_beaten, cases))
    return [(not beaten, "no chosen plan rated below a named layout", f"{beaten} of {len(cases)}")]


def drift(lab):
    def sustained(program, *flags):
        return lab.run("-".join(["drift", program, *flags]), "main.toml", program, flags).report["rate"] or 0

    jobs = [(program, *flags) for program in ("kestrel", "search") for flags in ([], ["--undisturbed"])]
    rates = together(lambda job: sustained(*job), jobs)
    standard, search = rates[0] / rates[1], rates[2] / rates[3]
    figures = f"{search:.2f} against {standard:.2f}, from {each(map(speed, rates), '{}')}"
    return [(search >= 0.9 * standard, "the search chain's ratio within a tenth of the standard chain's", figures)]


def noise(lab):
    def switches(case):
        program, define = case
        load = {"rate": speed(0.6 * undisturbed(lab, program, **define)), "hold": lab.noise_seconds}
        name = "-".join(["noise", program, *map(str, define.values())])
        run = lab.run(name, "tuner/noise.toml", program, load=load, define=define)
        return name.removeprefix("noise-"), run.switches(run.report["warm_up"])

    cases = [(program, {}) for program in PROGRAMS] + [("kestrel", {"integrate": it}) for it in (1024, 16384)]
    restless = [f"{count} in {name}" for name, count in together(switches, cases) if count]
    figures = f"{', '.join(restless) or 'none'} in {len(cases)} runs of {lab.noise_seconds} s"
    return [(not restless, "no switch after warm-up", figures)]


def flapping(lab):
    runs = seeded(lab, "flapping", "tuner/flapping.toml", load={"rate": speed(LOAD * ONE_SLOW * undisturbed(lab))})
    switches = [run.switches(run.report["warm_up"]) for run in runs]
    is_prompt, text = delays(runs)
    return [(max(switches) <= 3 and is_prompt, "3 switches", f"{each(switches, '{}')}, {text}")]


def slow_node(lab):
    runs = seeded(lab, "slow-node", "tuner/slow-node.toml", load={"rate": speed(LOAD * ONE_SLOW * undisturbed(lab))})
    acted, back, switches = [], [], []
    for run in runs:
        (fell, slowed), (rose, _) = run.events("slowed")
        node = run.node(slowed["who"])
        acted.append(first(node, fell, lambda it: it["share"] < 0.5 / NODES and it["blame"] == "processor"))
        back.append(first(node, rose, lambda it: it["share"] > 0.8 / NODES))
        switches.append(run.switches(fell, rose))
    is_prompt, text = delays(runs)
    is_met = within(acted, 10) and within(back, 30) and max(switches) <= 2 and is_prompt
    figures = f"{each(acted)} s, switches {each(switches, '{}')}, back {each(back)} s, {text}"
    return [(is_met, "named and relieved in 10 s and 2 switches, back in 30 s", figures)]


def slow(lab, resource):
    # Half of what the processors could take in, so that this resource is the limit.
    usual = undisturbed(lab) / NODES
    faults = scenario_file(f"tuner/slow-{resource}.toml")["fault"]
    faults = [fault | {"rate": speed(rate)} for fault, rate in zip(faults, (usual, usual / 5))]
    probe = {"rate": "flat-out", "warm_up": 5, "hold": 15}
    limit = lab.run(f"all-{resource}s", f"tuner/slow-{resource}.toml", fault=faults[:1], load=probe)
    load = {"rate": speed(LOAD * limit.report["delivered_rate"] * (NODES - 0.8) / NODES)}
    runs = seeded(lab, f"slow-{resource}", f"tuner/slow-{resource}.toml", fault=faults, load=load)
    recovery, blamed = [], []
    for run in runs:
        fault = run.report["faults"][-1]
        recovery.append(fault["recovery"])
        blamed.append(first(run.node(fault["on"][0]), fault["began"], lambda it: it["blame"] == resource))
    text = f"under 2 s after {each(recovery)} s, blamed after {each(blamed)} s, {delays(runs)[1]}"
    return [(within(recovery, 20) and within(blamed, 20), "named, and delay under 2 s, within 20 s", text)]


def added(lab):
    runs = seeded(lab, "added", "tuner/added-nodes.toml", load={"rate": speed(LOAD * undisturbed(lab) * 8 / NODES)})
    times = []
    for run in runs:
        fault = run.report["faults"][0]
        is_used = lambda it: it["share"] > 0.5 / NODES and any(piece["tasks"] for piece in it["usage"]["pieces"])
        waits = [first(run.node(name), fault["began"], is_used) for name in fault["on"]]
        times.append(None if None in waits else max(waits))
    is_prompt, text = delays(runs)
    return [(within(times, 15) and is_prompt, "all four in use within 15 s", f"{each(times)} s, {text}")]


def structure(lab, name):
    scenario = f"tuner/{name}.toml"
    fault = scenario_file(scenario)["fault"][0]
    fault["rate"] = speed(1e6 * float(fault["rate"].removesuffix("MB/s")) / lab.scale)
    runs, control = together(
        lambda job: job(),
        [
            lambda: seeded(lab, name, scenario, fault=[fault]),
            lambda: lab.run(f"{name}-frozen", scenario, flags=["--no-tuner"], fault=[fault]),
        ],
    )
    gains = [run.rate(45, 69) / control.rate(45, 69) for run in runs]
    switches = [run.switches() for run in runs]
    text = f"{each(gains, '{:.2f}')} times the frozen plan, switches {each(switches, '{}')}"
    return [(min(gains) > 1.05 and min(switches) > 0, "a new structure that gains", text)]


def undisturbed_run(lab, program):
    """A way to make runs of a program with no tuner and nothing to disturb it."""
    return lambda name, **changes: lab.run(name, "calm.toml", program, ["--no-tuner"], **changes)


def survey(lab, program):
    folder = lab.folder / f"plans-{program}"
    with lab.locks[folder]:
        if not folder.exists():
            words = [lab.retune.parent / "examples/many_plans", ROOT / f"programs/{program}.toml"]
            defines = [f"{name}={value}" for name, value in lab.defines(program).items()]
            subprocess.run([*words, str(NODES), str(PLANS), folder, *defines], check=True)
    return lab.survey(undisturbed_run(lab, program), f"survey-{program}", sorted(folder.iterdir()))


def bad_plan(lab, program):
    runs, plans = together(
        lambda job: job(),
        [lambda: seeded(lab, f"bad-{program}", "tuner/bad-plan.toml", program), lambda: survey(lab, program)],
    )
    # The best of many short runs is partly luck, so the leaders run again for longer.
    leaders = sorted(plans, key=plans.get)[-3:]
    finals = in_turn(undisturbed_run(lab, program), f"final-{program}", leaders, 14)
    winner, (best, *_) = max(finals.items(), key=lambda it: it[1])
    parts = [100 * run.rate(60, 79) / best for run in runs]
    switches = [run.switches() for run in runs]
    last = [max((at for at, _ in run.events("epoch")), default=None) for run in runs]
    text = f"{each(parts, '{:.0f}')}% of {winner.stem} ({best / 1e6:.0f} MB/s, of {len(plans)}), switches "
    text += f"{each(switches, '{}')}, last at {each(last, '{:.0f}')} s"
    is_met = min(parts) >= 90 and max(switches) <= 4 and within(last, 60) and len(plans) >= 50
    lines = [(is_met, "90% of the best of 50 plans, in 60 s and 4 switches", text)]
    for column, name in (1, "forecast"), (2, "once running"):
        errors = [100 * (it[column] / it[0] - 1) for it in plans.values() if it[0] > 0 and it[column]]
        near = sum(abs(error) <= 15 for error in errors)
        text = f"{near} of {len(errors)}, median {statistics.median(errors):+.0f}%"
        text += f", {min(errors):+.0f}% to {max(errors):+.0f}%"
        lines.append((near == len(errors), f"the model within 15%, {name}", text))
    return lines


ROWS = {
    "phases": lambda lab: phases.flat_out(lab, "phases"),
    "phases-monitor": lambda lab: phases.flat_out(lab, "phases-monitor"),
    "steady": lambda lab: phases.steady(lab, "phases"),
    "steady-monitor": lambda lab: phases.steady(lab, "phases-monitor"),
    "links": links,
    "guilty": guilty,
    "stopped": lambda lab: [line for lines in together(lambda it: stopped(lab, it), (0.2, 1, 5)) for line in lines],
    "layouts": layouts,
    "noise": noise,
    "drift": drift,
    "slow-node": slow_node,
    "slow-link": lambda lab: slow(lab, "link"),
    "slow-disk": lambda lab: slow(lab, "disk"),
    "flapping": flapping,
    "bad-plan": lambda lab: bad_plan(lab, "kestrel"),
    "bad-plan-search": lambda lab: bad_plan(lab, "search"),
    "bad-plan-receiver": lambda lab: bad_plan(lab, "receiver"),
    "scarce-disks": lambda lab: structure(lab, "scarce-disks"),
    "starved-disks": lambda lab: structure(lab, "starved-disks"),
    "added": added,
}
