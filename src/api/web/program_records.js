// The stored answers that programs requested with the person's key.

import {
  createButton,
  createElement,
  createIncompleteListNotices,
  createNotice,
  createRow,
  createTable,
  createUnreachedNotices,
  getElement,
} from "./dom.js";
import { formatDate } from "./format.js";
import { deleteRecords, listRecords } from "./history.js";

const HEADINGS = ["Time", "Model", "Deleted after", "", ""];
const MAX_ROW_COUNT = 500;

async function reportFailure(run) {
  try {
    await run();
  } catch (error) {
    getElement("record-notices").replaceChildren(createNotice("error", error.message));
  }
}

/** Returns the label and the text of an input item. */
function describeItem(item) {
  if (item.type === "function_call") return describeCall(item);
  if (item.type === "function_call_output") return ["tool result", item.output];
  return [item.role, item.content[0].text];
}

const describeCall = (call) => ["tool call", `${call.name} ${call.arguments}`];

async function createDetailsRow(client, { id }) {
  const response = await client.requestJson("GET", `/v1/records/${id}`);
  const path = `/v1/responses/${id}/input_items?order=asc&limit=10000`;
  const items = await client.requestJson("GET", path);
  const calls = (response.tool_calls ?? []).map((call) => describeCall(call.function));
  const entries = [...items.data.map(describeItem), ["answer", response.text], ...calls];
  const elements = entries.flatMap(([label, text]) => [
    createElement("strong", {}, label),
    createElement("div", { className: "message" }, text ?? ""),
  ]);
  const properties = { colSpan: HEADINGS.length, className: "details small" };
  return createElement("tr", {}, createElement("td", properties, ...elements));
}

/** Deletes a record, and offers to delete its later turns. Returns the unreached nodes' IDs. */
async function deleteTurn(client, record) {
  // A repeat after a failover gets no reply, because the record is gone.
  let laterTurns = { ids: [], is_complete: false };
  const unreachedNodes = await deleteRecords(client, [record], (reply) => (laterTurns = reply.later_turns));
  const uncertainCount = laterTurns.uncertain_ids?.length;
  if (uncertainCount) alert(`The answer is deleted. Other answers (${uncertainCount}) have its question or its text among their earlier messages, and stay.`);
  else if (!laterTurns.is_complete) alert("The answer is deleted. Its text can stay in later answers of its conversation, which could not be listed.");
  const laterIds = laterTurns.ids;
  const question = `Its text stays in the later answers of its conversation (${laterIds.length}). Delete those too?`;
  if (laterIds.length === 0 || !confirm(question)) return unreachedNodes;
  const laterRecords = laterIds.map((id) => ({ id }));
  return [...unreachedNodes, ...(await deleteRecords(client, laterRecords))];
}

function createRecordRow(client, record) {
  let detailsRow;
  const toggleDetails = async () => {
    detailsRow ??= await createDetailsRow(client, record);
    if (detailsRow.isConnected) detailsRow.remove();
    else row.after(detailsRow);
  };
  const deleteRecord = () =>
    confirmDeletion(client, "this answer", () => deleteTurn(client, record));
  const row = createRow([
    new Date(record.created_unix_ms).toLocaleString(),
    record.model,
    record.expires_unix_ms ? formatDate(record.expires_unix_ms) : "Never",
    createButton("Read", () => reportFailure(toggleDetails), "link read"),
    createButton("Delete", deleteRecord, "link delete"),
  ]);
  return row;
}

/** Returns the IDs of the nodes that the deletion has not reached yet. */
async function deleteProgramRecords(client) {
  // One request deletes all, so closing the page cannot interrupt the deletion.
  const reply = await client.requestJson("DELETE", "/v1/records/from-programs");
  return reply.unreached_nodes;
}

async function confirmDeletion(client, subject, runDeletion) {
  if (!confirm(`Delete ${subject} from every machine?`)) return;
  await reportFailure(async () => {
    const notices = createUnreachedNotices(await runDeletion());
    getElement("record-notices").replaceChildren(...notices);
  });
  await showProgramRecords(client);
}

export function showProgramRecords(client) {
  return reportFailure(async () => {
    const { programRecords: records, isComplete } = await listRecords(client);
    const rows = records.slice(0, MAX_ROW_COUNT).map((record) => createRecordRow(client, record));
    const emptyText = isComplete ? "None are stored." : "None are listed.";
    const summary = createElement("p", { className: "muted empty" }, emptyText);
    const consequence = "Answers that only they store are not listed.";
    const notices = createIncompleteListNotices(isComplete, consequence);
    getElement("records").replaceChildren(...notices, summary);
    const button = createButton("Delete all", () =>
      confirmDeletion(client, "all answers to programs", () => deleteProgramRecords(client)),
    );
    if (rows.length === 0) {
      if (!isComplete) summary.append(" ", button);
      return;
    }
    summary.replaceChildren(`The newest ${rows.length} of ${records.length}. `, button);
    summary.after(createTable(HEADINGS, rows));
  });
}
