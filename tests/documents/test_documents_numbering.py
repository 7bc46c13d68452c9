"""Compares the clause numbers of generated Word files with LibreOffice's."""

import random
import re

from document_support import build_docx, build_paragraph, convert, export_with_libreoffice

from documents.test_documents_docx import build_level, build_list_properties

LEVEL_FORMATS = [("decimal", "%1."), ("decimal", "%1.%2"), ("lowerLetter", "(%3)")]
NUMBERING = (
    '<w:abstractNum w:abstractNumId="1">'
    + "".join(
        build_level(index, *level_format, f'<w:pStyle w:val="Clause{index}"/>')
        for index, level_format in enumerate(LEVEL_FORMATS)
    )
    + '</w:abstractNum><w:num w:numId="1"><w:abstractNumId w:val="1"/></w:num>'
)
STYLES = "".join(
    f'<w:style w:type="paragraph" w:styleId="Clause{index}"><w:name w:val="Clause{index}"/>'
    f"<w:pPr>{build_list_properties(1, index)}</w:pPr></w:style>"
    for index in range(len(LEVEL_FORMATS))
)
CONTENTS_WITHOUT_TEXT = [
    [],
    ["<w:r><w:rPr><w:b/></w:rPr></w:r>"],
    ["<w:r><w:lastRenderedPageBreak/></w:r>"],
    ['<w:bookmarkStart w:id="1" w:name="a"/><w:bookmarkEnd w:id="1"/>'],
    ['<w:r><w:br w:type="page"/></w:r>'],
    ["<w:r><w:tab/></w:r>"],
    [" "],
    [""],
]
SECTION_BREAKS = ["", "<w:sectPr/>", '<w:sectPr><w:type w:val="continuous"/></w:sectPr>']


def generate_body(generator):
    """Returns numbered paragraphs, of which some have no text or end a section."""
    body, level_index = build_paragraph("Cover"), -1
    for clause_index in range(30):
        level_index = generator.randint(0, min(level_index + 1, len(LEVEL_FORMATS) - 1))
        properties = generator.choice(
            [f'<w:pStyle w:val="Clause{level_index}"/>', build_list_properties(1, level_index)]
        )
        body += build_paragraph(f"Clause{clause_index}", properties=properties)
        if generator.random() < 0.4:
            runs = generator.choice([*CONTENTS_WITHOUT_TEXT, ["Last"]])
            body += build_paragraph(*runs, properties=properties + generator.choice(SECTION_BREAKS))
    return body + build_paragraph("End") + "<w:sectPr/>"


def list_clause_numbers(text):
    return re.findall(r"(\S+)\s+Clause\d+", text)


def test_clause_numbers_equal_those_of_libreoffice(tmp_path):
    generator = random.Random(1)
    paths = [tmp_path / f"{index}.docx" for index in range(20)]
    for path in paths:
        path.write_bytes(build_docx(generate_body(generator), numbering=NUMBERING, styles=STYLES))
    for path, exported in zip(paths, export_with_libreoffice(paths, "txt"), strict=True):
        expected_numbers = list_clause_numbers(exported.decode())
        assert len(expected_numbers) == 30
        assert list_clause_numbers(convert(path.read_bytes())["text"]) == expected_numbers


def build_list(overrides_by_id, items):
    """`overrides_by_id` has each list's starts by level. An item is (list ID, level index)."""
    levels = [build_level(0, "decimal", "%1."), build_level(1, "decimal", "%1.%2")]
    numbering = f'<w:abstractNum w:abstractNumId="1">{"".join(levels)}</w:abstractNum>'
    for list_id, starts in overrides_by_id.items():
        numbering += f'<w:num w:numId="{list_id}"><w:abstractNumId w:val="1"/>'
        for index, start in starts.items():
            numbering += f'<w:lvlOverride w:ilvl="{index}"><w:startOverride w:val="{start}"/>'
            numbering += "</w:lvlOverride>"
        numbering += "</w:num>"
    body = "".join(
        build_paragraph(f"Clause{index}", properties=build_list_properties(*item))
        for index, item in enumerate(items)
    )
    return build_docx(body + build_paragraph("End"), numbering=numbering)


def test_restarted_lists_have_the_numbers_of_libreoffice(tmp_path):
    generator = random.Random(1)
    paths = [tmp_path / f"{index}.docx" for index in range(20)]
    overrides = [{}, {0: 1}, {0: 5}, {1: 1}, {0: 1, 1: 1}, {0: 5, 1: 1}]
    for path in paths:
        overrides_by_id = {1: {}} | {list_id: generator.choice(overrides) for list_id in (2, 3, 4)}
        items = [(generator.randint(1, 4), generator.randint(0, 1)) for _ in range(12)]
        path.write_bytes(build_list(overrides_by_id, [(1, 0), *items]))
    for path, exported in zip(paths, export_with_libreoffice(paths, "txt"), strict=True):
        expected_numbers = list_clause_numbers(exported.decode())
        assert len(expected_numbers) == 13
        assert list_clause_numbers(convert(path.read_bytes())["text"]) == expected_numbers


def test_overridden_start_applies_at_each_restart_of_its_level():
    """ECMA-376, first edition, Part 4, 2.9.28. LibreOffice applies it only once."""
    text = convert(build_list({1: {1: 5}}, [(1, 0), (1, 1), (1, 1), (1, 0), (1, 1)]))["text"]
    assert list_clause_numbers(text) == ["1.", "1.5", "1.6", "2.", "2.5"]
