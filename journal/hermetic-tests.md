# Hermetic tests

One run of the suite had 100 failures and 108 errors, a test that hung for 900 s, and a full disk.
Ten pytest workers shared all CPUs, ports, `/dev/shm` and one temporary directory, which kept the files of every test.
A timeout ended the worker without teardown, left its cluster running, and queued the same test again.

Each test file now runs in [a sandbox of its own](../docs/internals/testing.md).
