"""Runs a command on given CPUs, with a deadline, and kills every process that it started."""

import contextlib
import os
import select
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

# Both scripts are followed by the command. `timeout` sends SIGABRT, on which pytest prints every
# thread's stack. The shell stays as PID 1 of the namespace: it reaps orphans, and when it exits the
# kernel kills the namespace's other processes.
NAMESPACE_SCRIPT = """set -e
mount -t tmpfs tmpfs /dev/shm
if [ "$(id -u)" = 0 ]; then
  for path in /run/netns /run/seqsplit-testbed; do mount --mkdir -t tmpfs tmpfs $path; done
else
  set -- setpriv --inh-caps=-all --ambient-caps=-all "$@"
fi
[ "$0" = host ] || ip link set lo up
"$@"
exit
"""
TIMEOUT_COMMAND = ["timeout", "--foreground", "--signal=ABRT", "--kill-after=5"]


@dataclass(frozen=True)
class CommandResult:
    exit_code: int
    duration_s: float
    cpu_time_s: float


def build_namespace_command(needs_host_network: bool) -> list[str]:
    command = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "--ipc"]
    if os.geteuid() != 0:
        command += ["--map-current-user", "--keep-caps"]
    if not needs_host_network:
        command.append("--net")
    return [*command, "sh", "-c", NAMESPACE_SCRIPT, "host" if needs_host_network else "private"]


def can_create_namespaces() -> bool:
    command = [*build_namespace_command(needs_host_network=False), "true"]
    return subprocess.run(command, capture_output=True).returncode == 0


class Sandbox:
    """Without namespaces, a command gets only a process group. All methods are thread-safe."""

    def __init__(self, uses_namespaces: bool) -> None:
        self.uses_namespaces = uses_namespaces
        self.cancellation_event = os.eventfd(0)

    def cancel_commands(self) -> None:
        """Kills the running commands, and all later ones."""
        os.eventfd_write(self.cancellation_event, 1)

    def is_cancelled(self) -> bool:
        return bool(select.select([self.cancellation_event], [], [], 0)[0])

    def run_command(
        self,
        command: list[str],
        *,
        cpus: list[int],
        timeout_s: float,
        needs_host_network: bool,
        working_directory: Path,
        temporary_directory: Path,
        output_path: Path,
    ) -> CommandResult:
        # If this process is killed, `unshare` passes SIGKILL on, and `timeout` passes SIGTERM on.
        prefix = ["setpriv", f"--pdeathsig={'KILL' if self.uses_namespaces else 'TERM'}"]
        prefix += ["taskset", "--cpu-list", ",".join(map(str, cpus))]
        if self.uses_namespaces:
            prefix += build_namespace_command(needs_host_network)
        start_time = time.monotonic()
        with output_path.open("wb") as output:
            process = subprocess.Popen(
                [*prefix, *TIMEOUT_COMMAND, str(timeout_s), *command],
                cwd=working_directory,
                env={**os.environ, "TMPDIR": str(temporary_directory)},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )
        with open(os.pidfd_open(process.pid)) as exit_event:
            select.select([exit_event.fileno(), self.cancellation_event], [], [])
        # The leader is not reaped yet, so no other group can have its ID.
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        _, wait_status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(wait_status)
        duration_s = time.monotonic() - start_time
        return CommandResult(process.returncode, duration_s, usage.ru_utime + usage.ru_stime)
