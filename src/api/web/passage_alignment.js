// Finds a passage of the converted text among the words of a rendered page. The two differ in
// table notation, comments, hyphenation, running heads and the order of columns, so this is a
// repeated local alignment (Smith-Waterman) of their tokens.

const MATCH_SCORE = 2;
const EDIT_PENALTY = 1;
const MIN_RUN_TOKEN_COUNT = 3;
const MAX_RUN_COUNT = 12;
const MIN_MATCHED_SHARE = 0.5;
const MAX_BASELINE_SHIFT_SHARE = 0.2;
const MAX_PASSAGE_TOKEN_COUNT = 600;
const MAX_PAGE_TOKEN_COUNT = 10000;
// A script without spaces has one token for each character.
const TOKEN_PATTERN = /[\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}\p{sc=Thai}]|[\p{L}\p{N}]+/gu;

const listTokens = (text) => text.normalize("NFKC").toLowerCase().match(TOKEN_PATTERN) ?? [];

/** Returns the [passage index, page index] pairs of the best local alignment, in order. */
function alignTokens(passageTokens, pageTokens) {
  const width = pageTokens.length + 1;
  const scores = new Int16Array((passageTokens.length + 1) * width);
  const getPair = (cell) => [Math.floor(cell / width) - 1, (cell % width) - 1];
  const isMatch = (row, column) => passageTokens[row] !== null && passageTokens[row] === pageTokens[column];
  let bestCell = 0;
  for (let row = 0; row < passageTokens.length; row++) {
    for (let column = 0, cell = (row + 1) * width + 1; column < pageTokens.length; column++, cell++) {
      const diagonal = scores[cell - width - 1] + (isMatch(row, column) ? MATCH_SCORE : -EDIT_PENALTY);
      scores[cell] = Math.max(0, diagonal, scores[cell - width] - EDIT_PENALTY, scores[cell - 1] - EDIT_PENALTY);
      if (scores[cell] > scores[bestCell]) bestCell = cell;
    }
  }
  const pairs = [];
  for (let cell = bestCell; scores[cell] > 0; ) {
    const pair = getPair(cell);
    if (isMatch(...pair)) pairs.unshift(pair);
    const isPredecessor = (step) => scores[cell - step] - EDIT_PENALTY === scores[cell];
    cell -= isMatch(...pair) ? width + 1 : [width + 1, width, 1].find(isPredecessor);
  }
  return pairs;
}

/** Returns the start indices of the disjoint occurrences of `phrase` in `tokens`. */
function listOccurrences(tokens, phrase) {
  const indices = [];
  for (let index = 0; phrase.length > 0 && index < tokens.length; index++) {
    if (!phrase.every((token, offset) => tokens[index + offset] === token)) continue;
    indices.push(index);
    index += phrase.length - 1;
  }
  return indices;
}

/**
 * Returns runs of consecutive `words`, each of which has a `text`, that are `passageText`. The
 * result is empty unless most of the passage is on the page. `precedingText` is the page's converted
 * text before the passage, which can have copies of it.
 */
export function findPassageRuns(words, passageText, precedingText = "") {
  const passageTokens = listTokens(passageText).slice(0, MAX_PASSAGE_TOKEN_COUNT);
  const tokenLists = words.map(({ text }) => listTokens(text));
  const pageTokens = tokenLists.flat().slice(0, MAX_PAGE_TOKEN_COUNT);
  const wordIndices = tokenLists.flatMap((tokens, index) => tokens.map(() => index));
  const copyCount = listOccurrences(listTokens(precedingText), passageTokens).length;
  // The page can lack a copy, such as a comment's, so its last one stays.
  for (const index of listOccurrences(pageTokens, passageTokens).slice(0, -1).slice(0, copyCount)) {
    pageTokens.fill(null, index, index + passageTokens.length);
  }
  const runs = [];
  let matchCount = 0;
  while (runs.length < MAX_RUN_COUNT && matchCount < passageTokens.length) {
    const pairs = alignTokens(passageTokens, pageTokens);
    if (pairs.length < Math.min(MIN_RUN_TOKEN_COUNT, passageTokens.length)) break;
    const [[, first], [, last]] = [pairs[0], pairs.at(-1)];
    runs.push(words.slice(wordIndices[first], wordIndices[last] + 1));
    matchCount += pairs.length;
    for (const [passageIndex] of pairs) passageTokens[passageIndex] = null;
    pageTokens.fill(null, first, last + 1);
  }
  return matchCount >= MIN_MATCHED_SHARE * passageTokens.length ? runs : [];
}

/** Returns one {left, top, right, bottom} for each line of `words`, which have the same fields. */
export function mergeLineBoxes(words) {
  const boxes = [];
  for (const { left, top, right, bottom } of words) {
    const box = boxes.at(-1);
    // A skewed line gets several boxes.
    if (box && Math.abs(bottom - box.bottom) <= MAX_BASELINE_SHIFT_SHARE * (bottom - top)) {
      Object.assign(box, { left: Math.min(box.left, left), right: Math.max(box.right, right) });
    } else {
      boxes.push({ left, top, right, bottom });
    }
  }
  return boxes;
}
