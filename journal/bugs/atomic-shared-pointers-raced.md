# ThreadSanitizer reported a race in `ContextPrefetcher::SetNodeState`

**Found by** `scripts/sanitize thread`, six times in one run.

**Cause.** In libstdc++ 12, a load of `std::atomic<std::shared_ptr>` releases its lock with relaxed order, so it is not ordered before a later store. The selector and the request router had one each too.

**Fix.** All three use `SharedSnapshot`, which has a mutex.

**Test.** `scripts/sanitize thread`, which now has no report and no suppression. It is too slow for `scripts/test`.
