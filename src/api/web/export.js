// Saves a conversation as HTML, which a browser prints, an answer as DOCX, and its tables as XLSX.

import { createDocumentCard } from "./attachments.js";
import { createElement } from "./dom.js";
import { convertToBlocks } from "./export_blocks.js";
import { formatDate } from "./format.js";
import { renderMarkdown } from "./markdown.js";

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

// Without the page's style sheet, only an element breaks the line of a table's cell.
function insertCellBreaks(root) {
  for (const parent of root.querySelectorAll("th *, td *")) {
    for (const node of [...parent.childNodes].filter((child) => child.data?.includes("\n"))) {
      node.replaceWith(...node.data.split("\n").flatMap((line) => [createElement("br"), line]).slice(1));
    }
  }
  return root;
}

function createExportBody(title, turns, footnote) {
  return createElement(
    "body",
    {},
    createElement("h1", {}, title),
    createElement("p", { className: "small" }, `Exported ${formatDate(Date.now())}. ${footnote}`.replace(/\s+/g, " ")),
    ...turns.map(copyWithoutControls),
  );
}

export function downloadBlob(blob, fileName) {
  const href = URL.createObjectURL(blob);
  createElement("a", { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}

export const removeExtension = (fileName) => fileName.replace(/\.\w+$/, "");

/** Saves the file that `path` returns for `body`, with `body.format` as its extension. */
export async function downloadExport(client, baseName, body, path = "/v1/exports") {
  downloadBlob(await client.requestBlob("POST", path, body), `${baseName}.${body.format}`);
}

/** The file has each turn's warnings, read share, marked citations and sources. */
export function exportConversation(title, turns, footnote) {
  const blob = new Blob([HEAD, insertCellBreaks(createExportBody(title, turns, footnote)).outerHTML], { type: "text/html" });
  downloadBlob(blob, `${removeExtension(title)} answers.html`);
}

// A cell is a number only if that prints the same, unlike the section "4.10" or the code "007".
const parseCell = ({ textContent: text }) =>
  /^-?[\d.]{1,15}$/.test(text) && `${Number(text)}` === text ? Number(text) : text;

/** Returns the rows of the answer's tables, each followed by an empty row, and then its notices. */
function listTableRows(turn) {
  const tables = createElement("div", {}, ...renderMarkdown(turn.answer)).querySelectorAll("table, .raw-table");
  const parseRow = (row) => Array.from(row.cells, parseCell);
  // The cells of a table that the page shows as text are uncertain, so each line is one cell.
  const parseRows = ({ rows, textContent }) =>
    rows ? Array.from(rows, parseRow) : textContent.trim().split("\n").map((line) => [line]);
  const notices = copyWithoutControls(turn).querySelectorAll(".notice");
  return [
    ...[...tables].flatMap((table) => [...parseRows(table), []]),
    ...Array.from(notices, (notice) => [notice.textContent]),
  ];
}

/**
 * `format` is "docx" for what exportConversation saves of the turn, or "xlsx" for its tables.
 * `documents` are those of the conversation up to the turn, whose warnings apply to it.
 */
export function exportTurn(client, title, { element, answer }, documents, footnote, format) {
  const turn = { element: element.cloneNode(true), answer };
  turn.element.querySelector(".documents").replaceChildren(...documents.map((entry) => createDocumentCard(entry)));
  const content =
    format === "xlsx"
      ? { rows: listTableRows(turn) }
      : { blocks: convertToBlocks(createExportBody(title, [turn], footnote)) };
  return downloadExport(client, `${removeExtension(title)} answer`, { format, ...content });
}

/** Returns HTML for the clipboard. Word takes no style sheet from there, so tables get a border. */
export function formatClipboardHtml(markdown) {
  const element = createElement("div", {}, ...renderMarkdown(markdown));
  for (const table of element.querySelectorAll("table")) {
    Object.assign(table, { border: 1, cellSpacing: 0, cellPadding: 4 });
  }
  // The page's policy forbids copied styles, so a list marker that can be a sign becomes text.
  for (const item of element.querySelectorAll("ul > li")) {
    const marker = JSON.parse(item.style.listStyleType);
    const firstLine = item.firstChild?.nodeName === "P" ? item.firstChild : item;
    if (/^[-+] (?:[(.]|[A-Z]{2,3} ?)?[\p{N}\p{Sc}]/u.test(marker + item.textContent)) firstLine.prepend(marker);
  }
  for (const child of element.querySelectorAll("[style]")) child.removeAttribute("style");
  return insertCellBreaks(element).innerHTML;
}
