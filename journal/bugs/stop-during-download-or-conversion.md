# A stop waited for a download, and cut off a conversion

**Found by** the code reviewer. After SIGINT, a node stayed alive until the download of `set-model` ended. After SIGTERM, a running conversion was closed within 0.3 s.

**Cause.** No stop token reached the download, its retry delay or its wait for another process's download. A drain counted only the core's streams.

**Fix.** `LoadOptions::stop` reaches all three, and a new dry run stops an earlier one. A drain also waits, within its 30 s, for each user's POST request.
Counting every request was rejected: a dashboard's polling would have held each drain for the full time.

**Tests.** `test_signal_stops_a_node_during_a_download` in `tests/models/test_model_files.py`; `test_drain_waits_for_an_open_conversion` in `tests/operations/test_restarts.py`.
