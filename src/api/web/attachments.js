// The files that the next question will carry: conversion, and prefill while the person types.

import { buildMessagePrefix } from "./conversation_format.js";
import { createButton, createElement, createNotice } from "./dom.js";
import { formatFilePath } from "./matter_api.js";

export const MAX_FILE_BYTES = 32 * 2 ** 20;
export const LENGTH_ERROR_CODES = ["context_length_exceeded", "limit_exceeded", "body_too_large"];

/** Returns the element that names a document and lists its warnings. */
export function createDocumentCard({ name, text = "", warnings = [] }, ...details) {
  const pageCount = text.split("\f").length;
  const heading = createElement(
    "div",
    { className: "document-heading" },
    createElement("strong", { className: "document-name" }, name),
    pageCount > 1 ? createElement("span", { className: "muted" }, `${pageCount} pages`) : "",
    ...details,
  );
  const notices = warnings.map((warning) => createNotice("warning", warning));
  return createElement("div", { className: "document card small" }, heading, ...notices);
}

export class Attachments {
  #entries = []; // Each is {name, file or fileId, controller, status}, later with `document` or `error`.
  #conversions = Promise.resolve(); // A node limits a person's open conversions, so they queue.
  #prefilledContent;
  #prefillController = new AbortController();
  #prefills = Promise.resolve(); // One that extends the running prefill waits for it.
  #hasPrefillStarted = false;

  /** `onChange` runs when the result of `listDocuments` may have changed. */
  constructor(root, client, onChange) {
    Object.assign(this, { client, onChange });
    this.list = root.querySelector(".attachments");
    this.lengthNotices = root.querySelector(".length-notices");
    const input = root.querySelector(".file-input");
    for (const button of root.querySelectorAll(".drop-zone, .attach")) {
      button.onclick = () => input.click();
    }
    input.onchange = () => {
      for (const file of input.files) this.attachFile(file);
      input.value = "";
    };
  }

  listDocuments() {
    return this.#entries.flatMap((entry) => entry.document ?? []);
  }

  listUnstoredFiles() {
    return this.#entries.flatMap((entry) => entry.file ?? []);
  }

  hasUnstoredFiles() {
    return this.listUnstoredFiles().length > 0;
  }

  attachFile(file, encoding = "UTF-8") {
    const convertFile = async (signal, onProgress) => {
      if (file.size > MAX_FILE_BYTES) throw new Error("The file is larger than 32 MiB.");
      return this.client.convertDocument({ bytes: await file.arrayBuffer(), encoding, signal, onProgress });
    };
    this.#addEntry({ name: file.name.replace(/\s+/g, " ").trim().toWellFormed() || "Unnamed", file }, convertFile);
  }

  attachStoredFile(fileId) {
    const readText = (signal) => this.client.requestJson("GET", formatFilePath(fileId, "text"), undefined, signal);
    this.#addEntry({ name: "A file of the matter", fileId }, readText);
  }

  #addEntry(fields, readText) {
    const entry = {
      ...fields,
      controller: new AbortController(),
      status: createElement("span", { className: "document-status muted" }, "Opening…"),
    };
    this.#entries.push(entry);
    this.#conversions = this.#conversions.then(() => this.#loadDocument(entry, readText));
    this.#renderEntries();
  }

  /** Returns the documents once every file is converted. Throws if one was refused or removed. */
  async waitForDocuments(signal) {
    const initialEntries = [...this.#entries];
    const abortion = new Promise((resolve) => signal.addEventListener("abort", resolve));
    for (let awaited; awaited !== this.#conversions; signal.throwIfAborted()) {
      await Promise.race([(awaited = this.#conversions), abortion]);
    }
    const removed = initialEntries.find((entry) => !this.#entries.includes(entry));
    if (removed) throw new Error(`The question was not sent: ${removed.name} was removed.`);
    const refused = this.#entries.find((entry) => entry.error);
    if (!refused) return this.listDocuments();
    throw new Error(`The question was not sent: ${refused.name} was not read. Remove it first.`);
  }

  /** Removes `documents`, which a request carries. Returns a function that lists them again. */
  takeDocuments(documents) {
    const taken = this.#entries.filter((entry) => documents.includes(entry.document));
    this.#entries = this.#entries.filter((entry) => !taken.includes(entry));
    this.#renderEntries();
    return () => {
      this.#entries.unshift(...taken);
      this.#renderEntries();
    };
  }

  /** Warns if `documents`, which are all of the conversation's, exceed the context limit. */
  checkLength(documents) {
    const tokenCount = documents.reduce((total, entry) => total + entry.tokenCount, 0);
    this.lengthNotices.replaceChildren();
    if (tokenCount >= this.client.model.max_model_len) this.#showExcessLength();
  }

  /**
   * Caches the context of a first message's `documents`. No question waits for this: the scheduler
   * decides whether to reuse the running prefill or to answer from passages. Only the first
   * `cacheableCount` documents are sent.
   */
  async prefillDocuments(documents, cacheableCount = documents.length) {
    const isConverting = this.#entries.some((entry) => !entry.document && !entry.error);
    const content = buildMessagePrefix(documents);
    const joinedContent = content.map((part) => part.text ?? part.file_id).join("\n");
    if (!joinedContent.startsWith(this.#prefilledContent ?? "")) this.cancelPrefill();
    if (isConverting || joinedContent === this.#prefilledContent || documents.length === 0) return;
    this.#prefilledContent = joinedContent;
    const { signal } = this.#prefillController;
    const messages = [{ role: "user", content: content.slice(0, cacheableCount) }];
    const entries = this.#entries.filter((entry) => documents.includes(entry.document));
    const setStatus = (text) => entries.forEach(({ status }) => (status.textContent = text));
    const isCurrent = () => joinedContent === this.#prefilledContent && !signal.aborted;
    const onProgress = (share) => {
      this.#hasPrefillStarted ||= share > 0;
      if (isCurrent()) setStatus(`Reading… ${Math.floor(share * 100)}%. You can ask now`);
    };
    onProgress(0);
    const prefill = this.#prefills.then(
      () => isCurrent() && cacheableCount > 0 && this.client.streamPrefill({ messages, signal, onProgress }),
    );
    this.#prefills = prefill.catch(() => {});
    try {
      await prefill;
      if (isCurrent()) setStatus(this.lengthNotices.hasChildNodes() ? "" : "Ready");
    } catch (error) {
      // The question reports any other failure itself.
      if (!isCurrent()) return;
      setStatus("");
      if (LENGTH_ERROR_CODES.includes(error.code)) this.#showExcessLength();
    }
  }

  /** The nodes stop it, and lose its work. */
  cancelPrefill() {
    this.#prefillController.abort();
    this.#prefillController = new AbortController();
    this.#prefilledContent = undefined;
    this.#hasPrefillStarted = false;
  }

  /** A started one continues while the conversation is open, for its next question. */
  cancelUnstartedPrefill() {
    if (!this.#hasPrefillStarted) this.cancelPrefill();
  }

  close() {
    this.cancelPrefill();
    for (const { controller } of this.#entries) controller.abort();
  }

  #showExcessLength() {
    const { max_model_len: limit, selection_token_limit: selectionLimit } = this.client.model;
    const cause = `This text is too long to be read whole (at most ${limit.toLocaleString()} tokens). `;
    const remedy =
      selectionLimit > limit
        ? `You can ask about single clauses if it has at most ${selectionLimit.toLocaleString()} tokens. ` +
          "Anything else, such as a summary or a list, is made section by section, which takes minutes."
        : "It is read section by section, which takes minutes.";
    const notice = createNotice("warning", cause, remedy);
    this.lengthNotices.replaceChildren(notice);
  }

  #removeEntry(entry) {
    entry.controller.abort();
    this.#entries = this.#entries.filter((other) => other !== entry);
    this.#renderEntries();
    this.onChange();
  }

  #renderEntries() {
    const cards = this.#entries.map((entry) => {
      const button = createButton("Remove", () => this.#removeEntry(entry), "link remove");
      const card = createDocumentCard(entry.document ?? entry, entry.status, button);
      if (entry.error) card.append(entry.error);
      return card;
    });
    this.list.replaceChildren(...cards);
    this.list.querySelector(".error")?.parentElement.scrollIntoView({ block: "nearest" });
  }

  async #loadDocument(entry, readText) {
    const { signal } = entry.controller;
    const onProgress = ({ completed_page_count: completedCount, page_count: pageCount }) => {
      entry.status.textContent = `Reading the pages: ${completedCount} of ${pageCount} pages`;
    };
    try {
      const { text, warnings, token_count: tokenCount, filename, label } = await readText(signal, onProgress);
      entry.name = label ?? filename ?? entry.name;
      entry.document = { name: entry.name, text, warnings, tokenCount, fileId: entry.fileId };
      entry.status.textContent = "";
    } catch (error) {
      if (signal.aborted) return;
      entry.status.textContent = "Not read";
      entry.error = createNotice("error", error.message);
      const retry = () => {
        this.#removeEntry(entry);
        this.attachFile(entry.file, "windows-1252");
      };
      if (error.code === "wrong_text_encoding") {
        entry.error.append(createButton("Open as windows-1252", retry));
      }
    }
    this.#renderEntries();
    this.onChange();
  }
}
