# Defaults ignored a container's limits, and the hub's rules for tokens

| Fault | Cause | Fix |
|---|---|---|
| A node in a Proxmox container of 2 GiB took a budget of 63 GiB | The limit is on the parent of the container's root cgroup, and `sysconf` gives the host's memory | `MemTotal`, which LXCFS lowers, is one more limit |
| The thread count ignored a CPU quota | Only the affinity mask was read | The lower of the two |
| The meter of the CPU share missed idle time under LXCFS | It renumbers the processors of `/proc/stat` | All count if no more are listed than the mask has. Not tested |
| A token was sent despite `HF_HUB_DISABLE_IMPLICIT_TOKEN`, or another than that of `HF_PROFILE` | Neither was read | As in `get_token_to_send` and `get_token` of huggingface_hub. An OAuth token is still not refreshed |
| CPUID's leaf 7, subleaf 1 was read unchecked | `__get_cpuid_count` checks only the leaf | Subleaf 0 gives the highest one, as in GCC's `cpuinfo.h`. No affected processor is known, so it has no test |

The containers are mock files in a mount namespace; no real one was run.

## The thread count

One node's threads had a real quota of one CPU, on three busy processors, with a random model of 16 layers and 1,024 dimensions. Three alternating runs:

| Threads | Prefill of 1,300 tokens | Tokens/s |
|---|---|---|
| 3 | 1.20, 1.11, 1.07 s | 426, 364, 377 |
| 1 | 1.30, 1.11, 1.03 s | 373, 418, 323 |

The guess that spinning threads waste the quota was wrong at this ratio: there is no difference. The lower count is the default because it costs nothing, and more threads use up each period's quota early, which freezes all of them for its rest.
SMT siblings and efficiency cores still count as processors, because this host shows neither, so nothing could be measured.

## Tests

`tests/operations/test_container_limits.py` and `test_selects_the_token_as_huggingface_hub_does`.
