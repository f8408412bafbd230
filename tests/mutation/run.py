#!/usr/bin/python3
"""Removes each protocol rule from a copy of the source, and requires that some test fails.

Each job has its own copy under build-mutation/. The test that killed a mutant is recorded there,
and the next run tries it first.
"""

import argparse
import os
import queue
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mutants import MUTANTS, Edit

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
WORK_DIRECTORY = PROJECT_DIRECTORY / "build-mutation"
KILLER_DIRECTORY = WORK_DIRECTORY / "killers"
# Quickest first.
TEST_PROGRAMS = ["config_test", "custody_test", "routing_test", "balance_test", "transport_test",
                 "link_test", "check_test", "topology_test", "sim_test", "campaign_test"]
# An expected failure that passes by chance shows no need for a rule.
ALL_TESTS = "*-*KnownIssueTest.*"
# These limit CPU time, because a busy machine must not kill a mutant.
PROGRAM_CPU_LIMIT_S = 900
TEST_CPU_LIMIT_S = 120
# Allows what a removed rule leaves behind. A compiler option would defeat ccache for all files.
MUTANT_PREAMBLE = "".join(
    f'#pragma GCC diagnostic ignored "-W{warning}"\n'
    for warning in ["empty-body", "type-limits", "unused-but-set-parameter", "unused-variable",
                    "unused-but-set-variable", "unused-function", "unused-parameter"])


def apply_edits(edits: list[Edit]) -> dict[str, str]:
    """Returns the mutated text of each edited file."""
    texts: dict[str, str] = {}
    for edit in edits:
        text = texts.get(edit.path) or (PROJECT_DIRECTORY / "src" / edit.path).read_text()
        count = text.count(edit.original)
        if count != 1:
            sys.exit(f"src/{edit.path} has {count} matches of {edit.original!r}; expected 1")
        texts[edit.path] = text.replace(edit.original, edit.replacement)
    return texts


class BuildError(Exception):
    pass


class SourceCopy:
    def __init__(self, index: int) -> None:
        self.directory = WORK_DIRECTORY / str(index)
        shutil.rmtree(self.directory, ignore_errors=True)
        for name in ["bench", "cmake", "fuzz", "packaging", "src", "tests"]:
            shutil.copytree(PROJECT_DIRECTORY / name, self.directory / name)
        for name in ["CMakeLists.txt", "CMakePresets.json"]:
            shutil.copy(PROJECT_DIRECTORY / name, self.directory)
        self.run_cmake("--preset", "release", "-DCMAKE_CXX_COMPILER_LAUNCHER=ccache")

    def run_cmake(self, *arguments: str) -> None:
        # With paths relative to the copy, all copies share their cached objects.
        result = subprocess.run(
            ["cmake", *arguments], cwd=self.directory, stdout=subprocess.PIPE, text=True,
            stderr=subprocess.STDOUT, env={**os.environ, "CCACHE_BASEDIR": str(self.directory)})
        if result.returncode != 0:
            raise BuildError(result.stdout)

    def run_tests(self, program: str, pattern: str) -> str | None:
        """Returns the name of the first test that fails, crashes or exceeds a limit."""
        self.run_cmake("--build", "build", "--parallel", "4", "--target", program)
        cpu_limit_s = PROGRAM_CPU_LIMIT_S if pattern == ALL_TESTS else TEST_CPU_LIMIT_S
        result = subprocess.run(
            ["prlimit", f"--cpu={cpu_limit_s}", "--core=0",
             self.directory / "build/tests" / program, "--gtest_fail_fast",
             f"--gtest_filter={pattern}"], capture_output=True, text=True, errors="replace")
        if result.returncode == 0:
            return None
        failure = re.search(r"^\[  FAILED  \] ([^\s,]+)", result.stdout, re.MULTILINE)
        return failure[1] if failure else str(re.findall(r"\[ RUN +\] (\S+)", result.stdout)[-1])

    def find_killer(self, texts: dict[str, str], known_killer: list[str]) -> list[str]:
        """Returns the program and the name of a test that fails with these files, or nothing."""
        originals = {path: (self.directory / "src" / path).read_text() for path in texts}
        candidates = [known_killer] if known_killer else []
        candidates += [[program, ALL_TESTS] for program in TEST_PROGRAMS]
        try:
            for path, text in texts.items():
                (self.directory / "src" / path).write_text(MUTANT_PREAMBLE + text)
            for program, pattern in candidates:
                if test_name := self.run_tests(program, pattern):
                    return [program, test_name]
            return []
        finally:
            for path, text in originals.items():
                (self.directory / "src" / path).write_text(text)


def kill_mutant(rule: str, texts: dict[str, str], copies: "queue.Queue[SourceCopy]") -> bool:
    killer_path = KILLER_DIRECTORY / rule
    known_killer = killer_path.read_text().split() if killer_path.exists() else []
    copy = copies.get()
    try:
        killer = copy.find_killer(texts, known_killer)
        if killer and copy.run_tests(*killer):
            print(f"{rule}: {killer[1]} ALSO FAILS WITHOUT THE MUTATION", flush=True)
            return False
    except BuildError as error:
        print(f"{error}\n{rule}: DOES NOT COMPILE", flush=True)
        return False
    finally:
        copies.put(copy)
    killer_path.write_text(" ".join(killer))
    print(f"{rule}: {killer[1] if killer else 'SURVIVED'}", flush=True)
    return bool(killer)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rules", nargs="*", metavar="RULE", help="default: all of mutants.py")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    rules = options.rules or list(MUTANTS)
    if unknown_rules := set(rules) - set(MUTANTS):
        parser.error(f"unknown rule {min(unknown_rules)}")
    mutated_texts = {rule: apply_edits(MUTANTS[rule]) for rule in rules}
    # A changed header takes longest to compile.
    rules.sort(key=lambda rule: not any(path.endswith(".h") for path in mutated_texts[rule]))

    subprocess.run([PROJECT_DIRECTORY / "scripts/install-packages", "build", "mutation"],
                   check=True)
    KILLER_DIRECTORY.mkdir(parents=True, exist_ok=True)
    copies: queue.Queue[SourceCopy] = queue.Queue()
    job_count = min(options.jobs, len(rules))
    with ThreadPoolExecutor(job_count) as pool:
        for copy in pool.map(SourceCopy, range(job_count)):
            copies.put(copy)
        # Fills the cache, so that the other copies compile only their mutants.
        copy.run_cmake("--build", "build", "--target", *TEST_PROGRAMS)
        killed_count = sum(pool.map(lambda rule: kill_mutant(rule, mutated_texts[rule], copies),
                                    rules))
    while not copies.empty():
        shutil.rmtree(copies.get().directory)
    print(f"{killed_count} of {len(rules)} mutants were killed")
    return 0 if killed_count == len(rules) else 1


if __name__ == "__main__":
    sys.exit(main())
