// The conversation's document: upload, conversion, and prefill while the person types.

import { createButton, createNotice } from "./dom.js";

const MAX_FILE_BYTES = 32 * 2 ** 20;

// The document precedes the question, as in `seqsplit ask`, so that its context is reusable.
const QUESTION_LABEL = "\n\nQuestion:";

export class DocumentPanel {
  #controller = new AbortController();
  #text = "";
  #isLocked = false;
  name = "";
  /** Resolves to false if the file was refused, and else to true once its prefill has ended. */
  ready = Promise.resolve(true);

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
    this.ready = this.#loadFile(files, encoding, this.#controller.signal);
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
    this.#show(metadata.document_name, "", message.slice(0, length));
    return message.slice(length + QUESTION_LABEL.length + 1);
  }

  close() {
    this.#controller.abort();
  }

  #show(name, status, text = "") {
    this.name = name;
    this.#text = text;
    this.find("document").hidden = !name;
    this.find("drop-zone").classList.toggle("compact", Boolean(name));
    this.find("document-name").textContent = name;
    this.find("document-status").textContent = status;
    this.find("document-text").textContent = text;
  }

  async #loadFile(files, encoding, signal) {
    const [file] = files;
    const notices = this.find("document-notices");
    notices.replaceChildren();
    this.#show(file.name, "Opening…");
    try {
      if (files.length > 1) throw new Error("A conversation has one document. Drop one file.");
      if (file.size > MAX_FILE_BYTES) throw new Error("The file is larger than 32 MiB.");
      const path = `/v1/documents?encoding=${encoding}`;
      const result = await this.client.requestJson("POST", path, await file.arrayBuffer(), signal);
      const size = `${result.token_count.toLocaleString()} tokens`;
      this.#show(file.name, `${size} · Reading…`, result.text);
      notices.append(...result.warnings.map((warning) => createNotice("warning", warning)));
      await this.#prefillDocument(signal);
      this.find("document-status").textContent = `${size} · Ready`;
      return true;
    } catch (error) {
      if (signal.aborted) return false;
      this.#show("", "");
      const notice = createNotice("error", `${file.name}: ${error.message}`);
      if (error.code === "wrong_text_encoding") {
        const retry = () => this.attachFiles(files, "windows-1252");
        notice.append(createButton("Open as windows-1252", retry));
      }
      notices.replaceChildren(notice);
      this.ready = Promise.resolve(true);
      return false;
    }
  }

  // Prefill only saves time, so the question can follow any failure but that of the length.
  async #prefillDocument(signal) {
    const messages = [{ role: "user", content: this.#text + QUESTION_LABEL }];
    try {
      await this.client.requestJson("POST", "/v1/prefill", { messages }, signal);
    } catch (error) {
      if (signal.aborted || error.code === "context_length_exceeded") throw error;
    }
  }
}
