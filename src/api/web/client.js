// The HTTP API, with failover to the cluster's other nodes.

import { fetchWithBody, findRejectingNode, getSilenceTimeoutMs, monitorNode, selectNode } from "./node_probes.js";

const FAILOVER_CHECK_TIMEOUT_MS = 5000;
const MAX_READ_SILENCE_MS = 10000;
const RETRY_DELAY_MS = 250; // Follows each failure but the first since the last event.
const DELAY_JITTER_SHARE = 0.2;
const DRAIN_COMMENT = ": draining";
const RETRY_TIMEOUT_MS = 15000;
const STABLE_RUN_MS = 5000; // A review's stream that stays open this long counts as progress.
const CHANGE_TIMEOUT_MS = 60000;
const READ_REASON_COMMENT = /^: read-reason (.+)/;
const PROGRESS_COMMENT = /^: progress (\S+) (\d+)/;
const RETRYABLE_CODES = ["unavailable", "too_many_connections"];

const trimUrl = (url) => url.replace(/\/$/, "");
const PAGE_URL = trimUrl(new URL(".", location.href).href); // It has a proxy's path prefix.

/** A refusal from a node, or the code "unavailable" if none could be reached. */
export class ApiError extends Error {
  /** `response` is absent for an error event. */
  constructor({ message, code, suggested_deadline_ms: suggestedDeadlineMs }, response) {
    super(message);
    Object.assign(this, { code, suggestedDeadlineMs });
    this.isBusy = code === "busy" || response?.status === 429;
    this.retryAfterMs = 1000 * (Number(response?.headers.get("Retry-After")) || 1);
  }
}

const buildMatterHeaders = (matterId) => (matterId ? { "Seqsplit-Matter": matterId } : {});

const addJitter = (delayMs) => delayMs * (1 + DELAY_JITTER_SHARE * Math.random());

export function generateId() {
  const words = crypto.getRandomValues(new Uint32Array(4));
  return Array.from(words, (word) => word.toString(16).padStart(8, "0")).join("");
}

/** Resolves after `delayMs`, or rejects when `signal` aborts. */
export function waitForDelay(delayMs, signal) {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const abort = () => reject(signal.reason);
    signal?.addEventListener("abort", abort, { once: true });
    setTimeout(() => {
      signal?.removeEventListener("abort", abort);
      resolve();
    }, delayMs);
  });
}

/** One request to one node. It is aborted when the node falls silent. */
class Attempt {
  hasProgressed = false;
  hasWaited = false; // The node accepted the request and sent a comment.
  successorUrl; // Set if the node drains and another one is ready.
  #controller = new AbortController();

  constructor(nodeUrl, apiKey, signal) {
    Object.assign(this, { nodeUrl, apiKey });
    this.signal = AbortSignal.any([this.#controller.signal, ...(signal ? [signal] : [])]);
    // A node sends nothing before the first token, so other requests test that it is alive.
    this.stopMonitor = monitorNode(nodeUrl, () => this.close());
  }

  /** Returns the response, or throws an ApiError for a refusal. */
  async send(method, path, body, headers = {}) {
    const isJson = body !== undefined && !(body instanceof ArrayBuffer || body instanceof FormData);
    const response = await fetchWithBody(this.nodeUrl + path, {
      method,
      headers: { Authorization: `Bearer ${this.apiKey}`, ...headers },
      body: isJson ? JSON.stringify(body) : body,
      signal: this.signal,
    });
    if (response.ok) return response;
    const reply = await response.json().catch(() => null);
    if (reply?.error?.code) throw new ApiError(reply.error, response);
    const code = response.status >= 500 ? "unavailable" : "http_error";
    const message = `A proxy replied with HTTP status ${response.status}.`;
    throw new ApiError({ code, message }, response);
  }

  /**
   * Yields the data of each event, which the server puts on one line. Throws at an error event, at
   * the end of the stream, and once `handleComment` has set `successorUrl`.
   */
  async *readEvents(response, handleComment) {
    this.stopMonitor();
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    const startTime = performance.now();
    for (let partialLine = "", isAnswering = false; ; ) {
      // Closing the stream discards what the nodes have read, so a long read tolerates a longer silence.
      const readTimeoutMs = isAnswering ? 0 : Math.min((performance.now() - startTime) / 10, MAX_READ_SILENCE_MS);
      const silenceTimer = setTimeout(() => this.close(), Math.max(getSilenceTimeoutMs(), readTimeoutMs));
      const { value, done } = await reader.read().finally(() => clearTimeout(silenceTimer));
      if (done) throw new Error("The stream ended early.");
      const lines = (partialLine + value).split("\n");
      partialLine = lines.pop();
      for (const line of lines) {
        this.hasWaited ||= line.startsWith(":");
        if (line.startsWith(":")) await handleComment?.(line);
        if (this.successorUrl) throw new Error("The node is draining.");
        if (!line.startsWith("data: ")) continue;
        const event = JSON.parse(line.slice(6));
        if (event.error) throw new ApiError(event.error);
        isAnswering ||= event.type?.startsWith("response.");
        yield event;
      }
    }
  }

  close() {
    this.stopMonitor();
    this.#controller.abort();
  }
}

export class ClusterClient {
  replacementKey; // The signed-in person's next key, while its rotation is unconfirmed.
  #nodeUrls = [PAGE_URL];
  #currentUrl = PAGE_URL;
  #pendingChange; // Settles when the last call of sendChange has.

  /** `onUnauthenticated` runs when a node rejects the key, and `onKeyChange` receives a new one. */
  constructor(apiKey, onUnauthenticated, onKeyChange) {
    Object.assign(this, { apiKey, onUnauthenticated, onKeyChange });
  }

  adoptReplacementKey() {
    if (!this.replacementKey) return;
    [this.apiKey, this.replacementKey] = [this.replacementKey, undefined];
    this.onKeyChange(this.apiKey);
  }

  /** Returns the body of GET /v1/cluster, and learns the nodes' URLs from it. */
  async readCluster() {
    const cluster = await this.requestJson("GET", "/v1/cluster");
    const urls = cluster.nodes.map((node) => node.url).filter(Boolean);
    this.#nodeUrls = [...new Set([PAGE_URL, ...urls.map(trimUrl)])];
    return cluster;
  }

  /**
   * Returns whether this browser is cut off from every other node although the page's node is
   * ready, which it can be only while another node runs.
   */
  async isFailoverBlocked() {
    const signal = AbortSignal.timeout(FAILOVER_CHECK_TIMEOUT_MS);
    const probe = (url) => fetch(`${url}/health`, { signal });
    const [own, ...others] = await Promise.allSettled(this.#nodeUrls.map(probe));
    const areOthersBlocked = others.every(({ status }) => status === "rejected");
    return Boolean(own.value?.ok) && others.length > 0 && areOthersBlocked;
  }

  /** For requests that are safe to repeat. `body` is a FormData, or a value to send as JSON. */
  requestJson(method, path, body, signal, headers) {
    const run = async (attempt) => (await attempt.send(method, path, body, headers)).json();
    // A search reads every conversation, and so can reach the rate limit, as can many uploads.
    const onBusy = method === "GET" || body instanceof FormData ? () => {} : undefined;
    return this.#runWithFailover(run, { signal, onBusy });
  }

  /** As requestJson, for a reply that is a file. */
  requestBlob(method, path, body, signal) {
    const run = async (attempt) => (await attempt.send(method, path, body)).blob();
    return this.#runWithFailover(run, { signal });
  }

  /**
   * Sends a change to one node, once, because it can take effect even if its reply is lost or late.
   * `onReply` runs before another request can report a rejected key, so it can replace `apiKey`.
   */
  async sendChange(method, path, body, onReply) {
    await this.requestJson("GET", "/v1/me"); // Selects a node that replies.
    const signal = AbortSignal.timeout(CHANGE_TIMEOUT_MS);
    const attempt = new Attempt(this.#currentUrl, this.apiKey, signal);
    attempt.stopMonitor();
    const sendOnce = async () => {
      const reply = await (await attempt.send(method, path, body)).json();
      onReply?.(reply);
      return reply;
    };
    const change = sendOnce();
    this.#pendingChange = Promise.allSettled([this.#pendingChange, change]);
    try {
      return await change;
    } catch (error) {
      if (error instanceof ApiError && error.code !== "unavailable") throw error;
      const cause = error instanceof ApiError ? error.message : "The machine did not reply.";
      throw new Error(`${cause} The change may still take effect. Check the list before you repeat it.`);
    }
  }

  /** As requestJson, for the records of `matterId`, if it is set. `replyType` is "json" or "blob". */
  requestInMatter(matterId, method, path, body, replyType = "json") {
    const run = async (attempt) => (await attempt.send(method, path, body, buildMatterHeaders(matterId)))[replyType]();
    return this.#runWithFailover(run, { onBusy: method === "GET" ? () => {} : undefined });
  }

  /** Runs a review until it is complete. After a failover, `onResult` receives each result again. */
  streamReview({ path, matterId, signal, onResult }) {
    const resultIds = new Set();
    const run = async (attempt) => {
      const startTime = performance.now();
      const response = await attempt.send("POST", path, { stream: true }, buildMatterHeaders(matterId));
      // One cell can take longer than the interval between two restarts.
      const checkDuration = () => (attempt.hasProgressed ||= performance.now() - startTime > STABLE_RUN_MS);
      for await (const event of attempt.readEvents(response, checkDuration)) {
        if (event.review) return event.review;
        attempt.hasProgressed ||= !resultIds.has(event.result.id);
        resultIds.add(event.result.id);
        checkDuration();
        onResult(event.result);
      }
    };
    return this.#runWithFailover(run, { signal, onBusy() {} });
  }

  /** Sets `model` to the body of GET /v1/models/ID. */
  async readModel() {
    this.model = await this.requestJson("GET", "/v1/models/default");
  }

  /** Caches the context of `messages`. `onProgress` receives the completed share, from 0 to 1. */
  streamPrefill({ messages, headers, signal, onProgress }) {
    const onEvent = (event) => onProgress(event.progress);
    const body = { messages, stream: true };
    return this.#streamUntilResult("/v1/prefill", body, "prompt_tokens", onEvent, { headers, signal });
  }

  /** Returns the result of POST /v1/documents. `onProgress` receives the events of OCR. */
  convertDocument({ bytes, encoding, signal, onProgress }) {
    const path = `/v1/documents?stream=true&encoding=${encoding}`;
    return this.#streamUntilResult(path, bytes, "text", onProgress, { signal, onBusy() {} });
  }

  /**
   * Streams a new response for `body`, or the stored one with `responseId`, and returns the final
   * response object. `onEvent` receives each event once. A busy cluster is awaited, and a request
   * that cannot meet the cluster's deadline is sent again with the suggested one. Once the response
   * has an ID, retries continue until `signal` aborts.
   */
  async streamResponse(options) {
    const { body, signal, onEvent, onRetry, onBusy, onLongerDeadline, onProgress } = options;
    const headers = { "Idempotency-Key": generateId(), ...options.headers };
    let { responseId } = options;
    let sequenceNumber = -1;
    let readReason; // Why the prompt must be read whole.
    const run = async (attempt) => {
      const resumePath = `/v1/responses/${responseId}?stream=true&starting_after=${sequenceNumber}`;
      const response = await (responseId
        ? attempt.send("GET", resumePath, undefined, options.headers)
        : attempt.send("POST", "/v1/responses", { ...body, stream: true }, headers));
      const handleComment = async (line) => {
        readReason = line.match(READ_REASON_COMMENT)?.[1] ?? readReason;
        const progress = line.match(PROGRESS_COMMENT);
        if (progress) {
          attempt.hasProgressed = true;
          onProgress(Number(progress[1]), Number(progress[2]), readReason);
        }
        if (line !== DRAIN_COMMENT) return;
        const { url, isReady } = await this.#selectOtherNode(attempt.nodeUrl);
        if (isReady) this.#currentUrl = attempt.successorUrl = url;
      };
      for await (const event of attempt.readEvents(response, handleComment)) {
        const eventResponseId = event.response?.id ?? responseId;
        const isExpected = eventResponseId && eventResponseId === (responseId ?? eventResponseId);
        if (!isExpected || event.sequence_number !== sequenceNumber + 1) {
          throw new Error(`The node did not send event ${sequenceNumber + 1} next.`);
        }
        responseId = eventResponseId;
        sequenceNumber++;
        attempt.hasProgressed = true;
        onEvent(event);
        if (event.response && event.response.status !== "in_progress") return event.response;
      }
    };
    const isStored = () => Boolean(responseId);
    try {
      return await this.#runWithFailover(run, { signal, onRetry, onBusy, isStored });
    } catch (error) {
      const deadlineMs = error.suggestedDeadlineMs;
      if (!deadlineMs || responseId || body.deadline_ms) throw error;
      onLongerDeadline(deadlineMs);
      return this.streamResponse({ ...options, headers, body: { ...body, deadline_ms: deadlineMs } });
    }
  }

  /** Returns the first event that has `resultKey`, and passes the earlier ones to `onEvent`. */
  #streamUntilResult(path, body, resultKey, onEvent, options) {
    const run = async (attempt) => {
      for await (const event of attempt.readEvents(await attempt.send("POST", path, body, options.headers))) {
        if (resultKey in event) return event;
        attempt.hasProgressed = true;
        onEvent(event);
      }
    };
    return this.#runWithFailover(run, options);
  }

  /**
   * Without `onBusy`, which receives each wait in milliseconds, a busy refusal is thrown. Failures
   * end the call after RETRY_TIMEOUT_MS without progress or a wait in a queue, unless `isStored()`.
   */
  async #runWithFailover(run, { signal, onRetry, onBusy, isStored }) {
    let isWithinTimeout = createRetryTimeout();
    for (let hasFailed = false; ; ) {
      const attempt = new Attempt(this.#currentUrl, this.apiKey, signal);
      try {
        return await run(attempt).finally(() => attempt.close());
      } catch (error) {
        signal?.throwIfAborted();
        if (attempt.successorUrl) continue;
        if (error.isBusy && onBusy) {
          isWithinTimeout = createRetryTimeout();
          onBusy(error.retryAfterMs);
          await waitForDelay(addJitter(error.retryAfterMs), signal);
          continue;
        }
        if (["invalid_api_key", "key_not_confirmed"].includes(error.code)) {
          await this.#pendingChange;
          if (attempt.apiKey === this.apiKey) this.adoptReplacementKey();
          if (attempt.apiKey !== this.apiKey) continue;
          this.onUnauthenticated(error);
        }
        const isRefusal = error instanceof ApiError;
        if (isRefusal && !RETRYABLE_CODES.includes(error.code)) throw error;
        if (attempt.hasProgressed || (attempt.hasWaited && !isRefusal)) {
          isWithinTimeout = createRetryTimeout();
        }
        onRetry?.();
        const hasTimedOut = !isWithinTimeout();
        if (hasTimedOut && !isRefusal) await this.#checkOrigin();
        if (hasTimedOut && !isStored?.()) {
          const message = "None of the office's machines can be reached.";
          throw isRefusal ? error : new ApiError({ message, code: "unavailable" });
        }
      }
      if (hasFailed && !attempt.hasProgressed) await waitForDelay(addJitter(RETRY_DELAY_MS), signal);
      hasFailed = true;
      this.#currentUrl = (await this.#selectOtherNode(attempt.nodeUrl)).url ?? attempt.nodeUrl;
    }
  }

  // A node admits only the origins of current members, and this page's node can have been removed.
  async #checkOrigin() {
    const nodeUrl = await findRejectingNode(this.#nodeUrls);
    if (!nodeUrl) return;
    const message = `This page's address is not one of the cluster's now. Open ${nodeUrl} instead.`;
    throw Object.assign(new ApiError({ message, code: "origin_rejected" }), { nodeUrl });
  }

  // The order is random, so that the pages of one node fail over to different nodes.
  #selectOtherNode(nodeUrl) {
    const urls = [];
    for (const url of this.#nodeUrls.filter((url) => url !== nodeUrl)) {
      urls.splice(Math.floor(Math.random() * (urls.length + 1)), 0, url);
    }
    return urls.length > 0 ? selectNode(urls) : { isReady: false };
  }
}

/** Returns a function that is true until RETRY_TIMEOUT_MS after its first call. */
function createRetryTimeout() {
  let firstFailureTime;
  return () => performance.now() - (firstFailureTime ??= performance.now()) < RETRY_TIMEOUT_MS;
}
