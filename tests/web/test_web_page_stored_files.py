"""The page keeps a stored file's encoding, and shows its path."""

import os

import pytest
from document_support import build_docx, build_paragraph
from library_support import LibraryUser
from local_cluster import wait_until
from sync_support import SyncedDirectory

MAIL_HEADER = "From: a@example.com\r\nSubject: Lease\r\nContent-Type: text/plain\r\n\r\n"
SENTENCE = "Аренда на пять лет."


def open_matter(page, directory):
    user = directory.user
    page.sign_in(f"{user.node.url}/#matter/{directory.get_matter_id()}", user.api_key)


def test_repeated_upload_keeps_the_encoding_of_a_stored_file(cluster, page, tmp_path):
    texts_by_path = {tmp_path / "a.eml": MAIL_HEADER + SENTENCE, tmp_path / "b.txt": SENTENCE}
    for path, text in texts_by_path.items():
        path.write_bytes(text.encode("windows-1251"))
    directory = SyncedDirectory(cluster, tmp_path)
    directory.run_sync("--encoding", "windows-1251")
    file_ids = directory.map_paths_to_ids()
    open_matter(page, directory)
    file_input = page.find(".upload-zone").find_element("css selector", "[multiple]")
    file_input.send_keys("\n".join(map(str, texts_by_path)))
    page.find(".uploads .close")
    assert page.get_texts(".uploads [role=status]") == ["2 of 2 files saved"]
    assert directory.map_paths_to_ids() == file_ids
    assert [SENTENCE in text for text in directory.list_texts()] == [True, True]


@pytest.mark.parametrize("action", ["compare", "ask"])
def test_compare_and_ask_name_files_by_their_paths(cluster, page, tmp_path, action):
    paths = ["draft/lease.txt", "signed/lease.txt"]
    directory = SyncedDirectory(cluster, tmp_path)
    directory.write_files(*paths)
    directory.run_sync()
    open_matter(page, directory)
    page.find(".files th input").click()
    page.find(f".{action}-files").click()
    wait_until(lambda: sorted(page.get_texts("main:not([hidden]) .document-name")) == paths)


def test_failed_upload_in_another_encoding_keeps_the_stored_file(cluster, page, tmp_path):
    reject_upload_script = """
    const innerFetch = window.fetch;
    window.fetch = async (url, options) => {
      if (!(options?.body instanceof FormData)) return innerFetch(url, options);
      window.fetch = innerFetch;
      return Response.json({ error: { code: "internal", message: "Failed." } }, { status: 500 });
    };
    """
    (tmp_path / "a.txt").write_bytes("Café rent".encode("windows-1252"))
    user = LibraryUser(cluster, "Ana")
    matter_id = user.create_matter()
    page.sign_in(f"{user.node.url}/#matter/{matter_id}", user.api_key)
    file_input = page.find(".upload-zone").find_element("css selector", "[multiple]")
    file_input.send_keys(str(tmp_path / "a.txt"))
    button = page.find(".upload-reports button")
    (file_id,) = user.list_file_ids(matter_id)
    files_path = f"/v1/vector_stores/{matter_id}/files"
    attributes = {"path": "a.txt", "party": "Acme"}
    user.request_json("POST", f"{files_path}/{file_id}", {"attributes": attributes})
    page.browser.execute_script(reject_upload_script)
    button.click()
    page.wait_for_text(".upload-reports .error", "Not saved")
    assert list(user.list_file_ids(matter_id)) == [file_id]

    page.find(".uploads .resume").click()
    wait_until(lambda: page.get_texts(".uploads [role=status]") == ["1 of 1 file saved"])
    wait_until(lambda: page.get_texts(".file-name, .file-error") == ["a.txt"])
    [file] = user.request_json("GET", files_path)["data"]
    assert (file["status"], file["attributes"]) == ("completed", attributes)


def test_upload_continues_while_it_delays_the_probes(cluster, page, tmp_path):
    """The upload takes 3 s, and adds 1.5 s to each other request, as on a slow link."""
    delay_script = """
    const innerFetch = window.fetch;
    window.uploadCount = 0;
    window.fetch = async (url, options) => {
      const isUpload = options?.body instanceof FormData;
      uploadCount += isUpload;
      const delayMs = isUpload ? 3000 : 1500;
      if (uploadCount > 0) await new Promise((resolve) => setTimeout(resolve, delayMs));
      if (isUpload && !options.signal.aborted) window.fetch = innerFetch;
      return innerFetch(url, options);
    };
    """
    (tmp_path / "a.docx").write_bytes(build_docx(build_paragraph("Rent"), image=os.urandom(2**20)))
    user = LibraryUser(cluster, "Ana")
    page.sign_in(f"{user.node.url}/#matter/{user.create_matter()}", user.api_key)
    file_input = page.find(".upload-zone").find_element("css selector", "[multiple]")
    page.browser.execute_script(delay_script)
    file_input.send_keys(str(tmp_path / "a.docx"))
    page.find(".uploads .close")
    assert page.get_texts(".uploads [role=status]") == ["1 of 1 file saved"]
    assert page.browser.execute_script("return uploadCount") == 1
