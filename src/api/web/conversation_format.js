// How a conversation is stored. Documents and questions are only in its messages. Each record's
// metadata locates all documents so far and has the earlier answers' outcomes, so the last record
// suffices when earlier ones expire.
//
// A document is {name, text, warnings, tokenCount, turnIndex, firstLineIndex}. It is located by
// lines, because a tokenizer's Unicode normalisation changes lengths. A matter's file also has `fileId`.

// The documents precede the question, as in `seqsplit ask`, so that their context is reusable.
const QUESTION_LABEL = "Question:";
const MAX_METADATA_VALUE_BYTES = 2048;
const DOCUMENT_KEYS = Array.from({ length: 13 }, (_, index) => `documents_${index}`);

const countLines = (text) => text.split("\n").length;

const formatDocument = ({ name, text }) => `Document: ${name}\n\n${text}`;

/** Returns the content parts that start a message, up to where repeated passages or the question follow. */
export function buildMessagePrefix(documents) {
  // A node joins parts with one newline. With `is_file`, no line of a file starts another document.
  return documents.map((entry, index) => {
    // A node expands this to the same text and a newline. Only this form shares a matter's contexts.
    if (entry.fileId) return { type: "input_file", file_id: entry.fileId };
    const text = formatDocument(entry) + (index + 1 < documents.length ? "\n" : "");
    return { type: "text", text, is_file: true };
  });
}

/** Returns a message's content. Also sets each document's `firstLineIndex`. */
export function buildMessage(documents, question) {
  if (documents.length === 0) return question;
  documents.forEach((entry, index) => {
    const endIndex = countLines(documents.slice(0, index + 1).map(formatDocument).join("\n\n"));
    entry.firstLineIndex = endIndex - countLines(entry.text);
  });
  const separator = documents.at(-1).fileId ? "" : "\n";
  const parts = [...buildMessagePrefix(documents), { text: `${separator}${QUESTION_LABEL} ${question}` }];
  return parts.map((part) => (part.file_id ? part : { ...part, type: "input_text" }));
}

/**
 * `predecessorId` is the response that this one continues or replaces. `outcomes` has Turn.outcome
 * of each earlier turn. Throws if they and `documents` exceed the metadata's limit. `matter` is
 * ConversationMatter.settings, or undefined.
 */
export function encodeMetadata({ id, predecessorId = "", requestId, outcomes, documents, matter }) {
  const metadata = {
    conversation: id,
    turn_index: String(outcomes.length),
    predecessor: predecessorId,
  };
  const entries = documents.map(({ text, ...entry }) => ({ ...entry, lineCount: countLines(text) }));
  let rest = JSON.stringify({ requestId, outcomes, documents: entries, matter });
  for (const key of DOCUMENT_KEYS) {
    const { read } = new TextEncoder().encodeInto(rest, new Uint8Array(MAX_METADATA_VALUE_BYTES));
    metadata[key] = rest.slice(0, read);
    rest = rest.slice(read);
    if (!rest) return metadata;
  }
  throw new Error("These files have too many warnings for one conversation. Remove a file.");
}

/** Returns `documents`, without their text, any `matter`, and since release 0.2.1 `outcomes` and `requestId`. */
export function decodeMetadata(metadata) {
  // Release 0.1.0 stored one unlabelled document, by its length.
  const length = Number(metadata.document_length);
  if (length) {
    const entry = { name: metadata.document_name, length, warnings: [], tokenCount: 0 };
    return { documents: [{ ...entry, turnIndex: 0, firstLineIndex: 0 }] };
  }
  const value = JSON.parse(DOCUMENT_KEYS.map((key) => metadata[key]).join("") || "[]");
  return Array.isArray(value) ? { documents: value } : value;
}

/** Returns {documents, question, answer, outcome} of `record`'s turns. The last has no answer. */
export async function readTurns(client, record, signal) {
  const path = `/v1/responses/${record.id}/input_items?order=asc&limit=10000`;
  const items = await client.requestJson("GET", path, undefined, signal);
  const texts = items.data.map((item) => item.content[0].text);
  const { documents, outcomes } = decodeMetadata(record.metadata);
  const turns = [];
  for (let index = 0; index < texts.length; index += 2) {
    const outcome = outcomes?.[index / 2];
    turns.push({ documents: [], question: texts[index], answer: texts[index + 1], outcome });
  }
  for (const { length, lineCount, ...entry } of documents) {
    const message = texts[2 * entry.turnIndex];
    const lines = message.split("\n");
    const endIndex = entry.firstLineIndex + (lineCount ?? countLines(message.slice(0, length)));
    const turn = turns[entry.turnIndex];
    turn.documents.push({ ...entry, text: lines.slice(entry.firstLineIndex, endIndex).join("\n") });
    const labelledQuestion = lines.slice(endIndex + 1).join("\n");
    turn.question = labelledQuestion.slice(QUESTION_LABEL.length + 1);
  }
  return turns;
}
