// What supports one answer: its sources, the passages that were read, and its checked citations.

import { createButton, createElement, createNotice } from "./dom.js";

const ORIGIN_PREFIXES = { comment: "a comment in ", deletion: "deleted text in " };

const isInDocument = ({ match }) => Boolean(match) && match.origin !== "question";

// A section that exists can lack what the answer cites it for.
const lacksSubject = ({ support }) => support?.verdict === "absent";
const isUnchecked = (citation) => isInDocument(citation) && citation.support?.verdict === "unchecked";

function describeCitation({ type, text, support }) {
  if (!lacksSubject({ support })) return type === "quotation" ? `“${text}”` : text;
  const otherSections = support.other_sections.length > 0 ? ` (see ${support.other_sections.join(", ")})` : "";
  return `${text} lacks “${support.text}”${otherSections}`;
}

// A question can state the user's own amount, but no section or wording of a document.
const isMissing = ({ type, match, locations }) =>
  !match && (type === "page" || locations.every(({ origin }) => origin === "question"));

function describeSource({ origin, file = "the document" }) {
  return origin === "question" ? "your question" : (ORIGIN_PREFIXES[origin] ?? "") + file;
}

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

  #openPassage(range) {
    this.highlightPassages(range);
    this.viewer.openOriginal(range.document, range);
  }

  /** Returns the ranges of the citations in `answer`, for renderMarkdown. */
  listCitationRanges(answer) {
    const bytes = new TextEncoder().encode(answer);
    const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
    return this.citations.map((citation) => {
      const begin = decoder.decode(bytes.subarray(0, citation.answer_offset)).length;
      const wrapText = (part) =>
        isInDocument(citation) && !lacksSubject(citation)
          ? this.#linkText(part, citation.match, isUnchecked(citation) ? "unchecked" : "found")
          : createElement("mark", { className: isMissing(citation) ? "missing" : "warning" }, part);
      const createSuffix = () => this.#createLocationLabel(citation);
      return { begin, end: begin + citation.text.length, wrapText, createSuffix };
    });
  }

  #linkText(text, location, className = "") {
    const range = location.origin !== "question" && this.viewer.locatePassage(location);
    if (!range) return createElement("span", { className }, text);
    const onclick = (event) => {
      event.preventDefault();
      this.#openPassage(range);
    };
    return createElement("a", { className, href: "", title: "Show in the document", onclick }, text);
  }

  /** Returns nodes such as " [lease.pdf, page 2, 7; a comment in draft.docx]". */
  #createLocationLabel(citation) {
    const parts = citation.locations.flatMap((location, index) => {
      const previous = citation.locations[index - 1];
      const source = describeSource(location);
      if (previous && describeSource(previous) === source) {
        if (previous.page === location.page) return [];
        if (previous.page && location.page) return [", ", this.#linkText(`${location.page}`, location)];
      }
      return ["; ", this.#linkText(location.page ? `${source}, page ${location.page}` : source, location)];
    });
    if (parts.length === 0) return [];
    const prefix = isInDocument(citation) ? "" : citation.type === "page" ? "the passage is in " : "only in ";
    const remark = lacksSubject(citation) ? `; lacks “${citation.support.text}”` : isUnchecked(citation) ? "; content not checked" : "";
    return [createElement("span", { className: "location small" }, ` [${prefix}`, ...parts.slice(1), `${remark}]`)];
  }

  #createCitationNotices() {
    const groups = [
      ["error", "Not found in the document: ", (citation) => isMissing(citation) && citation.type !== "page"],
      ["error", "Page not confirmed: ", (citation) => isMissing(citation) && citation.type === "page"],
      ["warning", "Not in the current text: ", (citation) => !isMissing(citation) && !citation.match],
      ["warning", "Section not confirmed: ", lacksSubject],
    ];
    return groups.flatMap(([kind, heading, isListed]) => {
      const texts = this.citations.filter(isListed).map(describeCitation);
      if (texts.length === 0) return [];
      return createNotice(kind, createElement("strong", {}, heading), [...new Set(texts)].join("; "));
    });
  }

  createElements() {
    const elements = this.#createCitationNotices();
    const items = this.sources.map((source) => {
      const button = createButton("", () => this.#openPassage(source), "source-link");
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
