// Who reads and edits a matter.

import { createButton, createCopyLinkButton, createElement, createForm, createRow, createSelect } from "./dom.js";
import { createSubmitButton, createTable, reportFailure } from "./dom.js";
import { formatMatterHash, formatMatterPath, listItems, listPeople, sortByName } from "./matter_api.js";

export const ROLE_LABELS = { read: "Can read", edit: "Can edit" };
const ROLE_HELP =
  "A reader opens and searches the files, reads the shared conversations and asks privately. " +
  "An editor also adds and deletes files, conversations and members, and can delete the matter. ";

export async function createMembersTab({ client, account, matter, notices, signal, reloadView }) {
  const [{ items: members }, people] = await Promise.all([
    listItems(client, formatMatterPath(matter.id, "members"), signal),
    listPeople(client, signal),
  ]);
  const setRole = async (personId, role) => {
    await client.sendChange("PUT", formatMatterPath(matter.id, "members", personId), { role });
    await reloadView();
  };
  const removeMember = async ({ id, name }) => {
    const isSelf = id === account.person_id;
    const question = isSelf
      ? "Leave this matter? Only one of its editors can add you again."
      : `Remove ${name}? They keep their private conversations, with any text of the files in them.`;
    if (!confirm(question)) return;
    await client.sendChange("DELETE", formatMatterPath(matter.id, "members", id));
    if (isSelf) location.hash = "#matters";
    else await reloadView();
  };
  const canEdit = matter.role === "edit";
  const rows = sortByName(members).map((member) => {
    const isSelf = member.id === account.person_id;
    const select = createSelect(`Role of ${member.name}`, Object.entries(ROLE_LABELS), member.role);
    select.onchange = () => {
      const role = select.value;
      select.value = member.role; // It shows only a confirmed role.
      reportFailure(notices, () => setRole(member.id, role));
    };
    const button = createButton(isSelf ? "Leave" : "Remove", () => reportFailure(notices, () => removeMember(member)));
    const suffix = isSelf ? " (you)" : member.has_access ? "" : " (their key does not open this matter)";
    return createRow([member.name + suffix, canEdit ? select : ROLE_LABELS[member.role], canEdit || isSelf ? button : ""]);
  });
  const candidates = people.filter(({ id }) => !members.some((member) => member.id === id && member.has_access));
  const person = createSelect("Colleague", [["", "Choose a colleague"], ...candidates.map(({ id, name }) => [id, name])]);
  person.required = true;
  const role = createSelect("Role", Object.entries(ROLE_LABELS));
  const addMember = () => setRole(person.value, role.value);
  return [
    canEdit ? createForm("add-member", notices, addMember, person, role, createSubmitButton("Add member")) : "",
    createElement("div", { className: "members card" }, createTable(["Member", "Role", ""], rows)),
    createElement("p", { className: "muted small" }, ROLE_HELP, createCopyLinkButton(() => formatMatterHash(matter.id))),
  ];
}
