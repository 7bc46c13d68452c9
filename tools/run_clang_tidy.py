"""Runs clang-tidy on the sources in src/ and tools/, except those that have passed unchanged.

A pass is cached under a hash of clang-tidy's version and configuration, the file's compile commands
and every file that it includes. The hash omits the clone's path.
"""

import contextlib
import functools
import hashlib
import json
import os
import shlex
import subprocess
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

TIDY_COMMAND = ["clang-tidy-19", "-quiet", "-p", "build", "-extra-arg=-Wno-unknown-warning-option"]
MAX_UNUSED_TIME_S = 14 * 86400

CompileCommand = dict[str, str]  # An entry of compile_commands.json.


@dataclass(frozen=True)
class Source:
    path: Path
    marker_path: Path  # Exists if the source has passed.
    included_size: int


def list_included_files(entry: CompileCommand) -> list[Path]:
    """The list starts with the source. Raises CalledProcessError if a header is missing."""
    arguments = shlex.split(entry["command"])
    arguments[arguments.index("-o") + 1] = "-"
    rule = subprocess.check_output([*arguments, "-M"], cwd=entry["directory"], text=True)
    return [Path(entry["directory"], name) for name in shlex.split(rule.replace("\\\n", ""))[1:]]


@functools.cache
def hash_file(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def describe_source(
    path: Path, entries: list[CompileCommand], tool_version: str, cache_directory: Path
) -> Source:
    root = Path.cwd()
    included_paths = [file for entry in entries for file in list_included_files(entry)]
    configurations = [d / ".clang-tidy" for d in path.parents if d.is_relative_to(root)]
    hashed_paths = [*filter(Path.exists, configurations), *included_paths]
    inputs = [tool_version, *TIDY_COMMAND, *(entry["command"] for entry in entries)]
    inputs += [f"{file} {hash_file(file)}" for file in hashed_paths]
    key = hashlib.sha256("\n".join(inputs).replace(f"{root}/", "").encode()).hexdigest()
    return Source(path, cache_directory / key, sum(file.stat().st_size for file in included_paths))


def check_source(source: Source) -> bool:
    result = subprocess.run([*TIDY_COMMAND, source.path], capture_output=True, text=True)
    if result.returncode == 0:
        source.marker_path.touch()
    else:
        print(f"clang-tidy failed on {source.path}\n{result.stdout}{result.stderr}", flush=True)
    return result.returncode == 0


def prune_cache(cache_directory: Path) -> None:
    for path in cache_directory.iterdir():
        with contextlib.suppress(FileNotFoundError):  # Another run has deleted it.
            if time.time() - path.stat().st_mtime > MAX_UNUSED_TIME_S:
                path.unlink()


def main() -> int:
    cache_home = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    cache_directory = cache_home / "seqsplit-build/clang-tidy"
    cache_directory.mkdir(parents=True, exist_ok=True)
    tool_version = subprocess.check_output([TIDY_COMMAND[0], "--version"], text=True)
    entries_by_path = defaultdict(list)
    for entry in json.loads(Path("build/compile_commands.json").read_text()):
        path = Path(entry["file"]).resolve()
        if any(path.is_relative_to(Path.cwd() / name) for name in ("src", "tools")):
            entries_by_path[path].append(entry)

    describe = functools.partial(
        describe_source, tool_version=tool_version, cache_directory=cache_directory
    )
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        sources = list(executor.map(describe, entries_by_path, entries_by_path.values()))
        changed_sources = []
        for source in sorted(sources, key=lambda source: -source.included_size):
            if source.marker_path.exists():
                source.marker_path.touch()
            else:
                changed_sources.append(source)
        failure_count = list(executor.map(check_source, changed_sources)).count(False)
    prune_cache(cache_directory)
    print(
        f"clang-tidy: {len(sources)} files, {len(sources) - len(changed_sources)} cached, "
        f"{failure_count} with findings"
    )
    return 1 if failure_count or not sources else 0


if __name__ == "__main__":
    sys.exit(main())
