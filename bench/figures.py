"""Tabulates measured figures against their targets."""

import math
import statistics
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple


class Figure(NamedTuple):
    """One measurement. It has a target if `at_most` or `at_least` is set; NaN misses it."""

    label: str
    value: float
    at_most: float | None = None
    at_least: float | None = None

    def is_on_target(self) -> bool:
        return ((self.at_most is None or self.value <= self.at_most)
                and (self.at_least is None or self.value >= self.at_least))

    def format_target(self) -> str:
        if self.at_most is not None:
            return f"<= {self.at_most:.4g}"
        return "" if self.at_least is None else f">= {self.at_least:.4g}"


@dataclass
class FigureTable:
    """Figures with the same label, from different seeds, share a line."""

    lines: dict[str, list[Figure]] = field(default_factory=dict)

    def add_figures(self, figures: Iterable[Figure]) -> None:
        for figure in figures:
            self.lines.setdefault(figure.label, []).append(figure)

    def count_misses(self) -> int:
        return sum(not all(map(Figure.is_on_target, line)) for line in self.lines.values())

    @staticmethod
    def format_header() -> str:
        return f"{'':<62}{'min':>9}{'median':>9}{'max':>9}  target"

    def format_lines(self) -> Iterable[str]:
        for label, line in self.lines.items():
            values = [figure.value for figure in line]
            spread = ([math.nan] * 3 if any(map(math.isnan, values))
                      else [min(values), statistics.median(values), max(values)])
            cells = "".join(f"{value:>9.{0 if value % 1 == 0 else 3 if abs(value) < 10 else 1}f}"
                            for value in spread)
            miss_count = sum(not figure.is_on_target() for figure in line)
            verdict = f"MISSED in {miss_count} of {len(line)}" if miss_count else ""
            yield f"  {label:<60}{cells}  {line[0].format_target():<9}{verdict}".rstrip()
