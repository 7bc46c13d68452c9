# Without Landlock, the converter could read the record store

**Found by** a review of [the converter's design](../document-conversion.md).

**Symptom.** On a kernel without Landlock, or in a container that filters its system calls, files were parsed with access to every
file of the node's user. Nothing reported it, so a parser exploit could have returned stored conversations as a document's text.

**Cause.** `EnterSandbox` ignored the results of the Landlock and seccomp calls.

**Fix.** It fails, and the converter returns an error that names the requirement before it reads its input.

**Rejected.** Seccomp cannot filter paths, and the parsers open fonts and libraries. A mount namespace needs unprivileged user
namespaces, which the same containers deny.

**Cost.** Such a machine converts no files. Debian 12's kernel has Landlock.

**Test.** `SandboxTest.FailsWithoutLandlock`, which makes each Landlock call fail with `ENOSYS`.
