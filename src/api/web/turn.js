// One question and its answer on the page.

import { createDocumentCard } from "./attachments.js";
import { createButton, createCopyButton, createElement, createNotice, submitOnEnter } from "./dom.js";
import { formatClipboardHtml } from "./export.js";
import { renderMarkdown } from "./markdown.js";
import { createCoverageNotices, findSearchCall } from "./search_evidence.js";

const END_NOTICES = {
  cancelled: "The answer was stopped.",
  incomplete: "The answer reached its length limit.",
  repetition: "The answer was ended because it began to repeat itself. Try a narrower question.",
  failed: "The answer is incomplete.",
  unknown: "This answer's record could not be read. It may be incomplete, or from selected passages.",
};
// Greedy decoding would give the same answer again.
const REGENERATION_FIELDS = { temperature: 0.3 };

export class Turn {
  documents = []; // Those that this turn's message carries.
  answer = "";
  responseId;
  evidence;
  outcome = { ending: "unknown" }; // Has a key of END_NOTICES, `readShare`, `isDigest`, `hitCount` and `unsearchedCount`, where they apply.
  #reading = {}; // {readShare, isDigest}. Both are undefined if the model read everything.
  #readReason;
  #isRenderPending = false; // Text is rendered once a frame, because a stored answer arrives at once.

  /** `actions` has `askAgain(turn, question, fields)`, `hasDocuments(turn)` and `exportTurn(turn, format)`. */
  constructor(question, actions) {
    Object.assign(this, { question, actions });
    this.element = document.getElementById("turn-template").content.firstElementChild.cloneNode(true);
    this.find = (selector) => this.element.querySelector(selector);
    this.find(".question").textContent = question;
    this.find(".turn-actions").prepend(createCopyButton(() => this.answer, () => formatClipboardHtml(this.answer)));
    for (const format of ["docx", "xlsx"]) this.find(`.save-${format}`).onclick = () => actions.exportTurn(this, format);
    this.find(".regenerate").onclick = () => actions.askAgain(this, question, REGENERATION_FIELDS);
    const editor = this.find(".editor");
    this.find(".edit").onclick = () => {
      if (!this.hasUnsentEdit()) editor.elements.question.value = question;
      this.element.classList.add("editing");
      editor.elements.question.focus();
    };
    submitOnEnter(editor.elements.question);
    editor.onreset = () => this.element.classList.remove("editing");
    editor.onsubmit = async (event) => {
      event.preventDefault();
      if (await actions.askAgain(this, editor.elements.question.value, {})) editor.reset();
    };
  }

  hasUnsentEdit() {
    const text = this.find(".editor").elements.question.value.trim();
    return this.element.classList.contains("editing") && text !== "" && text !== this.question;
  }

  setDocuments(documents) {
    this.documents = documents;
    this.find(".documents").replaceChildren(...documents.map((entry) => createDocumentCard(entry)));
  }

  appendText(text) {
    this.answer += text;
    if (!this.#isRenderPending) requestAnimationFrame(() => this.#renderAnswer());
    this.#isRenderPending = true;
  }

  appendThinking(text) {
    this.find(".thinking").hidden = false;
    this.find(".thinking div").append(text);
  }

  /** `completedShare` shows a progress bar. */
  setStatus(text, completedShare) {
    this.find(".status").textContent = text;
    const properties = { hidden: completedShare === undefined, value: completedShare ?? 0 };
    Object.assign(this.find("progress"), properties);
  }

  /** `fields` is the `seqsplit` object of an event or a response, if it has one. */
  noteReading(fields) {
    // A node of release 0.3.1 sends only `read_share`.
    if (!fields?.read_kind && !fields?.read_share) return;
    this.#reading = { readShare: fields.read_share, isDigest: fields.read_kind === "digest" || undefined };
    this.#readReason = fields.read_reason;
    if (fields.read_kind !== "search_results") this.#showReading(this.#reading);
  }

  #showReading({ readShare, isDigest }) {
    if (readShare === undefined) {
      const text = `Answered from the whole text${this.#readReason ? `, because ${this.#readReason}` : ""}.`;
      const statement = createElement("p", { className: "muted small read-whole" }, text);
      return this.find(".scope").replaceChildren(this.actions.hasDocuments(this) ? statement : "");
    }
    const percent = Math.min(Math.max(Math.round(100 * readShare), 1), 99);
    const askForWhole = () => this.actions.askAgain(this, this.question, { scope: "whole" });
    const notice = createNotice(
      "info",
      isDigest
        ? `Answered from a digest of the key terms: ${percent}% of the text. It can omit items.`
        : `Answered from selected passages: ${percent}% of the text.`,
      createButton("Show them", () => this.evidence?.highlightPassages(), "link show-read"),
      createButton("Answer from the whole text", askForWhole, "link ask-whole"),
    );
    this.find(".scope").replaceChildren(notice);
  }

  /** `response` is the ended response object, if it is known. */
  finish(response) {
    this.#updateAndFollow(() => {
      this.#renderAnswer();
      this.setStatus("");
      this.element.classList.remove("pending");
      this.find(".no-document").hidden = this.actions.hasDocuments(this);
      if (!response) return;
      const thinking = response.output?.find(({ type }) => type === "reasoning");
      if (thinking && this.find(".thinking").hidden) this.appendThinking(thinking.content[0].text);
      const reason = response.error ? "failed" : (response.seqsplit?.finish_reason ?? response.status);
      const ending = reason in END_NOTICES ? reason : undefined;
      this.noteReading(response.seqsplit);
      const search = findSearchCall(response);
      const searchOutcome = { hitCount: search?.results.length, unsearchedCount: search?.unsearched_file_count || undefined };
      this.showOutcome({ ending, ...this.#reading, ...searchOutcome }, response.error?.message);
    });
  }

  showOutcome(outcome, text = END_NOTICES[outcome.ending]) {
    this.outcome = outcome;
    const isKnownWhole = !["unknown", "failed"].includes(outcome.ending) && outcome.hitCount === undefined;
    if (outcome.readShare !== undefined || isKnownWhole) this.#showReading(outcome);
    this.find(".ending").replaceChildren(text ? createNotice("warning", text) : "");
  }

  /** Adds a button that opens the URL fragment `hash`. */
  linkReplacedAnswer(hash) {
    const button = createButton("Show the replaced answer", () => (location.hash = hash));
    button.classList.add("show-replaced");
    this.find(".turn-actions").append(button);
  }

  showEvidence(evidence) {
    this.evidence = evidence;
    this.element.classList.add("checked");
    this.#renderAnswer();
    this.#updateAndFollow(() => this.find(".evidence").replaceChildren(...evidence.createElements()));
  }

  showSearchHits(elements) {
    const notices = createCoverageNotices(this.outcome.unsearchedCount);
    this.#updateAndFollow(() => this.find(".search-hits").replaceChildren(...notices, ...elements));
  }

  showEvidenceFailure({ message }) {
    const notice = createNotice("warning", `Quotations and sections were not checked. ${message}`);
    this.find(".evidence").replaceChildren(notice);
  }

  #renderAnswer() {
    this.#isRenderPending = false;
    const nodes = renderMarkdown(this.answer, this.evidence?.listCitationRanges(this.answer));
    this.#updateAndFollow(() => this.find(".answer").replaceChildren(...nodes));
    this.find(".save-xlsx").hidden = !this.find(".answer table");
    this.find(".answer").dataset.markdown = this.answer;
  }

  // The view follows new content, unless the person has scrolled up.
  #updateAndFollow(update) {
    const area = this.element.closest(".scroll-area");
    const wasAtEnd = area && area.scrollHeight - area.scrollTop - area.clientHeight < 96;
    update();
    if (wasAtEnd) area.scrollTop = area.scrollHeight;
  }
}
