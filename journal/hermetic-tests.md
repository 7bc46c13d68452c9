# Hermetic tests, and a quick CI run

`.ci/run` took 27 to 42 minutes on 32 cores, and two of five runs failed. The last had 100 failures, 108 errors, a test that hung for 900 s, and ended with a full disk.
[Testing](../docs/internals/testing.md) describes the result. Unless stated, figures are from a Zen 5 host with 32 cores at a load average of 80 to 170, so times are upper bounds.

## What failed

The first guess was that the hang came first: pytest ended the worker without teardown, its cluster kept running, and the test was queued again.
That does happen. But the hang itself repeats exactly when the disk is full, because a stream then waited forever and its keep-alives defeated the read's timeout.
So the disk was probably full first. pytest kept the temporary directory of every test for three runs, beside a Python environment of 6.2 GB and two build trees for each clone.
That run's disk was not measured, so the share of each is unknown. The same code passed all tests with the old runner once the directories of passed tests were deleted.

Now a passed test's directory is deleted at once, a file's directory when it ends, and the summary states the lowest free space.

## Isolation

| Option | Verdict |
|---|---|
| pytest-xdist with pytest-timeout | Not tried. A worker runs many files in one process, so it cannot give each its own namespaces, and no timeout reaches a process that left its group |
| bubblewrap | Not tried. It sets `no_new_privs` and mounts with `nosuid`, which would change what the tests of credentials and FUSE see |
| ctest as the scheduler | Not tried. Its `PROCESSOR_AFFINITY` gives only exclusive CPUs. Shared ones need a generated resource file, and the summary would count files instead of tests. The scheduler in `schedule.py` has 60 lines |
| `unshare`, `setpriv`, `taskset` and `timeout` around one pytest process for each file | Chosen. The sandbox starts in 0.05 s. pytest's imports cost each file 3 to 4 s under load |

`PR_SET_PDEATHSIG` looked like the way to end a cluster with its test. It fires when the starting *thread* exits, so it would kill a node that a helper thread restarts.
Instead the clusters join the process group of a shell that reads a pipe from the test process, and kills the group at its end.

A network namespace was not needed for ports, which stay reserved. It is kept because it proves that only one file needs the hub.

## CPUs

The median file uses 0.7 CPUs and the suite 0.78 on average (9,010 CPU seconds in 11,598 s). Only six files use 1.5 or more.
So three files share a set of four CPUs, and 15 files that saturate or measure get a set alone. A set empties one queue before it turns to the other, so it drains only once.

| Runner, on 16 busy CPUs | Files at once | Sum of durations | Wall time | Failures |
|---|---|---|---|---|
| pytest-xdist, unpinned, in the order of test counts | 7 | 7,884 s, without imports | 1,167 s | 0 of 3,463 |
| `scripts/run-tests`, longest first, with 9 exclusive files | Up to 12 | 11,598 s | 1,053 s | 0 of 3,482 |

These are single runs under different loads, so they show no reliable gain in speed. At 0.78 CPUs a file, the limit on 32 idle cores is 4.7 minutes.

ctest took 240 s on 16 CPUs for about 2,550 s of tests. The sweep of 200 seeds started near the end, and took 179 s on two threads.
The simulator's tests now start first, and the two longest sweeps use a quarter of the processors. A later run on 16 CPUs took 99 s.

## Compilation and clang-tidy

A cold run compiles the product (89 CPU minutes), its C++ tests (30) and each earlier release (89 at most). clang-tidy takes 1.2 to 3.4 times a file's compile time.

| Step in a clone at a new path | Warm, at idle priority |
|---|---|
| Build of all targets, from ccache | 58 s |
| An earlier release, from ccache; from the cache of programs | 22 to 36 s; one call of `--version` |
| Python environment | A link, instead of 148 s |
| Cache keys of clang-tidy for 1,003 files | 235 CPU seconds |

A key covers the contents of all included files rather than the preprocessed text, because a `NOLINT` comment changes the result.

Nothing that was tried cuts the cold time much. CPU seconds, one run each:

| File | `-O2` | Syntax only | `-O1` | `-O0` | Precompiled header | clang-tidy |
|---|---|---|---|---|---|---|
| `library/file_log.cc` | 3.0 | 2.0 | 3.0 | 5.2 | 2.6 | 10.1 |
| `cluster/planner.cc` | 4.6 | 2.3 | 3.9 | 3.3 | 12.4 | 7.6 |
| `cli/status_command.cc` | 12.8 | 6.0 | 10.0 | 7.8 | 10.2 | 34.6 |
| `api/routes/backup_routes.cc` | 23.7 | 8.0 | 15.8 | 15.6 | 21.6 | 28.3 |

- The header had the standard library, fmt, spdlog, protobuf and nlohmann/json. With Asio and GoogleMock too, three other files went from 12.0 to 10.8 s, 12.9 to 14.1 s and 13.0 to 16.5 s. Template instantiation is half of the time, and a precompiled header does not remove it.
- A lower optimisation level gains about a third on large files, but the tests would no longer run the released code.
- Unity builds were not tried. They would share instantiations, but one edit would miss the cache for a whole group.
- No check of clang-tidy dominates: the largest took 7% on one file. On another, `performance-unnecessary-value-param` took 43%.

So the linters run beside the tests, at idle priority. `chrt --idle` alone is not enough where the kernel groups processes by session, so their session gets the lowest weight too.
The cost shows on a host without idle time: beside the tests on 16 saturated CPUs, a cold clang-tidy finished only 63 of about 1,000 files in their 21 minutes.

That first run of `.ci/run`, on a built tree, had six failures in four files. Each was a regression that repeated or had a fix, and none came from the runner.

On 32 cores with every cache empty, the preparation took 10 minutes, the tests 9, and clang-tidy ended after 27 in all, which misses the target of 25. Repeated tests used some of the cores for five of those minutes.
That run had two failures, which no warm run had shown:

- A test hashes the 1B draft model, which an earlier download had left in the cache. `scripts/download-test-models` now has it.
- `test_stream_survives_a_pause_of_three_idle_timeouts` needed eight keep-alive comments in a row, and a drain comment follows every seventh or eighth. It failed 2 of 8 repeats.
  It now ignores drain comments and needs twelve, passed 10 of 10, and a second reader found it as strict.

Every new test file except the upgrade from 0.3.1 then passed ten times beside clang-tidy.

## Sleeps

Six sleeps stood for a condition, and could be too short on a slow host. Three now wait until the peers have saved a store's position, one for the founder's state file, and one for `100 Continue`.
The sixth waited for a measurement of free space that no longer exists.

Most other sleeps cannot fail a test by ending early: they let a period expire, pace a workload, or precede a check that nothing happened.
A few still aim at a window inside the product, in `test_simultaneous_changes.py`, `test_library_interruptions.py` and `test_preparation_deadline.py`,
and two tests of backups poll each millisecond to pause one. They need pause points in the product, or the simulator.
