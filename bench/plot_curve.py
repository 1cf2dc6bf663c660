"""Draws the host's CPU a call against the window, from two files that `bench/run curve` wrote."""

import argparse
import json
from pathlib import Path
from typing import Any

from matplotlib import rcParams
from matplotlib.axes import Axes
from matplotlib.figure import Figure

TICKS = {1 / 24: "hour", 1: "day", 7: "week", 30: "30 d", 90: "90", 365: "year"}
STYLES = {"sliding": "-", "anywhere": "--"}
COLOURS = {"before": "tab:gray", "after": "tab:blue"}


def draw(axes: Axes, name: str, points: list[dict[str, Any]]) -> None:
    """A point at which calls were refused gets a cross, since its cost is not that of an answer."""
    for placement, style in STYLES.items():
        line = [point for point in points if point["placement"] == placement]
        days, cpu_ms = [point["days"] for point in line], [point["host_cpu_us"] / 1000 for point in line]
        axes.plot(days, cpu_ms, style, marker=".", color=COLOURS[name], label=f"{name}, {placement}")
    refused = [point for point in points if point["refusals"]]
    axes.plot([point["days"] for point in refused], [point["host_cpu_us"] / 1000 for point in refused], "rx")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("before", type=Path)
    parser.add_argument("after", type=Path)
    parser.add_argument("picture", type=Path, help="an .svg or .png file to write")
    args = parser.parse_args()
    curves = {name: json.loads(getattr(args, name).read_text())["points"] for name in COLOURS}
    routes = list(dict.fromkeys(point["route"] for point in curves["after"]))
    rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "curve", "font.size": 9})
    figure = Figure(figsize=(11, 3.2), layout="constrained")
    panels = figure.subplots(1, len(routes), sharey=True, squeeze=False)[0]
    for axes, route in zip(panels, routes, strict=True):
        axes.set(title=route, xscale="log", yscale="log", xlabel="Window")
        for name, points in curves.items():
            draw(axes, name, [point for point in points if point["route"] == route])
        axes.set_xticks(list(TICKS), list(TICKS.values()))
        axes.minorticks_off()
        axes.grid(alpha=0.3)
    panels[0].set_ylabel("Host's CPU a call, ms")
    panels[-1].legend()
    figure.savefig(args.picture, metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
