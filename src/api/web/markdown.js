// Renders the tokens of the `marked` lexer as elements. No string is ever parsed as HTML.

import { createElement, createRow, createTable } from "./dom.js";
import { maskLiterals, parseTokens, unmaskText } from "./markdown_lexer.js";

// Unicode noncharacters, which carry a range's bounds through the lexer.
const [RANGE_BEGIN, RANGE_END] = ["\uFDD0", "\uFDD1"];
const RANGE_MARKER = /(\uFDD0\d+\uFDD0|\uFDD1)/;
const CONTAINER_TAGS = { em: "em", heading: "h3", paragraph: "p", strong: "strong" };

// The number can be that of a section, and "-" or "*" a sign, so the marker stays as written.
function getListMarker({ raw }) {
  return /^\s*\* +[\p{L}*"“]/u.test(raw) ? "•" : /\S+/.exec(raw)[0];
}

// A second row such as "| - | - |" is more likely data than the header's delimiter.
const hasShortDelimiter = ({ raw }) => /(?<!-)-(?!-)/.test(raw.split("\n")[1].replace(/:-|-:/g, "--"));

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
        return createElement("br");
      case "hr":
        if (/^\s*-+\s*$/.test(token.raw)) return createElement("hr");
        return createElement("p", {}, ...this.#renderText(token.raw.trim()));
      case "code": {
        const firstLine = /^[a-z]*$/.test(token.lang ?? "") ? "" : `${token.lang}\n`;
        return createElement("pre", {}, ...this.#renderText(firstLine + token.text));
      }
      case "codespan":
        return createElement("code", {}, ...this.#renderText(token.text));
      case "list":
        return this.#renderList(token);
      case "table":
        return this.#renderTable(token);
      default:
        if (token.tokens) return this.renderTokens(token.tokens);
        return this.#renderText(token.text.replace(/&lt;br ?\/?&gt;/g, "\n"));
    }
  }

  #renderChildren(tag, { tokens }) {
    return createElement(tag, {}, ...this.renderTokens(tokens));
  }

  #renderList({ items, ordered }) {
    let markerLength = 1;
    const elements = items.map((item) => {
      // The lexer gives each paragraph of an item the type of inline text.
      const isText = ({ type }) => type === "text";
      const hasParagraphs = item.tokens.filter(isText).length > 1;
      const tokens = item.tokens.map((token) => (hasParagraphs && isText(token) ? { ...token, type: "paragraph" } : token));
      const element = this.#renderChildren("li", { tokens });
      const marker = getListMarker(item);
      markerLength = Math.max(markerLength, marker.length);
      element.style.listStyleType = JSON.stringify(`${marker} `);
      if (ordered) element.value = parseInt(marker, 10); // For Word, which ignores that style.
      return element;
    });
    const list = createElement(ordered ? "ol" : "ul", {}, ...elements);
    list.style.paddingLeft = `${markerLength + 2}ch`; // A marker outside the padding is clipped.
    return list;
  }

  #renderTable(token) {
    if (hasExcessCells(token) || hasShortDelimiter(token)) {
      return createElement("pre", { className: "raw-table" }, ...this.#renderText(token.raw));
    }
    const renderCells = (cells) => cells.map((cell) => this.#renderChildren("span", cell));
    const rows = token.rows.map((cells) => createRow(renderCells(cells)));
    return createTable(renderCells(token.header), rows);
  }

  #renderText(text) {
    const parts = unmaskText(text).split(RANGE_MARKER);
    return parts.flatMap((part, index) => {
      if (index % 2 === 0) return part ? [this.#openRange?.wrapText(part) ?? part] : [];
      const suffix = part === RANGE_END ? (this.#openRange?.createSuffix?.() ?? []) : [];
      this.#openRange = part === RANGE_END ? undefined : this.ranges[part.slice(1, -1)];
      // The suffix follows a closing quotation mark, and the "(b)" of a section.
      const [closingText] = suffix.length > 0 ? /^(?:["”'’]|(?:\(\w{1,4}\))*)/.exec(parts[index + 1]) : [""];
      parts[index + 1] = parts[index + 1].slice(closingText.length);
      return closingText ? [closingText, ...suffix] : suffix;
    });
  }
}

/**
 * Returns the nodes of `markdown`. `ranges` are disjoint `{begin, end, wrapText}` in ascending order;
 * `wrapText` returns the node for each run of text between those string indices. The optional
 * `createSuffix` returns the nodes that follow the range.
 */
export function renderMarkdown(markdown, ranges = []) {
  let source = maskLiterals(markdown);
  for (const [index, { begin, end }] of [...ranges.entries()].reverse()) {
    const markedText = `${RANGE_BEGIN}${index}${RANGE_BEGIN}${source.slice(begin, end)}${RANGE_END}`;
    source = source.slice(0, begin) + markedText + source.slice(end);
  }
  return new TokenRenderer(ranges).renderTokens(parseTokens(source));
}
