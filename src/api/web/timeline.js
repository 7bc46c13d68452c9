// The details of one request: its slices, each task's timeline, and its moves.

import { createElement } from "./dom.js";
import { formatCount, formatDuration, formatPercent } from "./format.js";

const formatRange = ({ begin, end }) => `${formatCount(begin)}–${formatCount(end)}`;

function createSegment(className, title, beginShare, endShare) {
  const segment = createElement("span", { className: `segment ${className}`, title });
  segment.style.left = `${100 * beginShare}%`;
  segment.style.width = `${100 * (endShare - beginShare)}%`;
  return segment;
}

/** Returns a bar with one segment for each slice, whose cached part has its own colour. */
export function createSliceBar(request) {
  const total = request.prompt_token_count;
  const segments = request.slices.map((slice) => {
    const title = formatRange(slice);
    const segment = createSegment("compute", title, slice.begin / total, slice.end / total);
    const cachedShare = (request.cached_token_count - slice.begin) / (slice.end - slice.begin);
    if (cachedShare > 0) segment.append(createSegment("cached", "", 0, Math.min(cachedShare, 1)));
    return segment;
  });
  return createElement("div", { className: "track slices" }, ...segments);
}

/** Returns when the task finished, or how far it has come. */
function getFinishMs(request, task) {
  return task.finish_ms || request.assignment_ms + task.wait_ms + task.compute_ms;
}

// A task reports only its totals, so its waiting time is drawn as one piece before its computation.
function createTaskRow(request, task, scaleMs) {
  const finishMs = getFinishMs(request, task);
  const computeStartMs = Math.max(finishMs - task.compute_ms, 0);
  const waitStartMs = Math.max(computeStartMs - task.wait_ms, 0);
  const createInterval = (kind, label, beginMs, endMs) => {
    const title = `${label}: ${formatDuration(endMs - beginMs)}`;
    return createSegment(kind, title, beginMs / scaleMs, endMs / scaleMs);
  };
  const track = createElement(
    "div",
    { className: "track" },
    createInterval("wait", "Waiting for context", waitStartMs, computeStartMs),
    createInterval("compute", "Computing", computeStartMs, finishMs),
  );
  if (request.first_token_ms) {
    const share = request.first_token_ms / scaleMs;
    track.append(createSegment("marker", "First token", share, share));
  }
  const layer = `layer ${task.completed_layer_count}`;
  const progress = task.finish_ms ? formatDuration(finishMs) : layer;
  const cells = [task.node, formatRange(task), track, progress];
  return cells.map((cell) => createElement("div", {}, cell));
}

function describeSessionMove({ source, target, token_index: tokenIndex, reason }) {
  return `The session moved from ${source} to ${target} at token ${tokenIndex}: ${reason}`;
}

function describeHeadMove(move) {
  const route = `${move.head_count} KV heads moved from ${move.source} to ${move.target}`;
  const ending = move.end_reason ? `, and returned: ${move.end_reason}` : "";
  return `${route} in ${move.phase}${ending}`;
}

function describeRequest(request) {
  const standby = request.standby + (request.is_standby_ready ? "" : " (copying)");
  const facts = [
    request.response_id,
    request.plan_id && `token agreement ${formatPercent(request.calibrated_accuracy)}`,
    `gateway ${request.gateway}`,
    request.standby && `standby ${standby}`,
    request.resplit_count && `re-split ${request.resplit_count} times`,
  ];
  return [
    facts.filter(Boolean).join(" · "),
    request.error,
    ...request.moves.map(describeSessionMove),
    ...request.head_moves.map(describeHeadMove),
    ...request.rebuilt_tasks.map((task) => `${task.node} rebuilt tokens ${formatRange(task)}`),
  ].filter(Boolean);
}

function createLegend() {
  const entries = { wait: "waiting for context", compute: "computing", marker: "first token" };
  const items = Object.entries(entries).map(([kind, label]) =>
    createElement("span", {}, createElement("i", { className: kind }), label),
  );
  return createElement("div", { className: "legend muted" }, ...items);
}

export function createRequestDetails(request) {
  const finishTimes = request.tasks.map((task) => getFinishMs(request, task));
  const firstTokenMs = request.first_token_ms || request.predicted_first_token_ms;
  const scaleMs = 1.02 * Math.max(firstTokenMs, ...finishTimes, 1);
  const rows = request.tasks.flatMap((task) => createTaskRow(request, task, scaleMs));
  const lines = describeRequest(request).map((line) => createElement("p", {}, line));
  const timeline = createElement("div", { className: "timeline" }, ...rows);
  return [...lines, ...(rows.length > 0 ? [timeline, createLegend()] : [])];
}
