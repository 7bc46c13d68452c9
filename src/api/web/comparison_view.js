// The view that compares two versions of a document, and checks the later one.

import { createDocumentCard } from "./attachments.js";
import { createChangeList, createFindingList, formatCount } from "./comparison_results.js";
import { createButton, createElement, createNotice } from "./dom.js";
import { downloadExport, removeExtension } from "./export.js";

const VIEW_HASH = "#compare";
let offeredDocuments = []; // Of a conversation, until the view opens.

/** One version: its file input, and its `document` once that is converted. */
class VersionSlot {
  document;
  isLoading = false;
  #controller = new AbortController();
  #card = createElement("div", { role: "status" });

  constructor(label, client, signal, onChange) {
    Object.assign(this, { client, signal, onChange });
    const input = createElement("input", { type: "file", hidden: true });
    input.onchange = () => {
      this.openFile(input.files[0]);
      input.value = "";
    };
    const button = createButton(`${label}: choose or drop a file`, () => input.click(), "");
    this.element = createElement("div", { className: "version" }, button, input, this.#card);
  }

  openFile(file, encoding = "UTF-8") {
    const onProgress = ({ completed_page_count: completedCount, page_count: pageCount }) =>
      this.#showStatus(file.name, `Reading the pages: ${completedCount} of ${pageCount} pages`);
    const convertFile = async (signal) =>
      this.client.convertDocument({ bytes: await file.arrayBuffer(), encoding, signal, onProgress });
    return this.loadDocument(file.name, convertFile, () => this.openFile(file, "windows-1252"));
  }

  /** `readDocument(signal)` resolves to `{text, warnings}`, which can also have a `filename` and a `label`. */
  async loadDocument(name, readDocument, retryWithCodePage) {
    this.#controller.abort();
    const signal = AbortSignal.any([this.signal, (this.#controller = new AbortController()).signal]);
    Object.assign(this, { document: undefined, isLoading: true });
    this.#showStatus(name, "Opening…");
    this.onChange();
    try {
      const { filename = name, label = filename, text, warnings } = await readDocument(signal);
      signal.throwIfAborted();
      this.document = { name: label, text, warnings };
      this.#card.replaceChildren(createDocumentCard(this.document));
    } catch (error) {
      if (signal.aborted) return;
      const retry = error.code === "wrong_text_encoding" && retryWithCodePage;
      this.#showStatus(name, "Not read");
      this.#card.append(createNotice("error", error.message, retry ? createButton("Open as windows-1252", retry) : ""));
    }
    this.isLoading = false;
    this.onChange();
  }

  setDocument(document) {
    return this.loadDocument(document.name, () => document);
  }

  #showStatus(name, status) {
    this.#card.replaceChildren(createDocumentCard({ name }, createElement("span", { className: "muted" }, status)));
  }
}

async function createComparisonSection(client, slots, signal) {
  const [oldDocument, newDocument] = slots.map((slot) => slot.document);
  const body = { old_text: oldDocument.text, new_text: newDocument.text };
  const { changes, warnings } = await client.requestJson("POST", "/v1/comparisons", body, signal);
  const notices = createElement("div", { role: "alert" }, ...warnings.map((text) => createNotice("warning", text)));
  const baseName = `${removeExtension(newDocument.name)} changes`;
  const saveRedline = () =>
    downloadExport(client, baseName, { ...body, format: "docx" }, "/v1/comparisons").catch((error) =>
      notices.append(createNotice("error", error.message)),
    );
  const swapVersions = () => [newDocument, oldDocument].forEach((document, index) => slots[index].setDocument(document));
  const heading = createElement(
    "div",
    { className: "result-heading" },
    createElement("h2", { className: "change-count" }, formatCount(changes.length, "change")),
    createButton("Save as tracked changes for Word", saveRedline, "link save-redline"),
    createButton("Swap old and new", swapVersions, "link swap-versions"),
  );
  return [heading, notices, createChangeList(client, changes, signal)];
}

async function createCheckSection(client, { name, text }, signal) {
  const { findings } = await client.requestJson("POST", "/v1/checks", { text }, signal);
  const title = `References and defined terms of ${name}: ${formatCount(findings.length, "finding")}`;
  return [createElement("h2", { className: "finding-count" }, title), createFindingList(findings)];
}

/** Returns the notices for a conversation with `documents`. */
export function createComparisonOffers(documents) {
  if (documents.length !== 2) return [];
  const openView = () => {
    offeredDocuments = [...documents];
    location.hash = VIEW_HASH;
  };
  const button = createButton("Compare them word by word", openView, "link open-comparison");
  return [createNotice("info", "If these are two versions, the model can miss changes.", button)];
}

/** Fills `root`. The URL's fragment can name stored files, as in "#compare/OLD_ID/NEW_ID". */
export function showComparison(root, client, viewSignal) {
  const results = createElement("div");
  let resultController = new AbortController();
  const showResults = async () => {
    resultController.abort();
    const signal = AbortSignal.any([viewSignal, (resultController = new AbortController()).signal]);
    const documents = slots.flatMap((slot) => slot.document ?? []);
    if (documents.length === 0 || slots.some((slot) => slot.isLoading)) return results.replaceChildren();
    results.replaceChildren(createElement("p", { className: "muted" }, "Working…"));
    const requests = [
      documents.length === 2 ? createComparisonSection(client, slots, signal) : [],
      createCheckSection(client, documents.at(-1), signal),
    ];
    const sections = await Promise.allSettled(requests);
    if (signal.aborted) return;
    results.replaceChildren(...sections.flatMap(({ value, reason }) => value ?? createNotice("error", reason.message)));
  };
  const slots = ["Old version", "New version"].map((label) => new VersionSlot(label, client, viewSignal, showResults));

  const description =
    "Two files give every change of their text, but not of formatting or pictures. " +
    "One file is checked for missing sections and unused terms. The files are not stored.";
  root.replaceChildren(
    createElement("h1", {}, "Compare and check"),
    createElement("p", { className: "muted" }, description),
    createElement("div", { className: "versions" }, ...slots.map((slot) => slot.element)),
    results,
  );
  root.ondrop = (event) => {
    event.preventDefault();
    event.stopPropagation(); // The page would attach the files to a conversation.
    document.body.classList.remove("dragging");
    const files = [...event.dataTransfer.files].sort((first, second) => first.lastModified - second.lastModified);
    const target = slots.find((slot) => slot.element.contains(event.target));
    const emptySlot = slots.find((slot) => !slot.document && !slot.isLoading);
    if (files.length === 1) (target ?? emptySlot ?? slots[1]).openFile(files[0]);
    if (files.length === 2) files.forEach((file, index) => slots[index].openFile(file));
    if (files.length > 2) results.prepend(createNotice("error", "Drop one file or two."));
  };

  offeredDocuments.splice(0).forEach((document, index) => slots[index].setDocument(document));
  for (const [index, fileId] of location.hash.split("/").slice(1, 3).entries()) {
    const path = `/v1/files/${encodeURIComponent(fileId)}/text`;
    slots[index].loadDocument("Stored file", (signal) => client.requestJson("GET", path, undefined, signal));
  }
}
