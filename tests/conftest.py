"""Fixtures that run real clusters on loopback. See local_cluster.py for what a cluster offers."""

import contextlib

import local_cluster
import pytest
from api_support import create_key
from browser_support import Page, start_browser
from local_cluster import LocalCluster
from machine import Machine

# The program's default on a host with 24 GiB, so that no result depends on the host's memory.
local_cluster.default_memory_budget_mb = 12288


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


@pytest.fixture(scope="module")
def browser():
    with start_browser() as driver:
        permissions = ["clipboardReadWrite", "clipboardSanitizedWrite"]
        driver.execute_cdp_cmd("Browser.grantPermissions", {"permissions": permissions})
        yield driver


@pytest.fixture
def page(browser):
    """A new tab. A script error or a policy violation in it fails the test."""
    yield Page(browser)
    entries = [entry for entry in browser.get_log("browser") if entry["source"] != "network"]
    browser.close()
    browser.switch_to.window(browser.window_handles[0])
    assert [entry for entry in entries if entry["level"] == "SEVERE"] == []


@pytest.fixture
def staff_key(cluster, page):
    """The key of a new person, who is signed in."""
    api_key = create_key(cluster, "Ada")["api_key"]
    page.sign_in(cluster.nodes[0].url, api_key)
    return api_key
