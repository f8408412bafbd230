"""Keeps the mutants in step with the source, without building them."""

import pytest

from mutants import MUTANTS
from run import PROJECT_DIRECTORY, apply_edits


@pytest.mark.parametrize("rule", MUTANTS)
def test_each_edit_matches_once_and_changes_the_source(rule):
    mutated_texts = apply_edits(MUTANTS[rule])
    assert mutated_texts
    for path, text in mutated_texts.items():
        assert text != (PROJECT_DIRECTORY / "src" / path).read_text()
