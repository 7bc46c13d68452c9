// Converts rendered elements to the `blocks` of POST /v1/exports, so a DOCX has what the page shows.

const BLOCK_SELECTOR = "div, h1, h2, h3, hr, li, ol, p, pre, section, ul";
const RUN_FORMAT_SELECTORS = {
  bold: "strong, .question",
  italic: "em",
  monospaced: "code, pre",
  highlighted: "mark, .error, .warning",
};

class BlockBuilder {
  blocks = [];
  #paragraph; // Receives the next run.
  #listMarker; // Of the next paragraph.

  appendChildren(element, paragraphFormat = {}, runFormat = {}) {
    for (const node of element.childNodes) {
      if (!this.#paragraph && /^\s*\n\s*$/.test(node.data ?? "")) continue; // The template's indentation.
      if (node.nodeType === Node.TEXT_NODE || node.matches("br")) {
        this.#appendRun(paragraphFormat, { ...runFormat, text: node.data ?? "\n" });
      } else {
        this.#appendElement(node, { ...paragraphFormat }, { ...runFormat });
      }
    }
  }

  #appendElement(element, paragraphFormat, runFormat) {
    if (element.matches("table")) return this.#appendTable(element);
    for (const [name, selector] of Object.entries(RUN_FORMAT_SELECTORS)) {
      if (element.matches(selector)) runFormat[name] = true;
    }
    if (element.matches(".document-heading > * + *")) this.#appendRun(paragraphFormat, { text: "\t" });
    if (!element.matches(BLOCK_SELECTOR)) return this.appendChildren(element, paragraphFormat, runFormat);
    this.#paragraph = undefined;
    if (element.matches("h1, h2, h3")) paragraphFormat.heading = true;
    if (element.matches("li")) {
      this.#flushListMarker(paragraphFormat);
      paragraphFormat.indent_level = (paragraphFormat.indent_level ?? 0) + 1;
      this.#listMarker = JSON.parse(element.style.listStyleType || '"•"').trim();
    }
    this.appendChildren(element, paragraphFormat, runFormat);
    this.#flushListMarker(paragraphFormat);
  }

  // Ends the paragraph. The marker of an item without text can be the answer, as in "12940."
  #flushListMarker(paragraphFormat) {
    if (this.#listMarker) this.#appendRun(paragraphFormat, { text: "" });
    this.#paragraph = undefined;
  }

  #appendRun(paragraphFormat, run) {
    if (!this.#paragraph) {
      this.#paragraph = { ...paragraphFormat, list_marker: this.#listMarker, runs: [] };
      this.#listMarker = undefined;
      this.blocks.push(this.#paragraph);
    }
    this.#paragraph.runs.push(run);
  }

  #appendTable(table) {
    this.#flushListMarker({});
    const listLineRuns = ({ runs }, index) => (index > 0 ? [{ text: "\n" }, ...runs] : runs);
    const convertCell = (cell) => ({ runs: convertToBlocks(cell).flatMap(listLineRuns) });
    this.blocks.push({ rows: Array.from(table.rows, (row) => Array.from(row.cells, convertCell)) });
    this.#paragraph = undefined;
  }
}

/** Returns the paragraphs and tables inside `element`. */
export function convertToBlocks(element) {
  const builder = new BlockBuilder();
  builder.appendChildren(element);
  return builder.blocks;
}
