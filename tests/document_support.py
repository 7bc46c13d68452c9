"""Builds documents, and runs the converter on them."""

import io
import json
import re
import subprocess
import zipfile

from local_cluster import BINARY_PATH
from PIL import Image
from reportlab.pdfgen.canvas import Canvas

WORD_NAMESPACE = "http://schemas.openxmlformats.org/wordprocessingml/2006/main"
RELATIONSHIP_PREFIX = "http://schemas.openxmlformats.org/officeDocument/2006/relationships/"
PACKAGE_PREFIX = "http://schemas.openxmlformats.org/package/2006/"
CONTENT_TYPES = (
    f'<Types xmlns="{PACKAGE_PREFIX}content-types"><Default Extension="rels" '
    'ContentType="application/vnd.openxmlformats-package.relationships+xml"/>'
    '<Default Extension="xml" ContentType="application/xml"/>'
    '<Override PartName="/word/document.xml" ContentType="application/'
    'vnd.openxmlformats-officedocument.wordprocessingml.document.main+xml"/></Types>'
)


def convert(file_bytes):
    converter_path = BINARY_PATH.with_name("seqsplit-convert")
    result = subprocess.run(
        [converter_path], input=file_bytes, capture_output=True, env={}, timeout=300
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads(result.stdout)


def export_with_libreoffice(paths, extension):
    """Writes each file again beside itself with `extension`, and returns the new files' bytes."""
    directory = paths[0].parent
    command = ["soffice", f"-env:UserInstallation={(directory / 'profile').as_uri()}", "--headless"]
    command += ["--convert-to", extension, "--outdir", directory, *paths]
    subprocess.run(command, check=True, capture_output=True)
    return [path.with_suffix("." + extension).read_bytes() for path in paths]


def export_flat_odt(directory, body, extension):
    """Returns LibreOffice's export of the flat ODT `body`, which can use the style "white"."""
    names = {name: name for name in ["office", "text", "style", "form"]}
    names |= {"draw": "drawing", "svg": "svg-compatible"}
    namespaces = " ".join(
        f'xmlns:{prefix}="urn:oasis:names:tc:opendocument:xmlns:{name}:1.0"'
        for prefix, name in names.items()
    )
    path = directory / "source.fodt"
    path.write_text(
        f'<?xml version="1.0"?><office:document {namespaces} office:version="1.3" '
        'office:mimetype="application/vnd.oasis.opendocument.text"><office:automatic-styles>'
        '<style:style style:name="white" style:family="graphic"><style:graphic-properties '
        'draw:fill="solid" draw:fill-color="#ffffff" style:wrap="run-through" '
        'style:run-through="foreground"/></style:style></office:automatic-styles>'
        f"<office:body><office:text>{body}</office:text></office:body></office:document>"
    )
    return export_with_libreoffice([path], extension)[0]


def draw_pdf(*page_painters):
    """Each painter is a function that draws one page on a canvas."""
    canvas = Canvas(io.BytesIO())
    for paint_page in page_painters:
        paint_page(canvas)
        canvas.showPage()
    return canvas.getpdfdata()


def scan_first_page(pdf_bytes):
    command = ["pdftoppm", "-gray", "-r", "200", "-singlefile", "-"]
    return Image.open(io.BytesIO(subprocess.check_output(command, input=pdf_bytes)))


def encode_image(image, image_format, **options):
    output = io.BytesIO()
    image.save(output, image_format, dpi=(200, 200), **options)
    return output.getvalue()


def build_zip(entries, compression=zipfile.ZIP_DEFLATED):
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w", compression, compresslevel=1) as archive:
        for name, content in entries.items():
            archive.writestr(name, content)
    return output.getvalue()


def build_relationships(targets):
    lines = [
        f'<Relationship Id="{kind}" Type="{RELATIONSHIP_PREFIX}{kind}" Target="{target}"/>'
        for kind, target in targets.items()
    ]
    namespace = PACKAGE_PREFIX + "relationships"
    return f'<Relationships xmlns="{namespace}">{"".join(lines)}</Relationships>'


def build_docx(body, image=None, **parts):
    """The ID of a part's relationship is the name of its parameter."""
    entries = {
        f"word/{name}.xml": f'<w:{name} xmlns:w="{WORD_NAMESPACE}" xmlns:mc="mc">{xml}</w:{name}>'
        for name, xml in {"document": f"<w:body>{body}</w:body>", **parts}.items()
    }
    entries["_rels/.rels"] = build_relationships({"officeDocument": "/word/document.xml"})
    entries["[Content_Types].xml"] = CONTENT_TYPES
    targets = {name: f"{name}.xml" for name in parts}
    if image:
        targets["image"], entries["word/scan.png"] = "scan.png", image
    entries["word/_rels/document.xml.rels"] = build_relationships(targets)
    return build_zip(entries)


def build_run(text):
    return f'<w:r><w:t xml:space="preserve">{text}</w:t></w:r>'


def build_paragraph(*runs, properties=""):
    content = "".join(run if run.startswith("<") else build_run(run) for run in runs)
    return f"<w:p><w:pPr>{properties}</w:pPr>{content}</w:p>"


def build_annotated_docx(text):
    """Returns a DOCX with the changes, comments and page breaks that `text` has as notation."""
    runs, comments = [], ""
    for index, part in enumerate(re.split(r"(\f| \[comment by .*?\]|\[\w+: .*?\])", text)):
        label, _, content = part.strip(" []").partition(": ")
        if index % 2 == 0:
            runs.append(build_run(part))
        elif part == "\f":
            runs.append("<w:r><w:lastRenderedPageBreak/></w:r>")
        elif label.startswith("comment by "):
            attributes = f'w:id="{index}" w:author="{label.removeprefix("comment by ")}"'
            comments += f"<w:comment {attributes}>{build_paragraph(content)}</w:comment>"
            runs.append(f'<w:r><w:commentReference w:id="{index}"/></w:r>')
        else:
            runs.append(f"<w:{label[:3]}>{build_run(content)}</w:{label[:3]}>")
    return build_docx(build_paragraph(*runs), comments=comments)
