// One open conversation. Each turn is a stored response whose metadata names the conversation.

import { generateId, waitForDelay } from "./client.js";
import { DocumentPanel, isLengthError } from "./document_panel.js";
import { createNotice, getElement } from "./dom.js";
import { Turn } from "./turn.js";

const LONG_DEADLINE_MS = 600000;
const MAX_TITLE_CHARACTERS = 100;
const WAITING_STATUS = "Waiting for the answer…";
const END_STATUSES = { cancelled: "Stopped.", incomplete: "The answer reached its length limit." };

function describeEnd(response) {
  const isLooping = response.seqsplit?.finish_reason === "repetition";
  return isLooping ? "The answer began to repeat itself." : END_STATUSES[response.status];
}

export class Conversation {
  id = generateId();
  #metadata = {}; // The title and the document, which every turn repeats.
  #turnCount = 0;
  #lastResponseId = null;
  #active = null; // The running turn: {controller, responseId}.
  #isClosed = false;

  /** Replaces the contents of `root`. `onTurnStored` runs when a new turn has an ID. */
  constructor(root, client, onTurnStored) {
    Object.assign(this, { client, onTurnStored });
    const content = document.createElement("div");
    content.append(getElement("chat-template").content.cloneNode(true));
    root.replaceChildren(content);
    this.find = (selector) => content.querySelector(selector);
    this.documentPanel = new DocumentPanel(content, client);
    this.input = this.find("textarea");
    this.input.onkeydown = (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      this.#submitQuestion();
    };
    this.input.oninput = () => this.documentPanel.prefillRestoredDocument();
    this.find(".composer").onsubmit = (event) => {
      event.preventDefault();
      this.#submitQuestion();
    };
    this.find(".stop").onclick = () => this.#stopAnswer();
  }

  /** Shows a stored conversation, and continues its last answer if that is unfinished. */
  restore({ id, turnCount, lastRecord }) {
    this.id = id;
    this.#metadata = lastRecord.metadata;
    this.#turnCount = turnCount;
    this.#lastResponseId = lastRecord.id;
    this.documentPanel.setLocked(true);
    return this.#runExclusively(async (signal) => {
      const path = `/v1/responses/${lastRecord.id}/input_items?order=asc&limit=10000`;
      const items = await this.client.requestJson("GET", path, undefined, signal);
      const texts = items.data.map((item) => item.content[0].text);
      texts[0] = this.documentPanel.restoreFirstMessage(texts[0], lastRecord.metadata);
      for (let index = 0; index + 1 < texts.length; index += 2) {
        const turn = this.#appendTurn(texts[index]);
        turn.appendText(texts[index + 1]);
        turn.finish();
      }
      await this.#streamAnswer(this.#appendTurn(texts.at(-1)), { responseId: lastRecord.id });
    });
  }

  /** Stops this page's requests. A stored answer continues when it is opened again. */
  close() {
    this.#isClosed = true;
    this.#active?.controller.abort();
    this.documentPanel.close();
  }

  showNotices(...notices) {
    this.find(".notices").replaceChildren(...notices);
  }

  #submitQuestion() {
    const question = this.input.value.trim().toWellFormed();
    if (!question || this.#active) return;
    this.input.value = "";
    this.documentPanel.setLocked(true);
    this.#runExclusively(async (signal) => {
      const turn = this.#appendTurn(question);
      try {
        await this.#askQuestion(turn, question, signal);
      } finally {
        if (!this.#active.responseId) {
          // Nothing is stored, so the question returns to the input.
          turn.element.remove();
          this.input.value = [question, this.input.value].filter(Boolean).join("\n");
          this.documentPanel.setLocked(this.#turnCount > 0);
        }
      }
    });
  }

  async #askQuestion(turn, question, signal) {
    turn.setStatus("Reading the document…");
    if (!(await this.documentPanel.waitForPrefill(signal))) return;
    const isFirst = this.#turnCount === 0;
    if (isFirst) {
      const title = [...question].slice(0, MAX_TITLE_CHARACTERS).join("");
      this.#metadata = { conversation: this.id, title, ...this.documentPanel.buildMetadata() };
    }
    const body = {
      input: isFirst ? this.documentPanel.buildFirstMessage(question) : question,
      previous_response_id: this.#lastResponseId,
      metadata: { ...this.#metadata, turn_index: String(this.#turnCount) },
    };
    for (;;) {
      try {
        return await this.#streamAnswer(turn, { body });
      } catch (error) {
        if (error.code === "deadline_unreachable" && !body.deadline_ms) {
          body.deadline_ms = LONG_DEADLINE_MS;
          continue;
        }
        if (error.code !== "busy" || this.#active.responseId) throw error;
        for (let seconds = error.retryAfterSeconds; seconds > 0; seconds--) {
          turn.setStatus(`The office's machines are busy. Trying again in ${seconds} s.`);
          await waitForDelay(1000, signal);
        }
      }
    }
  }

  async #streamAnswer(turn, source) {
    const isLong = Boolean(source.body?.deadline_ms);
    turn.setStatus(isLong ? "The text is long, so this takes more time…" : WAITING_STATUS);
    const onEvent = (event) => {
      this.#active.responseId ??= event.response.id;
      if (event.type === "response.created" && source.body) {
        this.#lastResponseId = event.response.id;
        this.#turnCount++;
        this.documentPanel.cancelPrefill();
        this.onTurnStored(this);
      }
      turn.setStatus(event.type === "response.reasoning_text.delta" ? "Thinking…" : "");
      if (event.type === "response.output_text.delta") turn.appendText(event.delta);
    };
    const onRetry = () => turn.setStatus("Continuing on another machine…");
    const { signal } = this.#active.controller;
    try {
      const response = await this.client.streamResponse({ ...source, signal, onEvent, onRetry });
      turn.finish(describeEnd(response));
    } catch (error) {
      if (this.#active.responseId) turn.finish("The answer is incomplete.");
      throw error;
    }
  }

  // A cancelled stream ends by itself after its last stored token, so the page equals the record.
  async #stopAnswer() {
    const { controller, responseId } = this.#active;
    if (!responseId) return controller.abort();
    try {
      await this.client.requestJson("POST", `/v1/responses/${responseId}/cancel`);
    } catch (error) {
      controller.abort();
      this.#showError(error);
    }
  }

  async #runExclusively(run) {
    const controller = new AbortController();
    this.#setActive({ controller });
    this.showNotices();
    try {
      await run(controller.signal);
    } catch (error) {
      if (!controller.signal.aborted) this.#showError(error);
    }
    this.#setActive(null);
  }

  #setActive(active) {
    this.#active = active;
    this.find(".send").hidden = active !== null;
    this.find(".stop").hidden = active === null;
    if (!this.#isClosed) this.input.focus();
  }

  #showError(error) {
    const isFull = isLengthError(error) && this.#turnCount > 0;
    const remedy = isFull ? " Start a new conversation." : "";
    this.showNotices(createNotice("error", error.message, remedy));
  }

  #appendTurn(question) {
    const turn = new Turn(question);
    this.find(".turns").append(turn.element);
    turn.element.scrollIntoView({ block: "end" });
    return turn;
  }
}
