"""Runs each pytest file in a sandbox of its own. See docs/internals/testing.md."""
