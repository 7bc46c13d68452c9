// What supports one answer: its sources, the passages that were read, and its checked citations.

import { createButton, createElement, createNotice } from "./dom.js";

export class TurnEvidence {
  /** `reply` is the body of GET /v1/records/ID/sources. */
  constructor(reply, viewer) {
    const locatePassages = (passages, className) =>
      passages
        .flatMap((passage) => viewer.locatePassage(passage) ?? [])
        .map((range) => ({ ...range, className }));
    this.viewer = viewer;
    this.citations = reply.citations;
    this.sources = locatePassages(reply.data, "source");
    this.readRanges = locatePassages(reply.read_passages ?? [], "read");
  }

  highlightPassages(focusedRange = this.sources[0]) {
    this.viewer.highlightRanges([...this.readRanges, ...this.sources], focusedRange);
  }

  /** Returns the ranges of the citations in `answer`, for renderMarkdown. */
  listCitationRanges(answer) {
    const bytes = new TextEncoder().encode(answer);
    const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
    return this.citations.map(({ answer_offset: byteOffset, text, match }) => {
      const begin = decoder.decode(bytes.subarray(0, byteOffset)).length;
      const range = match && this.viewer.locatePassage(match);
      const wrapText = (part) => {
        const title = match ? `Show in the document ${range?.label}` : "Not in the document";
        if (!match) return createElement("mark", { className: "missing", title }, part);
        const onclick = (event) => {
          event.preventDefault();
          this.highlightPassages(range);
        };
        if (match.message_index === undefined && !range) {
          return createElement("span", { className: "found", title: "In several documents" }, part);
        }
        if (!range) return part;
        const link = createElement("a", { className: "found", href: "", title, onclick }, part);
        link.dataset.location = range.label;
        return link;
      };
      return { begin, end: begin + text.length, wrapText };
    });
  }

  createElements() {
    const elements = [];
    const missingTexts = this.citations
      .filter(({ match }) => !match)
      .map(({ type, text }) => (type === "quotation" ? `“${text}”` : text));
    if (missingTexts.length > 0) {
      const heading = createElement("strong", {}, "Not found in the document: ");
      elements.push(createNotice("error", heading, [...new Set(missingTexts)].join("; ")));
    }
    const items = this.sources.map((source) => {
      const button = createButton("", () => this.highlightPassages(source), "source-link");
      if (source.label) button.append(createElement("strong", {}, source.label), " ");
      button.append(source.text.replace(/\s+/g, " "));
      return createElement("li", {}, button);
    });
    if (items.length > 0) {
      const heading = createElement("div", { className: "muted" }, "Passages that match the question");
      elements.push(heading, createElement("ul", { className: "sources" }, ...items));
    }
    return elements;
  }
}
