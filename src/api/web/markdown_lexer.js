// The subset of Markdown that cannot hide a character that an answer copied from a document.

import "./marked.umd.js";

const { Lexer, Tokenizer, getDefaults } = globalThis.marked;

const MAX_NESTING_DEPTH = 6;
// While the lexer runs, a literal one of these is replaced by a Unicode noncharacter.
const MASKED_CHARACTERS = "*_\\&#~[`";
const FIRST_MASK_CODE = 0xfdd2;
const MASK_PATTERN = /[\uFDD2-\uFDD9]/g;
// An apostrophe or a digit separator, as in "Tenant`s" and "5`000".
const LITERAL_BACKTICK_PATTERN = /(?<=[\p{L}\p{N}])`(?=[\p{L}\p{N}])/gu;
const ENTITIES = { "&amp;": "&", "&lt;": "<", "&gt;": ">", "&quot;": '"', "&#39;": "'" };

const maskCharacter = (character) =>
  String.fromCharCode(FIRST_MASK_CODE + MASKED_CHARACTERS.indexOf(character));

/** Returns the source text of a token's `text`. */
export const unmaskText = (text) =>
  text
    .replace(/&#?\w+;/g, (entity) => ENTITIES[entity] ?? entity)
    .replace(MASK_PATTERN, (mask) => MASKED_CHARACTERS[mask.charCodeAt(0) - FIRST_MASK_CODE]);

// Products ("120*80"), footnote marks ("5%*") and redactions ("[***]", "$**") are not emphasis.
function isEmphasisDelimiter(length, previous = " ", next = " ") {
  if (length > 2 || (length === 1 && /[\p{N}\p{Sc}%]/u.test(previous + next))) return false;
  const canOpen = /[\s("“'‘|—]/.test(previous) && /[^\s)\]}%,.;:]/.test(next);
  const canClose = /[^\s([{\\\p{Sc}]/u.test(previous) && /[\s)"”'’|—,.;:!?<]/.test(next);
  return canOpen || canClose;
}

function maskLine(line) {
  const bulletIndex = /^\s*(?=\* +(?:[^\s*]|\*+[^\s*]))/.exec(line)?.[0].length;
  const headingIndex = /^\s*(?=#{2,6} +\S|# +[\p{Lu}*])/u.exec(line)?.[0].length;
  return line.replace(/\*+|#+|[_&~[]|\\(?!\|)/g, (run, index) => {
    const isEmphasis =
      run[0] === "*" && isEmphasisDelimiter(run.length, line[index - 1], line[index + run.length]);
    const isMarkup = isEmphasis || index === bulletIndex || index === headingIndex;
    return isMarkup ? run : maskCharacter(run[0]).repeat(run.length);
  });
}

/** Returns `markdown`, at the same length, with its literal characters hidden from the lexer. */
export const maskLiterals = (markdown) =>
  markdown
    .replace(/[\uFDD0-\uFDEF]/g, "\uFFFD")
    .replace(/.+/g, maskLine)
    .replace(LITERAL_BACKTICK_PATTERN, maskCharacter);

class RestrictedTokenizer extends Tokenizer {
  #depth = 0;

  list(source) {
    return this.#limitDepth(() => super.list(source));
  }

  emStrong(...parameters) {
    return this.#limitDepth(() => super.emStrong(...parameters));
  }

  // The lexer recurses for each level, so deeper markup stays literal text.
  #limitDepth(tokenize) {
    if (this.#depth === MAX_NESTING_DEPTH) return undefined;
    this.#depth++;
    const token = tokenize();
    this.#depth--;
    return token;
  }
}

// A document could make the model write a link that discloses it.
const LINK_RULES = ["autolink", "def", "html", "link", "reflink", "tag", "url"];
// These would hide ">", "~", "\", "=" or "-".
const SIGN_RULES = ["blockquote", "del", "escape", "lheading"];
for (const rule of [...LINK_RULES, ...SIGN_RULES]) RestrictedTokenizer.prototype[rule] = () => {};

/** `source` is a result of maskLiterals. */
export function parseTokens(source) {
  const options = { ...getDefaults(), breaks: true, tokenizer: new RestrictedTokenizer() };
  return new Lexer(options).lex(source);
}
