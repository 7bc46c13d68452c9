"""Runs a cluster in network namespaces with shaped links. See docs/internals/testbed.md."""

from testbed.cluster import Testbed
from testbed.profiles import PROFILES, Link, Location
from testbed.system import TestbedError

__all__ = ["PROFILES", "Link", "Location", "Testbed", "TestbedError"]
