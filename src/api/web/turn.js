// One question and its answer on the page.

import { createCopyButton, createElement } from "./dom.js";

export class Turn {
  #answer = document.createTextNode("");
  #pendingText = ""; // Rendered once a frame, because a stored answer arrives all at once.
  #status = createElement("span", { className: "status muted", role: "status" });
  #footer = createElement("div", { className: "turn-footer small" }, this.#status);

  constructor(question) {
    this.element = createElement(
      "section",
      { className: "turn pending" },
      createElement("div", { className: "question" }, question),
      createElement("div", { className: "answer" }, this.#answer),
      this.#footer,
    );
  }

  appendText(text) {
    if (!this.#pendingText) requestAnimationFrame(() => this.#renderPendingText());
    this.#pendingText += text;
  }

  setStatus(text) {
    this.#status.textContent = text;
  }

  finish(statusText = "") {
    this.#renderPendingText();
    this.setStatus(statusText);
    this.element.classList.remove("pending");
    this.#footer.prepend(createCopyButton(() => this.#answer.data));
  }

  // The view follows new text, unless the person has scrolled up.
  #renderPendingText() {
    const area = this.element.closest(".scroll-area");
    if (!area) return;
    const wasAtEnd = area.scrollHeight - area.scrollTop - area.clientHeight < 64;
    this.#answer.appendData(this.#pendingText);
    this.#pendingText = "";
    if (wasAtEnd) area.scrollTop = area.scrollHeight;
  }
}
