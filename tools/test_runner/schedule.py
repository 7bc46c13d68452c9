"""Divides the CPUs into sets, and runs the jobs on them, longest first."""

import contextlib
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from test_runner.jobs import Job

CPU_SET_SIZE = 4
# A file that shares its CPUs mostly waits. journal/hermetic-tests.md has the measured load.
SHARED_JOBS_PER_CPU = 0.75


def split_cpus(cpus: list[int]) -> list[list[int]]:
    """Returns disjoint sets. Each has at least CPU_SET_SIZE CPUs, unless `cpus` has fewer."""
    set_count = max(1, len(cpus) // CPU_SET_SIZE)
    return [
        cpus[index * len(cpus) // set_count : (index + 1) * len(cpus) // set_count]
        for index in range(set_count)
    ]


def count_shared_jobs(cpus: list[int]) -> int:
    return max(1, int(len(cpus) * SHARED_JOBS_PER_CPU))


def run_jobs(jobs: list[Job], cpus: list[int], run_job: Callable[[Job, list[int]], None]) -> None:
    """Calls `run_job` once for each job, from several threads, with the job's CPU set.

    A set runs either one exclusive job or several shared ones. It empties the queue of one kind
    before it turns to the other, so it waits for its running jobs only once. The sets start on the
    two queues in proportion to the queues' work.
    """
    ordered_jobs = sorted(jobs, key=lambda job: -job.expected_duration_s)
    exclusive_jobs = deque(job for job in ordered_jobs if job.needs_exclusive_cpus)
    shared_jobs = deque(job for job in ordered_jobs if not job.needs_exclusive_cpus)
    cpu_sets = split_cpus(cpus)
    exclusive_work_s = sum(job.expected_duration_s for job in exclusive_jobs)
    shared_work_s = sum(job.expected_duration_s for job in shared_jobs)
    total_work_s = exclusive_work_s + shared_work_s / count_shared_jobs(cpu_sets[0])
    exclusive_set_count = round(len(cpu_sets) * exclusive_work_s / max(total_work_s, 1))

    def take_job(queue: deque[Job]) -> Job | None:
        with contextlib.suppress(IndexError):
            return queue.popleft()
        return None

    def drain_queue(queue: deque[Job], cpu_set: list[int]) -> None:
        while job := take_job(queue):
            run_job(job, cpu_set)

    def run_cpu_set(index: int, cpu_set: list[int]) -> None:
        phases = [(exclusive_jobs, 1), (shared_jobs, count_shared_jobs(cpu_set))]
        for queue, thread_count in phases if index < exclusive_set_count else reversed(phases):
            with ThreadPoolExecutor(thread_count) as executor:
                list(executor.map(drain_queue, [queue] * thread_count, [cpu_set] * thread_count))

    with ThreadPoolExecutor(len(cpu_sets)) as executor:
        list(executor.map(run_cpu_set, range(len(cpu_sets)), cpu_sets))
