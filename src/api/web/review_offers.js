// Offers of the conversation for the questions that one prompt answers badly, or cannot hold.

import { createButton, createNotice } from "./dom.js";
import { formatMatterPath, listItems } from "./matter_api.js";
import { storeReview } from "./review_api.js";

const MIN_TABLE_DOCUMENT_COUNT = 3;
const MAX_NAME_LENGTH = 80;

/**
 * Stores a review of `question`, and returns its URL fragment. Without `isTable`, it reads by sections.
 * The first argument is a RecordClient. All files of `searchedMatterId` are added to `documents`.
 */
export async function storeQuestionReview({ client, matterId }, { documents, searchedMatterId, question, isTable }) {
  const files = searchedMatterId && (await listItems(client, formatMatterPath(searchedMatterId, "files")));
  if (files?.isComplete === false) throw new Error("Some machines are off, so the table could lack files.");
  return storeReview(client, { matterId }, {
    name: question.replace(/\s+/g, " ").slice(0, MAX_NAME_LENGTH).toWellFormed(),
    documents: [
      ...(files?.items ?? []).map(({ id }) => ({ file_id: id })),
      ...documents.map(({ fileId, name, text, warnings }) => (fileId ? { file_id: fileId } : { name, text, warnings })),
    ],
    ...(isTable ? { columns: [{ question }] } : { question }),
  });
}

/** Returns a list with a notice, or an empty one if there are too few documents for a table. */
export function createTableOffers(documents, searchedMatterId, onAccept) {
  if (documents.length < MIN_TABLE_DOCUMENT_COUNT && !searchedMatterId) return [];
  const text = "One answer about many documents can miss or confuse some.";
  const button = createButton("Ask each one separately, in a table", onAccept, "link offer-table");
  return [createNotice("warning", text, button)];
}

export const createSectionOffer = (onAccept) =>
  createButton("Read it section by section", onAccept, "link offer-sections");
