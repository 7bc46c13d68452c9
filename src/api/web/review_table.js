// A review table's cells, beside the document of the quotation that was opened last.

import { DocumentViewer, isPdfName } from "./document_viewer.js";
import { createButton, createElement, createNotice, createTable, getElement } from "./dom.js";
import { downloadBlob } from "./export.js";
import { openFileViewer } from "./file_viewer.js";
import { formatReviewPath } from "./review_api.js";

const EXPORT_FORMATS = { xlsx: "Excel", csv: "CSV" };
const VERDICTS = { pass: "Meets the rule", fail: "Does not" };

const formatValue = (value) => (typeof value === "boolean" ? (value ? "Yes" : "No") : value);

export class ReviewTable {
  #cells = new Map(); // By ID: {content, verdictControls}.
  #finishedCellIds = new Set();
  #openedDocumentId;

  constructor({ client, review, matterId, canEdit, toolbar, runAction }) {
    Object.assign(this, { client, review, canEdit, runAction });
    this.request = (method, suffix, ...rest) =>
      client.requestInMatter(matterId, method, `${formatReviewPath(review.id)}/${suffix}`, ...rest);
    this.readReview = () => client.requestInMatter(matterId, "GET", formatReviewPath(review.id));
    const headings = review.columns.map(({ question, rule }) =>
      createElement("div", {}, question, rule && createElement("div", { className: "rule" }, `Rule: ${rule}`)),
    );
    const table = createTable(["Document", ...headings], review.documents.map((entry) => this.#createRow(entry, review.columns)));
    const viewer = getElement("chat-template").content.querySelector(".viewer").cloneNode(true);
    viewer.prepend(createButton("Close", () => this.viewer.setDocuments([]), "link close-viewer"));
    const tableArea = createElement("div", { className: "card review-table" }, table);
    this.element = createElement("div", { className: "review-panes" }, tableArea, viewer);
    this.viewer = new DocumentViewer(this.element);
    for (const [format, label] of Object.entries(EXPORT_FORMATS)) {
      const exportTable = async () =>
        downloadBlob(await this.request("GET", `export?format=${format}`, undefined, "blob"), `${review.name}.${format}`);
      toolbar.append(createButton(label, () => runAction(exportTable), `export-${format}`));
    }
  }

  getProgress() {
    const [value, max] = [this.#finishedCellIds.size, this.#cells.size];
    return { value, max, text: `${value} of ${max} cells. The model can be wrong: read each clause.` };
  }

  showResult(result) {
    // A colleague can have added cells since this page read the table.
    const cell = this.#cells.get(result.cell_id ?? result.id);
    if (!cell) return;
    if (result.type === "verdict") return this.#showVerdict(result);
    this.#finishedCellIds.add(result.id);
    cell.content.parentElement.className = `cell cell-${result.status}`;
    cell.content.replaceChildren(...this.#renderCell(result));
  }

  #createRow({ id: documentId, name, warnings }, columns) {
    const notices = warnings.map((warning) => createNotice("warning small", warning));
    const cells = columns.map((column) => {
      const id = `${documentId}-${column.id}`;
      const content = createElement("div", {}, "…");
      const verdictControls = createElement("div", { className: "verdict small", hidden: !column.rule });
      this.#cells.set(id, { content, verdictControls });
      this.#showVerdict({ cell_id: id });
      return createElement("td", { className: "cell cell-pending" }, content, verdictControls);
    });
    return createElement("tr", {}, createElement("th", { scope: "row" }, name, ...notices), ...cells);
  }

  #renderCell(result) {
    if (result.status === "failed") return [createNotice("error small", `Not read: ${result.error}`)];
    const renderQuote = ({ quote, page }) => [
      createElement("blockquote", { className: "small" }, quote),
      createButton(`Page ${page}`, () => this.runAction(() => this.#openQuote(result.document_id, quote, page)), "link small open-quote"),
    ];
    const summary = createElement("summary", { className: "small" }, "Closest passage");
    const closest = result.closest_passage ? createElement("details", {}, summary, ...renderQuote(result.closest_passage)) : "";
    if (result.status === "not_found") return ["Not found", closest];
    return [
      createElement("strong", { className: "value" }, formatValue(result.value)),
      ...(result.quote ? renderQuote(result) : [createNotice("warning small", "No passage confirms this. Check it.")]),
      closest,
      result.is_partial ? createNotice("warning small", "Other parts of this long document differ.") : "",
    ];
  }

  // `shownRevision` is that of the cell's verdict on this page, which a colleague can have replaced since.
  async #storeVerdict(cellId, verdict, shownRevision) {
    try {
      this.#showVerdict(await this.request("PUT", `verdicts/${encodeURIComponent(cellId)}?expected_verdict_revision=${shownRevision}`, { verdict }));
    } catch (error) {
      if (error.code !== "conflict") throw error;
      const { results } = await this.readReview();
      results.filter(({ type }) => type === "verdict").forEach((result) => this.showResult(result));
      throw new Error("A colleague has given a verdict in this cell, so nothing was saved. It is shown now, and another click changes it.");
    }
  }

  // A second click on a verdict withdraws it.
  #showVerdict({ cell_id: cellId, verdict, person_name: personName, revision = 0 }) {
    const buttons = Object.entries(VERDICTS).map(([choice, label]) => {
      const storeVerdict = () => this.#storeVerdict(cellId, choice === verdict ? null : choice, revision);
      const button = createButton(label, () => this.runAction(storeVerdict), choice);
      return Object.assign(button, { ariaPressed: String(choice === verdict), disabled: !this.canEdit });
    });
    const author = createElement("span", { className: "muted" }, verdict ? personName : "");
    this.#cells.get(cellId).verdictControls.replaceChildren(...buttons, author);
  }

  async #openQuote(documentId, quote, page) {
    const { file_id: fileId, name } = this.review.documents.find(({ id }) => id === documentId);
    if (fileId && isPdfName(name)) return openFileViewer(this.client, { id: fileId, name }, { text: quote, pageNumber: page });
    this.#openedDocumentId = documentId;
    const entry = await this.request("GET", `documents/${encodeURIComponent(documentId)}`);
    if (documentId !== this.#openedDocumentId) return;
    const text = entry.text.normalize();
    const begin = text.indexOf(quote.normalize(), text.split("\f", page - 1).join("\f").length);
    this.viewer.setDocuments([entry]);
    this.viewer.highlightRanges([], { document: entry, begin, end: begin + quote.normalize().length });
  }
}
