# A node could dump core, and a converter could stop it

Found by reading core(5), systemd.service(5) and the sandbox. No crash or lack of memory was provoked.

| Fault | Cause | Fix |
|---|---|---|
| A piped core handler would get the documents in memory | The kernel ignores `RLIMIT_CORE` for a pipe | Every command clears `PR_SET_DUMPABLE`, since `ask` and `extract` hold documents too. A debugger then needs root |
| The kernel would kill the node for a converter's memory | It prefers the largest process | The converter sets `oom_score_adj` to 1000 |
| systemd would stop the node with a killed converter | The default `OOMPolicy` | `OOMPolicy=continue` |
| A compromised converter could truncate files | Landlock has no such right before Linux 6.2, and `O_TRUNC` needs no write access mode | The seccomp filter allows `O_TRUNC` only with `O_WRONLY` or `O_RDWR`, which Landlock checks |

**Tests.** `tests/operations/test_process_settings.py` and `SandboxTest.DeniesTruncationInEveryAccessMode`.
