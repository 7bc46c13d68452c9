// The person's stored conversations.

import { createButton, createElement } from "./dom.js";

/** Returns {id, title, turnCount, lastRecord, recordIds} for each conversation, newest first. */
export async function listConversations(client) {
  const records = [];
  for (let page = { has_more: true, last_id: "" }; page.has_more; records.push(...page.data)) {
    page = await client.requestJson("GET", `/v1/records?limit=10000&after=${page.last_id}`);
  }
  const conversations = new Map();
  for (const record of records) {
    const { conversation: id, title, turn_index: turnIndex } = record.metadata;
    if (!id || turnIndex === undefined) continue; // A program made this record.
    if (!conversations.has(id)) conversations.set(id, { id, title, turnCount: 0, recordIds: [] });
    const conversation = conversations.get(id);
    conversation.recordIds.push(record.id);
    // The nodes' clocks can differ, so the turn index decides which record is the last.
    if (Number(turnIndex) >= conversation.turnCount) {
      Object.assign(conversation, { turnCount: Number(turnIndex) + 1, lastRecord: record });
    }
  }
  return [...conversations.values()].filter((conversation) => conversation.lastRecord);
}

/** Deletes every turn, and returns the IDs of the nodes that a deletion has not reached yet. */
export async function deleteConversation(client, conversationId) {
  const stored = (await listConversations(client)).find(({ id }) => id === conversationId);
  const unreachedNodes = [];
  for (const recordId of stored?.recordIds ?? []) {
    try {
      const reply = await client.requestJson("DELETE", `/v1/records/${recordId}`);
      unreachedNodes.push(...reply.unreached_nodes);
    } catch (error) {
      if (error.code !== "not_found") throw error;
    }
  }
  return unreachedNodes;
}

export function createHistoryItem({ id, title, lastRecord }, isCurrent, onDelete) {
  const date = new Date(lastRecord.created_unix_ms).toLocaleDateString(undefined, {
    month: "short",
    day: "numeric",
  });
  const details = [date, lastRecord.metadata.document_name].filter(Boolean).join(" · ");
  const link = createElement(
    "a",
    { href: `#conversation/${id}`, title },
    createElement("span", {}, title),
    createElement("span", { className: "muted small" }, details),
  );
  const button = createButton("×", onDelete, "link delete");
  button.title = button.ariaLabel = "Delete this conversation";
  return createElement("li", { className: isCurrent ? "current" : "" }, link, button);
}
