"""HTML reads as a browser displays it."""

import pytest
from document_support import convert

ITEMS = "<li>A<li>B"
HEADINGS = "<tr><th>Item<th>Landlord<th>Tenant"

# The style sheet, the body and the expected lines.
PAGES = [
    ("", f"<ol style='list-style-type: lower-alpha'>{ITEMS}</ol>", "a. A\nb. B"),
    ("ol ol {list-style: upper-roman inside}", f"<ol><li>X<ol>{ITEMS}</ol><li>Y</ol>",
     "1. X\nI. A\nII. B\n2. Y"),
    ("", "<ol style='list-style: none'><li>7.1 A</ol>", "7.1 A"),
    ("", f"<ol reversed>{ITEMS}<li type=i value=9>C<li>D</ol>", "4. A\n3. B\nix. C\n8. D"),
    ("", f"<ol type=a start=27>{ITEMS}</ol>", "aa. A\nab. B"),
    ("li::marker {content: '(' counter(list-item, lower-alpha) ') '}", f"<ol>{ITEMS}</ol>",
     "(a) A\n(b) B"),
    ("ol {counter-reset: n} li {display: block}"
     "li:before {counter-increment: n; content: counters(n, '.')' '}",
     f"<ol><li>X<ol>{ITEMS}</ol><li>Y<ol>{ITEMS}</ol></ol>",
     "1 X\n1.1 A\n1.2 B\n2 Y\n2.1 A\n2.2 B"),
    ("body {counter-reset: a 3} h2 {counter-increment: a; counter-reset: b}"
     "p::before {counter-increment: b; content: '\\A7 ' counter(a) '.' counter(b); margin: 0 1em}",
     "<h2>X</h2><p>5%<p hidden>A<p>B<h2>Y</h2><p>C", "X\n§4.1 5%\n§4.2 B\nY\n§5.1 C"),
    (".old {text-decoration: line-through}", "Pay <span class='a old'>30</span> 90",
     "Pay [deleted: 30] 90"),
    ("", "<table><tbody style='text-decoration: LINE-THROUGH'><tr><td>A<td>5</table>",
     "| [deleted: A] | [deleted: 5] |"),
    ("p {display: none} #b {display: block} .c {display: none !important}",
     "<p>A<p id=b>B<p class=c style='display: block'>C", "B"),
    ("p:not(.a) + p, div > :nth-child(2n), [data-x^=o] {display: none}",
     "<p>A<p>B</p><div><b>C</b><b>D</b></div><i data-x=old>E</i>", "A\nC"),
    ("@media print {p {display: none}} @media (max-width: 600px) {p {display: none}}"
     "@media screen and (min-width: 600px) {b {display: none}} p:hover {display: none}",
     "<p>A<b>B</b>", "A"),
    (":root {--d: none} b {display: var(--d)}", "A<b>B</b>", "A"),
    ("", "A<p style='opacity: 0'>B<p style='max-height: 0; overflow: hidden'>C"
     "<p style='position: absolute; left: -9999px'>D<p style='color: #FFF'>E</p><dialog>F</dialog>",
     "A"),
    ("", "<p style='font-size: 0'>A<b style='font-size: 9pt'>B</b>"
     "<p style='visibility: hidden'>C<b style='visibility: visible'>D</b>"
     "<p style='background: navy; color: white'>E", "B\nD\nE"),
    ("", "<span>4.1</span><span style='padding-left: 27pt'>5%</span>", "4.1 5%"),
    ("b {display: inline-block; width: .5in}", "<b>4.1</b>5%", "4.1 5%"),
    ("p {display: flex; gap: 1em}", "<p><b>4.1</b><b>5%</b>", "4.1 5%"),
    ("b {display: inline-block; text-indent: 2em} i {font-size: 1px}", "4.1<b>5%</b><i>7</i>",
     "4.1 5%"),
    ("b {display: inline-block; transform: translateY(-5px)}", "$45<b>1</b>", "$45^1"),
    ("b {display: block}", "<b>$500</b><b>12</b>", "$500\n12"),
    ("p {display: inline} b {margin-left: 1px}", "<p>$5<p>0<b>0</b>", "$500"),
    ("", "$<input value=500><input value=12><img src=a>3", "$500 12 3"),
    ("b {position: relative; top: -4.5pt; font-size: 7pt}", "$4,500<b>1</b>", "$4,500^1"),
    ("b {vertical-align: 4px} i {vertical-align: sub}", "10<b>6</b> CO<i>2</i>", "10^6 CO_2"),
    ("b {font-size: 10pt; vertical-align: top} sup {vertical-align: baseline}",
     "<b>Fee </b><b>$500</b><sup>1</sup>", "Fee $500^1"),
    ("b {font: 10pt 'Wingdings'}", "<font face=Wingdings>¨</font> A <b>þ</b> B", "☐ A ☒ B"),
    ("", "<math><mn>2</mn><mfrac><mn>3</mn><mn>8</mn></mfrac><mo>+</mo>"
     "<msup><mn>10</mn><mn>6</mn></msup><annotation>7</annotation></math>", "2 3/8+10^6"),
    ("", f"<table>{HEADINGS}<tr><td>A<td style='visibility: hidden'>0<td>5"
     "<tr><td>B<td><td><table><tr><td>6</table></table>",
     "| Item | Landlord | Tenant |\n| A | | 5 |\n| B | | 6 |"),
    ("", "<table><tfoot><tr><td>S<td>3<tbody><tr><td rowspan=0>A<tr><td>1<tbody><tr><td>B<td>2",
     "| A |\n| A | 1 |\n| B | 2 |\n| S | 3 |"),
    ("div {display: table} p {display: table-row} b {display: table-cell}",
     "<div><p><b>1</b><b></b><b>2</b></div>", "| 1 | | 2 |"),
]  # fmt: skip


def build_page(style_sheet, body):
    return f"<!DOCTYPE html><meta charset=utf-8><style>{style_sheet}</style><body>{body}".encode()


def convert_to_lines(file_bytes):
    lines = convert(file_bytes)["text"].splitlines()
    return "\n".join(" ".join(line.split()) for line in lines if line.strip())


@pytest.mark.parametrize(("style_sheet", "body", "expected_text"), PAGES)
def test_page_reads_as_displayed(style_sheet, body, expected_text):
    assert convert_to_lines(build_page(style_sheet, body)) == expected_text


@pytest.mark.parametrize(
    ("style_sheet", "body"),
    [
        ("", "<link rel=Stylesheet href=a.css>A"),
        ("@import 'a.css';", "A"),
        ("p:lang(en) {display: none}", "A"),
        ("ol {list-style: georgian}", "<ol><li>A"),
    ],
)
def test_style_that_is_not_applied_has_a_warning(style_sheet, body):
    assert "style" in convert(build_page(style_sheet, body))["warnings"][0]


@pytest.mark.parametrize(
    "template",
    [
        "<DOCUMENT>\n<TYPE>EX-10.1\n<TEXT>\n<HTML>{}</HTML>\n</TEXT>\n</DOCUMENT>",
        "EX-10.1 2 a.htm\n<html>{}</html>",
        "<section>{}</section>",
        "<!--" + "a" * 3000 + "--><font size=2>{}</font>",
        "<?xml version='1.0'?><html><head><title/><script/></head><body><s/>{}</body></html>",
    ],
    ids=["filing", "caption", "fragment", "long_comment", "xhtml"],
)
def test_html_is_recognized(template):
    text = convert_to_lines(template.format("<p>&#163;5 after <s>30</s> days</p>").encode())
    assert text.removeprefix("EX-10.1 2 a.htm\n") == "£5 after [deleted: 30] days"


@pytest.mark.parametrize("first_line", ["<!-- draft -->", "<address>", "<div>Lease</div>"])
def test_text_that_starts_with_a_tag_stays_text(first_line):
    text = first_line + "\n# Terms\n\nDue on <date>.\nIf usage<quota, pay $500."
    assert convert(text.encode())["text"] == text


@pytest.mark.parametrize(("label", "encoding"), [("latin1", "cp1252"), ("iso-8859-1", "utf-8")])
def test_meta_charset_loses_no_character(label, encoding):
    html = f"<html><!-- charset=koi8-r --><meta charset={label}><p>€10–15"
    assert convert(html.encode(encoding))["text"] == "€10–15"


def test_hidden_element_has_a_warning_only_if_a_script_can_reveal_it():
    assert not convert(build_page("", "A<p hidden>B"))["warnings"]
    assert "scripts" in convert(build_page("", "A<p hidden>B</p><script>;</script>"))["warnings"][0]


@pytest.mark.parametrize("html", ["In <s>30</s> <b>9</b>", "<b>In</b> <s>30</s> 9\n\ndays\n\nnet"])
def test_fragment_that_starts_or_ends_with_text_is_html(html):
    assert convert_to_lines(html.encode()).startswith("In [deleted: 30] 9")


def test_xml_with_the_names_of_html_elements_stays_text():
    text = "<lease><title>A</title><rent>5</rent><address>1 Elm</address></lease>"
    assert convert(text.encode())["text"] == text


def test_long_merged_cell_is_not_multiplied():
    body = f"<table>{HEADINGS}<tr><td colspan=100>{'Keep in repair. ' * 2000}"
    assert convert(build_page("", body))["text"].count("repair") == 2000


@pytest.mark.parametrize(
    ("row", "expected"),
    [
        ("<tr><td>Roof<td bgcolor=gray><td>", "| Roof | [shaded] |  |"),
        ("<tr><td>Roof<td>&nbsp;<td class=marked>&nbsp;", "| Roof |  | [shaded] |"),
        ("<tr bgcolor=#cceeff><td>Roof<td bgcolor=#cceeff><td>", "| Roof |  |  |"),
        ("<tr><td bgcolor=gray>Roof<td bgcolor=gray><td>", "| Roof |  |  |"),
        ("<tr><td>Roof<td bgcolor=gray><td bgcolor=gray>", "| Roof |  |  |"),
        ("<tr><td>Roof<td bgcolor=black width=1><td>", "| Roof |  |  |"),
        ("<tr><td>Roof<td bgcolor=#fafafa><td bgcolor=white>", "| Roof |  |  |"),
    ],
)
def test_html_cell_that_only_its_fill_marks_is_shaded(row, expected):
    table = f"<table><tr><td>Part<td>Landlord<td>Tenant{row}</table>"
    text = convert(build_page(".marked {background: #808080}", table))["text"]
    assert text.splitlines()[-1].replace("\xa0", "") == expected
