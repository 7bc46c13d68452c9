// A person's or a matter's stored conversations. Record lists hold no question, so titles are read on demand.

import { decodeMetadata, readTurns } from "./conversation_format.js";
import { ConversationVersions } from "./conversation_versions.js";
import { createButton, createElement } from "./dom.js";
import { formatDate } from "./format.js";
import { formatMatterHash } from "./matter_api.js";

const MAX_TITLE_LENGTH = 100;
const SEARCH_RETRY_DELAY_MS = 2000;

const isPageRecord = ({ metadata }) => metadata.conversation && metadata.turn_index !== undefined;

/** Returns the URL fragment of the version of conversation `id` that has `recordId`. A shared one has `matterId`. */
export const formatConversationHash = (id, recordId, matterId) =>
  matterId ? formatMatterHash(matterId, "conversation", id, recordId) : `#conversation/${id}/${recordId}`;

export const confirmConversationDeletion = (title) =>
  confirm(`Delete “${title}”, with all its versions and documents, from every machine?`);

/**
 * Returns `conversations`, which are ConversationVersions, and `programRecords`, newest first.
 * `isComplete` is false if absent nodes can have further records.
 */
export async function listRecords(client) {
  const records = [];
  let isComplete = true;
  for (let page = { has_more: true, last_id: "" }; page.has_more; records.push(...page.data)) {
    page = await client.requestJson("GET", `/v1/records?limit=10000&after=${page.last_id}`);
    isComplete &&= page.is_complete;
  }
  const groups = Map.groupBy(records.filter(isPageRecord), ({ metadata }) => metadata.conversation);
  const conversations = [...groups].map(([id, group]) => new ConversationVersions(id, group));
  const programRecords = records.filter((record) => !isPageRecord(record));
  return { conversations, programRecords, isComplete };
}

/** Returns the listed records of conversation `id`. */
export async function listConversationRecords(client, id) {
  const { conversations } = await listRecords(client);
  return conversations.find((stored) => stored.id === id)?.records ?? [];
}

/**
 * Deletes every record of conversation `id`, also those that are unreachable or not stored yet.
 * Returns the IDs of the nodes that the deletion has not reached yet.
 */
export async function deleteConversation(client, id) {
  try {
    // This erases the cached contexts before the confirmation, and not shortly after it.
    await deleteRecords(client, await listConversationRecords(client, id));
  } catch {
    // The next request covers the remaining records, or reports the failure.
  }
  const path = `/v1/records/conversations/${encodeURIComponent(id)}`;
  return (await client.requestJson("DELETE", path)).unreached_nodes;
}

/** Returns the IDs of the nodes that a deletion has not reached yet. */
export async function deleteRecords(client, records, onReply) {
  const unreachedNodes = [];
  for (const { id } of records) {
    try {
      const reply = await client.requestJson("DELETE", `/v1/records/${id}`);
      onReply?.(reply);
      unreachedNodes.push(...reply.unreached_nodes);
    } catch (error) {
      if (error.code !== "not_found") throw error;
    }
  }
  return unreachedNodes;
}

export class HistoryList {
  authorNames; // By person ID. Set for a matter's conversations.
  // By last record ID: {record, element, details, searchText, isRequested, hasReadFailed}.
  #items = new Map();
  #isComplete = true;
  #retryTimer;
  #reads = Promise.resolve(); // One at a time, which leaves the browser's connections to answers.
  #pendingReadCount = 0;
  #observer = new IntersectionObserver((changes) => {
    for (const { target, isIntersecting } of changes) {
      const item = this.#items.get(target.dataset.recordId);
      if (item && isIntersecting) this.#loadTurns(item);
    }
  });

  /** `onDelete` receives a conversation's ID and title, and is null for a person who only reads. */
  constructor(client, onDelete, { list, searchInput, searchStatus }) {
    Object.assign(this, { client, onDelete, list, searchInput, searchStatus });
    searchInput.oninput = () => this.#startSearch();
  }

  /** Lists each version of `conversations`. `currentId` is the last record of the open one. */
  showConversations({ conversations, isComplete }, currentId) {
    const items = conversations.flatMap(({ lastRecords }) =>
      lastRecords.map((record, index) => {
        const item = this.#items.get(record.id) ?? this.#createItem(record);
        const { length } = lastRecords;
        const label = length > 1 ? `Version ${length - index} of ${length} · ` : "";
        item.element.querySelector(".muted").textContent = label + item.details;
        return item;
      }),
    );
    this.#items = new Map(items.map((item) => [item.record.id, item]));
    this.#isComplete = isComplete;
    this.list.replaceChildren(...items.map((item) => item.element));
    this.#observer.disconnect();
    for (const { record, element } of items) {
      element.classList.toggle("current", record.id === currentId);
      this.#observer.observe(element);
    }
    this.#startSearch();
  }

  #startSearch() {
    if (this.searchInput.value.trim()) this.#items.forEach((item) => this.#loadTurns(item));
    this.#applySearch();
  }

  #applySearch() {
    const words = this.searchInput.value.toLowerCase().split(/\s+/).filter(Boolean);
    let matchCount = 0;
    let failureCount = 0;
    for (const { element, searchText, hasReadFailed } of this.#items.values()) {
      element.hidden = !words.every((word) => searchText.includes(word));
      if (!element.hidden) matchCount++;
      if (hasReadFailed) failureCount++;
    }
    let status = `${matchCount} found${this.#isComplete ? "" : " on the reachable machines"}`;
    if (failureCount > 0) status = `Searching… ${failureCount} could not be read yet.`;
    else if (this.#pendingReadCount > 0) status = "Searching…";
    this.searchStatus.textContent = words.length > 0 ? status : "";
    clearTimeout(this.#retryTimer);
    if (words.length > 0 && failureCount > 0 && this.#pendingReadCount === 0) {
      this.#retryTimer = setTimeout(() => this.#startSearch(), SEARCH_RETRY_DELAY_MS);
    }
  }

  #loadTurns(item) {
    if (item.isRequested) return;
    item.isRequested = true;
    this.#pendingReadCount++;
    this.#reads = this.#reads.then(async () => {
      try {
        const turns = await readTurns(this.client, item.record);
        const title = turns[0].question.slice(0, MAX_TITLE_LENGTH);
        Object.assign(item.element.querySelector("span"), { title, textContent: title });
        const path = `/v1/chat/completions/${item.record.id}`;
        const { choices } = await this.client.requestJson("GET", path);
        turns.at(-1).answer = choices[0].message.content;
        const texts = turns.flatMap(({ question, answer }) => [question, answer]);
        item.searchText = [item.details, ...texts].join(" ").toLowerCase();
        item.isRequested = choices[0].finish_reason !== null; // An unfinished answer is read again.
        item.hasReadFailed = false;
      } catch (error) {
        item.isRequested = false; // The next refresh or search reads it again.
        item.hasReadFailed = error.code !== "not_found";
      }
      this.#pendingReadCount--;
      this.#applySearch();
    });
  }

  #createItem(record) {
    const { id, metadata, created_unix_ms: creationTime } = record;
    const names = decodeMetadata(metadata).documents.map(({ name }) => name);
    const details = [formatDate(creationTime), this.authorNames?.get(record.author_id), ...names].filter(Boolean).join(" · ");
    const title = createElement("span", {}, names[0] ?? "Conversation");
    const link = createElement(
      "a",
      { href: formatConversationHash(metadata.conversation, id, this.client.matterId) },
      title,
      createElement("span", { className: "muted small", title: details }, details),
    );
    const requestDeletion = () => this.onDelete(metadata.conversation, title.textContent);
    const button = createButton("×", requestDeletion, "link delete");
    button.title = button.ariaLabel = "Delete this conversation";
    const element = createElement("li", {}, link, this.onDelete ? button : "");
    element.dataset.recordId = id;
    return { record, element, details, searchText: details.toLowerCase() };
  }
}
