// The person's matters, search over all of them, and the orphaned matters that an admin reassigns.

import { createElement, createForm, createLink, createNotice, createNoticeArea, createRow } from "./dom.js";
import { createSelect, createSubmitButton, createTable, createTextInput, reportFailure } from "./dom.js";
import { formatCount, formatDate } from "./format.js";
import { formatMatterHash, getMatterName, listItems, listPeople, sortByName } from "./matter_api.js";
import { ROLE_LABELS } from "./matter_members.js";
import { createSearchPanel } from "./matter_search.js";

function createMatterForm(client, notices) {
  const input = createTextInput("Name of a new matter", { required: true, pattern: ".*\\S.*" });
  const createMatter = async () => {
    const matter = await client.sendChange("POST", "/v1/vector_stores", { name: input.value.trim().toWellFormed() });
    location.hash = formatMatterHash(matter.id);
  };
  return createForm("create-matter", notices, createMatter, input, createSubmitButton("Create matter"));
}

function createMatterTable(matters) {
  const rows = sortByName(matters, getMatterName).map((matter) =>
    createRow([
      createLink(getMatterName(matter), formatMatterHash(matter.id)),
      matter.file_counts.is_complete === false ? "Unknown" : formatCount(matter.file_counts.total),
      ROLE_LABELS[matter.role],
      formatDate(1000 * matter.last_active_at),
      matter.expires_at ? formatDate(1000 * matter.expires_at) : "Never",
    ]),
  );
  const table = createTable(["Matter", "Files", "Your role", "Last used", "Deleted after"], rows);
  return createElement("div", { className: "matter-list card", hidden: rows.length === 0 }, table);
}

async function createOrphanElements(client, signal) {
  const { items: orphans } = await listItems(client, "/v1/admin/orphaned_matters", signal);
  if (orphans.length === 0) return [];
  const choices = [["", "Choose a person"], ...(await listPeople(client, signal)).map(({ id, name }) => [id, name])];
  const notices = createNoticeArea();
  const rows = orphans.map(({ id, created_at: creationTime, former_editors: editorNames }) => {
    const select = Object.assign(createSelect("New editor", choices), { required: true });
    const reassignMatter = async () => {
      const name = select.selectedOptions[0].text;
      if (!confirm(`Let ${name} open and edit this matter? Its members will see that you did this.`)) return;
      await client.sendChange("POST", `/v1/admin/orphaned_matters/${id}/reassign`, { person_id: select.value });
      form.replaceWith(createNotice("success", `${name} now edits this matter.`));
    };
    const form = createForm("reassign", notices, reassignMatter, select, createSubmitButton("Reassign"));
    return createRow([editorNames.join(", ") || "Purged people", formatDate(1000 * creationTime), form]);
  });
  return [
    createElement("h2", {}, "Matters without an editor"),
    createElement("p", { className: "muted" }, "Their editors' keys no longer open them. Only members see a matter's name."),
    notices,
    createElement("div", { className: "orphans card" }, createTable(["Former editors", "Created", "New editor"], rows)),
  ];
}

export async function showMatterList(root, client, account, signal) {
  const notices = createNoticeArea();
  root.replaceChildren(
    createElement("h1", {}, "Matters"),
    createElement("p", { className: "muted" }, "A matter keeps files and conversations for its members. Nobody else sees it."),
    createMatterForm(client, notices),
    notices,
  );
  await reportFailure(notices, async () => {
    const { items: matters } = await listItems(client, "/v1/vector_stores", signal);
    if (matters.length > 0) root.append(createSearchPanel(client, "/v1/search", "Search the text of all your matters", matters));
    root.append(createMatterTable(matters));
    if (account.admin) root.append(...(await createOrphanElements(client, signal)));
  });
}
