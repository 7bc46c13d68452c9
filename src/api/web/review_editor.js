// The form that defines a review table: its documents, its columns, and checklists of columns.

import { Attachments } from "./attachments.js";
import { createButton, createElement, createNotice, getElement } from "./dom.js";
import { formatQuantity } from "./format.js";
import { getFilePath, listItems } from "./matter_api.js";
import { formatReviewPath, storeChecklist, storeReview } from "./review_api.js";

const cloneTemplate = (id) => getElement(id).content.firstElementChild.cloneNode(true);

// An <input> drops line breaks, and a column's ID is a hash of its text. So an untouched input keeps that text.
function setInputText(input, text) {
  input.dataset.originalText = text;
  input.defaultValue = text.replace(/\r\n?|\n/g, " ");
}

const getInputText = (input) => (input.value === input.defaultValue ? input.dataset.originalText : input.value.trim().toWellFormed());

const formatColumn = ({ question, type, rule }) => JSON.stringify([question, type, rule ?? ""]);

/** Returns the ReviewEditor that the page shows, if any. */
export const findOpenEditor = () => document.querySelector("main:not([hidden]) .review-editor")?.editor;

export class ReviewEditor {
  url = location.href;
  #initialInput; // From #serializeInput. Undefined once the form is stored or cancelled.
  #checklists = [];
  #documentChoices = []; // Each is {checkbox, document}, with an item of the request's `documents`.

  /** `review` is absent for a new table, which starts with `fileIds`, or else all files. `onClose` receives the URL fragment of a stored one. */
  constructor({ client, runAction, review, matterId, fileIds = [], onClose }) {
    Object.assign(this, { client, review, matterId, ownerMatterId: review && matterId, fileIds, onClose });
    this.form = cloneTemplate("review-editor-template");
    this.find = (selector) => this.form.querySelector(selector);
    this.attachments = new Attachments(this.form, client, () => {});
    this.form.editor = this;
    this.form.onsubmit = async (event) => {
      event.preventDefault();
      this.find(".start-review").disabled = true;
      await runAction(() => this.#storeTable());
      this.find(".start-review").disabled = false;
    };
    this.find(".cancel-review").onclick = () => runAction(() => this.#close());
    this.find(".add-column").onclick = () => this.#addColumn({}).querySelector("input").focus();
    this.find(".review-matter").onchange = ({ target }) => {
      this.matterId = target.value;
      this.fileIds = [];
      runAction(() => this.#showDocuments());
    };
    this.find(".checklist-choice").onchange = () => this.#applyChecklist();
    this.find(".save-checklist").onclick = async () => {
      this.find(".save-checklist").disabled = true;
      await runAction(() => this.#saveChecklist());
      this.find(".save-checklist").disabled = false;
    };
    this.find(".checklist-name").onkeydown = ({ key, isComposing, repeat }) => {
      if (key === "Enter" && !isComposing && !repeat) this.find(".save-checklist").click();
    };
    this.find(".delete-checklist").onclick = () => runAction(() => this.#deleteChecklist());
    this.find(".review-name").value = review?.name ?? "";
    (review?.columns ?? [{}]).forEach((column) => this.#addColumn(column));
  }

  async showIn(content) {
    const [matters] = await Promise.all([this.#readList("/v1/vector_stores"), this.#showChecklists(), this.#showDocuments()]);
    this.editableMatterIds = matters.filter(({ role }) => role === "edit").map(({ id }) => id);
    for (const { id, name, role } of matters) {
      this.find(".review-matter").append(new Option(role === "edit" && (!this.review || this.ownerMatterId) ? name : `${name} (the table stays private)`, id));
      if (role === "edit") this.find(".checklist-matter").append(new Option(`Shared with ${name}`, id));
    }
    Object.assign(this.find(".review-matter"), { value: this.matterId ?? "", disabled: Boolean(this.ownerMatterId) });
    this.#initialInput = this.#serializeInput();
    content.replaceChildren(this.form);
  }

  /** Returns whether leaving the form would discard a name, a question or a file. */
  hasUnstoredInput() {
    if (this.#initialInput === undefined) return false;
    return this.#serializeInput() !== this.#initialInput || this.attachments.hasUnstoredFiles();
  }

  #serializeInput() {
    const choices = this.review ? this.#documentChoices.map(({ checkbox }) => checkbox.checked) : [];
    return JSON.stringify([this.find(".review-name").value, this.#listColumns(), choices]);
  }

  #close(hash) {
    this.#initialInput = undefined;
    return this.onClose(hash);
  }

  async #readList(path) {
    const { items, isComplete } = await listItems(this.client, path);
    if (!isComplete) {
      const text = "Some machines are off. Files or checklists may be missing here.";
      this.find(".editor-notices").replaceChildren(createNotice("warning", text));
    }
    return items;
  }

  // A matter's files that an existing table lacks are listed unchecked.
  async #showDocuments() {
    const { matterId } = this;
    const files = matterId ? await this.#readList(`/v1/vector_stores/${matterId}/files`) : [];
    if (matterId !== this.matterId) return;
    const rows = this.review?.documents ?? [];
    const createChoice = (name, document, checked) => {
      const checkbox = createElement("input", { type: "checkbox", checked });
      return { checkbox, document, label: createElement("label", { className: "checkbox" }, checkbox, name) };
    };
    const isChosen = (id) => !this.review && (this.fileIds.length === 0 || this.fileIds.includes(id));
    this.#documentChoices = [
      ...rows.map(({ id, name }, index) => this.#documentChoices[index] ?? createChoice(name, { id }, true)),
      ...files
        .filter(({ id }) => !rows.some((row) => row.file_id === id))
        .sort((left, right) => getFilePath(left).localeCompare(getFilePath(right)))
        .map((file) => createChoice(getFilePath(file), { file_id: file.id }, isChosen(file.id))),
    ];
    this.find(".review-documents").replaceChildren(...this.#documentChoices.map(({ label }) => label));
  }

  #addColumn({ question = "", type = "string", rule = "" }) {
    const row = cloneTemplate("review-column-template");
    row.elements.type.value = type;
    for (const [name, text] of Object.entries({ question, rule })) setInputText(row.elements[name], text);
    row.append(createButton("Remove", () => row.remove()));
    this.find(".review-columns").append(row);
    return row;
  }

  #listColumns() {
    const columns = Array.from(this.find(".review-columns").children, ({ elements }) => ({
      question: getInputText(elements.question) || getInputText(elements.rule),
      type: elements.type.value,
      rule: getInputText(elements.rule),
    }));
    return columns.filter(({ question }) => question);
  }

  #requireColumns() {
    const columns = this.#listColumns();
    if (columns.length === 0) throw new Error("Write at least one question.");
    return columns;
  }

  #getChosenChecklist() {
    return this.#checklists[this.find(".checklist-choice").selectedIndex - 1];
  }

  async #showChecklists() {
    this.#checklists = await this.#readList("/v1/checklists");
    const options = this.#checklists.map(({ name, matter_name: matter }) => new Option(matter ? `${name} (${matter})` : name));
    this.find(".checklist-choice").replaceChildren(new Option("Add a checklist's questions…"), ...options);
    this.find(".checklist-choice").hidden = options.length === 0;
    this.find(".delete-checklist").hidden = true;
  }

  #applyChecklist() {
    const checklist = this.#getChosenChecklist();
    this.find(".delete-checklist").hidden = !checklist;
    if (!checklist) return;
    const columns = [...this.#listColumns(), ...checklist.columns];
    const distinctColumns = new Map(columns.map((column) => [formatColumn(column), column]));
    this.find(".review-columns").replaceChildren();
    distinctColumns.forEach((column) => this.#addColumn(column));
  }

  async #saveChecklist() {
    const name = this.find(".checklist-name").value.trim();
    if (!name) throw new Error("Name the checklist first.");
    const matterId = this.find(".checklist-matter").value || null;
    const columns = this.#requireColumns();
    const existing = this.#checklists.find((checklist) => checklist.name === name && checklist.matter_id === matterId);
    if (existing && !confirm(`Replace the checklist “${name}”?`)) return;
    try {
      await storeChecklist(this.client, { id: existing?.id, matterId, revision: existing?.revision }, { name, columns });
    } catch (error) {
      if (error.code !== "conflict") throw error;
      await this.#showChecklists();
      throw new Error(`Somebody has just changed the checklist “${name}”. Look at it before you replace it.`);
    }
    this.find(".editor-notices").replaceChildren(createNotice("success", `Saved “${name}”.`));
    await this.#showChecklists();
  }

  async #deleteChecklist() {
    const { id, name, matter_id: matterId } = this.#getChosenChecklist();
    if (!confirm(`Delete the checklist “${name}”?`)) return;
    await this.client.requestInMatter(matterId, "DELETE", `/v1/checklists/${encodeURIComponent(id)}`);
    await this.#showChecklists();
  }

  // A column with another question, type or rule is a new one.
  #listRemovedCellIds(documents, columns) {
    if (!this.review) return new Set();
    const keptColumns = this.review.columns.filter((column) => columns.map(formatColumn).includes(formatColumn(column)));
    const listCellIds = (rows, rowColumns) => new Set(rows.flatMap((row) => rowColumns.map(({ id }) => `${row.id}-${id}`)));
    const [oldIds, keptIds] = [listCellIds(this.review.documents, this.review.columns), listCellIds(documents, keptColumns)];
    return new Set([...oldIds].filter((id) => !keptIds.has(id)));
  }

  async #listCellIdsWithVerdicts(cellIds) {
    if (cellIds.size === 0) return [];
    const { results } = await this.client.requestInMatter(this.ownerMatterId, "GET", formatReviewPath(this.review.id));
    return results.filter(({ verdict, cell_id: id }) => verdict && cellIds.has(id)).map(({ cell_id: id }) => id);
  }

  // A verdict does not change the table's revision, and a colleague can give one until the edit is stored. So the table is
  // read after each confirmation and each conflict. Returns the result of storeReview, or undefined if the person declines.
  async #storeAfterConfirmation(reference, body) {
    const cellIds = this.#listRemovedCellIds(body.documents, body.columns);
    for (let confirmedIds = new Set(), hasConflict = false; ; ) {
      const ids = await this.#listCellIdsWithVerdicts(cellIds);
      if (ids.some((id) => !confirmedIds.has(id))) {
        if (!confirm(`This removes ${formatQuantity(ids.length, "verdict")} of changed columns or removed rows. Save anyway?`)) return undefined;
        [confirmedIds, hasConflict] = [new Set(ids), false];
        continue;
      }
      if (hasConflict) throw new Error("Somebody has changed this table since you clicked Edit, so nothing was saved. Cancel, and edit it again.");
      try {
        return await storeReview(this.client, { ...reference, maxRemovedVerdictCount: cellIds.size > 0 ? confirmedIds.size : undefined }, body);
      } catch (error) {
        if (error.code !== "conflict") throw error;
        hasConflict = true;
      }
    }
  }

  async #storeTable() {
    const columns = this.#requireColumns();
    const attachedDocuments = await this.attachments.waitForDocuments(new AbortController().signal);
    const documents = [
      ...this.#documentChoices.filter(({ checkbox }) => checkbox.checked).map(({ document }) => document),
      ...attachedDocuments.map(({ name, text, warnings }) => ({ name, text, warnings })),
    ];
    if (documents.length === 0) throw new Error("Choose a matter, or add files.");
    const name = this.find(".review-name").value.trim() || `Review of ${documents.length} document(s)`;
    const matterId = this.review ? this.ownerMatterId : this.editableMatterIds.find((id) => id === this.matterId);
    const reference = { id: this.review?.id, matterId, revision: this.review?.revision };
    const hash = await this.#storeAfterConfirmation(reference, { name, documents, columns });
    if (hash) await this.#close(hash);
  }
}
