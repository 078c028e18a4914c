"""Draws the plots of docs/performance.md from that page's own tables. It needs Matplotlib: python3
docs/plots/draw.py
"""

import re
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
PAGE = (HERE.parent / "performance.md").read_text()
BLUE, GREY = "#1f6fb2", "#9aa0a6"

plt.rcParams.update(
    {
        "svg.fonttype": "none",
        "svg.hashsalt": "",
        "font.size": 10,
        "axes.titlesize": 10,
        "figure.constrained_layout.use": True,
    }
    | {"axes.spines.top": False, "axes.spines.right": False}
)


def table_after(plot: str) -> list[list[str]]:
    """Returns the rows of the first table below a plot, without its header."""
    lines = re.search(r"(?m)(^\|.*\n)+", PAGE.split(f"(plots/{plot}.svg)")[1])[0].splitlines()
    return [[cell.strip(" *").replace("`", "") for cell in line.split("|")[1:-1]] for line in lines[2:]]


def numbers(cell: str) -> list[float]:
    return [float(number.replace(",", "")) for number in re.findall(r"\d+(?:,\d{3})*(?:\.\d+)?", cell)]


def bars(plot: str, titles: dict[int, str], ours: str) -> None:
    """Draws a panel for each of some columns. A bar is the median of a cell's runs, and a dot is one run."""
    rows = table_after(plot)
    figure, panels = plt.subplots(1, len(titles), figsize=(8, 0.9 + 0.38 * len(rows)), sharey=True, squeeze=False)
    for panel, (column, title) in zip(panels[0], titles.items(), strict=True):
        for place, row in enumerate(rows):
            runs = sorted(numbers(row[column]))
            panel.barh(place, runs[len(runs) // 2], 0.6, color=BLUE if re.search(ours, row[0]) else GREY)
            panel.plot(runs, [place] * len(runs), "k.", clip_on=False)
        panel.set(title=title, yticks=range(len(rows)), yticklabels=[row[0] for row in rows], xlim=0)
    panels[0][0].invert_yaxis()
    figure.savefig(HERE / f"{plot}.svg", metadata={"Date": None, "Creator": None})


bars("peers", {1: "workflows a second", 2: "CPU for each workflow, ms"}, ours="Sluice")
