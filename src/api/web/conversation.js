// One open conversation. Each turn is a stored response whose metadata names the conversation.

import { Attachments, LENGTH_ERROR_CODES } from "./attachments.js";
import { generateId, waitForDelay } from "./client.js";
import { createComparisonOffers } from "./comparison_view.js";
import { buildMessage, decodeMetadata, encodeMetadata, readTurns } from "./conversation_format.js";
import { ConversationMatter } from "./conversation_matter.js";
import { DocumentViewer } from "./document_viewer.js";
import { createElement, createNotice, getElement, submitOnEnter } from "./dom.js";
import { exportConversation, exportTurn } from "./export.js";
import { createOriginNotice } from "./failover_notice.js";
import { openFileViewer } from "./file_viewer.js";
import { formatDate, formatWait } from "./format.js";
import { deleteRecords, formatConversationHash, listConversationRecords } from "./history.js";
import { RecordClient } from "./matter_api.js";
import { createHitElements, createSearchEvidence, createSearchNotice, createUnreadNotices, findSearchCall } from "./search_evidence.js";
import { createSectionOffer, createTableOffers, storeQuestionReview } from "./review_offers.js";
import { Turn } from "./turn.js";
import { TurnEvidence } from "./turn_evidence.js";

const SOURCE_COUNT = 3;
// A write that began before a request was aborted has normally ended after this time.
const ABORTED_WRITE_DELAY_MS = 500;

const listDocuments = (turns) => turns.flatMap((turn) => turn.documents);

/** Returns the fields of a request that continues `earlierTurns` with `turn`. */
function buildInput(earlierTurns, turn) {
  const previousId = earlierTurns.at(-1)?.responseId;
  // Without its record, which may have expired, an earlier turn is sent again.
  const messages = (previousId ? [turn] : [...earlierTurns, turn]).flatMap((sentTurn) => [
    { role: "user", content: buildMessage(sentTurn.documents, sentTurn.question) },
    { role: "assistant", content: sentTurn.answer },
  ]);
  return { input: messages.slice(0, -1), previous_response_id: previousId };
}

const getExportTitle = (turns) => listDocuments(turns)[0]?.name ?? "Conversation";

export class Conversation {
  id = generateId();
  lastRecordId; // That of the last turn that is stored.
  #matter; // A ConversationMatter, if the conversation is about one.
  #turns = [];
  #checks = Promise.resolve(); // Settles when every turn has its notices and sources.
  #active = null; // The running request: {controller, turn, isQuestion}.
  #needsPrefill = false;
  #closeController = new AbortController();

  /** Replaces the contents of `root`. `onTurnStored` runs when a new turn has an ID. */
  constructor(root, clusterClient, onTurnStored) {
    const client = new RecordClient(clusterClient);
    Object.assign(this, { client, onTurnStored });
    const content = createElement("div", {}, getElement("chat-template").content.cloneNode(true));
    root.replaceChildren(content);
    this.find = (selector) => content.querySelector(selector);
    this.viewer = new DocumentViewer(content, (file, passage) => openFileViewer(clusterClient, file, passage));
    this.attachments = new Attachments(content, client, () => {
      const documents = this.#showDocuments();
      if (this.#turns.length === 0 && !this.#active) this.#prefillFirstMessage(documents);
    });
    this.input = this.find(".composer textarea");
    submitOnEnter(this.input);
    this.input.oninput = () => {
      if (this.#needsPrefill) this.#prefillStoredDocuments();
      this.#needsPrefill = false;
    };
    this.find(".composer").onsubmit = (event) => {
      event.preventDefault();
      this.#submitQuestion();
    };
    this.find(".scope-choice").hidden = !client.model.selects_passages;
    this.find(".stop").onclick = () => this.#stopAnswer();
    this.find(".export").onclick = () => this.#exportTurns();
    this.showRecordDetails({ model: client.model.id });
  }

  /**
   * Prepares the first question about `fileIds` of a matter or, without any, over all of its files.
   * `isShared` is the initial sharing choice, and `onSharingChange` receives each later one.
   */
  startInMatter(matterId, fileIds, isShared, onSharingChange) {
    return this.#runExclusively(async (signal) => {
      this.#matter = new ConversationMatter(this.find(".chat"), this.client, { id: matterId, usesSearch: fileIds.length === 0 });
      this.#matter.initializeSharing(isShared, onSharingChange);
      await this.#matter.showHeading(true, signal);
      for (const fileId of fileIds) this.attachments.attachStoredFile(fileId);
      this.#showDocuments();
      this.input.disabled = false;
    });
  }

  /** Clears the sharing choice, unless a question has fixed it. */
  clearSharing() {
    this.#matter?.clearSharing();
  }

  // A former member keeps a private conversation, which then no longer searches the matter.
  async #restoreMatter({ metadata }, signal) {
    const settings = decodeMetadata(metadata).matter ?? (this.client.matterId && { id: this.client.matterId, usesSearch: false });
    if (!settings) return;
    try {
      const matter = new ConversationMatter(this.find(".chat"), this.client, settings);
      await matter.showHeading(false, signal);
      this.#matter = matter;
    } catch (error) {
      if (error.cause?.code !== "not_found") throw error;
      this.find(".notices").append(createNotice("info", error.message));
    }
  }

  /**
   * Shows `lastRecord` of the ConversationVersions `versions`, and continues its answer if that is
   * unfinished. `notices` stay until the next question.
   */
  restore(versions, lastRecord, notices) {
    this.id = versions.id;
    this.lastRecordId = lastRecord.id;
    this.showRecordDetails(lastRecord);
    return this.#runExclusively(async (signal) => {
      this.showNotices(...notices);
      const storedTurns = await this.#restoreMatter(lastRecord, signal)
        .then(() => readTurns(this.client, lastRecord, signal))
        .catch((error) => {
          this.lastRecordId = undefined;
          throw error;
        });
      for (const { documents, question, answer, outcome } of storedTurns) {
        const turn = this.#createTurn(question);
        turn.setDocuments(documents);
        this.#setTurns([...this.#turns, turn]);
        turn.appendText(answer ?? "");
        if (answer !== undefined) turn.finish();
        if (outcome) turn.showOutcome(outcome);
      }
      this.#needsPrefill = true;
      this.input.disabled = false;
      const lastTurn = this.#turns.at(-1);
      lastTurn.responseId = lastRecord.id;
      const replaced = versions.findReplacedRecord(lastRecord);
      if (replaced) lastTurn.linkReplacedAnswer(`${formatConversationHash(this.id, replaced.id, this.client.matterId)}/exact`);
      this.#addCheck(this.#restoreEarlierTurns(this.#turns.slice(0, -1), lastRecord.id));
      await this.#streamAnswer(lastTurn);
    });
  }

  /** Returns whether closing would discard a question or a file that no record has. */
  hasUnstoredInput() {
    const isQuestionPending = this.#active?.isQuestion && !this.#active.turn?.responseId;
    const hasText = this.input.value.trim() || this.#turns.some((turn) => turn.hasUnsentEdit());
    return Boolean(isQuestionPending || hasText || this.attachments.hasUnstoredFiles());
  }

  /** Stops this page's requests. A stored answer continues when it is opened again. */
  close() {
    this.#closeController.abort();
    this.#active?.controller.abort();
    this.attachments.close();
  }

  showNotices(...notices) {
    this.find(".notices").replaceChildren(...notices);
  }

  /** The argument is an item of GET /v1/records. */
  showRecordDetails({ model, expires_unix_ms: expiryTime }) {
    const expiry = expiryTime ? ` Deleted after ${formatDate(expiryTime)}.` : "";
    this.find(".record-details").textContent = `Model: ${model}.${expiry}`;
  }

  // All members share a prefill that has `matterId`, and the person can clear the sharing choice until
  // the first question. So such a prefill ends before the first document that is no file of the matter.
  #prefillFirstMessage(documents) {
    const privateIndex = this.client.matterId ? documents.findIndex(({ fileId }) => !fileId) : -1;
    this.attachments.prefillDocuments(documents, privateIndex < 0 ? documents.length : privateIndex);
  }

  // A reopened conversation's documents may have been evicted from the cache. They must stay out of
  // it if another tab has deleted the conversation.
  async #prefillStoredDocuments() {
    const { documents } = this.#turns[0];
    if (documents.length === 0) return;
    try {
      await this.#readJson(`/v1/responses/${this.lastRecordId}`);
    } catch (error) {
      if (error.code === "not_found") this.showError(error);
      return;
    }
    if (!this.#active) this.attachments.prefillDocuments(documents);
  }

  async #submitQuestion() {
    const question = this.input.value.trim();
    if (!question || this.#active) return;
    this.input.value = "";
    if (await this.#askQuestion(this.#turns, question, {})) return;
    if (this.#turns.length === 0 && this.find(".offer-sections") && (await this.#openReview(question))) return;
    this.input.value = [question, this.input.value].filter(Boolean).join("\n");
  }

  /**
   * Asks `question` after `earlierTurns`, in place of any later turn, whose documents it keeps.
   * `fields` are added to the request. Returns whether a response was stored.
   */
  async #askQuestion(earlierTurns, question, fields) {
    if (!question.trim() || this.#active) return false;
    const originalTurns = this.#turns;
    const turnIndex = earlierTurns.length;
    const turn = this.#createTurn(question.trim().toWellFormed());
    // A replaced turn keeps its own copies, with their line indices, in case it is shown again.
    const addDocuments = (documents) =>
      turn.setDocuments([...turn.documents, ...documents.map((entry) => ({ ...entry, turnIndex }))]);
    let returnDocuments;
    let isTooLong = false;
    await this.#runExclusively(async (signal) => {
      this.#active.isQuestion = true;
      this.#matter?.lockSharing(true);
      addDocuments(listDocuments(originalTurns.slice(turnIndex)));
      turn.setStatus("Opening the document…");
      this.#setTurns([...earlierTurns, turn]);
      const attachedDocuments = await this.attachments.waitForDocuments(signal);
      returnDocuments = this.attachments.takeDocuments(attachedDocuments);
      addDocuments(attachedDocuments);
      this.#setTurns(this.#turns);
      const input = { ...buildInput(earlierTurns, turn), ...this.#matter?.getRequestFields() };
      const requestId = generateId();
      const metadata = encodeMetadata({
        id: this.id,
        predecessorId: this.lastRecordId,
        requestId,
        outcomes: earlierTurns.map(({ outcome }) => outcome),
        documents: listDocuments(this.#turns),
        matter: this.#matter?.settings,
      });
      const scope = this.find(".scope-choice").value;
      const body = { ...input, metadata, scope, repeat_passages: true, include_progress: true, ...fields };
      try {
        await this.#streamAnswer(turn, body);
      } catch (error) {
        isTooLong = LENGTH_ERROR_CODES.includes(error.code) && this.#hasDocuments(turn);
        throw error;
      } finally {
        if (signal.aborted && !turn.responseId) await this.#deleteAbortedRecord(requestId);
      }
    });
    if (turn.responseId) return true;
    this.#matter?.lockSharing(false);
    returnDocuments?.();
    this.#setTurns(originalTurns);
    if (isTooLong) this.find(".notices .error")?.append(createSectionOffer(() => this.#openReview(turn.question)));
    return false;
  }

  #getSearchedMatterId() {
    return this.#matter?.settings.usesSearch ? this.#matter.settings.id : undefined;
  }

  /** Moves `question` and the attached files to a new review, and shows it. Returns whether it is stored. */
  async #openReview(question, isTable = false) {
    try {
      if (!question) throw new Error("Type the question first.");
      const attachedDocuments = await this.attachments.waitForDocuments(this.#closeController.signal);
      const documents = [...listDocuments(this.#turns), ...attachedDocuments];
      const options = { documents, question: question.toWellFormed(), isTable };
      if (isTable) options.searchedMatterId = this.#getSearchedMatterId();
      const hash = await storeQuestionReview(this.client, options);
      this.attachments.takeDocuments(attachedDocuments);
      this.attachments.cancelPrefill();
      if (this.input.value.trim() === question) this.input.value = "";
      this.#showDocuments();
      this.showNotices();
      location.hash = hash;
      return true;
    } catch (error) {
      this.showError(error);
      return false;
    }
  }

  // The record can exist although its first event did not arrive. It would replace the last turn.
  // If it remains, that turn is reachable through "Show the replaced answer".
  async #deleteAbortedRecord(requestId) {
    await waitForDelay(ABORTED_WRITE_DELAY_MS);
    const records = await listConversationRecords(this.client, this.id);
    const isAborted = ({ metadata }) => decodeMetadata(metadata).requestId === requestId;
    await deleteRecords(this.client, records.filter(isAborted));
  }

  /** Without `body`, resumes the stored response of `turn`. */
  async #streamAnswer(turn, body) {
    this.#active.turn = turn;
    turn.setStatus("Waiting for the answer…");
    const onEvent = (event) => {
      if (!turn.responseId) {
        this.lastRecordId = turn.responseId = event.response.id;
        this.attachments.cancelUnstartedPrefill();
        this.#matter?.showSharingStatus();
        this.onTurnStored(this);
      }
      turn.noteReading(event.seqsplit);
      const isThinking = event.type === "response.reasoning_text.delta";
      turn.setStatus(isThinking ? "Thinking…" : "");
      if (isThinking) turn.appendThinking(event.delta);
      if (event.type === "response.output_text.delta") turn.appendText(event.delta);
    };
    try {
      const response = await this.client.streamResponse({
        body,
        responseId: turn.responseId,
        signal: this.#active.controller.signal,
        onEvent,
        onRetry: () => turn.setStatus("Continuing on another machine…"),
        onBusy: (waitMs) =>
          turn.setStatus(`The office's machines are busy. Trying again in ${formatWait(waitMs)}.`),
        onLongerDeadline: (deadlineMs) =>
          turn.setStatus(`Reading this text takes longer: up to ${formatWait(deadlineMs)}.`, 0),
        onProgress: (share, predictedMs, readReason) => {
          const cause = readReason ? ` The whole text is read, because ${readReason}.` : "";
          turn.setStatus(`Reading takes about ${formatWait(predictedMs)}.${cause}`, share);
        },
      });
      turn.finish(response);
      this.#addCheck(this.#loadEvidence(turn, response));
    } catch (error) {
      turn.finish({ status: "failed" });
      if (this.#hasDocuments(turn)) turn.showEvidenceFailure({ message: "" });
      throw error;
    }
  }

  #addCheck(check) {
    this.#checks = Promise.all([this.#checks, check]);
  }

  async #exportTurns() {
    const turns = this.#turns;
    const button = Object.assign(this.find(".export"), { disabled: true, textContent: "Checking…" });
    await this.#checks;
    Object.assign(button, { disabled: false, textContent: "Export" });
    exportConversation(getExportTitle(turns), turns, this.find(".footnote span").textContent);
  }

  async #exportTurn(turn, format) {
    await this.#checks;
    const footnote = this.find(".footnote span").textContent;
    await exportTurn(this.client, getExportTitle(this.#turns), turn, this.#listDocumentsUpTo(turn), footnote, format);
  }

  #readJson(path) {
    return this.client.requestJson("GET", path, undefined, this.#closeController.signal);
  }

  async #loadEvidence(turn, response) {
    const call = findSearchCall(response);
    const hits = call?.results;
    if (hits) {
      const notices = hits.length > 0 ? await createUnreadNotices(this.client.client, call) : [];
      turn.showSearchHits([...notices, ...createHitElements(this.client.client, hits)]);
    }
    if (!this.#hasDocuments(turn) && !hits?.length) return;
    try {
      const path = `/v1/records/${turn.responseId}/sources?limit=${SOURCE_COUNT}`;
      const reply = await this.#readJson(path);
      turn.showEvidence(hits ? createSearchEvidence(this.client.client, hits, reply) : new TurnEvidence(reply, this.viewer));
      if (turn === this.#turns.at(-1)) turn.evidence.highlightPassages();
    } catch (error) {
      turn.showEvidenceFailure(error);
    }
  }

  // The last record has every turn's text. Their own records have their thinking and sources.
  async #restoreEarlierTurns(turns, lastResponseId) {
    try {
      for (let response; turns.length > 0; turns.pop()) {
        response ??= await this.#readJson(`/v1/responses/${lastResponseId}`);
        if (!response.previous_response_id) throw new Error("This answer's record is gone.");
        response = await this.#readJson(`/v1/responses/${response.previous_response_id}`);
        turns.at(-1).responseId = response.id;
        turns.at(-1).finish(response);
        await this.#loadEvidence(turns.at(-1), response);
      }
    } catch (error) {
      for (const turn of turns) {
        turn.showOutcome(turn.outcome);
        const { hitCount } = turn.outcome;
        if (hitCount !== undefined) turn.showSearchHits([createSearchNotice(hitCount)]);
        if (this.#hasDocuments(turn) || hitCount) turn.showEvidenceFailure(error);
      }
    }
  }

  // A cancelled stream ends by itself after its last stored token, so the page equals the record.
  async #stopAnswer() {
    const { controller, turn } = this.#active;
    if (!turn?.responseId) return controller.abort();
    try {
      await this.client.requestJson("POST", `/v1/responses/${turn.responseId}/cancel`);
    } catch (error) {
      controller.abort();
      this.showError(error);
    }
  }

  async #runExclusively(run) {
    const controller = new AbortController();
    this.#setActive({ controller });
    this.showNotices();
    try {
      await run(controller.signal);
    } catch (error) {
      const isStored = error.code === "not_found" && (await this.#isLastRecordStored());
      if (!controller.signal.aborted) this.showError(error, isStored);
    }
    this.#setActive(null);
  }

  // A request also gets "not_found" for one of its files. False only if the record is known to be gone.
  async #isLastRecordStored() {
    if (!this.lastRecordId) return false;
    return this.#readJson(`/v1/responses/${this.lastRecordId}`).then(Boolean, ({ code }) => code !== "not_found");
  }

  #setActive(active) {
    this.#active = active;
    this.find(".chat").classList.toggle("active", active !== null);
    if (!this.#closeController.signal.aborted) this.input.focus();
  }

  showError(error, isStored = false) {
    const getDraft = () => ({
      question: this.input.value,
      files: this.attachments.listUnstoredFiles(),
      isShared: Boolean(this.client.matterId),
    });
    if (error.code === "origin_rejected") return this.showNotices(createOriginNotice(error, getDraft));
    const isFull = LENGTH_ERROR_CODES.includes(error.code);
    let cause = isFull ? "The documents and messages are too long for this request. " : "";
    if (error.code === "not_found" && !this.#matter && !isStored) cause = "This conversation was deleted, or has expired. ";
    this.showNotices(createNotice("error", cause, error.message));
  }

  #listDocumentsUpTo(turn) {
    return listDocuments(this.#turns.slice(0, this.#turns.indexOf(turn) + 1));
  }

  #hasDocuments(turn) {
    return this.#listDocumentsUpTo(turn).length > 0;
  }

  #createTurn(question) {
    return new Turn(question, {
      hasDocuments: (turn) => this.#matter?.settings.usesSearch || this.#hasDocuments(turn),
      exportTurn: (turn, format) => this.#exportTurn(turn, format).catch((error) => this.showError(error)),
      // Later turns depend on an earlier answer, so only the last one is replaced.
      askAgain: (turn, ...request) => {
        const isLast = turn === this.#turns.at(-1);
        return this.#askQuestion(isLast ? this.#turns.slice(0, -1) : this.#turns, ...request);
      },
    });
  }

  #setTurns(turns) {
    this.#turns = turns;
    this.find(".turns").replaceChildren(...turns.map((turn) => turn.element));
    this.find(".drop-zone").hidden = turns.length > 0;
    this.find(".export").hidden = turns.length === 0;
    this.#showDocuments();
    turns.at(-1)?.element.scrollIntoView({ block: "end" });
  }

  /** Returns the documents of the turns and of the next question. */
  #showDocuments() {
    const documents = [...listDocuments(this.#turns), ...this.attachments.listDocuments()];
    this.viewer.setDocuments(documents);
    this.find(".comparison-offer").replaceChildren(...createComparisonOffers(documents));
    this.attachments.checkLength(documents);
    const openTable = () => this.#openReview(this.input.value.trim() || this.#turns.at(-1)?.question, true);
    this.find(".table-offer").replaceChildren(...createTableOffers(documents, this.#getSearchedMatterId(), openTable));
    return documents;
  }
}
