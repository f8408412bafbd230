#!/usr/bin/env python3
"""Measure tail completion time against its bounds, its baselines and its targets.

    bench/tail_latency.py                             every row, on real processes
    bench/tail_latency.py --rows asymmetric,herding --seeds 1 --simulate --jobs 8
    bench/tail_latency.py --rows collectives --shape spine-link-rate=100Mbit
    bench/tail_latency.py --policies hula-split,ecmp --set share_gain=0.25

The first policy is measured, and the others are its baselines. `hula-split` is `hula` with
elephant_threshold=32KB. A run that breaks a promise or leaves a flow incomplete has no time, and
shows as nan. The exit status is 1 if a target is missed.
"""

import csv
import io
import itertools
import math
import random
import statistics
import sys
import tempfile
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from experiment import (Fault, FlowRow, Result, Testbed, compute_p99, create_parser,
                        get_completion_time)
from figures import Figure, FigureTable

POLICY_SETTINGS = {"hula-split": {"policy": "hula", "elephant_threshold": "32KB"}}
# Lengths in probe periods. A period is at least one round trip on every preset.
STEP_PERIODS = 150
STORAGE_PERIODS = 300
# Flows start this long after the faults that shape the fabric.
SETTLING_PERIODS = 20
SHORT_STEP_PERIODS = 4
# `hula` is tried at each of these values of flowlet_gap, in probe periods.
HULA_GAP_PERIODS = [0, 0.02, 0.05, 0.1, 0.2, 0.4]
# Of a host link's bytes, with the default packet size.
PAYLOAD_FRACTION = 0.965
HERDING_WINDOW_PERIODS = 10
HERDING_SETTLING_PERIODS = 30


class Trial:
    """The runs of one row with one seed."""

    def __init__(self, testbed: Testbed, row: str, seed: int) -> None:
        self.testbed = testbed
        self.row = row
        self.seed = seed
        self.subject, *self.baselines = testbed.options.policies.split(",")
        self.random = random.Random(seed)
        self.results: list[Result] = []
        self.subject_results: list[Result] = []

    def get_seconds(self, period_count: float) -> float:
        """Return the length of a workload, which --scale stretches."""
        return float(period_count * self.testbed.period_s * self.testbed.options.scale)

    def generate(self, workload: str, period_count: float, *options: str,
                 delay_s: float = 0) -> list[FlowRow]:
        return self.testbed.generate_flows(workload, self.get_seconds(period_count), self.seed,
                                           *options, delay_s=delay_s)

    def run(self, case: str, flows: Sequence[FlowRow], faults: Sequence[Fault] = (),
            policy: str | None = None, settings: Mapping[str, str] | None = None,
            topology_path: Path | None = None) -> Result:
        policy = policy or self.subject
        all_settings = POLICY_SETTINGS.get(policy, {"policy": policy}) | dict(settings or {})
        result = self.testbed.run(f"{self.row}-{case.replace(' ', '-')}-seed{self.seed}/{policy}",
                                  flows, faults, all_settings, topology_path, self.seed)
        self.results.append(result)
        if policy == self.subject:
            self.subject_results.append(result)
        return result


def get_step_time(result: Result) -> float:
    if not result.has_valid_times():
        return math.nan
    return float(sum(job["duration_s"] for job in result.summary["jobs"]))


def get_step_ratio(result: Result) -> float:
    """Return the worst step's time over its bound."""
    if not result.has_valid_times():
        return math.nan
    return float(max(job["duration_s"] / job["lower_bound_s"] for job in result.summary["jobs"]))


def get_p99(result: Result, is_selected: Callable[[FlowRow], bool] = bool) -> float:
    times = map(get_completion_time, filter(is_selected, result.flows))
    return compute_p99(times) if result.has_valid_times() else math.nan


def measure_collectives(trial: Trial) -> Iterator[Figure]:
    for workload, step_count in (("permutation", 1), ("all-reduce", 2), ("all-to-all", 1)):
        flows = trial.generate(workload, step_count * STEP_PERIODS, f"--steps={step_count}")
        yield Figure(f"{workload}: step / bound", get_step_ratio(trial.run(workload, flows)), 1.10)


def compare_steps(trial: Trial, flows: list[FlowRow], faults: list[Fault], bound_ratio: float,
                  speedups: Mapping[str, float]) -> Iterator[Figure]:
    result = trial.run("permutation", flows, faults)
    yield Figure("step / bound", get_step_ratio(result), bound_ratio)
    for policy in trial.baselines:
        baseline = trial.run("permutation", flows, faults, policy)
        yield Figure(f"speedup over {policy}", get_step_time(baseline) / get_step_time(result),
                     at_least=speedups.get(policy))


def measure_speedup(trial: Trial) -> Iterator[Figure]:
    target = 4 if trial.testbed.options.preset == "reference" else 2.5
    yield from compare_steps(trial, trial.generate("permutation", STEP_PERIODS), [], 1.10,
                             {"ecmp": target, "hula": target})


def measure_step_lengths(trial: Trial) -> Iterator[Figure]:
    """Compare the policies on short and long steps. HULA also gets its best gap for each."""
    for period_count, target in ((SHORT_STEP_PERIODS, 1.20), (STEP_PERIODS, 1.05)):
        case = f"{1e3 * trial.get_seconds(period_count):g} ms"
        flows = trial.generate("permutation", period_count)
        yield Figure(f"{case}: step / bound", get_step_ratio(trial.run(case, flows)), target)
        for policy in trial.baselines:
            yield Figure(f"{case}: {policy}", get_step_ratio(trial.run(case, flows, policy=policy)))
        if "hula" not in trial.baselines:
            continue
        gaps_s = [periods * trial.testbed.period_s for periods in HULA_GAP_PERIODS]
        ratio, gap_s = min(
            (get_step_ratio(trial.run(f"{case} gap {gap_s:g}", flows, policy="hula",
                                      settings={"flowlet_gap": f"{gap_s:.9f}s"})), gap_s)
            for gap_s in gaps_s)
        yield Figure(f"{case}: hula at its best flowlet_gap", ratio)
        yield Figure(f"{case}: that gap (ms)", 1e3 * gap_s)


def draw_asymmetry(trial: Trial) -> list[Fault]:
    """Remove half the spines of plane 0, and slow a tenth of all spine links to a quarter."""
    plane = trial.testbed.list_switches("spine-0-")
    removed = plane[:len(plane) // 2]
    links = [link for link in trial.testbed.link_rates if "spine-" in link]
    surviving = [link for link in links if set(link.split(":")).isdisjoint(removed)]
    return ([Fault(0, "kill", spine) for spine in removed]
            + [Fault(0, "set-rate", link, trial.testbed.link_rates[link] / 4)
               for link in trial.random.sample(surviving, round(len(links) / 10))])


def measure_asymmetry(trial: Trial) -> Iterator[Figure]:
    # The weakest pod stretches the step by half or more, so a shorter one is long enough.
    flows = trial.generate("permutation", STEP_PERIODS * 2 / 3,
                           delay_s=SETTLING_PERIODS * trial.testbed.period_s)
    yield from compare_steps(trial, flows, draw_asymmetry(trial), 1.20,
                             dict.fromkeys(["ecmp", "letflow", "hula", "spray"], 2))


def measure_storage(trial: Trial) -> Iterator[Figure]:
    testbed = trial.testbed
    rates = {"spine-" in link: rate for link, rate in testbed.link_rates.items()}
    fast_topology = testbed.generate_topology({"link-rate": f"{10 * rates[False]:.0f}bit",
                                               "spine-link-rate": f"{10 * rates[True]:.0f}bit",
                                               "host-link-rate": f"{testbed.host_rate_bps:.0f}bit"})
    for load in (50, 80, 90):
        flows = trial.generate("storage", STORAGE_PERIODS, f"--load={load}%")
        p99_s = get_p99(trial.run(f"{load}", flows))
        fast_p99_s = get_p99(trial.run(f"{load}-fast", flows, topology_path=fast_topology))
        yield Figure(f"{load}%: p99 (ms)", 1e3 * p99_s)
        yield Figure(f"{load}%: p99 / p99 with 10x faster switch links", p99_s / fast_p99_s, 1.05)
        for policy in trial.baselines:
            yield Figure(f"{load}%: p99 / p99 of {policy}",
                         p99_s / get_p99(trial.run(f"{load}", flows, policy=policy)), 1.05)


def measure_small_flows(trial: Trial) -> Iterator[Figure]:
    def is_small(flow: FlowRow) -> bool:
        return bool(flow["job"] == "small")

    flows = trial.generate("mixed", STORAGE_PERIODS, "--load=80%")
    idle_p99_s = get_p99(trial.run("idle", list(filter(is_small, flows))))
    loaded_p99_s = get_p99(trial.run("loaded", flows), is_small)
    yield Figure("p99 (ms)", 1e3 * loaded_p99_s)
    yield Figure("p99 / p99 without the elephants", loaded_p99_s / idle_p99_s, 4)


def measure_failures(trial: Trial) -> Iterator[Figure]:
    period_s = trial.testbed.period_s
    fault_s = trial.get_seconds(STEP_PERIODS / 2)
    # Eight links, each with its delay, half a batch interval and one packet's serialization.
    round_trip_s = 8 * (trial.testbed.topology["links"][0]["delay"] / 1e9
                        + trial.testbed.batch_interval_s / 2 + 12000 / trial.testbed.host_rate_bps)
    for tier, load, actions in (("spine", 80, ["kill", "pause"]), ("agg", 60, ["kill", "pause"])):
        step = trial.generate("permutation", STEP_PERIODS, f"--load={load}%")
        storage = trial.generate("storage", STEP_PERIODS, f"--load={load}%", "--skew=0")
        healthy = trial.run(f"{load}", storage)
        # Active: the flow would be under way at some time until the failover is due.
        active_ids = {flow["flow_id"] for flow in healthy.flows
                      if float(flow["start_s"]) < fault_s + 10 * period_s
                      and float(flow["finish_s"] or math.inf) > fault_s}

        def is_active(flow: FlowRow) -> bool:
            return flow["flow_id"] in active_ids

        for action in actions:
            case = f"{action} {tier}"
            target = trial.random.choice(trial.testbed.list_switches(tier))
            faults = [Fault(fault_s, action, target)]
            faulty = trial.run(case, storage, faults)
            rise_s = get_p99(faulty, is_active) - get_p99(healthy, is_active)
            yield Figure(f"{case} at {load}%: rise of active flows' p99 (periods)",
                         rise_s / period_s, 10 + 2 * round_trip_s / period_s)
            rises_s = [get_completion_time(after) - get_completion_time(before)
                       for before, after in zip(healthy.flows, faulty.flows) if is_active(before)]
            yield Figure(f"{case} at {load}%: p99 of each one's own rise (periods)",
                         compute_p99(rises_s) / period_s)
            yield Figure(f"{case} at {load}%: step / surviving bound",
                         get_step_ratio(trial.run(f"{case} step", step, faults)), 1.20)


def measure_delayed_link(trial: Trial) -> Iterator[Figure]:
    """An all-reduce of 200 short steps at full load. Its time includes the detection."""
    flows = trial.generate("all-reduce", 1000, "--steps=200")
    link = "agg-0-1:spine-1-0"
    cut_s = get_step_time(trial.run("cut", flows, [Fault(0, "cut", link)]))
    delay = Fault(0, "set-delay", link, f"{3 * trial.testbed.period_s:.9f}s")
    yield Figure("time with one link cut (s)", cut_s)
    yield Figure("time with 3 periods of delay on it / that",
                 get_step_time(trial.run("delay", flows, [delay])) / cut_s, 1.15)


def list_spine_shares(result: Result, begin_s: float, end_s: float) -> list[list[float]]:
    """Return each spine's load over its fair share, for each window within the interval."""
    evidence = result.evidence
    topology, load = evidence["topology"], evidence["fabric"]["link_load"]
    series_by_spine: dict[int, list[list[int]]] = {}
    for wire, series in enumerate(load["bytes"]):
        receiver = topology["links"][wire // 2]["switches"][1 - wire % 2]
        if topology["switches"][receiver]["name"].startswith("spine-"):
            series_by_spine.setdefault(receiver, []).append(series)
    sums = [[0, *itertools.accumulate(map(sum, zip(*all_series)))]
            for all_series in series_by_spine.values()]
    bin_s = load["bin_periods"] * result.summary["probe_period_s"]
    width = HERDING_WINDOW_PERIODS // load["bin_periods"]
    end_bin = min(int(end_s / bin_s), len(sums[0]) - 1)
    windows = [[spine[first + width] - spine[first] for spine in sums]
               for first in range(math.ceil(begin_s / bin_s), end_bin - width + 1)]
    # An idle window, such as one between two bursts, has only probes and no fair share.
    least_bytes = max(map(sum, windows)) / 10
    return [[len(window) * byte_count / sum(window) for byte_count in window]
            for window in windows if sum(window) > least_bytes]


def judge_herding(case: str, result: Result, event_s: float, end_s: float) -> Iterator[Figure]:
    settled_s = event_s + HERDING_SETTLING_PERIODS * result.summary["probe_period_s"]
    overshoot = max(itertools.chain(*list_spine_shares(result, event_s, end_s))) - 1
    deviation = max(abs(share - 1) for window in list_spine_shares(result, settled_s, end_s)
                    for share in window)
    scale = 100 if result.has_valid_times() else math.nan
    yield Figure(f"{case}: peak excess of a spine (%)", scale * overshoot, 20)
    yield Figure(f"{case}: deviation after 30 periods (%)", scale * deviation, 10)


def judge_return(trial: Trial, case: str, prefix: str, flows: list[FlowRow]) -> Iterator[Figure]:
    """The spines whose names start with `prefix` return idle after 100 of 200 periods."""
    event_s = trial.get_seconds(100)
    faults = [Fault(time_s, action, spine) for spine in trial.testbed.list_switches(prefix)
              for time_s, action in ((0, "pause"), (event_s, "resume"))]
    yield from judge_herding(case, trial.run(case.replace(",", ""), flows, faults), event_s,
                             2 * event_s)


def measure_spine_return(trial: Trial) -> Iterator[Figure]:
    yield from judge_return(trial, "spine returns", "spine-0-0",
                            trial.generate("uniform", 200, "--load=80%", "--inter-pod"))


def measure_herding(trial: Trial) -> Iterator[Figure]:
    period_s = trial.testbed.period_s
    event_s, end_s = trial.get_seconds(100), trial.get_seconds(200)
    step = trial.run("step", trial.generate("step", 200, "--inter-pod"))
    yield from judge_herding("20% to 95%", step, event_s, end_s)

    elephants = trial.generate("uniform", 200, "--load=80%", "--inter-pod")
    # Flows of about eight packets, which stay whole.
    flow_s = 8 * 1500 * 8 / (0.8 * trial.testbed.host_rate_bps)
    small_flows = trial.generate("uniform", 200, "--load=80%", "--inter-pod",
                                 f"--period={flow_s:.9f}s")
    yield from judge_return(trial, "plane returns", "spine-0-", elephants)
    yield from judge_return(trial, "spine returns, small flows", "spine-0-0", small_flows)

    for period_count in (1, 3, 10, 30):
        flows = trial.generate("bursts", 150, "--inter-pod",
                               f"--period={period_count * period_s:.9f}s")
        case = f"bursts every {period_count}"
        yield from judge_herding(case, trial.run(case, flows), 0, trial.get_seconds(150))


def measure_steady_load(trial: Trial) -> Iterator[Figure]:
    # The promise's windows are in periods, so --scale does not shorten these runs.
    period_count = 250 / trial.testbed.options.scale
    cases = {f"{load}%": trial.generate("uniform", period_count, f"--load={load}%")
             for load in (50, 75)}
    cases["lone flow"] = trial.generate("permutation", period_count, "--inter-pod")[:1]
    for case, flows in cases.items():
        summary = trial.run(case.rstrip("%"), flows).summary
        is_exercised = summary["promises"]["balance"] != "not_exercised"
        count = summary["promise_details"]["balance"]["violation_count"]
        yield Figure(f"{case}: 90%/50% violations", count if is_exercised else math.nan, 0)


def measure_stale_probes(trial: Trial) -> Iterator[Figure]:
    stale = {"probe_period": f"{10 * trial.testbed.period_s:.9f}s"}
    cases: dict[str, list[Fault]] = {"healthy": [], "asymmetric": draw_asymmetry(trial)}
    for case, faults in cases.items():
        delay_s = 5 * SETTLING_PERIODS * trial.testbed.period_s if faults else 0
        flows = trial.generate("permutation", STEP_PERIODS, delay_s=delay_s)
        ratio = (get_step_time(trial.run(f"{case} stale", flows, faults, settings=stale))
                 / get_step_time(trial.run(case, flows, faults)))
        yield Figure(f"{case}: step with 10x the probe period / step", ratio, 1.10)


def measure_short_step_faults(trial: Trial) -> Iterator[Figure]:
    """Each fault hits a step of 8 periods at 80% load, at a random time within it."""
    testbed = trial.testbed
    start_s, length_s = 3 * SETTLING_PERIODS * testbed.period_s, trial.get_seconds(8)
    rate_bps = round(0.8 * PAYLOAD_FRACTION * testbed.host_rate_bps)
    flows = [flow | {"rate_bps": rate_bps, "size_bytes": round(rate_bps * length_s / 8)}
             for flow in trial.generate("permutation", 8, delay_s=start_s)]
    link = trial.random.choice([name for name in testbed.link_rates if ":spine" in name])
    spine = link.split(":")[1]
    fault_s = start_s + trial.random.uniform(0.1, 0.95) * length_s
    flap_s = 2.4 * testbed.period_s
    cases = {"killed spine": [Fault(fault_s, "kill", spine)],
             "paused spine": [Fault(fault_s, "pause", spine)],
             "flapping link": [Fault(fault_s + index * flap_s, "heal" if index % 2 else "cut", link)
                               for index in range(6)],
             "5% loss on a link": [Fault(start_s, "set-loss", link, 0.05)]}
    rates_bps = [testbed.link_rates[link], testbed.host_rate_bps]
    round_trip_s = 4 * sum(testbed.topology["links"][0]["delay"] / 1e9 + 1500 * 8 / rate
                           + testbed.batch_interval_s / 2 for rate in rates_bps)
    healthy_s = get_step_time(trial.run("healthy", flows))
    yield Figure(f"healthy step (ms); a round trip is {1e3 * round_trip_s:.2f}", 1e3 * healthy_s)
    for case, faults in cases.items():
        added_s = get_step_time(trial.run(case, flows, faults)) - healthy_s
        yield Figure(f"{case}: round trips added", added_s / round_trip_s, 3)


def measure_training(trial: Trial) -> Iterator[Figure]:
    """Steps of dependent exchanges, marked as training and unmarked, against `spray`."""
    testbed = trial.testbed
    shapes = ["--tp=2 --pp=2 --ep=2 --size=30KB"]
    if testbed.host_count >= 16:
        shapes += ["--tp=4 --pp=4 --size=120KB", "--tp=2 --pp=4 --ep=2 --size=400KB"]
    for shape in shapes:
        text = testbed.run_suvi("workload", "training", f"--topology={testbed.topology_path}",
                                "--steps=3", f"--seed={trial.seed}", *shape.split())
        flows: list[FlowRow] = list(csv.DictReader(io.StringIO(text)))
        spray_s = get_step_time(trial.run(shape, flows, policy="spray"))
        for case, dscp in (("marked", "AF41"), ("unmarked", "0")):
            result = trial.run(f"{shape} {case}", [flow | {"dscp": dscp} for flow in flows])
            yield Figure(f"{shape}, {case}: / spray", get_step_time(result) / spray_s, 1)


ROWS: dict[str, Callable[[Trial], Iterator[Figure]]] = {
    "collectives": measure_collectives, "speedup": measure_speedup,
    "step-lengths": measure_step_lengths,
    "asymmetric": measure_asymmetry, "storage": measure_storage, "small-flows": measure_small_flows,
    "failures": measure_failures, "spine-return": measure_spine_return, "herding": measure_herding,
    "delayed-link": measure_delayed_link, "steady": measure_steady_load,
    "stale": measure_stale_probes, "short-faults": measure_short_step_faults,
    "training": measure_training}


def measure_row(trial: Trial) -> list[Figure]:
    """Return the row's figures, followed by those that every row reports of its first run."""
    figures = list(ROWS[trial.row](trial))
    shares = [result.summary["switches"]["retransmitted_byte_share"]
              for result in trial.subject_results if not result.summary["faults"]]
    if shares:
        figures.append(Figure("bytes retransmitted without faults, worst run (%)",
                              100 * max(shares), 0.1))
        figures.append(Figure("90%/50% violations without faults, nothing exempted", sum(
            result.summary["balance"]["violations_without_excuses"]
            for result in trial.subject_results if not result.summary["faults"]), 0))
    return figures


def format_notes(trials: Sequence[Trial]) -> Iterator[str]:
    switches = [result.summary["switches"] for trial in trials for result in trial.subject_results]

    def get_share(part: str, whole: str) -> float:
        total = sum(row[whole] for row in switches)
        return float(sum(row[part] for row in switches) / total) if total else math.nan

    wait_s = max(row["resequencing_wait_s"]["p99"] for row in switches)
    results = [result for trial in trials for result in trial.results]
    whole_share = statistics.mean(row["whole_flowlet_byte_share"] or 0 for row in switches)
    yield (f"{whole_share:.1%} of bytes in whole flowlets; "
           f"{get_share('resequenced', 'delivered'):.1%} of packets resequenced, p99 wait up to "
           f"{1e3 * wait_s:.2f} ms; {sum(result.summary['cpu_limited'] for result in results)} of "
           f"{len(results)} runs CPU-limited")
    for result in results:
        if not result.has_valid_times():
            name = result.directory.relative_to(trials[0].testbed.directory)
            yield f"{name}: {'; '.join(result.describe_problems())}"


def main() -> int:
    parser = create_parser(__doc__, "small")
    parser.add_argument("--rows", default=",".join(ROWS), help="default: %(default)s")
    parser.add_argument("--policies", default="suvi,ecmp,letflow,hula,spray",
                        help="default: %(default)s")
    parser.add_argument("--scale", type=float, default=1, help="factor on the runs' lengths")
    parser.add_argument("--jobs", type=int, default=1, help="parallel simulations")
    options = parser.parse_args()
    rows = options.rows.split(",")
    if unknown_rows := set(rows) - set(ROWS):
        parser.error(f"unknown rows {sorted(unknown_rows)}; expected some of {list(ROWS)}")
    if options.jobs != 1 and not options.simulate:
        parser.error("--jobs needs --simulate")

    miss_count = 0
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(options.jobs) as executor:
        testbed = Testbed(options, options.output_dir or Path(directory))
        print(f"{testbed.describe_fabric()}, seeds {options.seeds}\n{FigureTable.format_header()}")
        trials = [[Trial(testbed, row, seed) for seed in options.seeds] for row in rows]
        # Real fabrics run in this thread, so that an interrupt stops them.
        figures = (executor.map(measure_row, itertools.chain(*trials)) if options.simulate
                   else map(measure_row, itertools.chain(*trials)))
        for row, row_trials in zip(rows, trials):
            table = FigureTable()
            table.add_figures(itertools.chain(*itertools.islice(figures, len(row_trials))))
            notes = (f"  ({note})" for note in format_notes(row_trials))
            print(row, *table.format_lines(), *notes, sep="\n", flush=True)
            miss_count += table.count_misses()
    print(f"{miss_count} targets missed")
    return 1 if miss_count else 0


if __name__ == "__main__":
    sys.exit(main())
