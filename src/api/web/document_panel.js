// The conversation's document: upload, conversion, and prefill while the person types.

import { waitForDelay } from "./client.js";
import { createButton, createNotice } from "./dom.js";

const MAX_FILE_BYTES = 32 * 2 ** 20;
const PREFILL_STALL_TIMEOUT_MS = 5000;
const POLL_INTERVAL_MS = 250;

// The document precedes the question, as in `seqsplit ask`, so that its context is reusable.
const QUESTION_LABEL = "\n\nQuestion:";

export function isLengthError(error) {
  return ["context_length_exceeded", "limit_exceeded"].includes(error.code);
}

export class DocumentPanel {
  #controller = new AbortController();
  #text = "";
  #sizeText = "";
  #isLocked = false;
  #needsPrefill = false;
  // Resolves to false if the file was refused, and else to true once its prefill has ended.
  #loadResult = Promise.resolve(true);
  #prefillProgressTime = null; // Null until the file is converted.
  name = "";

  constructor(root, client) {
    this.client = client;
    this.find = (name) => root.querySelector(`.${name}`);
    const input = this.find("file-input");
    this.find("drop-zone").onclick = () => input.click();
    input.onchange = () => {
      this.attachFiles([...input.files]);
      input.value = "";
    };
  }

  get isLocked() {
    return this.#isLocked;
  }

  /** The document is part of the first question, so it cannot change while that exists. */
  setLocked(isLocked) {
    this.#isLocked = isLocked;
    this.find("drop-zone").hidden = isLocked;
  }

  attachFiles(files, encoding = "UTF-8") {
    if (files.length === 0) return;
    this.close();
    this.#controller = new AbortController();
    this.#prefillProgressTime = null;
    this.#loadResult = this.#loadFile(files, encoding, this.#controller.signal);
  }

  /**
   * Returns whether the file can be asked about, once its prefill has ended or stalled. An earlier
   * question would compute the context a second time, but other requests can starve a prefill.
   */
  async waitForPrefill(signal) {
    for (;;) {
      const result = await Promise.race([this.#loadResult, waitForDelay(POLL_INTERVAL_MS, signal)]);
      if (result !== undefined) return result;
      const stallMs = performance.now() - (this.#prefillProgressTime ?? Infinity);
      if (stallMs > PREFILL_STALL_TIMEOUT_MS) return true;
    }
  }

  /** Caches a reopened conversation's document again, in case it was evicted. Acts only once. */
  prefillRestoredDocument() {
    if (!this.#needsPrefill) return;
    this.#needsPrefill = false;
    // The question reports any failure itself.
    this.#loadResult = this.#prefillDocument(this.#controller.signal).then(
      () => true,
      () => true,
    );
  }

  /** Ends a prefill that a question has overtaken. */
  cancelPrefill() {
    this.close();
    this.#loadResult = Promise.resolve(true);
    this.#setStatus("Ready");
  }

  buildFirstMessage(question) {
    return this.#text ? `${this.#text}${QUESTION_LABEL} ${question}` : question;
  }

  buildMetadata() {
    return { document_name: this.name, document_length: String(this.#text.length) };
  }

  /** Shows the document in a stored first message, and returns that message's question. */
  restoreFirstMessage(message, metadata) {
    const length = Number(metadata.document_length);
    if (!length) return message;
    this.#show(metadata.document_name, message.slice(0, length));
    this.#needsPrefill = true;
    return message.slice(length + QUESTION_LABEL.length + 1);
  }

  close() {
    this.#controller.abort();
  }

  #setStatus(status) {
    const parts = [this.#sizeText, status].filter(Boolean);
    this.find("document-status").textContent = parts.join(" · ");
  }

  #show(name, text = "", sizeText = "") {
    this.name = name;
    this.#text = text;
    this.#sizeText = sizeText;
    this.find("document").hidden = !name;
    this.find("drop-zone").classList.toggle("compact", Boolean(name));
    this.find("document-name").textContent = name;
    this.find("document-text").textContent = text;
  }

  async #loadFile(files, encoding, signal) {
    const [file] = files;
    const notices = this.find("document-notices");
    notices.replaceChildren();
    this.#show(file.name);
    this.#setStatus("Opening…");
    try {
      if (files.length > 1) throw new Error("A conversation has one document. Drop one file.");
      if (file.size > MAX_FILE_BYTES) throw new Error("The file is larger than 32 MiB.");
      const path = `/v1/documents?encoding=${encoding}`;
      const result = await this.client.requestJson("POST", path, await file.arrayBuffer(), signal);
      this.#show(file.name, result.text, `${result.token_count.toLocaleString()} tokens`);
      notices.append(...result.warnings.map((warning) => createNotice("warning", warning)));
      await this.#prefillDocument(signal);
      return true;
    } catch (error) {
      if (signal.aborted) return false;
      this.#show("");
      const notice = createNotice("error", `${file.name}: ${error.message}`);
      if (isLengthError(error)) notice.append(" Split it into smaller files.");
      if (error.code === "wrong_text_encoding") {
        const retry = () => this.attachFiles(files, "windows-1252");
        notice.append(createButton("Open as windows-1252", retry));
      }
      notices.replaceChildren(notice);
      this.#loadResult = Promise.resolve(true);
      return false;
    }
  }

  // Prefill only saves time, so the question can follow any failure but that of the length.
  async #prefillDocument(signal) {
    const messages = [{ role: "user", content: this.#text + QUESTION_LABEL }];
    const onProgress = (share) => {
      this.#prefillProgressTime = performance.now();
      this.#setStatus(`Reading… ${Math.floor(share * 100)}%`);
    };
    onProgress(0);
    try {
      await this.client.streamPrefill({ messages, signal, onProgress });
    } catch (error) {
      if (signal.aborted || isLengthError(error)) throw error;
    }
    this.#setStatus("Ready");
  }
}
