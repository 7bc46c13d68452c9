"""Matters, uploads, sharing, search and original pages on the web page, in headless Chromium."""

import pytest
from api_support import build_pdf
from browser_support import FORCE_ANSWER_SCRIPT
from document_support import draw_pdf, encode_image, scan_first_page
from library_support import LibraryUser
from local_cluster import wait_until
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

MARKUP = "<img src=x onerror=alert(1)>"
PARKING_CLAUSE = "7.1 Parking. The Tenant may park eleven bicycles in the courtyard at no charge."
FILLER = " ".join(f"Article {index} binds both parties to this agreement." for index in range(50))
LEASE_PDF = build_pdf([FILLER, PARKING_CLAUSE])
# Returns the left, top and bottom of each mark, in points of an A4 page.
MARK_SCRIPT = """
const canvas = document.querySelector(".original-page canvas").getBoundingClientRect();
return [...document.querySelectorAll(".original-page mark")].map((mark) => {
  const { left, top, bottom } = mark.getBoundingClientRect();
  const scale = 842 / canvas.height;
  return [left - canvas.left, top - canvas.top, bottom - canvas.top].map((size) => size * scale);
});
"""
ALIGNMENT_SCRIPT = """
const { findPassageRuns } = await import("/assets/passage_alignment.js");
const words = arguments[0].split(" ").map((text) => ({ text }));
return findPassageRuns(words, arguments[1]).map((run) => run.map(({ text }) => text).join(" "));
"""
# Withholds the replies to the fifth and sixth uploads, until the test makes them fail.
LOST_REPLY_SCRIPT = """
const innerFetch = window.fetch;
let uploadCount = 0;
window.heldReplies = [];
window.fetch = async (url, options) => {
  const isHeld = options?.body instanceof FormData && [5, 6].includes(++uploadCount);
  const response = await innerFetch(url, options);
  return isHeld ? new Promise((_, reject) => heldReplies.push(reject)) : response;
};
"""
# Repeats the only file of a list.
LONG_LIST_SCRIPT = """
const innerFetch = window.fetch;
window.fetch = async (url, options) => {
  const response = await innerFetch(url, options);
  if (!url.includes("/files?limit")) return response;
  const list = await response.json();
  const data = Array.from({ length: 10000 }, (_, index) => (
    { ...list.data[0], id: `file-${10000 + index}`, filename: `contract ${index}.txt` }));
  return Response.json({ ...list, data });
};
"""


@pytest.fixture
def ana(cluster):
    user = LibraryUser(cluster, "Ana")
    user.matter_id = user.create_matter()
    return user


@pytest.fixture
def lease_id(ana):
    return ana.upload_file(ana.matter_id, LEASE_PDF, filename="lease.pdf")["id"]


def open_page(page, user, fragment):
    """Signs in as `user`, in place of any earlier person."""
    if page.browser.current_url.startswith("http"):
        page.browser.execute_script("sessionStorage.clear()")
        page.browser.get("about:blank")
    page.sign_in(f"{user.node.url}/#{fragment}", user.api_key)


def open_tab(page, name):
    page.find(f".matter-tabs:not([inert]) a[href$={name}]").click()
    page.find(f".matter-tabs a.current[href$={name}]")


def click_and_confirm(page, selector):
    page.find(selector).click()
    page.browser.switch_to.alert.accept()


def assert_first_line_is_marked(page):
    """build_pdf starts its first line 60 points from the left, on a baseline 52 from the top."""
    wait_until(lambda: page.get_texts(".original-page mark"), 90)
    [(left, top, bottom)] = page.browser.execute_script(MARK_SCRIPT)
    assert 54 < left < 63 and 36 < top < 47 and 51 < bottom < 60


def test_matter_is_created_changed_and_deleted(page, ana):
    open_page(page, ana, "matters")
    page.find(".create-matter input").send_keys(MARKUP, Keys.ENTER)
    page.wait_for_text("#matters-view h1", MARKUP)
    (matter_id,) = ana.list_matter_ids() - {ana.matter_id}
    open_tab(page, "settings")
    page.find("input[name=name]").send_keys(Keys.CONTROL, "a", Keys.NULL, "Falcon")
    page.find("input[type=number]").send_keys("30")
    click_and_confirm(page, ".matter-settings button")
    page.wait_for_text(".matter-detail", "Deleted after")
    matter = ana.request_json("GET", f"/v1/vector_stores/{matter_id}")
    assert (matter["name"], matter["expires_after"]["days"]) == ("Falcon", 30)

    page.find(".delete-matter input").send_keys("Falco", Keys.ENTER)
    page.wait_for_text("#matters-view .notice", "Nothing was deleted")
    page.find(".delete-matter input").send_keys("n", Keys.ENTER)
    wait_until(lambda: page.get_texts(".matter-list a") == ["Acme"])
    assert ana.list_matter_ids() == {ana.matter_id}


def test_deletion_of_a_matter_asks_about_files_from_after_its_form_opened(page, ana):
    open_page(page, ana, f"matter/{ana.matter_id}/settings")
    page.find(".delete-matter input").send_keys("Acme")
    ana.upload_file(ana.matter_id, b"The rent is 900.")
    page.find(".delete-matter button").click()
    page.wait_for_dialog("now has 1 file").dismiss()
    wait_until(page.find(".delete-matter button").is_enabled)
    assert ana.list_matter_ids() == {ana.matter_id}
    page.find(".delete-matter button").click()
    page.wait_for_dialog("now has 1 file").accept()
    wait_until(lambda: not ana.list_matter_ids())


def test_upload_of_a_directory_reports_each_problem(page, ana, tmp_path):
    contents = {
        "2024/lease.pdf": LEASE_PDF,
        "blank page.pdf": build_pdf(["Rent is 5.", ""]),
        f"{MARKUP}.txt": MARKUP.encode(),
        "ansi.txt": "Café rent".encode("cp1252"),
        "large.txt": bytes(2**25 + 1),
        "~$lease.docx": b"lock",
    }
    (tmp_path / "deal/2024").mkdir(parents=True)
    for name, content in contents.items():
        (tmp_path / "deal" / name).write_bytes(content)
    open_page(page, ana, f"matter/{ana.matter_id}")
    zone = page.find(".upload-zone")
    zone.find_element("css selector", "[webkitdirectory]").send_keys(str(tmp_path / "deal"))
    summary = "4 of 5 files saved · 1 not saved · 1 not read · 1 with warnings"
    page.wait_for_text(".uploads [role=status]", summary)
    page.wait_for_text(".upload-reports .warning", "deal/blank page.pdf These pages have no text")
    page.wait_for_text(".upload-reports .error", "deal/large.txt Not saved. The file is larger")
    page.find(".upload-reports button").click()
    page.wait_for_text(".uploads [role=status]", summary.replace(" · 1 not read", ""))
    assert len(ana.list_file_ids(ana.matter_id)) == 4

    page.find(".file-filter").send_keys("ansi")
    page.find(".file-name").click()
    page.wait_for_text(".file-content", "Café rent")
    saved_path = page.download_file(".file-viewer .download", tmp_path / "ansi.txt")
    assert saved_path.read_bytes() == contents["ansi.txt"]
    page.find(".file-viewer .close").click()
    page.find(".files th input").click()
    click_and_confirm(page, ".delete-files")
    page.wait_for_text(".pager", "0 files")
    page.browser.refresh()
    page.find(".file-name")
    assert set(page.get_texts(".file-name")) == {f"deal/{name}" for name in list(contents)[:3]}


def test_list_of_10000_files_has_pages_and_a_filter(page, ana):
    ana.upload_file(ana.matter_id, b"Rent is 5.")
    open_page(page, ana, "matters")
    page.browser.execute_script(LONG_LIST_SCRIPT)
    page.find(".matter-list a").click()
    page.find(".pager .next").click()
    page.wait_for_text(".pager", "200 of 10,000 files")
    assert page.get_texts(".file-name") == [f"contract {n}.txt" for n in range(9899, 9799, -1)]
    page.find(".file-filter").send_keys("CONTRACT 4711")
    assert page.get_texts(".file-name") == ["contract 4711.txt"]


def test_selected_file_starts_a_review_that_the_matter_lists(page, ana):
    for filename in ("a.txt", "b.txt"):
        ana.upload_file(ana.matter_id, b"Rent is 5.", filename=filename)
    open_page(page, ana, f"matter/{ana.matter_id}")
    page.find("[aria-label='Select b.txt']").click()
    page.find(".review-files").click()
    page.find(".review-columns [name=question]").send_keys("Rent?")
    assert page.get_texts(".review-documents label:has(:checked)") == ["b.txt"]
    page.find(".review-name").send_keys("Rents")
    page.find(".start-review").click()
    page.find(".matter-link").click()
    page.wait_for_text(".matter-reviews a", "Rents")


def test_link_opens_a_shared_conversation_for_members_only(cluster, page, ana, lease_id):
    ben = LibraryUser(cluster, f"Ben {MARKUP}")
    open_page(page, ana, f"matter/{ana.matter_id}/members")
    Select(page.find(".add-member select")).select_by_value(ben.id)
    page.find(".add-member button").click()
    page.wait_for_text(".members td", MARKUP)
    open_tab(page, "files")
    page.find(".files td input").click()
    page.find(".ask-files").click()
    page.wait_for_text(".attachments .document-name", "lease.pdf")
    page.ask_question("How many bicycles may the Tenant park?")
    page.wait_for_answers(1)
    page.ask_question("At what charge?")
    answers = page.wait_for_answers(2)
    fragment = page.browser.current_url.partition("#")[2]
    assert ana.request_json("GET", "/v1/records")["data"] == []

    open_page(page, ben, fragment)
    assert page.wait_for_answers(2) == answers
    assert page.get_texts(".question")[0] == "How many bicycles may the Tenant park?"
    assert not page.browser.find_element("css selector", ".composer").is_displayed()
    page.find(".turn:first-child .source-link").click()
    assert_first_line_is_marked(page)
    assert page.find(".file-viewer input").get_property("value") == "2"
    page.find(".file-viewer .close").click()
    page.find(".matter-heading a").click()
    open_tab(page, "conversations")
    page.wait_for_text("#matters-view li", "How many bicycles")
    page.wait_for_text("#matters-view li", "Ana · lease.pdf")

    # A reader's question is private.
    open_page(page, ben, f"matter/{ana.matter_id}/ask/{lease_id}")
    page.wait_for_text(".sharing-status", "Only you")
    page.ask_question("Rent?")
    page.wait_for_answers(1)
    (record,) = ben.request_json("GET", "/v1/records")["data"]
    items = ben.request_json("GET", f"/v1/responses/{record['id']}/input_items")["data"]
    text = ana.request_json("GET", f"/v1/files/{lease_id}/text")["text"]
    assert items[0]["content"][0]["text"] == f"Document: lease.pdf\n\n{text}\n\nQuestion: Rent?"

    open_page(page, ana, f"matter/{ana.matter_id}/members")
    click_and_confirm(page, ".members tr:last-child button")
    wait_until(lambda: len(page.get_texts(".members tbody tr")) == 1)
    open_page(page, ben, fragment)
    page.wait_for_text(".notices", "you are not a member")
    assert page.get_texts(".question") == []
    page.find("#conversations a").click()
    page.wait_for_text(".question", "Rent?")


def test_editor_can_keep_a_conversation_private(page, ana, lease_id):
    open_page(page, ana, f"matter/{ana.matter_id}/ask/{lease_id}")
    page.find(".share").click()
    page.wait_for_text(".document-status", "Ready")
    # The page's prefill has the layout and the scope of any member's request.
    assert ana.count_cached_tokens(lease_id) > len(FILLER) / 2
    page.ask_question("Rent?")
    page.wait_for_answers(1)
    page.wait_for_text("#conversations", "Rent?")
    assert ana.request_json("GET", "/v1/records", matter_id=ana.matter_id)["data"] == []


def test_search_hit_opens_its_page_of_a_scan(page, ana):
    scan = encode_image(scan_first_page(build_pdf([PARKING_CLAUSE])), "PDF")
    ana.upload_file(ana.create_matter("Scans"), scan, filename="scan.pdf")
    ana.upload_file(ana.matter_id, f"Müller insures the roof. {MARKUP}".encode())
    open_page(page, ana, "matters")
    page.find(".search-form input").send_keys("bicycles in the courtyard", Keys.ENTER)
    page.find(".hits button").click()
    assert_first_line_is_marked(page)
    assert page.get_texts(".hits a")[0] == "Scans"

    open_page(page, ana, f"matter/{ana.matter_id}/search")
    page.find(".search-form input").send_keys("roof bicycles", Keys.ENTER)
    page.find(".hits button").click()
    page.wait_for_text(".file-content .focused", f"Müller insures the roof. {MARKUP}")
    assert page.get_texts(".hits button") == ["a.txt"]


def test_search_answers_a_question_over_the_matter(page, ana, lease_id):
    open_page(page, ana, f"matter/{ana.matter_id}")
    page.find(".ask-matter").click()
    page.find(".search-hint")
    page.ask_question("How many bicycles may the Tenant park?")
    page.wait_for_answers(1)
    page.browser.refresh()
    page.find(".source-link")
    page.ask_question("In which courtyard?")
    page.find(".turn:nth-child(2) .source-link").click()
    assert_first_line_is_marked(page)
    assert page.get_texts(".source-link strong")[0] == "lease.pdf, page 2"
    assert page.get_texts(".question")[0] == "How many bicycles may the Tenant park?"
    assert page.find(".turn").find_element("css selector", ".no-document").get_property("hidden")


def test_answer_over_a_matter_mentions_a_file_without_text(page, ana):
    ana.upload_file(ana.matter_id, b"Acme pays a rent of $500.", filename="acme.txt")
    assert ana.upload_file(ana.matter_id, b"%PDF-1.7 cut", filename="b.pdf")["status"] == "failed"
    open_page(page, ana, f"matter/{ana.matter_id}/ask")
    page.find(".search-hint")
    page.ask_question("Which tenant pays the highest rent?", 1)
    page.wait_for_text(".search-hits .warning", "1 file without text")
    page.browser.refresh()
    page.wait_for_text(".search-hits .warning", "1 file without text")


def test_answer_over_a_matter_names_the_files_that_were_not_read(page, ana):
    for index in range(8):
        ana.upload_file(ana.matter_id, f"Tenant {index} pays the highest rent.".encode())
    ana.upload_file(ana.matter_id, b"Bicycles stay outside.", filename=f"{MARKUP}.txt")
    open_page(page, ana, f"matter/{ana.matter_id}/ask")
    page.find(".search-hint")
    page.ask_question("Which tenant pays the highest rent?", 1)
    page.wait_for_text(".search-hits .warning", f"Not read: {MARKUP}.txt.")


def test_citation_of_a_search_answer_has_the_page_of_its_hit(page, ana):
    for page_number, fee in [(4, "$4"), (7, "$5")]:
        pages = [FILLER] * (page_number - 1) + [f"{PARKING_CLAUSE} A twelfth bicycle costs {fee}."]
        ana.upload_file(ana.matter_id, build_pdf(pages), filename=f"{fee[1:]}.pdf")
    open_page(page, ana, f"matter/{ana.matter_id}/ask")
    page.find(".search-hint")
    page.browser.execute_script(FORCE_ANSWER_SCRIPT, " $5 or $4 or $6 ")
    page.ask_question("What does a twelfth bicycle cost?", token_count=None)
    page.wait_for_text(".evidence", "Not found")
    assert page.get_texts(".answer") == ['" $5 [5.pdf, page 7] or $4 [4.pdf, page 4] or $6 "']
    assert page.get_texts(".evidence") == ["Not found in the document: $6"]


def test_citation_of_a_search_answer_finds_its_hit_by_path(cluster, page):
    page.browser.get(cluster.nodes[0].url)
    hits = [{"filename": "a.pdf", "attributes": {"path": f"{n}/a.pdf"}, "text": "$5"} for n in "12"]
    script = """
        const [hits, match] = arguments;
        const { createSearchEvidence } = await import("/assets/search_evidence.js");
        const citations = [{ match, locations: [] }];
        return createSearchEvidence(null, hits, { citations }).citations;
    """
    match = {"origin": "text", "file": "2/a.pdf", "page": 1, "text": "$5"}
    [citation] = page.browser.execute_script(script, hits, match)
    assert citation["match"]["hit"] == hits[1]


@pytest.mark.parametrize("file_name", ["lease.pdf", "lease.txt"])
def test_mark_is_on_the_cited_one_of_two_equal_passages(page, ana, file_name):
    script = """
    const { ClusterClient } = await import("/assets/client.js");
    const { openHit } = await import("/assets/matter_search.js");
    openHit(new ClusterClient(arguments[0]), arguments[1]);
    """
    lines = [PARKING_CLAUSE, "Café règles: déjà vu.", PARKING_CLAUSE]

    def paint(canvas):
        for index, line in enumerate(lines):
            canvas.drawString(60, 742 - 100 * index, line)

    content = draw_pdf(paint) if file_name == "lease.pdf" else "\n".join(lines).encode()
    file_id = ana.upload_file(ana.matter_id, content, filename=file_name)["id"]
    text = ana.request_json("GET", f"/v1/files/{file_id}/text")["text"]
    begin = text.encode().rindex(PARKING_CLAUSE.encode())
    open_page(page, ana, "matters")
    page.find("#sign-out")
    hit = {"file_id": file_id, "filename": file_name, "text": PARKING_CLAUSE, "begin": begin}
    page.browser.execute_script(script, ana.api_key, hit)
    if file_name == "lease.pdf":
        page.find(".original-page mark")
        [(_, top, bottom)] = page.browser.execute_script(MARK_SCRIPT)
        assert top < 297 < bottom
    else:
        page.find(".file-content .focused")
        assert page.get_texts(".file-content span") == [
            text[: -len(PARKING_CLAUSE)],
            PARKING_CLAUSE,
        ]


def test_passage_is_aligned_despite_the_notation(cluster, page):
    page.browser.get(cluster.nodes[0].url)
    for page_text, passage, expected_runs in [
        ("A. The ﬁrst rent is due. B.", "The first rent is due.", ["The ﬁrst rent is due."]),
        ("x Year Rent 2024 $5 y", "| Year | Rent |\n| 2024 | $5 |", ["Year Rent 2024 $5"]),
        ("a b c in- demnity d e f", "a b c indemnity d e f", ["a b c in- demnity d e f"]),
        ("e f g 1 2 3 a b c d", "a b c d e f g", ["a b c d", "e f g"]),
        ("甲方 每月支付 租金。 乙方", "每月支付租金", ["每月支付 租金。"]),
        ("The Tenant shall go", "The Tenant shall pay all rent on each first Monday", []),
        ("a b c", "---", []),
    ]:
        assert page.browser.execute_script(ALIGNMENT_SCRIPT, page_text, passage) == expected_runs


def test_admin_reassigns_an_orphaned_matter(cluster, page, ana):
    ben = LibraryUser(cluster, "Ben")
    cluster.nodes[0].request_json(f"/v1/admin/keys/{ana.id}", method="DELETE")
    page.sign_in(f"{cluster.nodes[0].url}/#matters", cluster.api_key)
    Select(page.find(".reassign select")).select_by_value(ben.id)
    assert "Acme" not in page.get_texts("#matters-view")[0]
    click_and_confirm(page, ".reassign button")
    page.wait_for_text(".orphans", "Ben now edits this matter.")
    open_page(page, ben, f"matter/{ana.matter_id}")
    page.wait_for_text("#matters-view .notice", "made Ben an editor")


def test_upload_continues_when_the_pages_node_fails(start_cluster, page, tmp_path):
    cluster = start_cluster()
    ana = LibraryUser(cluster, "Ana")
    matter_id = ana.create_matter()
    paths = [tmp_path / f"{index}.txt" for index in range(20)]
    for path in paths:
        path.write_text(f"The rent is {path.stem}.")
    open_page(page, ana, f"matter/{matter_id}")
    picker = page.find(".upload-zone").find_element("css selector", "[multiple]")
    page.browser.execute_script(LOST_REPLY_SCRIPT)
    picker.send_keys("\n".join(map(str, paths)))
    wait_until(lambda: page.browser.execute_script("return window.heldReplies.length") == 2)
    cluster.nodes[0].stop()
    page.browser.execute_script("for (const reject of heldReplies) reject(new TypeError())")
    page.wait_for_text(".uploads [role=status]", "20 of 20 files saved")
    assert len(ana.list_file_ids(matter_id, node=cluster.nodes[1])) == 20
    open_tab(page, "members")
    open_tab(page, "files")
    assert len(page.get_texts(".file-name")) == 20
