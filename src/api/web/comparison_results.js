// The changes of a comparison, and the findings of a check.

import { createButton, createElement, createNotice } from "./dom.js";
import { renderMarkdown } from "./markdown.js";

const TYPE_NAMES = {
  inserted: "Inserted",
  deleted: "Deleted",
  replaced: "Replaced",
  moved: "Moved",
  renumbered: "Renumbered",
  reference_renumbered: "Reference follows the renumbering",
};
const MAX_EXPLANATION_TOKEN_COUNT = 300;

export const formatCount = (count, noun) => `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;

function formatLocation(section, page) {
  return [section.replace(/^\d/, "section $&"), page && `page ${page}`].filter(Boolean).join(", ") || "page unknown";
}

// The model gets one change in its sentence, and so cannot miss it or report others.
function buildExplanationPrompt(change) {
  const formatVersion = (...texts) => texts.join("").replace(/ +/g, " ") || "(absent)";
  const oldVersion = formatVersion(change.old_text_before, change.old_text, change.old_text_after);
  const newVersion = formatVersion(change.text_before, change.new_text, change.text_after);
  const hasOtherChanges = oldVersion !== formatVersion(change.text_before, change.old_text, change.text_after);
  const subject = `The change to explain: ${formatVersion(change.old_text)} → ${formatVersion(change.new_text)}\n\n`;
  return (
    `One passage of a document was changed.\n\nOld version: ${oldVersion}\n\nNew version: ${newVersion}\n\n` +
    (hasOtherChanges ? subject : "") +
    "In at most three sentences, explain what this change means in practice. Use only this passage."
  );
}

function createExplanation(client, change, signal) {
  const output = createElement("div", { className: "explanation", role: "status" });
  const showStatus = (text) => output.replaceChildren(createElement("p", { className: "muted" }, text));
  const explainChange = async () => {
    button.hidden = true;
    showStatus("Asking the model…");
    let text = "";
    const onEvent = ({ type, delta }) => {
      if (type === "response.output_text.delta") output.replaceChildren(...renderMarkdown((text += delta)));
    };
    const onWait = () => showStatus("Waiting for a free machine…");
    const body = { input: buildExplanationPrompt(change), max_output_tokens: MAX_EXPLANATION_TOKEN_COUNT, store: false };
    try {
      const callbacks = { onEvent, onBusy: onWait, onLongerDeadline: onWait, onProgress() {} };
      const { status } = await client.streamResponse({ body, signal, ...callbacks });
      const notice = `The model wrote this, and can be wrong.${status === "completed" ? "" : " It is incomplete."}`;
      output.append(createElement("p", { className: "muted small" }, notice));
    } catch (error) {
      output.replaceChildren(createNotice("error", error.message));
      button.hidden = false;
    }
  };
  const button = createButton("Explain", explainChange, "link small explain");
  return [button, output];
}

function createResultItem(className, title, location, ...children) {
  const heading = [createElement("strong", {}, title), " ", createElement("span", { className: "muted" }, location)];
  return createElement("li", { className }, createElement("div", { className: "small" }, ...heading), ...children);
}

function createChangeItem(client, change, signal) {
  const { type, old_text: oldText, new_text: newText } = change;
  const oldLocation = formatLocation(change.old_section, change.old_page);
  const newLocation = formatLocation(change.new_section, change.new_page);
  const location = { moved: `from ${oldLocation} to ${newLocation}`, deleted: `old ${oldLocation}` }[type] ?? newLocation;
  const edit =
    type === "moved"
      ? [createElement("mark", {}, newText)]
      : [oldText && createElement("del", {}, oldText), newText && createElement("ins", {}, newText)];
  const passage = createElement("div", { className: "passage" }, change.text_before, ...edit, change.text_after);
  const explanation = ["inserted", "deleted", "replaced"].includes(type) ? createExplanation(client, change, signal) : [];
  return createResultItem(`change ${type}`, TYPE_NAMES[type], location, passage, ...explanation);
}

const createResultList = (items) => createElement("ul", { className: "result-list card", hidden: !items.length }, ...items);

/** `signal` ends the explanations. */
export function createChangeList(client, changes, signal) {
  return createResultList(changes.map((change) => createChangeItem(client, change, signal)));
}

export function createFindingList(findings) {
  const createItem = ({ message, section, page, quote }) =>
    createResultItem("finding", message, formatLocation(section, page), createElement("div", { className: "passage" }, quote));
  return createResultList(findings.map(createItem));
}
