"""Samples the CPU time of groups of processes, so that it can be read for any interval later."""

import bisect
import contextlib
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

SAMPLE_INTERVAL_S = 0.5


class CpuSampler:
    """A process that exits keeps its last sample."""

    def __init__(self) -> None:
        self.groups: dict[int, str] = {}
        self._unix_times: list[float] = []
        # User and kernel ticks by process id.
        self._samples: list[dict[int, list[int]]] = []

    @contextlib.contextmanager
    def start(self) -> Iterator[None]:
        """Samples the processes in `groups`, which may grow, during the block."""
        is_stopped = threading.Event()

        def sample_until_stopped() -> None:
            self._take_sample()
            while not is_stopped.wait(SAMPLE_INTERVAL_S):
                self._take_sample()
            self._take_sample()

        thread = threading.Thread(target=sample_until_stopped)
        thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            thread.join()

    def measure_interval(self, begin_unix_time: float,
                         end_unix_time: float) -> dict[str, dict[str, float]]:
        """Returns each group's user and kernel seconds."""
        return {group: {mode: round(self._interpolate_seconds(group, index, end_unix_time)
                                    - self._interpolate_seconds(group, index, begin_unix_time), 2)
                        for index, mode in enumerate(("user", "kernel"))}
                for group in dict.fromkeys(self.groups.values())}

    def _take_sample(self) -> None:
        sample = dict(self._samples[-1]) if self._samples else {}
        begin_time = time.time()
        for pid in list(self.groups):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
                sample[pid] = [int(field) for field in fields[11:13]]
        self._unix_times.append((begin_time + time.time()) / 2)
        self._samples.append(sample)

    def _interpolate_seconds(self, group: str, mode_index: int, unix_time: float) -> float:
        index = bisect.bisect(self._unix_times, unix_time, 1, len(self._unix_times) - 1)
        earlier_time, later_time = self._unix_times[index - 1:index + 1]
        earlier, later = (sum(ticks[mode_index] for pid, ticks in sample.items()
                              if self.groups[pid] == group)
                          for sample in self._samples[index - 1:index + 1])
        fraction = (unix_time - earlier_time) / (later_time - earlier_time)
        return (earlier + fraction * (later - earlier)) / os.sysconf("SC_CLK_TCK")
