// An answer that is made section by section, with the notes that it is made from.

import { createButton, createCopyButton, createElement, createNotice } from "./dom.js";
import { downloadExport, formatClipboardHtml } from "./export.js";
import { convertToBlocks } from "./export_blocks.js";
import { renderMarkdown } from "./markdown.js";

function renderText({ text, is_truncated: isTruncated, response_ids: responseIds }) {
  return [
    createElement("div", { className: "answer" }, ...renderMarkdown(text)),
    isTruncated ? createNotice("warning small", "This text reached its length limit.") : "",
    createElement("p", { className: "muted small" }, `Record: ${responseIds.join(", ")}`),
  ];
}

export class SectionedAnswer {
  #notes = new Map(); // The element of each section's result, by its ID, which sorts by position.
  #isAnswered = false;

  constructor({ client, review, toolbar, runAction }) {
    Object.assign(this, { client, review, toolbar, runAction });
    this.answer = createElement(
      "div",
      { className: "review-answer" },
      createElement("p", {}, createElement("strong", {}, review.question)),
      createElement("p", { className: "muted small" }, review.documents.map(({ name }) => name).join(", ")),
      ...review.documents.flatMap(({ name, warnings }) => warnings.map((text) => createNotice("warning small", `${name}: ${text}`))),
    );
    this.noteList = createElement("div", { className: "review-notes" });
    const heading = createElement("h2", {}, "The model's notes on each section");
    this.element = createElement("div", { className: "review-sections" }, this.answer, heading, this.noteList);
  }

  getProgress() {
    const sectionCount = this.review.section_count;
    const isCombining = this.#notes.size === sectionCount && !this.#isAnswered;
    const text = `${this.#notes.size} of ${sectionCount} sections read.${isCombining ? " The answer follows." : ""}`;
    return { value: this.#notes.size + this.#isAnswered, max: sectionCount + 1, text };
  }

  showResult(result) {
    if (result.type === "answer" && !this.#isAnswered) this.#showAnswer(result);
    if (result.type !== "section" || this.#notes.has(result.id)) return;
    const summary = createElement("summary", {}, result.label);
    this.#notes.set(result.id, createElement("details", { open: true }, summary, ...renderText(result)));
    this.noteList.replaceChildren(...[...this.#notes.keys()].sort().map((id) => this.#notes.get(id)));
  }

  #showAnswer(result) {
    this.#isAnswered = true;
    const severity = result.unconfirmed_quotations?.length > 0 ? "warning" : "info";
    this.answer.append(createNotice(`${severity} small method`, result.method), ...renderText(result));
    const exportAnswer = () =>
      downloadExport(this.client, this.review.name, { format: "docx", blocks: convertToBlocks(this.answer) });
    this.toolbar.append(
      createCopyButton(() => result.text, () => formatClipboardHtml(result.text)),
      createButton("Word", () => this.runAction(exportAnswer), "export-docx"),
    );
  }
}
