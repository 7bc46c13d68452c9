// The administrator's live view of GET /v1/cluster.

import { waitForDelay } from "./client.js";
import {
  createButton,
  createElement,
  createNotice,
  createRow,
  createTable,
  getElement,
} from "./dom.js";
import {
  formatCount,
  formatDuration,
  formatGibibytes,
  formatPercent,
  formatRate,
} from "./format.js";
import { createRequestDetails, createSliceBar } from "./timeline.js";

const REFRESH_INTERVAL_MS = 1000;
const KIND_LABELS = { new: "Question", resume: "Resume", prefill: "Prefill" };
const NODE_HEADINGS = [
  "Node",
  "State",
  "Threads",
  "Compute",
  "Send",
  "Receive",
  "Round trip",
  "Backlog",
  "Sessions",
  "Memory, GiB",
];
const PERSON_HEADINGS = ["Person", "Questions", "Late", "Refused", "Prompt tokens"];
const REQUEST_HEADINGS = [
  "Time",
  "Kind",
  "Outcome",
  "Tokens",
  "Cached",
  "Slices",
  "Owner",
  "First token",
  "Predicted",
  "",
];

// Whether a request's details are shown. Without an entry, only those of the newest request are.
const expandedStates = new Map();
const personNames = new Map([["matters", "Conversations in matters"]]);

/** Refreshes the dashboard until `signal` aborts. */
export async function runDashboard(client, signal) {
  while (!signal.aborted) {
    try {
      // A refresh would discard the selection of somebody who is copying an ID.
      if (!document.hidden && getSelection().isCollapsed) {
        const cluster = await client.readCluster();
        await readMissingNames(client, Object.keys(cluster.totals_by_person));
        renderCluster(cluster);
      }
    } catch (error) {
      getElement("dashboard-notices").replaceChildren(createNotice("error", error.message));
    }
    await waitForDelay(REFRESH_INTERVAL_MS);
  }
}

async function readMissingNames(client, personIds) {
  if (personIds.every((id) => personNames.has(id))) return;
  const people = await client.requestJson("GET", "/v1/admin/people");
  for (const id of personIds) personNames.set(id, personNames.get(id) ?? "(deleted)");
  for (const { id, name } of people.data) personNames.set(id, name);
}

function renderCluster(cluster) {
  const weights = cluster.weight_agreement;
  getElement("cluster-summary").textContent =
    `As ${cluster.self} sees the cluster · ${cluster.model} · deadline ` +
    `${formatDuration(cluster.deadline_ms)} · ` +
    `token agreement floor ${formatPercent(cluster.accuracy_floor)}` +
    (weights
      ? ` · ${weights.weight_bits}-bit weights: ${formatPercent(weights.token_agreement)} token ` +
        `agreement with 8 bits on ${weights.measured_model}`
      : "");
  getElement("dashboard-notices").replaceChildren(...createAttentionNotices(cluster));
  renderCalibration(cluster.self_calibration);
  getElement("tiles").replaceChildren(...createTiles(cluster));
  renderPersonTotals(cluster.totals_by_person);
  const nodes = [...cluster.nodes, ...(cluster.workers ?? [])];
  const nodeRows = nodes.map((node) => createNodeRow(cluster, node));
  getElement("nodes").replaceChildren(createTable(NODE_HEADINGS, nodeRows));
  renderRequests(cluster.requests);
}

function renderCalibration(calibration) {
  getElement("calibration").hidden = calibration?.state !== "running";
  getElement("calibration-summary").textContent = calibration?.summary ?? "";
  getElement("calibration-progress").value = calibration?.completed_share ?? 0;
}

function describeNodeProblem({ id, ...node }) {
  if (!node.is_reachable) return `${id} is down. Switch it on, or remove it if it is gone for good.`;
  if (node.is_draining) return `${id} is drained, and takes no new work.`;
  if (!node.can_compute) return `${id} does not compute: its model differs or is damaged.`;
}

// A majority is over half of the voters, or exactly half with the founder.
function describeMissingVoters({ nodes, storage: { voters, founder } }) {
  const isUp = (voter) => nodes.some((node) => node.id === voter && node.is_reachable);
  const missing = voters.filter((voter) => !isUp(voter));
  if (missing.length === 0) return;
  const hasReserve = 2 * (voters.length - missing.length - 1) > voters.length;
  return (
    `${missing.length} of ${voters.length} voting machines missing: ${missing.join(", ")}. ` +
    `Answers need over half, or half with ${founder}.` +
    (hasReserve ? "" : " One more failure can stop all answers.")
  );
}

function createAttentionNotices(cluster) {
  const { self, storage, model_change: modelChange } = cluster;
  const recordCount = storage.under_replicated_record_count;
  const errors = [
    !cluster.is_ready && `${self} cannot admit requests.`,
    storage.storage_failure && `${self} stores no records: ${storage.storage_failure}`,
    cluster.model_error,
    cluster.model_perplexity?.state === "implausible" && cluster.model_perplexity.summary,
    modelChange?.error && `The change to ${modelChange.model} failed: ${modelChange.error}`,
  ];
  const warnings = [
    describeMissingVoters(cluster),
    ...cluster.nodes.map(describeNodeProblem),
    recordCount > 0 && `${recordCount} records have too few copies.`,
    cluster.encoder_failure && `${self} selects no passages: ${cluster.encoder_failure}`,
    cluster.self_calibration?.state === "failed" && cluster.self_calibration.summary,
    cluster.deadline_warning,
  ];
  const notices = [
    ...errors.filter(Boolean).map((text) => createNotice("error", text)),
    ...warnings.filter(Boolean).map((text) => createNotice("warning", text)),
  ];
  return notices.length > 0 ? notices : [createNotice("success", "Nothing needs attention.")];
}

const countQuestions = (totals) => totals.on_time_count + totals.late_count + totals.refused_count;

// A flex request or a review's step has no deadline.
const isQuestion = (request) => request.kind === "new" && request.first_deadline_ms > 0;

// A retry is timed from the first attempt of its question.
const getFirstTokenMs = (request) => request.first_token_ms && request.retry_delay_ms + request.first_token_ms;

function renderRequestTable(elementId, headings, rows) {
  const emptyText = createElement("p", { className: "muted empty" }, "No requests yet.");
  getElement(elementId).replaceChildren(rows.length > 0 ? createTable(headings, rows) : emptyText);
}

function renderPersonTotals(totalsByPerson) {
  const rows = Object.entries(totalsByPerson)
    .sort(([, left], [, right]) => right.prompt_token_count - left.prompt_token_count)
    .map(([id, totals]) => {
      const counts = [countQuestions(totals), totals.late_count, totals.refused_count];
      const cells = [...counts, totals.prompt_token_count].map(formatCount);
      return createRow([personNames.get(id), ...cells]);
    });
  renderRequestTable("person-totals", PERSON_HEADINGS, rows);
}

function createTiles({ nodes, requests, totals }) {
  const offeredCount = countQuestions(totals);
  const firstTokenTimes = requests
    .filter((request) => isQuestion(request) && request.first_token_ms)
    .map(getFirstTokenMs)
    .sort((left, right) => left - right);
  const tiles = {
    "On time": offeredCount ? formatPercent(totals.on_time_count / offeredCount) : "–",
    Questions: formatCount(offeredCount),
    Late: formatCount(totals.late_count),
    Refused: formatCount(totals.refused_count),
    "Median first token": formatDuration(firstTokenTimes[firstTokenTimes.length >> 1]),
    "Nodes up": `${nodes.filter((node) => node.is_reachable).length} of ${nodes.length}`,
  };
  return Object.entries(tiles).map(([label, value]) => {
    const caption = createElement("span", { className: "muted small" }, label);
    const figure = createElement("strong", {}, value);
    return createElement("div", { className: "tile card" }, caption, figure);
  });
}

const createBadge = (kind, label) => createElement("span", { className: `badge ${kind}` }, label);

function createNodeBadge(node) {
  if (!node.is_reachable) return createBadge("error", "Down");
  if (node.is_draining) return createBadge("warning", "Draining");
  if (!node.can_compute) return createBadge("warning", "Not computing");
  return createBadge("success", node.stores_records ? "Up" : "Up, worker");
}

function createNodeRow(cluster, node) {
  const name = node.id + (node.id === cluster.scheduler ? " (scheduler)" : "");
  const budget = node.memory_budget_bytes ? ` of ${formatGibibytes(node.memory_budget_bytes)}` : "";
  const measurements = [
    formatCount(node.thread_count),
    formatRate(node.operations_per_second, 1e9, "GOP/s"),
    formatRate(node.send_bits_per_second, 1e6, "Mbit/s"),
    formatRate(node.receive_bits_per_second, 1e6, "Mbit/s"),
    formatDuration(node.round_trip_ms),
    formatDuration(node.prefill_backlog_ms),
    formatCount(node.generating_session_count),
    `${formatGibibytes(node.memory_reserved_bytes)}${budget}`,
  ];
  const cells = measurements.map((text) => (node.is_reachable ? text : "–"));
  return createRow([name, createNodeBadge(node), ...cells]);
}

function createRequestBadge(request) {
  if (request.is_retried && !request.first_token_ms) return createBadge("info", "Retried");
  if (request.error) return createBadge("error", request.first_token_ms ? "Failed" : "Refused");
  const phase = request.first_token_ms ? "Answering" : "Reading";
  if (request.is_active) return createBadge("info", phase);
  if (request.kind !== "new") return createBadge("info", "Ended");
  if (!request.first_token_ms) return createBadge("info", "Abandoned");
  if (!isQuestion(request)) return createBadge("info", "Background");
  const isOnTime = getFirstTokenMs(request) <= request.first_deadline_ms;
  return isOnTime ? createBadge("success", "On time") : createBadge("warning", "Late");
}

function describeOwner({ owner, head_moves: headMoves }) {
  const moves = headMoves.filter((move) => move.is_active);
  const suffixes = moves.map((move) => `, ${move.head_count} heads on ${move.target}`);
  return (owner || "–") + suffixes.join("");
}

function renderRequests(requests) {
  const rows = requests.flatMap((request, index) => {
    const key = `${request.gateway} ${request.kind} ${request.created_unix_ms}`;
    const isExpanded = expandedStates.get(key) ?? index === 0;
    const toggleDetails = () => {
      expandedStates.set(key, !isExpanded);
      renderRequests(requests);
    };
    const row = createRow([
      new Date(request.created_unix_ms).toLocaleTimeString(),
      KIND_LABELS[request.kind],
      createRequestBadge(request),
      formatCount(request.prompt_token_count),
      formatCount(request.cached_token_count),
      createSliceBar(request),
      describeOwner(request),
      formatDuration(getFirstTokenMs(request)),
      formatDuration(request.predicted_first_token_ms),
      createButton(isExpanded ? "Hide" : "Details", toggleDetails),
    ]);
    if (!isExpanded) return [row];
    const properties = { colSpan: REQUEST_HEADINGS.length, className: "details small" };
    const details = createElement("td", properties, ...createRequestDetails(request));
    return [row, createElement("tr", {}, details)];
  });
  renderRequestTable("requests", REQUEST_HEADINGS, rows);
}
