// Saves a conversation as one HTML file, which a browser prints and Word opens.

import { createElement } from "./dom.js";
import { formatDate } from "./format.js";

const HEAD = `<!doctype html><meta charset="utf-8"><style>
body { max-width: 46em; margin: 2em auto; font: 11pt/1.5 Calibri, system-ui, sans-serif; }
table { border-collapse: collapse; }
th, td { padding: 4px 8px; border: 1px solid #999; text-align: left; vertical-align: top; }
.question { margin-top: 1.5em; font-weight: bold; white-space: pre-wrap; }
.document-heading span { margin-left: 1em; }
.small { font-size: 9pt; }
.missing, .error, .warning { background: #fdebea; color: #92231b; }
</style>`;

function copyWithoutControls(turn) {
  const copy = turn.element.cloneNode(true);
  for (const link of copy.querySelectorAll(".source-link, a")) link.replaceWith(...link.childNodes);
  for (const element of copy.querySelectorAll("button, form, details, [hidden]")) element.remove();
  return copy;
}

/** The file has each turn's warnings, read share, marked citations and sources. */
export function exportConversation(turns, footnote) {
  const title = turns.flatMap((turn) => turn.documents)[0]?.name ?? "Conversation";
  const body = createElement(
    "body",
    {},
    createElement("h1", {}, title),
    createElement("p", { className: "small" }, `Exported ${formatDate(Date.now())}. ${footnote}`),
    ...turns.map(copyWithoutControls),
  );
  const href = URL.createObjectURL(new Blob([HEAD, body.outerHTML], { type: "text/html" }));
  createElement("a", { href, download: `${title.replace(/\.\w+$/, "")} answers.html` }).click();
  URL.revokeObjectURL(href);
}
