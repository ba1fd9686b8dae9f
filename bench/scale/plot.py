"""Draws control traffic against the size of the cluster: `plot.py < LINES.jsonl > FILE.svg`.

The lines are what the simulator's `scale` example prints with `--json`. It needs matplotlib.
"""

import json
import sys

import matplotlib.pyplot as plt

PROCESSES = [("leader", "the leader", "#d55e00"), ("source", "each source", "#009e73"), ("node", "each node", "#0072b2")]
PANELS = [("messages", "control messages a second", 1), ("bytes", "control kB a second", 1e3)]


def main():
    runs = [json.loads(line) for line in sys.stdin]
    sizes = [run["nodes"] for run in runs]
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "retune", "font.size": 9})
    figure, panels = plt.subplots(1, 2, figsize=(8.5, 3.4), layout="constrained")
    for panel, (key, title, unit) in zip(panels, PANELS, strict=True):
        for process, label, colour in PROCESSES:
            panel.loglog(sizes, [run[process][key] / unit for run in runs], "o-", color=colour, label=label)
        panel.set(title=f"{title}, sent and received", xlabel="nodes")
        panel.set_xticks(sizes, [f"{size:,}" for size in sizes])
        panel.yaxis.set_major_formatter(lambda value, _: f"{value:,.0f}")
        panel.minorticks_off()
        panel.grid(color="#e4e4e4")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside lower center", ncols=3, frameon=False)
    figure.savefig(sys.stdout, format="svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
