"""The notation of changes and comments is unambiguous, whatever a file's own text is."""

import random
from xml.sax.saxutils import escape, quoteattr

import pytest
from document_support import build_docx, build_paragraph, build_run

from comparison.test_comparison import compare_files, read_revised_text, summarize_changes

PIECES = ["[", "]", "［", "］", "[comment: ", "[comment by A: ", "［comment: ", "[deleted: "]
PIECES += ["[inserted: ", "[$900]", ": ", ". ", "; ", " ", "-", "@", "|", "word", "7"]


def draw_text(generator, word):
    pieces = [*generator.choices(PIECES, k=generator.randrange(6)), word]
    generator.shuffle(pieces)
    return "".join(pieces)


def compare_with_text(directory, accepted_text, content):
    """Returns the changes from `accepted_text` to the file `content`, and the redline's text."""
    paths = [directory / name for name in ("accepted.txt", "tracked", "redline.docx")]
    paths[0].write_text(accepted_text)
    paths[1].write_bytes(content)
    report = compare_files(*paths[:2], "--output", paths[2])
    return summarize_changes(report), read_revised_text(paths[2])


@pytest.mark.parametrize("seed", range(5))
def test_redline_has_the_accepted_text_and_no_comment(tmp_path, seed):
    generator = random.Random(seed)
    body, comments, lines = "", "", []
    for index in range(100):
        author, comment = draw_text(generator, "secret" * 40), draw_text(generator, "secret")
        comments += f'<w:comment w:id="{index}" w:author={quoteattr(author)}>'
        comments += f"{build_paragraph(build_run(escape(comment)))}</w:comment>"
        reference = f'<w:r><w:commentReference w:id="{index}"/></w:r>'
        plain, deleted, inserted = (draw_text(generator, word) for word in ("a", "secret", "b"))
        runs = [build_run(f"Start {plain} "), build_run(f"{deleted} "), build_run(f"{inserted} ")]
        runs[index % 3] += reference + build_run(" ")
        body += build_paragraph(
            runs[0], f"<w:del>{runs[1]}</w:del>", f"<w:ins>{runs[2]}</w:ins>", "end."
        )
        lines.append(f"Start {plain} {inserted} end.")
    text = "\n".join(lines)
    changes, redline_text = compare_with_text(tmp_path, text, build_docx(body, comments=comments))
    assert changes == []
    brackets = str.maketrans("［］", "[]", " ")
    assert redline_text.translate(brackets) == text.translate(brackets)


@pytest.mark.parametrize("seed", range(10))
def test_notation_in_any_field_hides_no_edit_and_shows_no_comment(tmp_path, seed):
    fields = ["header", "footer", "footnote", "cell", "body"]
    generator = random.Random(seed)
    texts = {field: [draw_text(generator, "a"), draw_text(generator, "b")] for field in fields}
    comment = build_paragraph(build_run(draw_text(generator, "secret")))
    comments = f'<w:comment w:id="0" w:author={quoteattr(draw_text(generator, "secret"))}>'

    def build_version(prefix):
        def build_field(field, *runs):
            value = build_run(f" {prefix}{field} ".join(texts[field]))
            return build_paragraph(value, '<w:r><w:commentReference w:id="0"/></w:r>', *runs)

        references = "".join(
            f'<w:{name}Reference xmlns:r="r" w:type="default" r:id="{name}"/>'
            for name in fields[:2]
        )
        body = build_field("body", '<w:r><w:footnoteReference w:id="2"/></w:r>')
        body += f"<w:tbl><w:tr><w:tc>{build_paragraph('Fee')}</w:tc>"
        body += f"<w:tc>{build_field('cell')}</w:tc></w:tr></w:tbl>"
        body += f"<w:sectPr>{references}</w:sectPr>"
        return build_docx(
            body,
            comments=f"{comments}{comment}</w:comment>",
            footnotes=f'<w:footnote w:id="2">{build_field("footnote")}</w:footnote>',
            **{name: build_field(name) for name in fields[:2]},
        )

    paths = [tmp_path / name for name in ("old.docx", "new.docx", "redline.docx")]
    for path in paths[:2]:
        path.write_bytes(build_version(path.stem))
    changes = summarize_changes(compare_files(*paths[:2], "--output", paths[2]))
    assert sorted(changes) == sorted(("replaced", f"old{name}", f"new{name}") for name in fields)
    assert "secret" not in read_revised_text(paths[2])


def test_accepted_changes_add_no_space_row_or_footnote_number(tmp_path):
    def track(tag, text):
        return f"<w:{tag}>{build_run(text)}</w:{tag}>"

    reference = '<w:r><w:footnoteReference w:id="{}"/></w:r>'.format
    notes = "".join(
        f'<w:footnote w:id="{note_id}">{build_paragraph("Net.")}</w:footnote>' for note_id in (2, 3)
    )
    body = build_paragraph(
        *("A ", track("ins", "non-"), "exclusive mail@", track("del", "x"), track("ins", "y")),
        *(".example", f"<w:del>{reference(2)}</w:del>", " fee", reference(3)),
    )
    cell = f"<w:tc>{build_paragraph(track('del', '$9'))}</w:tc>"
    body += f"<w:tbl><w:tr><w:trPr><w:del/></w:trPr>{cell * 2}</w:tr></w:tbl>"
    text = "A non-exclusive mail@y.example fee[1]\n[1] Net."
    assert compare_with_text(tmp_path, text, build_docx(body, footnotes=notes)) == ([], text)


def test_deleted_clause_of_an_rtf_has_no_number(tmp_path):
    content = (
        rb"{\rtf1\ansi{\*\revtbl{Unknown;}{Ana;}}{\*\listtable{\list\listtemplateid1{\listlevel"
        rb"\levelnfc0\levelstartat1{\leveltext\'02\'00.;}{\levelnumbers\'01;}}\listid1}}"
        rb"{\*\listoverridetable{\listoverride\listid1\listoverridecount0\ls1}}\pard\ls1 Rent.\par"
        rb"\pard\ls1 {\deleted\revauthdel1\revdttmdel1740000000 Audit.\par}\pard\ls1 Law.\par}"
    )
    assert compare_with_text(tmp_path, "1. Rent.\n2. Law.", content)[0] == []


@pytest.mark.parametrize("label", ["comment", "comment by Ana", "deleted"])
def test_typed_notation_is_compared(tmp_path, label):
    content = build_docx(build_paragraph(f"Pay [{label}: at most $900]."))
    changes, _ = compare_with_text(tmp_path, f"Pay [{label}: at most $500].", content)
    assert changes == [("replaced", "$500", "$900")]
