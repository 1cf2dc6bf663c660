"""Draws docs/goodput.svg from the table of one host's goodput in docs/performance.md."""

import re
from pathlib import Path

from matplotlib import rcParams
from matplotlib.figure import Figure

DOCS = Path(__file__).resolve().parent.parent / "docs"


def read_table() -> list[tuple[str, int, int]]:
    """Each case with its goodput and its target."""
    table = (DOCS / "performance.md").read_text().split("| Case | Goodput | Target |")[1].split("\n\n")[0]
    rows = re.findall(r"^\| ([^|,]+)[^|]* \| ([\d,]+) \| ([\d,]+) \|", table, re.MULTILINE)
    return [(case.strip("`"), int(held.replace(",", "")), int(aim.replace(",", ""))) for case, held, aim in rows]


def main() -> None:
    cases, held, targets = zip(*read_table(), strict=True)
    rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "goodput"})
    figure = Figure(figsize=(7, 2.2), layout="constrained")
    axes = figure.add_subplot(xlabel="Calls/s on one core, with 99.9% on time after a minute's warm-up")
    axes.barh(cases, targets, color="0.88", label="Target")
    axes.bar_label(axes.barh(cases, held, label="Held"), fmt="{:,.0f}", padding=3)
    axes.invert_yaxis()
    axes.legend(loc="lower right")
    figure.savefig(DOCS / "goodput.svg", metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
