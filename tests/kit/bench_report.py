"""Reads what `retune bench --json` prints."""

import json

SWITCH_STALL_PROMISE = 3


def failures(report):
    """The broken promises by their numbers, and the unmet expectations by their names."""
    broken = {it["number"]: it for it in report["promises"] if it["outcome"] == "broken"}
    return broken | {it["what"]: it for it in report["expectations"] if not it["met"]}


def judged_report(bench, but_for):
    """The report of a finished process, in which nothing else may have failed."""
    assert bench.stdout, bench.stderr
    report = json.loads(bench.stdout)
    assert not [it for key, it in failures(report).items() if key not in but_for]
    return report
