"""Documents, sources, Markdown and the history on the web page, in headless Chromium."""

import json
import re
from email.message import EmailMessage

from answers.test_citation_documents import (
    DEPOSIT_QUESTION,
    LEASE_WITH_LABEL,
    NUMBERED_LEASE,
    SECTION_ANSWER,
    find_deposit_match,
)
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_chat_body, build_pdf
from browser_support import FORCE_ANSWER_SCRIPT, read_responses
from document_support import build_annotated_docx
from local_cluster import wait_until

LEASE = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()[:3000]
PARKING_CLAUSE = "7.1 Parking. The Tenant may park eleven bicycles in the courtyard at no charge."
RENDER_SCRIPT = """
const { Turn } = await import("/assets/turn.js");
const { TurnEvidence } = await import("/assets/turn_evidence.js");
const [answer, citations, response] = arguments;
const turn = new Turn("Rent?", { hasDocuments: () => true });
document.querySelector(".turns").append(turn.element);
turn.appendText(answer);
turn.finish(response);
turn.showEvidence(new TurnEvidence({ citations, data: [] }, { locatePassage() {} }));
"""


def read_messages(node, api_key, response):
    path = f"/v1/responses/{response['id']}/input_items?order=asc"
    return [item["content"][0]["text"] for item in node.request_json(path, api_key=api_key)["data"]]


def render_answer(page, answer, citations=(), **response):
    page.find("textarea")
    page.browser.execute_script(RENDER_SCRIPT, answer, citations, response)


def test_every_document_reaches_the_model_and_has_its_own_pages(cluster, page, staff_key, tmp_path):
    page.drop_file("lease.pdf", build_pdf([LEASE[:1000], LEASE[1000:2000], LEASE[2000:]]))
    page.drop_file("amendment.pdf", build_pdf(["First Amendment.", PARKING_CLAUSE]))
    page.ask_question("How many bicycles may the Tenant park?")
    page.wait_for_text(".document-text .focused", "eleven bicycles")
    assert page.get_texts(".source-link strong")[0] == "amendment.pdf, page 2"
    page.drop_file("note.txt", b"The roof leaks.")
    page.ask_question("Compare all three.")
    answers = page.wait_for_answers(2)

    node = cluster.nodes[1]
    response = read_responses(node, staff_key)[-1]
    first, _, second = read_messages(node, staff_key, response)
    assert first.startswith("Document: lease.pdf\n\n")
    assert "\n\nDocument: amendment.pdf\n\n" in first
    assert first.count("\f") == 3
    assert second == "Document: note.txt\n\nThe roof leaks.\n\nQuestion: Compare all three."
    records = json.dumps(node.request_json("/v1/records", api_key=staff_key))
    assert not any(word in records for word in ("bicycles", "Compare", "roof"))

    page.sign_in(node.url, staff_key)
    page.wait_for_text("#conversations a", "How many bicycles")
    page.find("#conversations a").click()
    assert page.wait_for_answers(2) == answers
    assert page.get_texts(".tab") == ["lease.pdf", "amendment.pdf", "note.txt"]
    page.find(".source-link")
    behavior = {"behavior": "allow", "downloadPath": str(tmp_path)}
    page.browser.execute_cdp_cmd("Browser.setDownloadBehavior", behavior)
    page.find(".export").click()
    export_path = tmp_path / "lease answers.html"
    wait_until(lambda: export_path.exists() and export_path.stat().st_size > 0)
    for expected in ("Compare all three.", "amendment.pdf, page 2", "random:tiny", "Deleted after"):
        assert expected in export_path.read_text()


def test_page_and_export_show_where_each_citation_is(page, staff_key, tmp_path):
    labels_by_text = {
        "The Harlow agreement says “liability is limited”": "hosting.pdf, page 2",
        " on page 9": "the passage is in hosting.pdf, page 2",
        ". The fee is $900": "harlow.txt; hosting.pdf, page 1, 2",
        ", not $700": "only in deleted text in harlow.txt",
        " or $800": "only in a comment in harlow.txt",
        " or $50": "only in your question",
    }
    text = "The fee is [deleted: $700] $900 [comment by Ana: Say $800.]"
    page.drop_file("harlow.txt", build_annotated_docx(text))
    page.drop_file("hosting.pdf", build_pdf(["Pay $900.", "Our liability is limited to $900."]))
    page.browser.execute_script(FORCE_ANSWER_SCRIPT, f" {''.join(labels_by_text)} ")
    page.ask_question("Is the fee $50?", token_count=None)
    page.find(".turn.checked")
    expected = "".join(f"{text} [{label}]" for text, label in labels_by_text.items())
    assert expected in page.find(".answer").text
    assert page.get_texts(".answer .found") == ["liability is limited", "$900"]
    assert page.get_texts(".evidence .notice") == [
        "Page not confirmed: page 9",
        "Not in the current text: $700; $800",
    ]
    page.find(".location a").click()
    assert page.get_texts(".tab.current, .focused") == ["hosting.pdf", "liability is limited"]

    behavior = {"behavior": "allow", "downloadPath": str(tmp_path)}
    page.browser.execute_cdp_cmd("Browser.setDownloadBehavior", behavior)
    page.find(".export").click()
    export_path = tmp_path / "harlow answers.html"
    wait_until(lambda: export_path.exists() and export_path.stat().st_size > 0)
    wait_until(lambda: expected in re.sub("<[^>]*>", "", export_path.read_text()))


def test_no_question_is_sent_while_a_refused_file_is_listed(cluster, page, staff_key):
    page.drop_file("damaged.pdf", b"%PDF-1.7 damaged")
    page.wait_for_text(".document-status", "Not read")
    page.drop_file("note.txt", b"The roof leaks.")
    page.ask_question("Compare both.")
    page.wait_for_text(".notices", "damaged.pdf was not read")
    assert page.find("textarea").get_property("value") == "Compare both."
    assert read_responses(cluster.nodes[0], staff_key) == []
    page.find(".remove").click()
    page.ask_question("")
    page.wait_for_answers(1)
    assert page.get_texts(".document-name") == ["note.txt"]


def test_warnings_outlast_the_browser_and_the_first_record(cluster, page, staff_key):
    mail = EmailMessage()
    mail["From"], mail["Subject"] = "ana@example.com", "Annexes"
    mail.set_content("See the annexes.")
    for index in range(25):
        name = f"{index}{'ü' * 40}.bin"
        mail.add_attachment(b"\0\1", "application", "octet-stream", filename=name)
    page.drop_file("mail.eml", mail.as_bytes())
    for answer_count in (1, 2):
        page.ask_question("Rent?")
        page.wait_for_answers(answer_count)
    warnings = page.get_texts(".document .warning")
    assert len(warnings) == 21
    node = cluster.nodes[2]
    first_id = read_responses(node, staff_key)[0]["id"]
    node.request_json(f"/v1/records/{first_id}", method="DELETE", api_key=staff_key)
    page.sign_in(node.url, staff_key)
    page.find("#conversations a").click()
    page.wait_for_answers(2)
    assert page.get_texts(".document .warning") == warnings


def test_conversation_of_release_0_1_opens(cluster, page, staff_key):
    metadata = {"conversation": "a1", "turn_index": "0", "title": "Rent?"}
    metadata |= {"document_name": "old.txt", "document_length": "8"}
    body = {"input": "One\n\nTwo\n\nQuestion: Rent?", "metadata": metadata, "max_output_tokens": 4}
    cluster.nodes[0].request_json("/v1/responses", body, api_key=staff_key)
    page.browser.get(cluster.nodes[0].url + "/#conversation/a1")
    page.wait_for_answers(1)
    assert page.get_texts(".question, .tab, .document-text") == ["Rent?", "old.txt", "One\n\nTwo"]


def test_edited_and_regenerated_turns_keep_their_document_and_are_found(cluster, page, staff_key):
    node = cluster.nodes[1]
    page.drop_file("note.txt", b"The roof leaks.")
    page.ask_question("Rent?")
    page.find(".edit").click()
    page.find(".editor textarea").send_keys(" Or deposit?\n")
    page.find(".regenerate").click()
    answers = page.wait_for_answers(1)
    *_, last = responses = read_responses(node, staff_key)
    assert len(responses) == 3
    assert read_messages(node, staff_key, last) == [
        "Document: note.txt\n\nThe roof leaks.\n\nQuestion: Rent? Or deposit?"
    ]
    page.browser.refresh()
    assert page.wait_for_answers(1) == answers
    page.find("#search").send_keys("DEPOSIT note")
    page.wait_for_text("#search-status", "1 found")
    page.find("#search").send_keys(" parking")
    page.wait_for_text("#search-status", "0 found")
    script = "Object.assign(document.getElementById('search'), { value: arguments[0] }).oninput()"
    # An input element drops line breaks.
    page.browser.execute_script(script, answers[0].replace("\r", " ").replace("\n", " "))
    page.wait_for_text("#search-status", "1 found")


def test_person_reads_and_deletes_the_records_of_programs(cluster, page, staff_key):
    page.find("textarea")
    body = build_chat_body("From a script")
    call = {"id": "1", "function": {"name": "get_rent", "arguments": "{}"}}
    body["messages"] += [
        {"role": "assistant", "tool_calls": [call]},
        {"role": "tool", "tool_call_id": "1", "content": "$500"},
    ]
    cluster.nodes[1].request_json(CHAT_PATH, body, api_key=staff_key)
    page.browser.refresh()
    page.find("#records-link").click()
    page.find("#records .read").click()
    page.wait_for_text("#records .message", "From a script")
    assert page.get_texts("#records .message")[1:3] == ["get_rent {}", "$500"]
    page.find("#records .delete").click()
    page.browser.switch_to.alert.accept()
    page.wait_for_text("#records", "None are stored")
    assert read_responses(cluster.nodes[1], staff_key) == []


def test_markdown_has_tables_but_no_markup_link_or_lost_text(page, staff_key):
    literal = "<img src=x> [a](javascript:b) ![c](d) <script>e</script> R&D's 1 < 2"
    answer = f"{literal}\n\n| Term | Value |\n|---|---|\n| **Rent** | $5 |\n\n4. Fees\n9. Law\n\n"
    render_answer(page, answer + "[1]: note\n\n| A |\n|---|\n| 1 | excess |")
    assert page.get_texts(".answer p") == [literal, "[1]: note"]
    assert page.get_texts(".answer :is(img, a, script)") == []
    assert page.get_texts(".answer td") == ["Rent", "$5"]
    assert page.get_texts(".answer :is(td strong, li[value='9'])") == ["Rent", "Law"]
    assert "excess" in page.find(".answer").text


def test_section_is_marked_only_for_what_was_checked(page, staff_key):
    page.drop_file("lease.txt", NUMBERED_LEASE.encode())
    page.browser.execute_script(FORCE_ANSWER_SCRIPT, f" {SECTION_ANSWER} ")
    page.ask_question("When must we pay?", token_count=None)
    page.find(".turn.checked")
    assert page.get_texts(".answer .found") == ["Section 6.2"]
    assert page.get_texts(".answer .location") == [
        " [lease.txt]",
        " [lease.txt; content not checked]",
        " [lease.txt; lacks “five days”]",
    ]
    assert page.get_texts(".evidence .notice") == [
        "Section not confirmed: Section 7.1 lacks “five days” (see 6.2)"
    ]


def test_missing_citation_thinking_and_a_loop_are_shown_apart(page, staff_key):
    quotation = "rent is **never** due"
    citation = {"type": "quotation", "text": quotation, "answer_offset": 6}
    citation |= {"match": None, "locations": []}
    thinking = {"type": "reasoning", "content": [{"text": "Let me see."}]}
    response = {"output": [thinking], "seqsplit": {"finish_reason": "repetition"}}
    render_answer(page, f"§ “{quotation}” here", [citation], **response)
    assert "".join(page.get_texts(".answer .missing")) == "rent is never due"
    assert page.get_texts(".thinking div, .answer") == ["Let me see.", "§ “rent is never due” here"]
    assert "Not found in the document" in page.find(".evidence").text
    assert "repeat itself" in page.find(".ending").text


def test_document_line_inside_a_file_starts_no_document(cluster, page, staff_key):
    page.drop_file("lease.txt", LEASE_WITH_LABEL.encode())
    page.ask_question(DEPOSIT_QUESTION)
    page.wait_for_answers(1)
    node = cluster.nodes[1]
    [response] = read_responses(node, staff_key)
    assert find_deposit_match(node, response["id"], api_key=staff_key) is not None
