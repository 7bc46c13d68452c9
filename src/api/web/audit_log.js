// The administrator's view of GET /v1/admin/audit-log.

import {
  createElement,
  createIncompleteListNotices,
  createNotice,
  createRow,
  createTable,
  getElement,
} from "./dom.js";
import { downloadBlob } from "./export.js";

const HEADINGS = ["Time", "Person", "Action", "Outcome", "Target", "Matter", "Address", "Details"];
const VIEW_ENTRY_COUNT = 100;
const EXPORT_ENTRY_COUNT = 5000;
const INCOMPLETE_TEXT = "Entries can be missing.";

let listNumber = 0; // A reply to an earlier filter is dropped.

/** Stops reading pages for the table when `signal` aborts. */
export function showAuditLog(client, signal) {
  getElement("audit-filters").onsubmit = (event) => {
    event.preventDefault();
    showEntries(client, signal);
  };
  getElement("audit-export").onclick = () => exportEntries(client);
  showEntries(client, signal);
}

/** Days are those of the browser's time zone, and the last one is included. */
function readFilters() {
  const filters = {};
  for (const [name, value] of new FormData(getElement("audit-filters"))) filters[name] = value.trim();
  for (const [dayOffset, name] of ["since", "until"].entries()) {
    if (!filters[name]) continue;
    const [year, month, day] = filters[name].split("-").map(Number);
    filters[name] = new Date(year, month - 1, day + dayOffset).toISOString();
  }
  return filters;
}

const readPage = (client, parameters) =>
  client.requestJson("GET", `/v1/admin/audit-log?${new URLSearchParams(parameters)}`);

function showEntries(client, signal) {
  const ownNumber = ++listNumber;
  const parameters = { ...readFilters(), limit: VIEW_ENTRY_COUNT };
  const table = createTable(HEADINGS, []);
  const notices = getElement("audit-notices");
  const olderButton = getElement("audit-older");
  getElement("audit-entries").replaceChildren(table);
  olderButton.onclick = async () => {
    olderButton.hidden = true;
    notices.replaceChildren(createNotice("info", "Searching…"));
    try {
      let page;
      let isComplete = true;
      do {
        page = await readPage(client, parameters);
        if (ownNumber !== listNumber || signal.aborted) return;
        parameters.after = page.last_id;
        isComplete &&= page.is_complete;
      } while (page.has_more && page.data.length === 0);
      table.tBodies[0].append(...page.data.map(createEntryRow));
      olderButton.hidden = !page.has_more;
      notices.replaceChildren(...createIncompleteListNotices(isComplete, INCOMPLETE_TEXT));
      if (table.tBodies[0].rows.length === 0) notices.append(createNotice("info", "No entry matches."));
    } catch (error) {
      if (ownNumber === listNumber) notices.replaceChildren(createNotice("error", error.message));
    }
  };
  olderButton.onclick();
}

function createEntryRow(entry) {
  const createNameCell = (name, id) => createElement("span", { title: id ?? "" }, name ?? id ?? "");
  return createRow([
    new Date(entry.time).toLocaleString(),
    createNameCell(entry.person_name, entry.person_id),
    entry.action,
    entry.outcome,
    createNameCell(entry.target_name, entry.target_id),
    createNameCell(entry.matter_name, entry.matter_id),
    entry.client_address ?? "",
    Object.entries(entry.details)
      .map(([name, value]) => `${name}: ${JSON.stringify(value)}`)
      .join(", "),
  ]);
}

async function exportEntries(client) {
  const button = getElement("audit-export");
  const notices = getElement("audit-notices");
  const parameters = { ...readFilters(), limit: EXPORT_ENTRY_COUNT, format: "csv" };
  button.disabled = true;
  try {
    const pages = [await readPage(client, parameters)];
    while (pages.at(-1).has_more) {
      pages.push(await readPage(client, { ...parameters, after: pages.at(-1).last_id }));
    }
    const isComplete = pages.every((page) => page.is_complete);
    notices.replaceChildren(...createIncompleteListNotices(isComplete, INCOMPLETE_TEXT));
    downloadBlob(new Blob(pages.map((page) => page.csv), { type: "text/csv" }), "audit-log.csv");
  } catch (error) {
    notices.replaceChildren(createNotice("error", error.message));
  }
  button.disabled = false;
}
