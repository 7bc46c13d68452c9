// A matter's name, description and retention, and its deletion.

import { createElement, createForm, createNotice, createSubmitButton, createTextInput } from "./dom.js";
import { formatQuantity } from "./format.js";
import { formatMatterPath, getMatterName, readMatter } from "./matter_api.js";

export function createSettingsTab({ client, matter, notices, reloadView }) {
  const path = formatMatterPath(matter.id);
  const name = createTextInput("Name", { name: "name", defaultValue: matter.name, required: true, pattern: ".*\\S.*" });
  const description = createTextInput("Description", { defaultValue: matter.description ?? "", placeholder: "" });
  const days = createElement("input", { type: "number", min: 1, defaultValue: matter.expires_after?.days ?? "" });
  const isChanged = (input) => input.value !== input.defaultValue;
  // Only changed fields are sent, so that a colleague's change of another one stays.
  const saveSettings = async () => {
    const change = {};
    if (isChanged(name)) change.name = name.value.trim().toWellFormed();
    if (isChanged(description)) change.description = description.value.trim().toWellFormed();
    if (isChanged(days)) change.expires_after = days.value ? { anchor: "last_active_at", days: days.valueAsNumber } : null;
    if (change.expires_after) {
      const period = formatQuantity(days.valueAsNumber, "day");
      if (!confirm(`Delete this matter, with its files and conversations, after ${period} without use?`)) return;
    }
    await client.sendChange("POST", path, change);
    await reloadView();
  };
  const typedName = createTextInput("Type the matter's name to confirm", { required: true });
  const deleteMatter = async () => {
    const normalizeName = (text) => text.replace(/\s+/g, " ").trim().normalize();
    if (normalizeName(typedName.value) !== normalizeName(getMatterName(matter))) {
      return notices.append(createNotice("error", "Nothing was deleted: that is not the matter's name."));
    }
    // The form's file count is as old as this view.
    const { total } = (await readMatter(client, matter.id)).file_counts;
    if (total > matter.file_counts.total && !confirm(`This matter now has ${formatQuantity(total, "file")}. Delete it anyway?`)) return;
    await client.sendChange("DELETE", path);
    location.hash = "#matters";
  };
  const retentionHelp = "Leave it empty to keep the matter. A change or a question counts as use; opening a file does not.";
  const fileCount = matter.file_counts.is_complete === false ? "files" : formatQuantity(matter.file_counts.total, "file");
  return [
    createForm(
      "matter-settings card",
      notices,
      saveSettings,
      createElement("label", {}, "Name", name),
      createElement("label", {}, "Description", description),
      createElement("label", {}, "Delete after this many days without use", days),
      createElement("div", { className: "muted small" }, retentionHelp),
      createSubmitButton("Save"),
    ),
    createElement("h2", {}, "Delete this matter"),
    createElement("p", { className: "muted" }, `This erases its ${fileCount} and its shared conversations, for all members.`),
    createForm("delete-matter", notices, deleteMatter, typedName, createElement("button", { className: "error" }, "Delete matter")),
  ];
}
