"""The page's Markdown rendering hides no digit and no sign, in headless Chromium."""

import random
import re

from api_support import SAMPLES_DIRECTORY

# Returns each answer's text with its list markers, without those that the answer's box clips.
READ_SCRIPT = """
const { renderMarkdown } = await import("/assets/markdown.js");
const answer = Object.assign(document.createElement("div"), { className: "answer" });
document.querySelector(".turns").append(answer);
const canvas = document.createElement("canvas").getContext("2d");
const readMarker = (item) => {
  const { listStyleType: type, font } = getComputedStyle(item);
  const marker = type[0] === '"' ? JSON.parse(type) : type === "decimal" ? `${item.value}. ` : "• ";
  canvas.font = font;
  const left = item.getBoundingClientRect().left - canvas.measureText(marker).width;
  return left >= answer.getBoundingClientRect().left ? marker : "";
};
const readNode = (node) => {
  if (node.nodeType === Node.TEXT_NODE) return node.data;
  if (!node.checkVisibility()) return "";
  const marker = node.tagName === "LI" ? readMarker(node) : "";
  return marker + [...node.childNodes].map(readNode).join("");
};
return arguments[0].map((markdown) => {
  answer.replaceChildren(...renderMarkdown(markdown));
  return readNode(answer);
});
"""
VALUES = [
    *["120*80*15", "2 * 3 * 4", "price*quantity*rate", "(a)*(b)*(c)", "5%*", "*3", "2**8**2"],
    *["[***]", "$[***]", "[*]", "[**]", "[* * *]", "(***)", "***%", "$***", "$**", "**%", "***"],
    *["____", "__", "_1_", "$____.00", "~5~", "~~7~~", ">$100,000", "> 99%", "<5%", "<10 and >2"],
    *["-5%", "+2%", "±3", "#4", "# 12", "\\$5", "\\-3", "\\*", "&#36;5", "&lt;6", "[x]", "1=1"],
]
LINE_PREFIXES = [
    *["", "", "", "12940. ", "007. ", "3) ", "123456789. ", "1. 2. ", "- ", "+ ", "- > ", "> "],
    *["- [x] ", "# 5 ", "  - ", "    ", "~~~", "## 7 "],
]
WHOLE_LINES = ["===", "* * *", "- - -", "___", "12940.", "-", "+", ""]


def render_answers(page, answers):
    page.find("textarea")
    return page.browser.execute_script(READ_SCRIPT, answers)


def remove_whitespace(text):
    return re.sub(r"\s", "", text)


def generate_answer(generator, words):
    """Returns Markdown, and its text without the markup that the generator added as such."""
    markdown_lines, text_lines = [], []
    for _ in range(generator.randint(1, 6)):
        if generator.random() < 0.15:
            markdown_lines.append(generator.choice(WHOLE_LINES))
            text_lines.append(markdown_lines[-1])
            continue
        start_index = generator.randrange(len(words))
        parts = words[start_index : start_index + generator.randint(1, 12)]
        for _ in range(generator.randint(1, 4)):
            parts.insert(generator.randint(0, len(parts)), generator.choice(VALUES))
        markdown_lines.append(generator.choice(LINE_PREFIXES) + " ".join(parts))
        text_lines.append(markdown_lines[-1].removeprefix("## "))
    return "\n".join(markdown_lines), "".join(text_lines)


def test_every_digit_and_sign_of_random_paragraphs_is_visible(page, staff_key):
    words = [
        word
        for path in sorted(SAMPLES_DIRECTORY.glob("*.txt"))
        for word in path.read_text().split()
    ]
    generator = random.Random(1)
    cases = [generate_answer(generator, words) for _ in range(3000)]
    shown_texts = render_answers(page, [markdown for markdown, _ in cases])
    mismatches = [
        (markdown, shown)
        for (markdown, expected), shown in zip(cases, shown_texts, strict=True)
        if remove_whitespace(shown) != remove_whitespace(expected)
    ]
    assert sorted(mismatches, key=lambda pair: len(pair[0]))[:5] == []


# Returns each answer's text on the page, in the clipboard's HTML and in the blocks of a DOCX.
OUTPUTS_SCRIPT = """
const { renderMarkdown } = await import("/assets/markdown.js");
const { formatClipboardHtml } = await import("/assets/export.js");
const { convertToBlocks } = await import("/assets/export_blocks.js");
const answer = Object.assign(document.createElement("div"), { className: "answer" });
document.querySelector(".turns").append(answer);
const readBlock = ({ runs, rows }) =>
  rows?.flat().map(readBlock).join(" ") ?? runs.map(({ text }) => text).join("");
return arguments[0].map((markdown) => {
  answer.replaceChildren(...renderMarkdown(markdown));
  const texts = [answer.innerText, convertToBlocks(answer).map(readBlock).join(" ")];
  const html = formatClipboardHtml(markdown).replace(/<\\/?(?:strong|em|code|span)>/g, "");
  return [...texts, html];
});
"""


def test_page_copy_and_word_keep_words_unjoined_and_in_order(page, staff_key):
    separators = [" ", "\n", "\n\n", "\n\n   ", "\n\n  ", "\n   ", "\n1. ", "\n\n- ", "\n   - "]
    separators += ["\n\n     ", "\n## ", "\n```\n", "\n---\n", " | ", "\n|---|---|\n", "<br>"]
    generator = random.Random(1)
    words = [f"w{index}" for index in range(10)]
    answers = [
        "".join(
            generator.choice(separators) + generator.choice(["{}", "{}", "**{}**"]).format(word)
            for word in words
        )
        for _ in range(1000)
    ]
    page.find("textarea")
    outputs = page.browser.execute_script(OUTPUTS_SCRIPT, answers)
    mismatches = [
        (answer, text)
        for answer, texts in zip(answers, outputs, strict=True)
        for text in texts
        if re.findall(r"w\w+", text) != words
    ]
    assert mismatches[:3] == []


def test_word_keeps_each_list_number_before_its_text(page, staff_key):
    script = """
    const { renderMarkdown } = await import("/assets/markdown.js");
    const { convertToBlocks } = await import("/assets/export_blocks.js");
    const readBlock = ({ list_marker: marker = "", runs }) =>
      `${marker} ${runs.map(({ text }) => text).join("")}`;
    return arguments[0].map((markdown) => {
      const answer = document.createElement("div");
      answer.append(...renderMarkdown(markdown));
      return convertToBlocks(answer).map(readBlock).join(" ");
    });
    """
    generator = random.Random(1)
    prefixes = ["- {0}. ", "{0}. ", "{0}. - ", "- - {0}) ", "   - {0}. ", "{0}. 1{0}) ", "- {0}.\n"]
    answers = [
        "\n".join(generator.choice(prefixes).format(index) + f"w{index}" for index in range(1, 5))
        for _ in range(300)
    ]
    page.find("textarea")
    for answer, text in zip(answers, page.browser.execute_script(script, answers), strict=True):
        assert re.findall(r"w?\d+", text) == re.findall(r"w?\d+", answer), answer


def test_values_keep_their_signs_inside_markup(page, staff_key):
    templates = [
        "**Fee: {} net**",
        "* Fee {} net",
        "| A | B |\n|---|---|\n| {} | 1 |",
        "```text\n{}\n```",
        "`{}`",
    ]
    cases = [(template.format(value), value) for template in templates for value in VALUES]
    cases += [("```5%\n6%\n```", "5%\n6%"), ("| 1 | 2 |\n| - | - |", "| - | - |")]
    shown_texts = render_answers(page, [markdown for markdown, _ in cases])
    pairs = zip(cases, shown_texts, strict=True)
    assert [(markdown, shown) for (markdown, value), shown in pairs if value not in shown] == []


def test_ordinary_markup_is_rendered(page, staff_key):
    render_answers(page, ["# Fees\n\n* **Rent:** *due* (**$900**), **$[***]**\n  * Net\n\n---"])
    assert page.get_texts(".answer :is(h3, strong, em, li li, hr)") == [
        *["Fees", "Rent:", "due", "$900", "$[***]", "Net", ""]
    ]


def test_deep_nesting_keeps_its_text(page, staff_key):
    answers = ["> " * 5000 + "7", "- " * 5000 + "7", "1. " * 5000 + "7"]
    answers.append("*a " * 1000 + "7" + " a*" * 1000)
    for answer, shown in zip(answers, render_answers(page, answers), strict=True):
        assert remove_whitespace(shown).replace("*", "") == re.sub(r"[\s*]", "", answer)


def test_backtick_inside_a_word_or_number_is_visible(page, staff_key):
    answers = ["Tenant`s rent is 5`000 CHF", "1`000`000", "It`s `code`."]
    shown_texts = [text.strip() for text in render_answers(page, answers)]
    assert shown_texts == [*answers[:2], "It`s code."]


def test_copy_keeps_the_line_break_of_a_cell(page, staff_key):
    script = 'return (await import("/assets/export.js")).formatClipboardHtml(arguments[0])'
    page.find("textarea")
    assert "12<br>150" in page.browser.execute_script(script, "| Desks |\n|---|\n| 12<br>150 |")
