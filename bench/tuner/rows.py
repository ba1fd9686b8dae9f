"""One function for each row of the table in docs/tuner.md. Each returns its lines: a verdict and a figure."""

import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor

from runs import NODES, ROOT, scenario_file

# In main.toml four nodes are at 0.3 speed together once a minute.
LEAST_CAPACITY = (NODES - 4 * 0.7) / NODES
ONE_SLOW = (NODES - 0.7) / NODES
LOAD = 0.8
PLANS = 56


def together(function, items):
    items = list(items)
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(function, items))


def seeded(lab, name, *words, **changes):
    return together(lambda seed: lab.run(f"{name}-{seed}", *words, **changes), range(lab.seeds))


def each(values, form="{:.1f}"):
    return "/".join("never" if value is None else form.format(value) for value in values)


def speed(rate):
    return f"{rate / 1e6:.1f}MB/s"


def sustained(lab, name, program, *flags):
    return lab.run(name, "main.toml", program, flags).report["rate"] or 0


def undisturbed(lab, program="kestrel"):
    """Flat out. That is a little more than can be sustained, so every load that is taken from it is on the high side."""
    load = {"rate": "flat-out", "warm_up": 5, "hold": 15}
    return lab.run(f"undisturbed-{program}", "calm.toml", program, load=load).report["delivered_rate"]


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


def drift(lab, program):
    variants = [(f"tuned-{seed}", []) for seed in range(lab.seeds)]
    variants += [("frozen", ["--no-tuner"]), ("unhedged", ["--no-tuner", "--no-hedging"])]
    jobs = [lambda: undisturbed(lab, program)]
    jobs += [lambda n=name, f=flags: sustained(lab, f"drift-{program}-{n}", program, *f) for name, flags in variants]
    calm, *rates = together(lambda job: job(), jobs)
    *tuned, frozen, unhedged = [100 * rate / (calm * LEAST_CAPACITY) for rate in rates]
    figures = f"{each(tuned, '{:.0f}')}% of {calm / 1e6:.0f} MB/s x {LEAST_CAPACITY:.3f}"
    return [(min(tuned) >= 90, f"{figures}; frozen {frozen:.0f}%, without hedging {unhedged:.0f}%")]


def steady(lab, name, capacity, most):
    runs = seeded(lab, name, f"tuner/{name}.toml", load={"rate": speed(LOAD * capacity * undisturbed(lab))})
    switches = [run.switches(run.report["warm_up"]) for run in runs]
    is_prompt, text = delays(runs)
    return [(max(switches) <= most and is_prompt, f"switches {each(switches, '{}')}, {text}")]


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
    return [(is_met, f"acted {each(acted)} s, switches {each(switches, '{}')}, back {each(back)} s, {text}")]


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
    return [(within(recovery, 20) and within(blamed, 20), text)]


def added(lab):
    runs = seeded(lab, "added", "tuner/added-nodes.toml", load={"rate": speed(LOAD * undisturbed(lab) * 8 / NODES)})
    times = []
    for run in runs:
        fault = run.report["faults"][0]
        is_used = lambda it: it["share"] > 0.5 / NODES and any(piece["tasks"] for piece in it["usage"]["pieces"])
        waits = [first(run.node(name), fault["began"], is_used) for name in fault["on"]]
        times.append(None if None in waits else max(waits))
    is_prompt, text = delays(runs)
    return [(within(times, 15) and is_prompt, f"all four in use after {each(times)} s, {text}")]


def structure(lab, name):
    scenario = f"tuner/{name}.toml"
    fault = scenario_file(scenario)["fault"][0]
    fault["rate"] = speed(1e6 * float(fault["rate"].removesuffix("MB/s")) / lab.scale)
    # The tuner leaves an operator's plan alone for a while, but goes on changing the shares.
    held = {"count": 4, "first": 5, "every": 20, "plans": ["dealt"]}
    runs, control = together(
        lambda job: job(),
        [
            lambda: seeded(lab, name, scenario, fault=[fault]),
            lambda: lab.run(f"{name}-shares", scenario, fault=[fault], switches=held),
        ],
    )
    gains = [run.rate(45, 69) / control.rate(45, 69) for run in runs]
    switches = [run.switches() for run in runs]
    text = f"{each(gains, '{:.2f}')} times the rate of shares alone, switches {each(switches, '{}')}"
    return [(min(gains) > 1.05 and min(switches) > 0, text)]


def in_turn(lab, name, program, plans, seconds):
    """Runs each plan flat out for so long. Gives its rate, its forecast, and the model's last word on it."""
    switches = {"count": len(plans), "first": 6, "every": seconds, "plans": [str(plan) for plan in plans]}
    load = {"rate": "flat-out", "warm_up": 0, "hold": 8 + seconds * len(plans)}
    run = lab.run(name, "calm.toml", program, ["--no-tuner"], switches=switches, load=load)
    steps, commits = run.events("switch"), run.events("epoch")
    found = {}
    for began, step in (entry for entry in steps if entry[1]["step"] == "retire"):
        # A plan runs on until the next is committed, and building its kernels takes little from it.
        ended = next((at for at, _ in commits if at > began), min(began + seconds, load["hold"] - 1))
        told = [status["run"] for at, status in run.statuses if began <= at < ended - 0.3]
        if ended - began >= 3 and told:
            measured = run.rate(began + 0.5, ended)
            found[plans[step["number"] - 1]] = (measured, told[-1]["forecast"], told[-1]["capacity"])
    return found


def survey(lab, program):
    folder = lab.folder / f"plans-{program}"
    with lab.locks[folder]:
        if not folder.exists():
            words = [lab.retune.parent / "examples/many_plans", ROOT / f"programs/{program}.toml"]
            defines = [f"{name}={value}" for name, value in lab.defines(program).items()]
            subprocess.run([*words, str(NODES), str(PLANS), folder, *defines], check=True)
    plans = sorted(folder.iterdir())
    found = in_turn(lab, f"survey-{program}", program, plans, lab.plan_seconds)
    # A slow switch takes the time of the plans after it.
    skipped = [plan for plan in plans if plan not in found]
    return found | (in_turn(lab, f"rest-{program}", program, skipped, lab.plan_seconds + 3) if skipped else {})


def bad_plan(lab, program):
    runs, plans = together(
        lambda job: job(),
        [lambda: seeded(lab, f"bad-{program}", "tuner/bad-plan.toml", program), lambda: survey(lab, program)],
    )
    # The best of many short runs is partly luck, so the leaders run again for longer.
    leaders = sorted(plans, key=plans.get)[-3:]
    winner, (best, *_) = max(in_turn(lab, f"final-{program}", program, leaders, 14).items(), key=lambda it: it[1])
    parts = [100 * run.rate(60, 79) / best for run in runs]
    switches = [run.switches() for run in runs]
    last = [max((at for at, _ in run.events("epoch")), default=None) for run in runs]
    text = f"{each(parts, '{:.0f}')}% of {winner.stem} ({best / 1e6:.0f} MB/s, of {len(plans)}), switches "
    text += f"{each(switches, '{}')}, last at {each(last, '{:.0f}')} s"
    lines = [(min(parts) >= 90 and max(switches) <= 4 and within(last, 60) and len(plans) >= 50, text)]
    for column, name in (1, "forecast"), (2, "once running"):
        errors = [100 * (it[column] / it[0] - 1) for it in plans.values() if it[0] > 0 and it[column]]
        near = sum(abs(error) <= 15 for error in errors)
        text = f"model, {name}: {near} of {len(errors)} within 15%, median {statistics.median(errors):+.0f}%"
        lines.append((near == len(errors), f"{text}, {min(errors):+.0f}% to {max(errors):+.0f}%"))
    return lines


ROWS = {
    "drift": lambda lab: drift(lab, "kestrel"),
    "drift-search": lambda lab: drift(lab, "search"),
    "noise": lambda lab: steady(lab, "noise", 1, 0),
    "slow-node": slow_node,
    "slow-link": lambda lab: slow(lab, "link"),
    "slow-disk": lambda lab: slow(lab, "disk"),
    "flapping": lambda lab: steady(lab, "flapping", ONE_SLOW, 3),
    "bad-plan": lambda lab: bad_plan(lab, "kestrel"),
    "bad-plan-search": lambda lab: bad_plan(lab, "search"),
    "bad-plan-receiver": lambda lab: bad_plan(lab, "receiver"),
    "scarce-disks": lambda lab: structure(lab, "scarce-disks"),
    "starved-disks": lambda lab: structure(lab, "starved-disks"),
    "added": added,
}
