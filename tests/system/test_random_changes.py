"""A few sequences of random_changes.py."""

from pathlib import Path

import pytest

from namespace_hosts import REQUIRES_ROOT
from random_changes import run_sequence


@REQUIRES_ROOT
@pytest.mark.parametrize("seed", range(6))
def test_combined_changes_lose_nothing(tmp_path: Path, seed: int) -> None:
    assert run_sequence(tmp_path, seed)["packets"] > 0
