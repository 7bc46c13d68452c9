"""Mail with wrong labels, several messages or damage keeps its text."""

import base64
import json
import quopri
import subprocess

import pytest
from document_support import convert
from local_cluster import BINARY_PATH

HEADER = b"From: ana@example.com\r\nMIME-Version: 1.0\r\n"
ENVELOPE = b"From ana@example.com Mon Jan  4 10:00:00 2027\r\n"
TERMS = "€5,000 in 10–15 days at 2½%"


def build_part(media_type, content, transfer_encoding="8bit"):
    fields = f"Content-Type: {media_type}\r\nContent-Transfer-Encoding: {transfer_encoding}\r\n\r\n"
    return fields.encode() + content + b"\r\n"


def build_multipart(subtype, *parts):
    boundary = b"--" + subtype.encode()
    content = b"".join(boundary + b"\r\n" + part for part in parts) + boundary + b"--"
    return build_part(f"multipart/{subtype}; boundary={subtype}", content)


def run_converter(file_bytes, encoding="UTF-8"):
    command = [BINARY_PATH.with_name("seqsplit-convert"), encoding]
    return json.loads(subprocess.run(command, input=file_bytes, capture_output=True).stdout)


@pytest.mark.parametrize("location", ["body", "html", "subject", "raw_subject"])
@pytest.mark.parametrize(
    ("label", "encoding", "text", "has_warning"),
    [
        ("us-ascii", "utf-8", TERMS, False),
        ("iso-8859-1", "utf-8", TERMS, False),
        ("unknown-8bit", "utf-8", TERMS, False),
        ("ISO-8859-1", "windows-1252", TERMS, False),
        ("iso-8859-15", "windows-1252", "€5 in 10–15", False),
        ("utf-8", "windows-1252", TERMS, True),
        ("us-ascii", "windows-1252", TERMS, True),
        ("gb2312", "gbk", "10–15 镕", False),
        ("shift_jis", "cp932", "①10円", False),
        ("ks_c_5601-1987", "cp949", "10똠15", False),
        ("iso-2022-jp", "iso-2022-jp", "10円15", False),
        ("windows-1255", "windows-1255", "10 שקל", False),
    ],
)
def test_charset_label_loses_no_character(location, label, encoding, text, has_warning):
    content = text.encode(encoding)
    words = (content[:2], content[2:])
    subject = {
        "subject": b"\r\n ".join(
            b"=?%s?B?%s?=" % (label.encode(), base64.b64encode(word)) for word in words
        ),
        "raw_subject": content,
    }.get(location, b"Terms")
    media_type = f"text/{'html' if location == 'html' else 'plain'}; charset={label}"
    body = build_part(media_type, b"Body" if "subject" in location else content)
    document = convert(HEADER + b"Subject: " + subject + b"\r\n" + body)
    assert text in document["text"]
    assert bool(document["warnings"]) == has_warning


def test_encoded_words_keep_the_spaces_beside_plain_text():
    subject = b"Subject: 1 =?utf-8?Q?2_=E2=82=AC?= =?latin1?q?=A33?= 4\r\n"
    assert "Subject: 1 2 €£3 4\n" in convert(HEADER + subject + b"\r\nBody")["text"]


def test_encoding_argument_replaces_a_wrong_label():
    mail = HEADER + build_part("text/plain; charset=us-ascii", "5 рублей".encode("cp1251"))
    assert run_converter(mail, "windows-1251")["text"].endswith("5 рублей")


def test_footer_in_another_encoding_leaves_the_body_intact():
    mail = HEADER + build_part("text/plain; charset=utf-8", TERMS.encode() + b" \xa35")
    assert convert(mail)["text"].endswith(TERMS + " £5")


@pytest.mark.parametrize("label", ["iso-8859-1", "utf-8"])
def test_text_attachment_with_a_wrong_label_is_read(label):
    part = build_part(f"text/plain; charset={label}; name=a.txt", TERMS.encode("cp1252"))
    assert TERMS in convert(HEADER + build_multipart("mixed", part))["text"]


def test_mbox_gives_every_message():
    bodies = [b"Offer\r\n\r\nFrom 1 May, $5.", b"Withdrawal", b"Thanks"]
    parts = [build_part("text/plain", body) for body in bodies]
    parts[1] = build_multipart("alternative", parts[1])
    parts[2] = build_part("text/plain", base64.b64encode(bodies[2]), "base64")
    document = convert(b"".join(ENVELOPE + HEADER + part + b"\r\n" for part in parts))
    sender = "From: ana@example.com"
    expected_lines = [sender, "Offer", "From 1 May, $5.", sender, "Withdrawal", sender, "Thanks"]
    assert [line for line in document["text"].splitlines() if line] == expected_lines
    assert not document["warnings"]


def test_truncated_mail_is_reported():
    mail = HEADER + build_multipart("mixed", build_part("text/plain", b"Rent\r\nis $5,000"))
    assert "incomplete" in run_converter(mail[: mail.index(b"000")])["message"]
    assert "incomplete" in convert(mail[: mail.index(b"is $")])["warnings"][0]


@pytest.mark.parametrize("html", [b"", b"<p>&nbsp;</p>", b"<img src=cid:a>"])
def test_empty_alternative_does_not_hide_the_body(html):
    related = build_multipart("related", build_part("text/html", html))
    mail = HEADER + build_multipart("alternative", build_part("text/plain", b"Fee: $5"), related)
    assert "Fee: $5" in convert(mail)["text"]


def test_attachment_of_an_earlier_alternative_is_read():
    attachment = build_part("text/plain; name=a.txt", b"Rent")
    mixed = build_multipart("mixed", build_part("text/plain", b"Body"), attachment)
    text = convert(HEADER + build_multipart("alternative", mixed, build_part("text/html", b"Body")))
    assert text["text"].count("Body") == text["text"].count("Rent") == 1


def test_unencoded_attachment_keeps_spaces_at_line_ends():
    attachment = build_part("text/rtf", b"{\\rtf1\\ansi $500 \r\n12 months\\par}", "7bit")
    assert convert(HEADER + build_multipart("mixed", attachment))["text"].endswith("$500 12 months")


@pytest.mark.parametrize(
    "fields", [b"To: a@example.com,\r\nDan Roe\r\n", b"X-Note: a\r\nDan Roe\r\n"]
)
def test_invalid_header_line_is_kept_and_the_body_decoded(fields):
    body = build_part("text/plain", base64.b64encode(b"Fee: $500"), "base64")
    for mail in (fields + HEADER + body, HEADER + fields + body):
        text = convert(mail)["text"]
        assert "Dan Roe" in text and text.endswith("Fee: $500")


def test_flowed_line_that_ends_inside_a_number_is_joined():
    content = quopri.encodestring(b"Fee: $5,0 \n00 a  \nmonth\nEnd")
    part = build_part("text/plain; format=flowed; delsp=yes", content, "quoted-printable")
    assert convert(HEADER + part)["text"].endswith("Fee: $5,000 a month\nEnd")


def test_unencoded_footer_of_a_base64_body_stays_text():
    part = build_part("text/plain", base64.b64encode(b"Fee: $500") + b"\r\n\r\nA list", "base64")
    assert convert(HEADER + part)["text"].endswith("Fee: $500\n\nA list")


def test_zero_byte_does_not_end_the_body():
    assert convert(HEADER + build_part("text/plain", b"Fee \0$5"))["text"].endswith("Fee $5")


def test_wrong_boundary_keeps_the_text():
    mail = HEADER + build_part("multipart/mixed; boundary=absent", b"Fee: $5")
    assert "Fee: $5" in convert(mail)["text"]


@pytest.mark.parametrize(
    ("encoding", "label", "text"),
    [
        ("iso-8859-2", "iso-8859-1", "Opłata 500 zł."),
        ("windows-1250", "iso-8859-2", "Umowa wiąże strony przez miesiąc, są zgodne i płacą."),
        (
            "windows-1250",
            "windows-1252",
            "Nájem se zvyšuje každý měsíc o tři procenta, bez výpovědi.",
        ),
        ("windows-1254", "iso-8859-1", "Üç ay için ödeme şartları değişti, çünkü."),  # noqa: RUF001
        ("iso-8859-15", "iso-8859-1", "Le loyer est de 500 €."),
    ],
)
def test_label_of_another_latin_code_page_warns_and_yields_to_the_named_one(encoding, label, text):
    mail = HEADER + build_part(f"text/plain; charset={label}", text.encode(encoding))
    assert "label seems wrong" in str(run_converter(mail)["warnings"])
    assert run_converter(mail, encoding)["text"].endswith(text)


@pytest.mark.parametrize(
    "text",
    ["Søren Müller and Hélène Núñez agree.", "The café has 50 m² for US$9 or £7.", "¿Qué año?"],
)
def test_correct_latin_label_has_no_warning_and_overrides_the_named_encoding(text):
    mail = HEADER + build_part("text/plain; charset=iso-8859-1", text.encode("iso-8859-1"))
    reply = run_converter(mail, "windows-1250")
    assert reply["text"].endswith(text)
    assert not reply["warnings"]


@pytest.mark.parametrize("line_end", [b"\n", b"\r\n"])
def test_mail_that_is_shorter_than_its_content_length_has_a_warning(line_end):
    body = b"The fee is $500.\r\nIt is due in May.\r\nIt is waived.\r\n"
    mail = HEADER + b"Content-Length: %d\r\n\r\n" % len(body) + body
    assert not run_converter(mail.replace(b"\r\n", line_end))["warnings"]
    cut_mail = mail.removesuffix(b"It is waived.\r\n").replace(b"\r\n", line_end)
    assert "Content-Length" in str(run_converter(cut_mail)["warnings"])


NOTICE = b"Please consider the environment before printing this email or its attachments"


@pytest.mark.parametrize(
    ("body", "has_warning"),
    [
        (b"The fee is $500", True),
        (
            b"Dear Bo,\r\n\r\nThe tenant pays a fee of $500 for each month of the delay, unless",
            True,
        ),
        (b"The fee is $500.\r\n\r\nKind regards\r\nAna", False),
        (b"The fee is $500.\r\n\r\nSent from my phone", False),
        (b"The fee is $500.\r\n\r\nAna\r\n" + NOTICE, False),
        (b"The fee is $500.\r\n\r\nand it is not waived, whatever you hear: " + NOTICE, False),
        (b"Dear Bo,\r\n\r\n3. Fees\r\n" + NOTICE, True),
    ],
)
def test_mail_that_ends_inside_a_sentence_has_a_warning(body, has_warning):
    reply = run_converter(HEADER + build_part("text/plain", body))
    assert ("may be incomplete" in str(reply["warnings"])) == has_warning


def test_multipart_that_is_cut_at_a_line_end_has_a_warning():
    mail = HEADER + build_multipart("mixed", build_part("text/plain", b"The fee is $500."))
    assert "may be incomplete" in str(
        run_converter(mail.removesuffix(b"--mixed--\r\n"))["warnings"]
    )


def build_mht(head):
    page = f"<html><head>{head}</head><p>Fee <b>500</b> 600</p></html>"
    parts = [
        ("Content-Location: http://a.test/terms/page.html", "text/html", page),
        ("Content-ID: <sheet>", "text/css", "b {display: none}"),
        ("Content-Location: http://a.test/css/main.css", "text/css", '@import "hide.css";'),
        (
            "Content-Location: http://a.test/css/\r\n hide.css",
            "text/css",
            "@import url(main.css); b {display: none}",
        ),
    ]
    encoded_parts = [
        f"{field}\r\n".encode() + build_part(media_type, content.encode())
        for field, media_type, content in parts
    ]
    return HEADER + build_multipart("related", *encoded_parts)


@pytest.mark.parametrize(
    ("head", "expected_text", "has_warning"),
    [
        ('<link rel=stylesheet href="cid:sheet">', "Fee 600", False),
        ('<link rel=stylesheet href="../css/main.css">', "Fee 600", False),
        ('<base href="/css/"><link rel=stylesheet href="hide.css">', "Fee 600", False),
        ('<style>@import url( "/css/hide.css" ) screen;</style>', "Fee 600", False),
        ('<style>@import "/css/hide.css" print;</style>', "Fee 500 600", False),
        ("", "Fee 500 600", False),
        ('<link rel=stylesheet media=print href="cid:sheet">', "Fee 500 600", False),
        ('<link rel=stylesheet disabled href="cid:sheet">', "Fee 500 600", False),
        ('<link rel="alternate stylesheet" title=a href="cid:sheet">', "Fee 500 600", False),
        ('<link rel=stylesheet href="missing.css">', "Fee 500 600", True),
        ('<style>@import "missing.css";</style>', "Fee 500 600", True),
        ('<link rel=stylesheet disabled href="missing.css">', "Fee 500 600", True),
        ('<link rel="alternate stylesheet" title=a href="missing.css">', "Fee 500 600", True),
    ],
)
def test_mht_applies_its_enabled_style_sheets(head, expected_text, has_warning):
    reply = convert(build_mht(head))
    assert reply["text"].splitlines()[-1] == expected_text
    assert ["style sheet" in warning for warning in reply["warnings"]] == [True] * has_warning


ENCODED_MAIL = HEADER + build_part("text/plain", base64.b64encode(b"We pay $4,200.\r\n"), "base64")


@pytest.mark.parametrize(
    "banner", ["Scanned by the gateway\n", "---- Original message ----\n", "Dear Ben,\n\nFYI\n\n"]
)
def test_mail_after_a_banner_is_decoded(banner):
    text = convert(banner.encode() + ENCODED_MAIL)["text"]
    assert text.startswith(banner.strip())
    assert text.endswith("\nFrom: ana@example.com\n\nWe pay $4,200.")


@pytest.mark.parametrize("banner", [b"Scanned\r", b"Scanned\n", b"Scanned\r\n\r\n"])
def test_mail_with_lone_carriage_returns_after_a_banner_is_decoded(banner):
    mail_bytes = b"\r".join(ENCODED_MAIL.splitlines()) + b"\r"
    text = convert(banner + mail_bytes)["text"]
    assert text.startswith("Scanned\n")
    assert text.endswith("\nFrom: ana@example.com\n\nWe pay $4,200.")


def test_text_after_a_quoted_mail_is_kept():
    assert "Ben disagrees" in convert(b"FYI\n" + ENCODED_MAIL + b"\r\nBen disagrees.\r\n")["text"]


def test_mail_source_inside_a_text_gives_a_warning():
    document = convert(b"A line of the report.\n" * 20 + ENCODED_MAIL)
    assert document["text"].count("report") == 20
    assert "not decoded" in document["warnings"][0]


@pytest.mark.parametrize(
    ("text", "encoding"),
    [("Cena je 500 Kč.", "iso-8859-2"), ("Il prezzo è di 500 euro.", "latin1")],
)
def test_western_label_has_a_warning_if_the_language_needs_another(text, encoding):
    reply = convert(HEADER + build_part("text/plain; charset=iso-8859-1", text.encode(encoding)))
    assert ("charset label" in str(reply["warnings"])) == (encoding != "latin1")


@pytest.mark.parametrize(
    "sentence",
    ["We offer $2 million for Section 4. ", "we offer 500 dollars for it now and ", "我们接受。"],
)
@pytest.mark.parametrize(
    ("media_type", "body_format"),
    [("text/plain", "We refuse.\r\n> {}"), ("text/html", "We refuse.<blockquote type=cite>{}")],
)
def test_each_part_of_a_long_quoted_line_has_its_marker(media_type, body_format, sentence):
    body = body_format.format(sentence * 100).encode()
    text = convert(HEADER + build_part(f"{media_type}; charset=utf-8", body))["text"]
    lines = text.partition("We refuse.")[2].strip().splitlines()
    assert all(line.startswith("> ") and len(line.encode()) <= 400 for line in lines)
    assert not any(line[-1].isdigit() for line in lines)
    assert "".join("".join(lines).replace(">", "").split()) == sentence.replace(" ", "") * 100


def test_long_quoted_line_is_not_divided_inside_a_deletion():
    body = "<blockquote type=cite>" + ("We <del>" + "do not " * 30 + "</del> agree. ") * 9
    text = convert(HEADER + build_part("text/html", body.encode()))["text"]
    assert text.count("[deleted: ") == 9 and text.count("\n> ") > 3
    assert all(line.count("[") == line.count("]") for line in text.splitlines())


@pytest.mark.parametrize("amount", ["$500 U.S. Dollars", "5 million Hong Kong dollars"])
def test_long_quoted_line_is_not_divided_inside_an_amount(amount):
    lines = [f"> {'so ' * count}{amount} {'on ' * 50}" for count in range(120, 135)]
    text = convert(HEADER + build_part("text/plain", "\r\n".join(lines).encode()))["text"]
    assert text.count("> ") == 2 * len(lines)
    assert text.count(amount) == len(lines)
