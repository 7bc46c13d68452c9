// The documents beside the conversation, with an answer's passages highlighted.

import { createButton, createElement } from "./dom.js";

/** Returns the elements of `text` from `begin` to `end`, with the classes of the ranges over each. */
function renderRanges(text, begin, end, ranges) {
  const bounds = ranges.flatMap((range) => [range.begin, range.end]);
  const cuts = [...new Set([begin, ...bounds.filter((cut) => begin < cut && cut < end), end])];
  cuts.sort((left, right) => left - right);
  return cuts.slice(1).map((cut, index) => {
    const covering = ranges.filter((range) => range.begin < cut && cut <= range.end);
    const className = covering.map((range) => range.className).join(" ");
    return createElement("span", { className }, text.slice(cuts[index], cut));
  });
}

/** Returns one element for each page of `text`. Each of `ranges` is {begin, end, className}. */
export function renderPages(text, ranges) {
  let end = -1;
  return text.split("\f").map((pageText, index) => {
    const begin = end + 1;
    end = begin + pageText.length;
    const parts = renderRanges(text, begin, end, ranges);
    return createElement("section", { ariaLabel: `Page ${index + 1}` }, ...parts);
  });
}

export const isPdfName = (fileName) => /\.pdf$/i.test(fileName);

const hasOriginalPages = (entry) => Boolean(entry?.fileId) && isPdfName(entry.name);

export class DocumentViewer {
  #documents = [];
  #shownDocument;
  #ranges = []; // Results of locatePassage, each with a `className`.

  /** `openFile` takes the `file` and `passage` of openFileViewer. */
  constructor(root, openFile) {
    this.openFile = openFile;
    this.element = root.querySelector(".viewer");
    this.find = (selector) => this.element.querySelector(selector);
  }

  setDocuments(documents) {
    const addedDocument = documents.find((entry) => !this.#documents.includes(entry));
    const keptDocument = documents.find((entry) => entry === this.#shownDocument);
    this.#documents = documents;
    this.element.hidden = documents.length === 0;
    this.#ranges = [];
    this.#showDocument(addedDocument ?? keptDocument ?? documents[0]);
  }

  /**
   * Converts a passage of GET /v1/records/ID/sources to {document, begin, end, label}. Returns
   * undefined for text that the person typed.
   */
  locatePassage({ message_index: messageIndex, line_index: lineIndex, text: passageText }) {
    for (const entry of this.#documents.filter(({ turnIndex }) => 2 * turnIndex === messageIndex)) {
      const text = entry.text.normalize();
      const lines = text.split("\n");
      const index = lineIndex - entry.firstLineIndex;
      if (index >= lines.length) continue;
      // A passage can start in the label above the document.
      const passage = passageText.normalize().split("\n").slice(Math.max(-index, 0)).join("\n");
      const lineOffset = lines.slice(0, Math.max(index, 0)).join("\n").length;
      const begin = Math.max(text.indexOf(passage, lineOffset), lineOffset);
      const pageNumber = text.slice(0, begin).split("\f").length;
      const page = text.includes("\f") && `page ${pageNumber}`;
      const label = [this.#documents.length > 1 && entry.name, page].filter(Boolean).join(", ");
      return { document: entry, begin, end: begin + passage.length, label, text: passage, pageNumber };
    }
  }

  /** Shows `ranges`, and scrolls to `focusedRange`. */
  highlightRanges(ranges, focusedRange) {
    this.#ranges = focusedRange ? [...ranges, { ...focusedRange, className: "focused" }] : ranges;
    this.#showDocument(focusedRange?.document ?? this.#shownDocument);
    this.find(".focused")?.scrollIntoView({ block: "center" });
  }

  /** Opens the original of the document `entry`, with `range` marked, if it is a stored PDF. */
  openOriginal(entry, range) {
    if (hasOriginalPages(entry)) this.openFile({ id: entry.fileId, name: entry.name }, range);
  }

  #showDocument(shownDocument) {
    const area = this.find(".document-text");
    if (shownDocument !== this.#shownDocument) area.scrollTop = 0;
    this.#shownDocument = shownDocument;
    const tabs = this.#documents.map((entry) => {
      const className = entry === shownDocument ? "tab current" : "tab";
      return createButton(entry.name, () => this.#showDocument(entry), className);
    });
    if (hasOriginalPages(shownDocument)) {
      tabs.push(createButton("Open the original", () => this.openOriginal(shownDocument), "link open-original"));
    }
    this.find(".tabs").replaceChildren(...tabs);
    const isSelected = this.#ranges.some(({ className }) => className === "read");
    this.element.classList.toggle("selected", isSelected);
    const text = shownDocument?.text.normalize() ?? "";
    const ranges = this.#ranges.filter((range) => range.document === shownDocument);
    area.replaceChildren(...renderPages(text, ranges));
  }
}
