"""Draws docs/scaling.svg from the table of cluster sizes in docs/scaling.md."""

import re
from pathlib import Path

from matplotlib import rcParams
from matplotlib.figure import Figure

DOCS = Path(__file__).resolve().parent.parent / "docs"


def read_table() -> list[list[float]]:
    """The leading numeric columns of the table under "Cluster size", a list for each."""
    section = (DOCS / "scaling.md").read_text().split("## Cluster size")[1].split("\n## ")[0]
    rows = re.findall(r"^\| ([\d,]+) \| ([\d,]+) \| ([\d.]+) \|", section, re.MULTILINE)
    return [[float(cell.replace(",", "")) for cell in column] for column in zip(*rows, strict=True)]


def main() -> None:
    hosts, goodput, cpu_ms = read_table()
    rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "scaling"})
    figure = Figure(figsize=(8, 3), layout="constrained")
    for place, (values, title) in enumerate([(goodput, "Goodput, calls/s"), (cpu_ms, "CPU a call, ms")], start=1):
        axes = figure.add_subplot(1, 2, place, title=title, xlabel="One-core hosts", xscale="log")
        axes.plot(hosts, values, marker="o")
        axes.set_xticks(hosts, [f"{count:.0f}" for count in hosts])
        axes.minorticks_off()
        axes.set_ylim(bottom=0)
        axes.grid(alpha=0.3)
    figure.savefig(DOCS / "scaling.svg", metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
