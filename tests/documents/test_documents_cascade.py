"""HTML text is read where the cascade, the clipping and the painting order of a browser show it."""

import subprocess
import sys
import time

import pytest
from document_support import convert
from local_cluster import BINARY_PATH

from documents.test_documents_html import build_page, convert_to_lines

BODY = "<div><p>Fee <b></b></p></div><i></i><section><p>Tax</p></section>"


@pytest.mark.parametrize(
    "style_sheet",
    [
        "p {display: none} div:has(p) p {display: block}",
        "p {display: none} :has(> p > b) > p {display: block}",
        "p {display: none} :has(+ i) p {display: block}",
        "p {display: none} :has(~ section p) p {display: block}",
        "p:not(:has(b, u)), div:has(> b), div:has(+ section) {display: none}",
        "@layer base {div p {display: block !important}} p {display: none !important}",
        "@layer base {body div p, section p {display: none}} div p {display: block}",
        "@layer a, b; @layer b {div p {display: block}} @layer a {body div p, p {display: none}}",
        "@layer a {div p {display: block} @layer b {body div p, p {display: none}}}",
        "p {display: none} div {p {display: block}}",
        "p {display: none; div > & {@media (width >= 48rem) {display: block}}}",
        "div, section {& p {display: none} &:first-child p {display: block}}",
    ],
)
def test_relational_layered_and_nested_rules_apply(style_sheet):
    document = convert(build_page(style_sheet, BODY))
    assert (document["text"].strip(), document["warnings"]) == ("Fee", [])


@pytest.mark.parametrize(
    "template",
    [
        "@container (width > 9em) {{div p {{{}}}}}",
        "@supports (gap: 1em) {{div p {{{}}}}}",
        "@scope (div) {{p {{{}}}}}",
        "div p:lang(en) {{{}}}",
    ],
)
def test_rule_with_an_unevaluated_condition_displays_text_and_hides_none(template):
    document = convert(build_page("p {display: none}" + template.format("display: block"), BODY))
    assert document["text"].strip() == "Fee"
    assert "not applied" in str(document["warnings"])
    assert convert_to_lines(build_page(template.format("display: none"), BODY)) == "Fee\nTax"


def test_relational_selector_of_many_elements_is_matched_within_the_time_limit():
    style_sheet = "p:has(~ i), font:has(font font i) {display: none}"
    page = build_page(style_sheet, "<p>x" * 50_000 + "<font>x " * 2000)
    assert convert(page)["text"].count("x") == 52_000


@pytest.mark.parametrize(
    ("outer_style", "inner_style", "expected_text"),
    [
        ("position: absolute", "position: fixed; top: 4em", "A\nFee"),
        ("position: fixed", "position: fixed; top: 4em", "A\nFee"),
        ("opacity: .9", "position: absolute; top: 4em", "A\nFee"),
        ("position: absolute; top: -9999px", "position: fixed; bottom: 0", "A\nFee"),
        ("position: absolute", "position: absolute; top: 4em", "A"),
        ("transform: translateX(1px)", "position: fixed; top: 4em", "A"),
        ("position: absolute; clip: rect(0, 0, 0, 0)", "position: fixed; top: 4em", "A"),
    ],
)
def test_overflow_clips_only_within_the_containing_block(outer_style, inner_style, expected_text):
    style_sheet = f"div {{height: 0; overflow: hidden; {outer_style}}} p {{{inner_style}}}"
    assert convert_to_lines(build_page(style_sheet, "A<div><p>Fee")) == expected_text


@pytest.mark.parametrize(
    ("style_sheet", "is_visible"),
    [
        ("img {position: absolute; top: 9em}", False),
        ("b:has(i) {background: gray}", False),
        ("@container (width > 9em) {b {background: gray}}", False),
        ("@container (width > 9em) {p {background: gray}}", True),
        ("img {position: absolute; top: 0; z-index: -1}", True),
        ("img {position: absolute; top: 0} p {position: relative}", True),
        ("img {position: absolute; top: 0} p {opacity: .9}", True),
    ],
)
def test_white_text_is_read_only_if_a_paint_can_be_behind_it(style_sheet, is_visible):
    document = convert(build_page("p {color: white}" + style_sheet, "A<img src=a.png><p>Fee"))
    assert "colour of its background" in str(document["warnings"])
    assert ("Fee" in document["text"]) == is_visible


ROWS = [["Unit", "Rent", "Deposit"], ["A", "", "$300"], ["B", "$100", ""]]


@pytest.mark.parametrize(
    ("style_sheet", "row_template"),
    [
        ("div {display: flex} p {width: 100px}", "<div>{}</div>"),
        ("div {display: grid; grid-template-columns: 2fr 1fr 1fr}", "<div>{}</div>"),
        ("main {display: grid; grid-template-columns: repeat(3, minmax(0, 1fr))}", "{}"),
    ],
)
def test_table_of_flex_or_grid_boxes_keeps_its_empty_cells(style_sheet, row_template):
    rows = [row_template.format("".join(f"<p>{cell}</p>" for cell in row)) for row in ROWS]
    text = convert_to_lines(build_page(style_sheet, "<main>" + "".join(rows)))
    assert text == "| Unit | Rent | Deposit |\n| A | | $300 |\n| B | $100 | |"


@pytest.mark.parametrize(
    "style_sheet",
    [
        "main {display: flex} p {flex: 1}",
        "main {display: grid; grid-template-columns: repeat(auto-fill, 9em)}",
        "main {display: grid; grid-template-columns: 1fr 1fr} :first-child {grid-column: span 2}",
    ],
)
def test_boxes_without_fixed_rows_and_columns_are_no_table(style_sheet):
    assert convert_to_lines(build_page(style_sheet, "<main><p>A<p>B<p>C<p>D")) == "A\nB\nC\nD"


def test_rows_with_display_contents_are_not_cells_of_their_grid():
    style_sheet = "main {display: grid; grid-template-columns: 1fr 1fr} div {display: contents}"
    rows = "".join(f"<div><span>{label}</span> <span>5</span></div>" for label in "ABCD")
    text = convert(build_page(style_sheet, "<main>" + rows))["text"]
    assert " ".join(text.split()) == "A 5 B 5 C 5 D 5"


@pytest.mark.parametrize(
    "style_sheet",
    [
        "@layer a {" * 20_000 + "p {color: black}" + "}" * 20_000,
        "@layer " + ".".join("a" * 50_000) + " {p {color: black}}",
        "body {display: grid; grid-template-columns: " + "repeat(2," * 40_000 + ")" * 40_000 + "}",
        "a" * 1900 + "{" + ("&" * 1900 + "{color: black}") * 2000 + "}",
    ],
    ids=["nested_layers", "layer_path", "nested_repeat", "parent_references"],
)
def test_deeply_nested_style_sheet_stays_within_the_limits(style_sheet):
    start_time = time.monotonic()
    assert convert(build_page(style_sheet, "<p>Fee"))["text"] == "Fee"
    assert time.monotonic() - start_time < 20  # The node's timeout for a conversion.


def measure_peak_memory(file_bytes):
    """Starts the converter from a new interpreter, because ru_maxrss includes the parent's size."""
    script = (
        "import resource, subprocess, sys;"
        "subprocess.run(sys.argv[1:], stdout=subprocess.DEVNULL, check=True);"
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"
    )
    command = [sys.executable, "-c", script, BINARY_PATH.with_name("seqsplit-convert")]
    return int(subprocess.check_output(command, input=file_bytes))


def test_has_selector_is_not_cached_for_each_rule_and_element():
    """The cache's entries took the time. Their memory does not depend on the machine's load."""
    style_sheet = "".join(f":has(.a{index}) {{color: red}}" for index in range(300))
    body = "<div><p><b>Fee</b></p></div>" * 3000
    baseline_memory = measure_peak_memory(build_page("", body))
    assert measure_peak_memory(build_page(style_sheet, body)) < 1.5 * baseline_memory


def test_white_text_on_a_saved_variable_background_is_read():
    style = "p { color: rgb(255, 255, 255); background-image: ; background-color: ; }"
    page = f"<!DOCTYPE html><html><style>{style}</style><h1>Lease</h1><p>Rent: $4,000</p></html>"
    text = convert(page.encode())["text"]
    assert "$4,000" in text
