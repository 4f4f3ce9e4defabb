#!/usr/bin/env python3
"""Draw the plots of journal/earlier-figures.md from the tables in journal/performance/."""
import csv
import math
from collections import defaultdict
from pathlib import Path

FOLDER = Path(__file__).parent.parent / "journal" / "performance"
WIDTH, HEIGHT, LEFT, TOP, RIGHT, BOTTOM = 300, 220, 44, 28, 16, 40
COLOURS = {"node": "#1f6fb2", "relay": "#c8631b", "validator": "#3a8a4a"}


def read(name):
    with open(FOLDER / name, newline="") as file:
        return list(csv.DictReader(file))


def text(x, y, words, anchor="middle", colour="#333"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def ticks(most):
    """Round numbers from zero to at least `most`."""
    power = 10 ** math.floor(math.log10(most / 4))
    step = next(power * times for times in (1, 2, 5, 10) if power * times >= most / 4)
    return [step * n for n in range(math.ceil(most / step) + 1)]


def panel(title, across, series, joined=False):
    """`series` is a list of (colour, points). Both axes start at zero."""
    xs, ys = (ticks(max(point[axis] for _, points in series for point in points)) for axis in (0, 1))

    def place(x, y):
        return (round(LEFT + x / xs[-1] * (WIDTH - LEFT - RIGHT)),
                round(HEIGHT - BOTTOM - y / ys[-1] * (HEIGHT - TOP - BOTTOM), 1))

    marks = [text(LEFT, 16, title, "start"), text((LEFT + WIDTH - RIGHT) / 2, HEIGHT - 8, across)]
    marks += [text(place(x, 0)[0], HEIGHT - BOTTOM + 15, f"{x:g}") for x in xs]
    for y in ys:
        level = place(0, y)[1]
        marks += [f'<path d="M{LEFT} {level}H{WIDTH - RIGHT}" stroke="#ddd"/>', text(LEFT - 5, level + 4, f"{y:g}", "end")]
    for colour, points in series:
        places = [place(*point) for point in points]
        if joined:
            marks.append(f'<polyline fill="none" stroke="{colour}" points="{" ".join(f"{x},{y}" for x, y in places)}"/>')
        else:
            marks += [f'<circle cx="{x}" cy="{y}" r="3" fill="{colour}"/>' for x, y in places]
    return "\n".join(marks)


def write(name, panels):
    body = "\n".join(f'<g transform="translate({WIDTH * n})">\n{marks}\n</g>' for n, marks in enumerate(panels))
    (FOLDER / name).write_text(
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH * len(panels)}" height="{HEIGHT}" font-family="sans-serif" '
        f'font-size="11">\n<rect width="100%" height="100%" fill="white"/>\n{body}\n</svg>\n')


def growth():
    usual = {"traders": "40000", "makers": "120", "orders": "500", "round_trip_ms": "1"}
    runs = read("growth.csv")

    def against(varied, unit, across):
        points = [(int(run[varied]) / unit, float(run["node_mb_s"]) * int(run["slot_ms"]) / 1000) for run in runs
                  if all(run[key] == value for key, value in usual.items() if key != varied)]
        return panel("MB that a node sends in a slot", across, [(COLOURS["node"], points)])

    write("growth.svg", [against("traders", 1000, "traders, in thousands"), against("makers", 1, "makers"),
                         against("orders", 1, "orders a slot")])


def soak():
    samples = read("soak.csv")

    def over_time(title, column):
        lines = defaultdict(list)
        for row in samples:
            lines[row["process"]].append((int(row["second"]) / 60, int(row[column]) / 1000))
        series = [(COLOURS[process.rstrip("0123456789")], points) for process, points in lines.items()]
        return panel(title, "minutes", series, joined=True)

    key = "\n".join(text(LEFT + 55 * (n + 2), 16, f"{role}s", colour=colour) for n, (role, colour) in enumerate(COLOURS.items()))
    write("soak.svg", [over_time("Memory, GB", "memory_mb") + key, over_time("Disk, GB", "disk_mb")])


if __name__ == "__main__":
    growth()
    soak()
