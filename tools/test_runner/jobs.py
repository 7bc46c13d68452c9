"""What each test file needs: its CPUs, its network and its expected duration."""

import json
import tomllib
from dataclasses import dataclass
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
REQUIREMENTS_PATH = ROOT_DIRECTORY / "tests/requirements.toml"
DURATIONS_PATH = ROOT_DIRECTORY / "tests/durations.json"
# Above the median, so that a new file does not start last.
UNRECORDED_DURATION_S = 120


@dataclass(frozen=True)
class Job:
    target: str  # A file or a pytest node ID, relative to ROOT_DIRECTORY if it is inside.
    expected_duration_s: float
    needs_exclusive_cpus: bool
    needs_host_network: bool


def read_requirements() -> dict[str, list[str]]:
    return tomllib.loads(REQUIREMENTS_PATH.read_text())


def read_durations() -> dict[str, int]:
    return dict(json.loads(DURATIONS_PATH.read_text()))


def record_durations(new_durations_s: dict[str, float]) -> None:
    """Updates DURATIONS_PATH, and drops its entries that name no file."""
    durations_s = {
        target: round(duration_s)
        for target, duration_s in {**read_durations(), **new_durations_s}.items()
        if (ROOT_DIRECTORY / target).is_file()
    }
    DURATIONS_PATH.write_text(json.dumps(durations_s, indent=2, sort_keys=True) + "\n")


def list_jobs(arguments: list[str]) -> list[Job]:
    """Each of `arguments` is a directory, a file or a pytest node ID."""
    requirements, durations_s = read_requirements(), read_durations()
    jobs = []
    for argument in arguments:
        path_text, separator, test_name = argument.partition("::")
        path = Path(path_text).resolve()
        for file in sorted(path.rglob("test_*.py")) if path.is_dir() else [path]:
            name = str(file).removeprefix(f"{ROOT_DIRECTORY}/")
            job = Job(
                target=name + separator + test_name,
                expected_duration_s=durations_s.get(name, UNRECORDED_DURATION_S),
                needs_exclusive_cpus=name in requirements["exclusive_cpus"],
                needs_host_network=name in requirements["host_network"],
            )
            jobs.append(job)
    return jobs
