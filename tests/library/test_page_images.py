"""GET /v1/files/ID/pages/N, which renders a page of a stored PDF."""

import base64
import io

import pytest
from api_support import build_pdf
from document_support import encode_image, scan_first_page
from library_support import LibraryUser
from PIL import Image, ImageOps


@pytest.fixture(scope="module")
def ana(cluster):
    user = LibraryUser(cluster, "Ana")
    user.matter_id = user.create_matter()
    return user


def upload_pdf(user, content):
    """Returns the path of its pages."""
    return f"/v1/files/{user.upload_file(user.matter_id, content, filename='a.pdf')['id']}/pages"


def remove_drawing(pdf_bytes):
    return pdf_bytes.replace(b"20 20 500 5 re", b" " * 14)


def assert_words_cover_ink(page):
    image = Image.open(io.BytesIO(base64.b64decode(page["jpeg_base64"])))
    assert max(image.size) == pytest.approx(1800, abs=1)
    ink_box = ImageOps.grayscale(image).point(lambda level: level < 128).getbbox()
    sides = {"left": min, "top": min, "right": max, "bottom": max}
    word_box = [select(word[side] for word in page["words"]) for side, select in sides.items()]
    assert word_box == pytest.approx(ink_box, abs=10)


@pytest.mark.parametrize(
    "entries", [b"/Rotate 0", b"/Rotate 90", b"/Rotate 180 /CropBox [40 300 500 820]"]
)
def test_word_box_contains_the_words_pixels(ana, entries):
    # Poppler rebuilds the offsets that longer entries shift.
    content = build_pdf(["First", "Second"], pageCompression=0).replace(b"/Rotate 0", entries)
    path = upload_pdf(ana, remove_drawing(content))
    page = ana.request_json("GET", f"{path}/2")
    (word,) = page["words"]
    assert (page["page_count"], word["text"]) == (2, "Second")
    assert_words_cover_ink(page)


def test_ocr_boxes_follow_the_words_of_a_skewed_scan(ana):
    text = "The Tenant shall pay the rent on the first day of each month. " * 12
    scan = scan_first_page(remove_drawing(build_pdf([text], pageCompression=0)))
    path = upload_pdf(ana, encode_image(scan.rotate(2, fillcolor=255), "PDF"))
    assert ana.request_json("GET", f"{path}/1")["words"] == []
    assert_words_cover_ink(ana.request_json("GET", f"{path}/1?ocr=true"))


def test_errors_name_their_cause(cluster, ana):
    path = upload_pdf(ana, build_pdf(["Rent"]))
    for number, status in [("0", 404), ("2", 404), ("-1", 404), ("1x", 400), ("9" * 12, 400)]:
        assert (
            "page" in ana.request_json("GET", f"{path}/{number}", None, status)["error"]["message"]
        )
    LibraryUser(cluster, "Ben").request_json("GET", f"{path}/1", None, 404)
    for content, status, cause in [
        (b"Rent", 415, "Only the pages of a PDF"),
        (b"%PDF-1.4\n", 422, "damaged"),
        (build_pdf(["Rent"], encrypt="secret"), 415, "password"),
    ]:
        reply = ana.request_json("GET", f"{upload_pdf(ana, content)}/1", None, status)
        assert cause in reply["error"]["message"]
