// A matter's files. All of them are in memory for the filter, and one page of rows is in the DOM.

import { waitForDelay } from "./client.js";
import { isPdfName } from "./document_viewer.js";
import { createButton, createElement, createIncompleteListNotices, createNoticeArea, createRow } from "./dom.js";
import { createSelect, createTable, createTextInput, reportFailure } from "./dom.js";
import { openFileViewer } from "./file_viewer.js";
import { formatByteCount, formatCount, formatDateTime, formatQuantity } from "./format.js";
import { deleteFile, formatMatterHash, formatMatterPath, getFilePath, listItems, sortByName } from "./matter_api.js";
import { formatReviewHash } from "./review_api.js";
import { getUploadQueue } from "./upload_queue.js";
import { createUploadZone } from "./upload_zone.js";

const ROWS_PER_PAGE = 100;
const MAX_QUESTION_FILE_COUNT = 8; // The API's limit for one request.
const MAX_REVIEW_FILE_COUNT = 1000;
const INCOMPLETE_LIST_REFRESH_DELAY_MS = 5000;
const RENDER_DELAY_MS = 300; // Batches the changes of many uploads or deletions.

const isFailed = (file) => file.status === "failed";
const sortNewestFirst = (files) => files.toSorted((left, right) => (left.id < right.id ? 1 : -1));
const ORDERS = {
  newest: ["Newest first", sortNewestFirst],
  name: ["By name", (files) => sortByName(files, getFilePath)],
  failed: ["Only files that were not read", (files) => sortNewestFirst(files.filter(isFailed))],
};

class FileList {
  #files = new Map();
  #localChanges = new Map(); // Since the last list request began. A deleted file's value is null.
  #selectedIds = new Set();
  #firstRowIndex = 0;
  #renderTimer;
  #filter = createTextInput("Filter by file name", { type: "search", className: "file-filter" });
  #order = createSelect("Order", Object.entries(ORDERS).map(([value, [label]]) => [value, label]));
  #listNotices = createNoticeArea();
  #actions = createElement("div", { className: "file-actions toolbar small" });
  #table = createElement("div", { className: "files card" });
  #pager = createElement("div", { className: "pager toolbar small" });
  #content = createElement("div");

  constructor(context) {
    Object.assign(this, context);
    const toolbar = createElement("div", { className: "toolbar" }, this.#filter, this.#order);
    toolbar.oninput = () => {
      this.#selectedIds.clear(); // An action must not apply to a file that the filter hides.
      this.#showPage(0);
    };
    this.#content.append(toolbar, this.#actions, this.#table, this.#pager);
    this.elements = [this.#listNotices, this.#content];
  }

  /** Reads the list, and reads it again in the background while it is incomplete. */
  async loadFiles() {
    this.#localChanges.clear();
    const { items, isComplete } = await listItems(this.client, formatMatterPath(this.matter.id, "files"), this.signal);
    this.#files = new Map(items.map((file) => [file.id, file]));
    for (const [id, file] of this.#localChanges) this.setFile(id, file);
    this.#listNotices.replaceChildren(...createIncompleteListNotices(isComplete, "This list may lack files."));
    this.#showPage();
    if (!isComplete) this.#reloadFiles();
  }

  async #reloadFiles() {
    try {
      await waitForDelay(INCOMPLETE_LIST_REFRESH_DELAY_MS, this.signal);
      await this.loadFiles();
    } catch {
      if (!this.signal.aborted) this.#reloadFiles();
    }
  }

  /** `file` is null after a deletion. */
  setFile(id, file) {
    this.#localChanges.set(id, file);
    if (file) this.#files.set(id, file);
    else this.#files.delete(id);
    this.#renderTimer ??= setTimeout(() => this.#showPage(), RENDER_DELAY_MS);
  }

  #showPage(firstRowIndex = this.#firstRowIndex) {
    this.#renderTimer = clearTimeout(this.#renderTimer);
    const normalizeText = (text) => text.normalize().toLowerCase();
    const words = normalizeText(this.#filter.value).split(/\s+/).filter(Boolean);
    const isMatch = (file) => words.every((word) => normalizeText(getFilePath(file)).includes(word));
    const [, orderFiles] = ORDERS[this.#order.value];
    const matches = orderFiles([...this.#files.values()].filter(isMatch));
    const begin = (this.#firstRowIndex = firstRowIndex < matches.length ? firstRowIndex : 0);
    const end = Math.min(begin + ROWS_PER_PAGE, matches.length);
    const headings = [this.#createCheckbox(`Select all ${formatQuantity(matches.length, "file")}`, matches), "File", "Pages", "Size", "Added"];
    this.#table.replaceChildren(createTable(headings, matches.slice(begin, end).map((file) => this.#createRow(file))));
    const range = matches.length > ROWS_PER_PAGE ? `${formatCount(begin + 1)}–${formatCount(end)} of ` : "";
    this.#pager.replaceChildren(
      createElement("span", { className: "muted" }, range + formatQuantity(matches.length, "file")),
      begin > 0 ? createButton("Previous", () => this.#showPage(begin - ROWS_PER_PAGE), "link previous") : "",
      end < matches.length ? createButton("Next", () => this.#showPage(end), "link next") : "",
    );
    this.#content.hidden = this.#files.size === 0;
    this.#showActions();
  }

  #createCheckbox(label, files) {
    const checked = files.length > 0 && files.every(({ id }) => this.#selectedIds.has(id));
    const checkbox = createElement("input", { type: "checkbox", ariaLabel: label, checked });
    checkbox.onchange = () => {
      for (const { id } of files) this.#selectedIds[checkbox.checked ? "add" : "delete"](id);
      const index = [...this.#table.querySelectorAll("input")].indexOf(checkbox);
      this.#showPage();
      this.#table.querySelectorAll("input")[index]?.focus();
    };
    return checkbox;
  }

  #createRow(file) {
    const path = getFilePath(file);
    const openFile = () => openFileViewer(this.client, { id: file.id, name: file.filename });
    const name = createElement("div", {}, createButton(path, openFile, "link file-name"));
    if (isFailed(file)) name.append(createElement("div", { className: "file-error small" }, `Not read: ${file.last_error.message}`));
    return createRow([
      this.#createCheckbox(`Select ${path}`, [file]),
      name,
      file.page_count > (isPdfName(file.filename) ? 0 : 1) ? formatCount(file.page_count) : "–",
      formatByteCount(file.bytes),
      formatDateTime(1000 * file.created_at),
    ]);
  }

  #showActions() {
    // IDs sort by time, so a comparison starts from the file that was added first.
    const files = [...this.#selectedIds].sort().flatMap((id) => this.#files.get(id) ?? []);
    const ids = files.map(({ id }) => id);
    const hint = "Select files to ask about their whole text, review them in a table or compare them.";
    const summary = files.length > 0 ? `${formatQuantity(files.length, "file")} selected` : hint;
    this.#actions.replaceChildren(createElement("span", { className: "muted" }, summary));
    if (files.length === 0) return;
    const addAction = (label, hash, className, maxFileCount) => {
      const button = createButton(label, () => (location.hash = hash), className);
      if (files.length > maxFileCount) button.title = `Select at most ${maxFileCount} files.`;
      if (files.some(isFailed)) button.title = "A selected file was not read.";
      this.#actions.append(Object.assign(button, { disabled: Boolean(button.title) }));
    };
    addAction("Ask", formatMatterHash(this.matter.id, "ask", ...ids), "ask-files", MAX_QUESTION_FILE_COUNT);
    const reviewHash = [formatReviewHash({ id: "new", matterId: this.matter.id }), ...ids].join("/");
    addAction("Review", reviewHash, "review-files", MAX_REVIEW_FILE_COUNT);
    addAction(files.length === 1 ? "Check" : "Compare", `#compare/${ids.join("/")}`, "compare-files", 2);
    const confirmDeletion = () => reportFailure(this.notices, () => this.#confirmDeletion(files));
    if (this.matter.role === "edit") this.#actions.append(createButton("Delete", confirmDeletion, "delete-files"));
  }

  async #confirmDeletion(files) {
    const subject = files.length === 1 ? `“${getFilePath(files[0])}”` : formatQuantity(files.length, "file");
    if (!confirm(`Delete ${subject} for all members? Conversations keep the text that they have read.`)) return;
    this.#actions.inert = true;
    try {
      for (const { id } of files) {
        await deleteFile(this.client, this.matter.id, id);
        this.setFile(id, null);
      }
    } finally {
      this.#actions.inert = false;
      this.#showPage();
    }
  }
}

export async function createFilesTab(context) {
  const { client, matter, notices, signal } = context;
  const list = new FileList(context);
  const queue = getUploadQueue(client, matter);
  queue.addEventListener("filechange", ({ detail }) => list.setFile(detail.id, detail.file), { signal });
  await list.loadFiles();
  return [matter.role === "edit" ? createUploadZone(queue, notices) : "", queue.element, ...list.elements];
}
