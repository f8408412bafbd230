#!/usr/bin/env python3
"""Draw the load-curve row of latency.py's output. It needs python3-matplotlib.

    bench/latency.py --rows load-curve --baseline OLD | bench/plot_latency.py load.png 0.1.0 0.2.0

The last two arguments name the baseline and the measured program.
"""

import collections
import importlib
import re
import sys
from collections.abc import Iterable

# Keyed by program and figure; each point is a load in percent and the median over the seeds.
Curves = dict[tuple[str, str], list[tuple[int, float]]]


def parse_curves(lines: Iterable[str]) -> Curves:
    curves: Curves = collections.defaultdict(list)
    program = ""
    for line in lines:
        if match := re.match(r"load-curve, (\w+)", line):
            program = match[1]
        elif match := re.match(r"\s*(\d+)%: (?:client )?(\w+)[^\d]*\S+ +(\S+)", line):
            curves[program, match[2]].append((int(match[1]), float(match[3])))
    return curves


def main() -> None:
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    path, baseline_name, name = sys.argv[1:]
    curves = parse_curves(sys.stdin)
    # Imported by name, because the other benchmarks and the type check do without it.
    pyplot = importlib.import_module("matplotlib.pyplot")
    figure, (latency_axes, cpu_axes) = pyplot.subplots(1, 2, figsize=(10, 3.8), layout="tight")
    for program, label, color in (("baseline", baseline_name, "gray"), ("suvi", name, "tab:blue")):
        for quantile, style in (("p50", "o-"), ("p99", ".--")):
            latency_axes.plot(*zip(*curves[program, quantile]), style, color=color,
                              label=f"{label}, {quantile}")
        cpu_axes.plot(*zip(*curves[program, "cores"]), "o-", color=color, label=label)
    for axes, title in ((latency_axes, "Round trip between pods (ms)"),
                        (cpu_axes, "CPU use of the switches (cores)")):
        axes.set(title=title, xlabel="Offered load (%)", ylim=(0, None))
        axes.grid(alpha=0.3)
        axes.legend()
    figure.savefig(path, dpi=90)


if __name__ == "__main__":
    main()
