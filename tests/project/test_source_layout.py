"""Checks the dependency rules that "Code" in docs/internals/architecture.md states."""

import re
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).parents[2]
SOURCE_ROOT = ROOT / "src"

# The shell provides sockets, files, threads, clocks and logs to the core.
FORBIDDEN_CORE_HEADERS = re.compile(
    r"(boost|spdlog|openssl|curl|sys|netinet|net|store|model|kernels|http_client)/.*"
    r"|(thread|mutex|shared_mutex|condition_variable|future|atomic|semaphore|latch|barrier)"
    r"|(filesystem|fstream|iostream|cstdio|ctime|unordered_map|unordered_set)"
    r"|(unistd|fcntl|pthread|time|stdio|sqlite3|base/file)\.h"
    r"|engine/(?!task\.h).*"
)
# <chrono>, <random> and base/crypto.h are allowed for their types, seeded generators and hashes.
NONDETERMINISTIC_CALLS = re.compile(r"::now\(|\brandom_device\b|\bGenerateRandomBytes\b|\bgetenv\b")


def read_layer_indexes():
    """Maps each module to the index of its row in the table of docs/internals/architecture.md."""
    text = (ROOT / "docs/internals/architecture.md").read_text(encoding="utf-8")
    first_cells = re.findall(r"^\| (`\w+/`[^|]*)\|", text.partition("\n## Code\n")[2], re.MULTILINE)
    return {
        module: index
        for index, cell in enumerate(first_cells)
        for module in re.findall(r"`(\w+)/`", cell)
    }


def list_product_sources(module):
    paths = [
        path
        for path in sorted((SOURCE_ROOT / module).rglob("*"))
        if path.suffix in (".cc", ".h") and "test" not in path.stem.split("_")
    ]
    assert paths, f"src/{module} has no sources"
    return paths


def list_included_headers(path):
    return re.findall(r'^#include [<"](.+?)[>"]', path.read_text(encoding="utf-8"), re.MULTILINE)


def test_architecture_lists_every_module():
    assert set(read_layer_indexes()) == {path.name for path in SOURCE_ROOT.iterdir()}


def test_modules_include_only_lower_layers():
    layer_indexes = read_layer_indexes()
    violations = [
        f"{path.relative_to(ROOT)} includes {header}"
        for module, index in layer_indexes.items()
        for path in list_product_sources(module)
        for header in list_included_headers(path)
        if (included_module := header.partition("/")[0]) != module
        and layer_indexes.get(included_module, index + 1) <= index
    ]
    assert violations == []


def test_core_has_no_io_clock_or_threads():
    violations = []
    for path in list_product_sources("cluster"):
        uses = list(filter(FORBIDDEN_CORE_HEADERS.fullmatch, list_included_headers(path)))
        uses += NONDETERMINISTIC_CALLS.findall(path.read_text(encoding="utf-8"))
        violations += [f"{path.relative_to(ROOT)} uses {use}" for use in uses]
    assert violations == []


def test_no_two_headers_define_the_same_constant():
    """The linker keeps one of two inline variables of the same name, without a warning."""
    definition_counts = Counter(
        name
        for path in SOURCE_ROOT.rglob("*.h")
        for name in re.findall(
            r"^inline constexpr .*?\b(k[A-Z]\w*)", path.read_text(encoding="utf-8"), re.MULTILINE
        )
    )
    assert [name for name, count in definition_counts.items() if count > 1] == []


def test_requests_read_stored_files_only_through_library_access():
    """Access, activity, context tags and audit entries derive from the files that it opens."""
    readers = {
        str(path.relative_to(SOURCE_ROOT))
        for module in ("api", "reviews")
        for path in list_product_sources(module)
        if re.search(r"(\.|->)Read(Text|Bytes)\(", path.read_text(encoding="utf-8"))
    }
    # The review store reads its own definitions and results, and no document.
    assert readers == {"api/library/library_access.cc", "reviews/review_store.cc"}
