"""The test environment is the same on every machine."""

from importlib import metadata
from pathlib import Path

from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

ROOT = Path(__file__).resolve().parents[2]


def read_requirements(file_name):
    lines = (ROOT / file_name).read_text().splitlines()
    return [Requirement(line) for line in lines if not line.startswith("#")]


def test_every_direct_and_indirect_dependency_is_installed_at_its_pinned_version():
    pins = {
        canonicalize_name(pin.name): str(pin.specifier)
        for pin in read_requirements("constraints-dev.txt")
    }
    installed = {}
    pending = read_requirements("requirements-dev.txt")
    while pending:
        requirement = pending.pop()
        name = canonicalize_name(requirement.name)
        if name in installed and not requirement.extras:
            continue
        installed[name] = f"=={metadata.version(name)}"
        extras = ["", *requirement.extras]
        pending += [
            dependency
            for dependency in map(Requirement, metadata.requires(name) or [])
            if not dependency.marker
            or any(dependency.marker.evaluate({"extra": extra}) for extra in extras)
        ]
    assert installed == {name: pins.get(name) for name in installed}
