// Renders the tokens of the `marked` lexer as elements. No string is ever parsed as HTML.

import { createElement, createRow, createTable } from "./dom.js";
import "./marked.umd.js";

// Unicode noncharacters, which carry a range's bounds through the lexer.
const [RANGE_BEGIN, RANGE_END] = ["\uFDD0", "\uFDD1"];
const RANGE_MARKER = /(\uFDD0\d+\uFDD0|\uFDD1)/;
const ENTITIES = { "&amp;": "&", "&lt;": "<", "&gt;": ">", "&quot;": '"', "&#39;": "'" };
const CONTAINER_TAGS = {
  blockquote: "blockquote",
  em: "em",
  heading: "h3",
  paragraph: "p",
  strong: "strong",
};

// These stay literal text. A document could make the model write a link that discloses it.
const DISABLED_RULES = ["autolink", "def", "del", "html", "link", "reflink", "tag", "url"];
const tokenizer = Object.fromEntries(DISABLED_RULES.map((rule) => [rule, () => undefined]));
globalThis.marked.use({ breaks: true, tokenizer });

const unescapeText = (text) => text.replace(/&#?\w+;/g, (entity) => ENTITIES[entity] ?? entity);

// The lexer drops the cells of a row that exceed the header's.
function hasExcessCells({ raw, header }) {
  const countCells = (line) => line.replace(/^\s*\||\|\s*$/g, "").split(/(?<!\\)\|/).length;
  return raw.split("\n").some((line) => countCells(line) > header.length);
}

class TokenRenderer {
  #openRange;

  constructor(ranges) {
    this.ranges = ranges;
  }

  renderTokens(tokens) {
    return tokens.flatMap((token) => this.#renderToken(token));
  }

  #renderToken(token) {
    if (token.type in CONTAINER_TAGS) return this.#renderChildren(CONTAINER_TAGS[token.type], token);
    switch (token.type) {
      case "space":
        return [];
      case "br":
      case "hr":
        return createElement(token.type);
      case "code":
        return createElement("pre", {}, ...this.#renderText(token.text));
      case "codespan":
        return createElement("code", {}, ...this.#renderText(unescapeText(token.text)));
      case "list":
        return this.#renderList(token);
      case "table":
        return this.#renderTable(token);
      default:
        if (token.tokens) return this.renderTokens(token.tokens);
        return this.#renderText(unescapeText(token.text).replace(/<br ?\/?>/g, "\n"));
    }
  }

  #renderChildren(tag, { tokens }) {
    return createElement(tag, {}, ...this.renderTokens(tokens));
  }

  #renderList({ items, ordered }) {
    const elements = items.map((item) => {
      const element = this.#renderChildren("li", item);
      // The numbers can be those of sections, so they are not made consecutive.
      if (ordered) element.value = parseInt(item.raw, 10);
      if (item.task) element.prepend(item.checked ? "☒ " : "☐ ");
      return element;
    });
    return createElement(ordered ? "ol" : "ul", {}, ...elements);
  }

  #renderTable(token) {
    if (hasExcessCells(token)) return createElement("pre", {}, ...this.#renderText(token.raw));
    const renderCells = (cells) => cells.map((cell) => this.#renderChildren("span", cell));
    const rows = token.rows.map((cells) => createRow(renderCells(cells)));
    return createTable(renderCells(token.header), rows);
  }

  #renderText(text) {
    return text.split(RANGE_MARKER).flatMap((part, index) => {
      if (index % 2 === 0) return part ? [this.#openRange?.wrapText(part) ?? part] : [];
      this.#openRange = part === RANGE_END ? undefined : this.ranges[part.slice(1, -1)];
      return [];
    });
  }
}

/**
 * Returns the nodes of `markdown`. `ranges` are disjoint `{begin, end, wrapText}` in ascending order;
 * `wrapText` returns the node for each run of text between those string indices.
 */
export function renderMarkdown(markdown, ranges = []) {
  let source = markdown.replace(/[\uFDD0\uFDD1]/g, "\uFFFD");
  for (const [index, { begin, end }] of [...ranges.entries()].reverse()) {
    const markedText = `${RANGE_BEGIN}${index}${RANGE_BEGIN}${source.slice(begin, end)}${RANGE_END}`;
    source = source.slice(0, begin) + markedText + source.slice(end);
  }
  return new TokenRenderer(ranges).renderTokens(globalThis.marked.lexer(source));
}
