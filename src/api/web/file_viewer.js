// A dialog with a stored file: the original pages of a PDF, which a node renders, or its text.

import { isPdfName, renderPages } from "./document_viewer.js";
import { createButton, createElement, createNotice, createNoticeArea, reportFailure } from "./dom.js";
import { downloadBlob } from "./export.js";
import { formatFilePath } from "./matter_api.js";
import { findPassageRuns, mergeLineBoxes } from "./passage_alignment.js";

/**
 * `file` is {id, name}. `passage`, which is optional, is {text, pageNumber} with its first page. It
 * can have `begin`, an index of the file's normalized text, or `byteOffset`, one of its UTF-8.
 */
export function openFileViewer(client, file, passage) {
  new FileViewer(client, file, passage).open();
}

// The page's policy allows no image from a data: or blob: URL, so it is drawn on a canvas.
async function createPageCanvas(jpegBase64, ariaLabel) {
  const bytes = Uint8Array.from(atob(jpegBase64), (character) => character.charCodeAt(0));
  const bitmap = await createImageBitmap(new Blob([bytes], { type: "image/jpeg" }));
  const canvas = createElement("canvas", { width: bitmap.width, height: bitmap.height, role: "img", ariaLabel });
  canvas.getContext("2d").drawImage(bitmap, 0, 0);
  bitmap.close();
  return canvas;
}

function createMark({ left, top, right, bottom }, { width, height }) {
  const mark = createElement("mark");
  const insets = [top / height, 1 - right / width, 1 - bottom / height, left / width];
  mark.style.inset = insets.map((share) => `${100 * share}%`).join(" ");
  return mark;
}

class FileViewer {
  #controller = new AbortController(); // Of the requests for the shown content.
  #pageNumber;
  #textReply; // The body of GET /v1/files/ID/text.
  #notices = createNoticeArea();
  #warnings = createElement("div", { className: "file-warnings" });
  #content = createElement("div", { className: "file-content", tabIndex: 0, autofocus: true });
  #modeButton = createButton("", null, "link mode");
  #pageInput = createElement("input", { type: "number", min: 1, required: true, ariaLabel: "Page" });
  #pageCount = createElement("span", { className: "muted" });
  #previousButton = createButton("Previous", () => this.#showOriginal(this.#pageNumber - 1), "link previous");
  #nextButton = createButton("Next", () => this.#showOriginal(this.#pageNumber + 1), "link next");
  #pager = createElement("span", { className: "toolbar", hidden: true });

  constructor(client, file, passage) {
    Object.assign(this, { client, file, passage });
    this.#pageNumber = passage?.pageNumber ?? 1;
    this.#pager.append(this.#previousButton, this.#pageInput, this.#pageCount, this.#nextButton);
    this.#pageInput.onchange = () => {
      if (this.#pageInput.reportValidity()) this.#showOriginal(this.#pageInput.valueAsNumber);
    };
  }

  open() {
    const header = createElement(
      "header",
      { className: "toolbar small" },
      createElement("strong", {}, this.file.name),
      this.#pager,
      isPdfName(this.file.name) ? this.#modeButton : "",
      createButton("Download", () => reportFailure(this.#notices, () => this.#downloadFile()), "link download"),
      createButton("Close", () => dialog.close(), "close"),
    );
    const notices = createElement("div", { className: "file-notices small" }, this.#notices, this.#warnings);
    const dialog = createElement("dialog", { className: "file-viewer", ariaLabel: this.file.name }, header, notices, this.#content);
    dialog.onmousedown = ({ target }) => {
      if (target === dialog) dialog.close(); // The backdrop.
    };
    dialog.onclose = () => {
      this.#controller.abort();
      dialog.remove();
    };
    window.addEventListener("hashchange", () => dialog.close(), { once: true });
    document.getElementById("app").append(dialog);
    dialog.showModal();
    if (!isPdfName(this.file.name)) return this.#showText();
    this.#readText().catch(() => {}); // For the warnings. #showText reports a failure.
    return this.#showOriginal(this.#pageNumber);
  }

  async #downloadFile() {
    downloadBlob(await this.client.requestBlob("GET", formatFilePath(this.file.id, "content")), this.file.name.split("/").at(-1));
  }

  async #readText() {
    this.#textReply ??= await this.client.requestJson("GET", formatFilePath(this.file.id, "text"));
    this.#warnings.replaceChildren(...this.#textReply.warnings.map((warning) => createNotice("warning", warning)));
    return this.#textReply.text.normalize();
  }

  /** Returns an index of the normalized `text` from which the passage's next occurrence is itself. */
  #getSearchStart(text) {
    const { begin, byteOffset, pageNumber } = this.passage;
    if (byteOffset === undefined) return begin ?? text.split("\f", pageNumber - 1).join("\f").length;
    const prefixBytes = new TextEncoder().encode(this.#textReply.text).subarray(0, byteOffset);
    return new TextDecoder("utf-8", { ignoreBOM: true }).decode(prefixBytes).normalize().length;
  }

  /** Cancels the loading of other content, and runs `load` with the signal of this one. */
  async #replaceContent(load) {
    this.#controller.abort();
    const { signal } = (this.#controller = new AbortController());
    this.#notices.replaceChildren();
    this.#content.replaceChildren(createElement("p", { className: "muted empty" }, "Opening…"));
    try {
      await load(signal);
    } catch (error) {
      if (signal.aborted) return;
      this.#content.querySelector(".empty")?.remove();
      this.#notices.replaceChildren(createNotice("error", error.message));
    }
  }

  #showText() {
    this.#pager.hidden = true;
    Object.assign(this.#modeButton, { textContent: "Show the original", onclick: () => this.#showOriginal(this.#pageNumber) });
    return this.#replaceContent(async (signal) => {
      const text = await this.#readText();
      signal.throwIfAborted();
      const ranges = [];
      if (this.passage) {
        const passageText = this.passage.text.normalize();
        const begin = text.indexOf(passageText, this.#getSearchStart(text));
        if (begin >= 0) ranges.push({ begin, end: begin + passageText.length, className: "focused" });
      }
      this.#content.replaceChildren(createElement("div", { className: "document-text" }, ...renderPages(text, ranges)));
      const section = this.#content.querySelectorAll("section")[this.#pageNumber - 1];
      section?.scrollIntoView();
      section?.querySelector(".focused")?.scrollIntoView({ block: "center" });
    });
  }

  #showOriginal(pageNumber) {
    this.#pageNumber = pageNumber;
    this.#updatePager();
    Object.assign(this.#modeButton, { textContent: "Show the text that was read", onclick: () => this.#showText() });
    return this.#replaceContent(async (signal) => {
      const readPage = (usesOcr) =>
        this.client.requestJson("GET", formatFilePath(this.file.id, `pages/${pageNumber}?ocr=${usesOcr}`), undefined, signal);
      let page;
      try {
        page = await readPage(false);
      } catch (error) {
        // The name can be wrong, and the text of a PDF's embedded files follows its last page.
        if (["unsupported_document", "not_found"].includes(error.code)) return this.#showText();
        throw error;
      }
      const canvas = await createPageCanvas(page.jpeg_base64, `Page ${pageNumber}`);
      signal.throwIfAborted();
      this.#pageInput.max = page.page_count;
      this.#updatePager();
      this.#content.replaceChildren(createElement("div", { className: "original-page" }, canvas));
      const passageText = this.passage?.text.split("\f")[pageNumber - this.passage.pageNumber];
      if (!passageText?.trim()) return undefined;
      const text = pageNumber === this.passage.pageNumber && (await this.#readText().catch(() => ""));
      signal.throwIfAborted();
      const precedingText = text ? text.slice(0, this.#getSearchStart(text)).split("\f")[pageNumber - 1] : "";
      let runs = findPassageRuns(page.words, passageText, precedingText);
      if (runs.length === 0) {
        this.#notices.replaceChildren(createNotice("info", "Looking for the passage in the image of this page…"));
        runs = findPassageRuns((await readPage(true)).words, passageText, precedingText);
      }
      return this.#markRuns(canvas, runs);
    });
  }

  #markRuns(canvas, runs) {
    const marks = runs.flatMap(mergeLineBoxes).map((box) => createMark(box, canvas));
    canvas.after(...marks);
    const showText = createButton("Show it in the text", () => this.#showText());
    this.#notices.replaceChildren(marks.length > 0 ? "" : createNotice("info", "The passage could not be marked on this page.", showText));
    marks[0]?.scrollIntoView({ block: "center" });
  }

  #updatePager() {
    const pageCount = Number(this.#pageInput.max);
    this.#pager.hidden = pageCount <= 1;
    this.#pageInput.value = this.#pageNumber;
    this.#pageCount.textContent = `of ${pageCount}`;
    this.#previousButton.disabled = this.#pageNumber <= 1;
    this.#nextButton.disabled = this.#pageNumber >= pageCount;
  }
}
