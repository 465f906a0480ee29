"""Turns the rows that bench/compare recorded into tables and charts."""
import math
from collections import defaultdict
from statistics import median

from .systems import CASES

COLOURS = dict(zip(CASES, ["#0072b2", "#56b4e9", "#d55e00", "#e69f00", "#cc79a7", "#009e73",
                          "#000000", "#777777", "#8c510a", "#bbbbbb"]))


def rate(row):
    """Messages a second that were both acknowledged and delivered to each reader."""
    result = row["result"]
    readers = int(result["workload"]["readers"])
    return min(result["acked_per_s"], result["delivered_per_s"] / readers if readers else math.inf)


def left_over(result):
    return sum(result["messages"][kind] for kind in ("lost", "unknown", "unsent", "undelivered"))


def spread(values, digits):
    values = [value for value in values if value is not None]
    if not values:
        return ""
    middle = f"{median(values):,.{digits}f}"
    return middle if len(values) == 1 else f"{middle} ({min(values):,.{digits}f} to {max(values):,.{digits}f})"


def grouped(rows, key):
    groups = defaultdict(list)
    for row in rows:
        groups[key(row)].append(row)
    return groups


def table(header, lines):
    return ["| " + " | ".join(map(str, cells)) + " |" for cells in [header, ["---"] * len(header), *lines]] + [""]


def line(case, point, runs):
    results = [run["result"] for run in runs]
    left = sum(map(left_over, results))
    return [case, point, len(runs), spread(map(rate, runs), 0),
            *(spread([result["ack_ms"][share] for result in results], 1) for share in ("p50", "p99")),
            spread([result["server_cpu_seconds_per_gb"] for result in results], 1),
            left, sum(result["violations"] for result in results),
            ", ".join(sorted({run["tuning"] or "" for run in runs}))]


def write(rows, folder):
    """Writes report.md and a chart for each medium, and returns the report."""
    commits = ", ".join(sorted({row["commit"] for row in rows}))
    text = ["# Weft and other logs", "", f"Medians, with ranges. Commits: {commits}.", ""]
    disks = grouped([row for row in rows if row["step"] == "fio"], lambda row: row["case"])
    if disks:
        text += table(["Synced writes (fio)", "MB/s"],
                      [[case, spread([row["bytes_per_s"] / 1e6 for row in runs], 0)] for case, runs in disks.items()])
    measured = [row for row in rows if row["step"] not in ("fio", "prime", "tune")]
    charts = defaultdict(int)
    for (medium, flags), runs in grouped(measured, lambda row: (row["medium"], " ".join(row["flags"]))).items():
        title = f"On {medium}" + (f", with {flags}" if flags else "")
        points = sorted(grouped(runs, lambda row: (row["case"], row.get("point", "peak"))).items(),
                        key=lambda item: (CASES.index(item[0][0]), median(map(rate, item[1]))))
        text += [f"## {title}", ""] + table(
            ["Case", "Load", "Runs", "Messages/s", "Ack p50 ms", "Ack p99 ms", "Server CPU s/GB", "Incomplete",
             "Violations", "Producers"], [line(*key, group) for key, group in points])
        charts[medium] += 1
        name = medium + (f"-{charts[medium]}" if charts[medium] > 1 else "") + ".svg"
        (folder / name).write_text(chart(title, points))
        text += [f"![Latency against throughput]({name})", ""]
    (folder / "report.md").write_text("\n".join(text))
    return "\n".join(text)


def chart(title, points):
    """Median ack p99 and p50 against throughput, on log scales. A run with no rate is a mark on the axis."""
    curves, peaks = defaultdict(list), {}
    for (case, point), runs in points:
        x = max(1, median(map(rate, runs)))
        if point == "peak":
            peaks[case] = x
        else:
            curves[case].append((x, *(max(0.01, median(run["result"]["ack_ms"][share] for run in runs))
                                      for share in ("p99", "p50"))))
    dots = [dot for curve in curves.values() for dot in curve]
    to_x, x_ticks = log_scale([dot[0] for dot in dots] + list(peaks.values()), 70, 640)
    to_y, y_ticks = log_scale([y for dot in dots for y in dot[1:]] or [1], 400, 50)
    svg = ['<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 820 450" font-family="sans-serif" font-size="13">',
           '<rect width="820" height="450" fill="white"/>',
           label(70, 28, f"{title}: ack latency in ms (solid p99, dashed p50, ▲ highest rate)", "start"),
           label(355, 440, "messages a second, acknowledged and delivered", "middle")]
    for tick in x_ticks:
        short = f"{tick / 1e6:g}M" if tick >= 1e6 else f"{tick / 1e3:g}k"
        svg += [f'<path d="M{to_x(tick):.1f} 50V400" stroke="#ddd"/>', label(to_x(tick), 418, short, "middle")]
    for tick in y_ticks:
        svg += [f'<path d="M70 {to_y(tick):.1f}H640" stroke="#ddd"/>', label(62, to_y(tick) + 4, f"{tick:g}", "end")]
    for index, case in enumerate(case for case in CASES if case in curves or case in peaks):
        colour = COLOURS[case]
        for column, dashes in ((1, "none"), (2, "5 4")):
            places = [(round(to_x(dot[0]), 1), round(to_y(dot[column]), 1)) for dot in curves[case]]
            svg.append(f'<polyline points="{" ".join(f"{x},{y}" for x, y in places)}" fill="none" '
                       f'stroke="{colour}" stroke-width="2" stroke-dasharray="{dashes}"/>')
            svg += [f'<circle cx="{x}" cy="{y}" r="3" fill="{colour}"/>' for x, y in places]
        if case in peaks:
            svg.append(f'<path d="M{to_x(peaks[case]):.1f} 388l6 12h-12z" fill="{colour}"/>')
        svg += [f'<path d="M660 {60 + 22 * index}h20" stroke="{colour}" stroke-width="3"/>',
                label(688, 64 + 22 * index, case, "start")]
    return "\n".join(svg + ["</svg>", ""])


def label(x, y, words, anchor):
    words = words.replace("&", "&amp;").replace("<", "&lt;")
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}">{words}</text>'


def log_scale(values, first_pixel, last_pixel):
    """Returns the mapping to pixels, and ticks at 1, 2 and 5 times the powers of ten that enclose the values."""
    steps = [digit * 10.0 ** power for power in range(-3, 11) for digit in (1, 2, 5)]
    low = max(step for step in steps if step < min(values))
    high = min(step for step in steps if step > max(values))
    return (lambda value: first_pixel + (last_pixel - first_pixel) * math.log(value / low) / math.log(high / low),
            [step for step in steps if low <= step <= high])
