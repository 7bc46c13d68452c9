"""Fixtures that run real clusters on loopback. See local_cluster.py for what a cluster offers."""

import contextlib

import pytest
from local_cluster import LocalCluster
from machine import Machine


@pytest.fixture
def start_cluster(tmp_path):
    """Returns a function with LocalCluster's arguments; its clusters stop when the test ends."""
    with contextlib.ExitStack() as stack:

        def start(*flags, name="cluster", **options):
            return stack.enter_context(LocalCluster(tmp_path / name, *flags, **options))

        yield start


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Three nodes of random:tiny, shared by a module's tests, which must not harm it."""
    with LocalCluster(tmp_path_factory.mktemp("shared") / "cluster") as shared_cluster:
        yield shared_cluster


@pytest.fixture
def create_machine(tmp_path):
    processes = []
    yield lambda name: Machine(tmp_path / name, processes)
    for process in processes:
        process.kill()
        process.wait()
