"""Builds a variant of a program from patched copies of a few source files.

Each copy is compiled with the build's own command and linked ahead of the static libraries, so it
replaces the original object file.
"""

import json
import shlex
import subprocess
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = ROOT_DIRECTORY / "build"


def compile_patched_copy(path, replacements, directory):
    """Returns the object file. Each key of `replacements` must occur once in src/`path`."""
    source_path = ROOT_DIRECTORY / "src" / path
    text = source_path.read_text()
    for original, replacement in replacements.items():
        assert text.count(original) == 1, f"update the patch: {path} has changed"
        text = text.replace(original, replacement)
    copy_path = directory / source_path.name
    copy_path.write_text(text)

    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    command = shlex.split(next(e for e in entries if e["file"] == str(source_path))["command"])
    object_path = copy_path.with_suffix(".o")
    command[command.index("-o") + 1] = str(object_path)
    command[command.index("-c") + 1] = str(copy_path)
    subprocess.run([*command, "-O0"], cwd=BUILD_DIRECTORY, check=True)
    return object_path


def link_program(name, object_paths):
    """Returns the executable, which is beside the first of `object_paths`."""
    build_commands = subprocess.check_output(
        ["ninja", "-t", "commands", "-s", f"bin/{name}"], cwd=BUILD_DIRECTORY, text=True
    )
    executable_path = object_paths[0].with_name(name)
    link_command = build_commands.replace(
        f"-o bin/{name}", shlex.join(map(str, [*object_paths, "-o", executable_path]))
    )
    subprocess.run(link_command, shell=True, cwd=BUILD_DIRECTORY, check=True)
    return executable_path
