"""Fixtures for the tests of real processes. $SUVI names the program (default: build/bin/suvi)."""

import pytest

from harness import Fabric


@pytest.fixture
def make_fabric(tmp_path):
    """Returns a function that creates a Fabric, not yet started. All are stopped after the test."""
    fabrics = []

    def create_fabric(directory=None):
        fabrics.append(Fabric(directory or tmp_path / f"fabric-{len(fabrics)}"))
        return fabrics[-1]

    yield create_fabric
    for fabric in fabrics:
        fabric.stop()


@pytest.fixture
def start_fabric(make_fabric):
    """Returns a function that starts a Fabric. It takes the arguments of Fabric.generate, and a
    dictionary `settings` for --set."""

    def start(*options, settings=None, **shape):
        fabric = make_fabric()
        fabric.generate(*options, **shape)
        fabric.start(settings=settings)
        return fabric

    return start


@pytest.fixture
def fabric(start_fabric):
    """A running fabric of DEFAULT_SHAPE: 12 switches, and hosts 0 to 7."""
    return start_fabric()
