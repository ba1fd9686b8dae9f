"""Draws the worst delay in each second of some trials: `plot.py LABEL=REPORT.json... > FILE.svg`.

Each report is the output of `retune bench --role report --json --timeline`.
"""

import json
import math
import sys

WIDTH, HEIGHT, LEFT, BOTTOM, TOP = 760, 340, 56, 44, 14
COLOURS = ["#0072b2", "#d55e00", "#e69f00", "#009e73", "#cc79a7"]
LEAST, MOST = 0.2, 20
LIMIT = 2


def delays(path):
    with open(path) as file:
        return [(it["start"], it["delay"]) for it in json.load(file)["timeline"] if it["delay"]]


def draw(trials):
    seconds = max(points[-1][0] for points in trials.values())

    def x(second):
        return LEFT + (WIDTH - LEFT - 12) * second / seconds

    def y(delay):
        height = math.log(min(max(delay, LEAST), MOST) / LEAST) / math.log(MOST / LEAST)
        return HEIGHT - BOTTOM - (HEIGHT - BOTTOM - TOP) * height

    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13">'
    yield '<rect width="100%" height="100%" fill="white"/>'
    for delay in [0.2, 0.5, 1, LIMIT, 5, 10, 20]:
        style = 'stroke="black" stroke-dasharray="5 4"' if delay == LIMIT else 'stroke="#ddd"'
        yield f'<path d="M{LEFT} {y(delay):.0f}H{x(seconds):.0f}" {style}/>'
        yield f'<text x="{LEFT - 8}" y="{y(delay) + 4:.0f}" text-anchor="end">{delay} s</text>'
    for second in range(0, seconds + 1, 20):
        yield f'<text x="{x(second):.0f}" y="{HEIGHT - BOTTOM + 18}" text-anchor="middle">{second}</text>'
    yield f'<text x="{WIDTH / 2}" y="{HEIGHT - 6}" text-anchor="middle">the worst delay in each second since the start</text>'
    for number, ((label, points), colour) in enumerate(zip(trials.items(), COLOURS)):
        line = " ".join(f"{x(second):.0f},{y(delay):.0f}" for second, delay in points)
        yield f'<polyline points="{line}" fill="none" stroke="{colour}" stroke-width="1.6"/>'
        yield f'<text x="{WIDTH - 16}" y="{TOP + 18 * number + 18}" text-anchor="end" fill="{colour}">{label}</text>'
    yield "</svg>"


if __name__ == "__main__":
    named = (argument.rsplit("=", 1) for argument in sys.argv[1:])
    print(*draw({label: delays(path) for label, path in named}), sep="\n")
