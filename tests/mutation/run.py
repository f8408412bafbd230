#!/usr/bin/python3
"""Removes each protocol rule from a copy of the source, and requires that some test fails."""

import argparse
import re
import shutil
import subprocess
import sys
from pathlib import Path

from mutants import MUTANTS, Edit

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
WORK_DIRECTORY = PROJECT_DIRECTORY / "build-mutation"
SOURCE_DIRECTORY = WORK_DIRECTORY / "source"
BUILD_DIRECTORY = WORK_DIRECTORY / "build"
# Quickest first.
TEST_PROGRAMS = ["config_test", "routing_test", "balance_test", "transport_test", "check_test",
                 "link_test", "topology_test", "campaign_test", "sim_test"]
# Each takes under 10 s.
TEST_TIMEOUT_S = 90


def run_quietly(*command: str | Path) -> None:
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode != 0:
        sys.exit(f"{result.stdout}\n{command[0]} failed with exit status {result.returncode}")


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


def configure_copy() -> None:
    shutil.rmtree(SOURCE_DIRECTORY, ignore_errors=True)
    for name in ["bench", "cmake", "fuzz", "packaging", "src", "tests"]:
        # New modification times make Ninja rebuild what an interrupted run left mutated.
        shutil.copytree(PROJECT_DIRECTORY / name, SOURCE_DIRECTORY / name,
                        copy_function=shutil.copy)
    shutil.copy(PROJECT_DIRECTORY / "CMakeLists.txt", SOURCE_DIRECTORY)
    run_quietly("cmake", "-S", SOURCE_DIRECTORY, "-B", BUILD_DIRECTORY, "-G", "Ninja",
                "-DCMAKE_CXX_FLAGS=-O1 -w")


def find_failing_test() -> str | None:
    for program in TEST_PROGRAMS:
        run_quietly("cmake", "--build", BUILD_DIRECTORY, "--target", program)
        try:
            result = subprocess.run([BUILD_DIRECTORY / "tests" / program, "--gtest_fail_fast"],
                                    capture_output=True, text=True, timeout=TEST_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            return f"{program} did not finish in {TEST_TIMEOUT_S} s"
        if result.returncode != 0:
            # A program that crashed names no failed test.
            failure = re.search(r"\[ +FAILED +\] ([^\s,]+)", result.stdout)
            test_name = failure[1] if failure else f"{program} crashed"
            violation = re.search(r"^(seed \d+: .*); replay", result.stdout, re.MULTILINE)
            return f"{test_name}, {violation[1]}" if violation else test_name
    return None


def run_mutant(texts: dict[str, str]) -> str | None:
    for path, text in texts.items():
        (SOURCE_DIRECTORY / "src" / path).write_text(text)
    failing_test = find_failing_test()
    for path in texts:
        shutil.copy(PROJECT_DIRECTORY / "src" / path, SOURCE_DIRECTORY / "src" / path)
    return failing_test


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rules", nargs="*", metavar="RULE", help="default: all of mutants.py")
    rules = parser.parse_args().rules or list(MUTANTS)
    if unknown_rules := set(rules) - set(MUTANTS):
        parser.error(f"unknown rule {min(unknown_rules)}")
    mutated_texts = {rule: apply_edits(MUTANTS[rule]) for rule in rules}

    configure_copy()
    if failing_test := find_failing_test():
        sys.exit(f"{failing_test} fails without a mutation")
    survivor_count = 0
    for rule, texts in mutated_texts.items():
        failing_test = run_mutant(texts)
        survivor_count += failing_test is None
        print(f"{rule}: {failing_test or 'SURVIVED'}", flush=True)
    print(f"{len(rules) - survivor_count} of {len(rules)} mutants were killed")
    return 1 if survivor_count else 0


if __name__ == "__main__":
    sys.exit(main())
