"""tools/run_clang_tidy.py skips only what has passed with the same inputs."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]


def create_project(directory):
    (directory / "src").mkdir(parents=True)
    (directory / "build").mkdir()
    shutil.copy(ROOT / ".clang-tidy", directory)
    (directory / "src/a.h").write_text("struct bad_name {};  // NOLINT\nstruct GoodName {};\n")
    source = directory / "src/a.cc"
    source.write_text('#include "a.h"\n#ifdef EXTRA\nstruct other_name {};\n#endif\n')
    command = f"g++ -o a.o -c {source}"
    entry = {"directory": str(directory / "build"), "file": str(source), "command": command}
    (directory / "build/compile_commands.json").write_text(json.dumps([entry]))
    return directory


def run_clang_tidy(directory):
    """Returns the exit code and the summary."""
    result = subprocess.run(
        [sys.executable, ROOT / "tools/run_clang_tidy.py"],
        cwd=directory,
        env={**os.environ, "XDG_CACHE_HOME": str(directory.parent / "cache")},
        stdout=subprocess.PIPE,
        text=True,
        timeout=120,
    )
    return result.returncode, result.stdout.splitlines()[-1].removeprefix("clang-tidy: 1 files, ")


def test_a_clone_at_another_path_uses_the_cache(tmp_path):
    assert run_clang_tidy(create_project(tmp_path / "a")) == (0, "0 cached, 0 with findings")
    assert run_clang_tidy(create_project(tmp_path / "b")) == (0, "1 cached, 0 with findings")


@pytest.mark.parametrize(
    ("name", "old_text", "new_text"),
    [
        ("src/a.h", "// NOLINT", ""),
        ("src/a.cc", "#ifdef", "#ifndef"),
        (".clang-tidy", "StructCase: CamelCase", "StructCase: lower_case"),
        ("build/compile_commands.json", "g++", "g++ -DEXTRA"),
    ],
)
def test_a_changed_input_is_checked_until_it_passes(tmp_path, name, old_text, new_text):
    directory = create_project(tmp_path / "a")
    assert run_clang_tidy(directory)[0] == 0
    (directory / name).write_text((directory / name).read_text().replace(old_text, new_text))
    for _ in range(2):
        assert run_clang_tidy(directory) == (1, "0 cached, 1 with findings")
