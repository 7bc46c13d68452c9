"""The links between Markdown files, and the paths of those files in the sources."""

import re
from pathlib import Path
from urllib.parse import urlsplit

from markdown_it import MarkdownIt

ROOT = Path(__file__).resolve().parents[2]
MARKDOWN_PATTERNS = ("*.md", "docs/**/*.md", "journal/**/*.md", "python/*.md", "samples/*.md")
MARKDOWN_PATHS = sorted(path for pattern in MARKDOWN_PATTERNS for path in ROOT.glob(pattern))
SOURCE_DIRECTORIES = ("cmake", "packaging", "scripts", "specs", "src", "tests", "tools")


def parse_markdown(path):
    return MarkdownIt().enable("table").parse(path.read_text(encoding="utf-8"))


def list_anchors(path):
    """Returns the anchor that GitHub gives each heading."""
    tokens = parse_markdown(path)
    return [
        re.sub(r"[^\w -]", "", tokens[index + 1].content.lower()).replace(" ", "-")
        for index, token in enumerate(tokens)
        if token.type == "heading_open"
    ]


def list_local_links(path):
    """Returns the target path and the anchor of each link and image without a URL scheme."""
    urls = [
        urlsplit(token.attrs.get("href") or token.attrs["src"])
        for block in parse_markdown(path)
        for token in block.children or []
        if token.type in ("link_open", "image")
    ]
    return [
        ((path.parent / (url.path or path.name)).resolve(), url.fragment)
        for url in urls
        if not url.scheme
    ]


def test_every_link_has_its_file_and_heading():
    broken_links = [
        f"{path.relative_to(ROOT)} links to {target}#{anchor}"
        for path in MARKDOWN_PATHS
        for target, anchor in list_local_links(path)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
    assert broken_links == []


def test_a_readme_lists_every_page():
    readme_paths = {path for path in MARKDOWN_PATHS if path.name == "README.md"}
    listed_paths = {target for path in readme_paths for target, _ in list_local_links(path)}
    assert set(MARKDOWN_PATHS) - readme_paths - listed_paths == set()


def test_every_source_file_that_the_manual_names_exists():
    path_pattern = rf"(?<![\w/.-])(?:{'|'.join(SOURCE_DIRECTORIES)})/[\w./*-]*[\w*]"
    broken_references = [
        f"{path.relative_to(ROOT)} names {pattern}"
        for path in MARKDOWN_PATHS
        if not path.is_relative_to(ROOT / "journal")
        for pattern in re.findall(path_pattern, path.read_text(encoding="utf-8"))
        if not any(ROOT.glob(pattern))
    ]
    assert broken_references == []


def test_every_page_that_a_source_file_names_exists():
    broken_references = [
        f"{path.relative_to(ROOT)} names {page.decode()}"
        for directory in SOURCE_DIRECTORIES
        for path in (ROOT / directory).rglob("*")
        if path.is_file() and path.suffix != ".pyc"
        for page in re.findall(rb"\b(?:docs|journal)/[\w./-]+\.md", path.read_bytes())
        if not (ROOT / page.decode()).exists()
    ]
    assert broken_references == []
