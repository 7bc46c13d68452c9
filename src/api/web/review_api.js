// The routes of reviews and checklists. A reference is {id, matterId}; `matterId` is absent for a private one.

import { generateId } from "./client.js";

export const formatReviewHash = ({ id, matterId }) => ["#reviews", id, matterId].filter(Boolean).join("/");

export const formatReviewPath = (id) => `/v1/reviews/${encodeURIComponent(id)}`;

function formatPrecondition(revision, maxRemovedVerdictCount) {
  if (revision === undefined) return "";
  const verdictLimit = maxRemovedVerdictCount === undefined ? "" : `&max_removed_verdict_count=${maxRemovedVerdictCount}`;
  return `?expected_revision=${revision}${verdictLimit}`;
}

/**
 * Creates the review, or replaces the one with `id` if that still has `revision` and loses at most
 * `maxRemovedVerdictCount` verdicts. Returns the URL fragment that shows it.
 */
export async function storeReview(client, { id = `rev_${generateId()}`, matterId, revision, maxRemovedVerdictCount }, body) {
  await client.requestInMatter(matterId, "PUT", formatReviewPath(id) + formatPrecondition(revision, maxRemovedVerdictCount), body);
  return formatReviewHash({ id, matterId });
}

export function storeChecklist(client, { id = `chk_${generateId()}`, matterId, revision }, body) {
  return client.requestInMatter(matterId, "PUT", `/v1/checklists/${encodeURIComponent(id)}${formatPrecondition(revision)}`, body);
}
