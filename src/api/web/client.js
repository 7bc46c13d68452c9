// The HTTP API, with failover to the cluster's other nodes.

import { SILENCE_TIMEOUT_MS, monitorNode, selectNode } from "./node_probes.js";

const FAILOVER_CHECK_TIMEOUT_MS = 5000;
const RETRY_DELAY_MS = 250; // Follows each failure but the first since the last event.
const DELAY_JITTER_SHARE = 0.2;
const DRAIN_COMMENT = ": draining";
const RETRY_TIMEOUT_MS = 15000;
const RETRYABLE_CODES = ["unavailable", "too_many_connections"];

/** A refusal from a node, or the code "unavailable" if none could be reached. */
export class ApiError extends Error {
  constructor({ message, code }, retryAfterSeconds = 1) {
    super(message);
    Object.assign(this, { code, retryAfterSeconds });
  }
}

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
  successorUrl; // Set if the node drains and another one is ready.
  #controller = new AbortController();
  #stopMonitor;

  constructor(nodeUrl, apiKey, signal) {
    Object.assign(this, { nodeUrl, apiKey });
    this.signal = AbortSignal.any([this.#controller.signal, ...(signal ? [signal] : [])]);
    // A node sends nothing before the first token, so other requests test that it is alive.
    this.#stopMonitor = monitorNode(nodeUrl, () => this.close());
  }

  /** Returns the response, or throws an ApiError for a refusal. */
  async send(method, path, body, headers = {}) {
    const isJson = body !== undefined && !(body instanceof ArrayBuffer);
    const response = await fetch(this.nodeUrl + path, {
      method,
      headers: { Authorization: `Bearer ${this.apiKey}`, ...headers },
      body: isJson ? JSON.stringify(body) : body,
      signal: this.signal,
    });
    if (response.ok) return response;
    throw new ApiError((await response.json()).error, Number(response.headers.get("Retry-After")));
  }

  /**
   * Yields the data of each event, which the server puts on one line. Ends early if the node drains
   * and `prepareHandover` resolves to true.
   */
  async *readEvents(response, prepareHandover) {
    this.#stopMonitor();
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let partialLine = ""; ; ) {
      const silenceTimer = setTimeout(() => this.close(), SILENCE_TIMEOUT_MS);
      const { value, done } = await reader.read().finally(() => clearTimeout(silenceTimer));
      if (done) return;
      const lines = (partialLine + value).split("\n");
      partialLine = lines.pop();
      for (const line of lines) {
        if (line.startsWith("data: ")) yield JSON.parse(line.slice(6));
        if (line === DRAIN_COMMENT && (await prepareHandover())) return;
      }
    }
  }

  close() {
    this.#stopMonitor();
    this.#controller.abort();
  }
}

export class ClusterClient {
  #nodeUrls = [location.origin];
  #currentUrl = location.origin;

  /** `onUnauthenticated` runs when a node rejects the key. */
  constructor(apiKey, onUnauthenticated) {
    Object.assign(this, { apiKey, onUnauthenticated });
  }

  /** Returns the body of GET /v1/cluster, and learns the nodes' URLs from it. */
  async readCluster() {
    const cluster = await this.requestJson("GET", "/v1/cluster");
    const urls = cluster.nodes.map((node) => node.url).filter(Boolean);
    this.#nodeUrls = [...new Set([location.origin, ...urls])];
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

  /** `body` is an ArrayBuffer, or a value to send as JSON. */
  requestJson(method, path, body, signal) {
    const run = async (attempt) => (await attempt.send(method, path, body)).json();
    return this.#runWithFailover(run, { signal, shouldRetry: createRetryTimeout() });
  }

  /** Caches the context of `messages`. `onProgress` receives the completed share, from 0 to 1. */
  streamPrefill({ messages, signal, onProgress }) {
    const run = async (attempt) => {
      const response = await attempt.send("POST", "/v1/prefill", { messages, stream: true });
      for await (const event of attempt.readEvents(response)) {
        if (event.error) throw new ApiError(event.error);
        if (event.progress === undefined) return;
        onProgress(event.progress);
      }
      throw new Error("The stream ended early.");
    };
    return this.#runWithFailover(run, { signal, shouldRetry: createRetryTimeout() });
  }

  /**
   * Streams a new response for `body`, or the stored one with `responseId`, and returns the final
   * response object. `onEvent` receives each event once. Once the response has an ID, retries
   * continue until `signal` aborts.
   */
  streamResponse({ body, responseId, signal, onEvent, onRetry }) {
    const headers = { "Idempotency-Key": generateId() };
    const isWithinTimeout = createRetryTimeout();
    let sequenceNumber = -1;
    const run = async (attempt) => {
      const resumePath = `/v1/responses/${responseId}?stream=true&starting_after=${sequenceNumber}`;
      const response = await (responseId
        ? attempt.send("GET", resumePath)
        : attempt.send("POST", "/v1/responses", { ...body, stream: true }, headers));
      const prepareHandover = async () => {
        const { url, isReady } = await this.#selectOtherNode(attempt.nodeUrl);
        if (isReady) this.#currentUrl = attempt.successorUrl = url;
        return isReady;
      };
      for await (const event of attempt.readEvents(response, prepareHandover)) {
        if (event.type === "error") throw new ApiError(event);
        responseId ??= event.response.id;
        sequenceNumber = event.sequence_number;
        attempt.hasProgressed = true;
        onEvent(event);
        if (event.response && event.response.status !== "in_progress") return event.response;
      }
      throw new Error("The stream ended early.");
    };
    const shouldRetry = () => {
      onRetry();
      return responseId || isWithinTimeout();
    };
    return this.#runWithFailover(run, { signal, shouldRetry });
  }

  async #runWithFailover(run, { signal, shouldRetry }) {
    for (let hasFailed = false; ; ) {
      const attempt = new Attempt(this.#currentUrl, this.apiKey, signal);
      try {
        return await run(attempt);
      } catch (error) {
        signal?.throwIfAborted();
        if (attempt.successorUrl) continue;
        if (error.code === "invalid_api_key") this.onUnauthenticated(error);
        if (error instanceof ApiError && !RETRYABLE_CODES.includes(error.code)) throw error;
        if (!shouldRetry()) {
          const message = "None of the office's machines can be reached.";
          throw error instanceof ApiError ? error : new ApiError({ message, code: "unavailable" });
        }
      } finally {
        attempt.close();
      }
      const delayMs = RETRY_DELAY_MS * (1 + DELAY_JITTER_SHARE * Math.random());
      if (hasFailed && !attempt.hasProgressed) await waitForDelay(delayMs, signal);
      hasFailed = true;
      this.#currentUrl = (await this.#selectOtherNode(attempt.nodeUrl)).url;
    }
  }

  // The order is random, so that the pages of one node fail over to different nodes.
  #selectOtherNode(nodeUrl) {
    const urls = [];
    for (const url of this.#nodeUrls.filter((url) => url !== nodeUrl)) {
      urls.splice(Math.floor(Math.random() * (urls.length + 1)), 0, url);
    }
    return urls.length > 0 ? selectNode(urls) : { url: nodeUrl, isReady: false };
  }
}

/** Returns a function that is true until RETRY_TIMEOUT_MS after its first call. */
function createRetryTimeout() {
  let firstFailureTime;
  return () => performance.now() - (firstFailureTime ??= performance.now()) < RETRY_TIMEOUT_MS;
}
