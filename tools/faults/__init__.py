"""Fault workloads, and a checker of what their clients saw. See docs/faults.md."""
