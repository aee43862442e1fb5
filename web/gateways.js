import { clamp } from "./numbers.js";

const CALL_TIMEOUT_MS = 4000;
const ROUND_TRIPS_OF_A_NEW_CALL = 3; // TCP, TLS and HTTP.
const TIMED_CALLS = 5;

/**
 * How long a gateway may give no sign of life, when a picture is due within this limit.
 * @param {number} limitMs
 */
export const patienceFor = (limitMs, leastMs = 400) => clamp(limitMs / 5, leastMs, 3000);

/** Where the page came from, with no last slash. A proxy may serve it under a path. */
export const HOME = new URL(".", location.href).href.slice(0, -1);

export class Refusal extends Error {
  /** @param {number} status @param {Notice} notice */
  constructor(status, notice) {
    super(notice.message);
    this.status = status;
    this.reason = notice.reason;
  }
}

/**
 * Whether the gateway could not ask the catalog, so that another may know better.
 * @param {{reason: string}} refusal
 */
export const lacksCatalog = ({ reason }) => ["from_memory", "catalog_down"].includes(reason);

/** @param {{reason: string}} refusal Whether the same request would always be refused. */
export const isBadInput = ({ reason }) => reason === "bad_request";

class NotAGateway extends Error {}

class FromMemory extends Error {
  /** @param {unknown} answer */
  constructor(answer) {
    super("the gateway does not reach the catalog");
    this.answer = answer;
  }
}

/** @param {number} ms */
function timeout(ms, controller = new AbortController()) {
  setTimeout(() => controller.abort(), ms);
  return controller.signal;
}

/** @param {number} ms @returns {Promise<undefined>} */
export const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** @param {{dataset: string, timestep: number}} view */
export const timestepPath = ({ dataset, timestep }) =>
  `/v1/datasets/${encodeURIComponent(dataset)}/timesteps/${timestep}`;

/** @param {string} url */
export const normalUrl = (url) => new URL(url).href.replace(/\/$/, "");

/** The cluster's gateways, and which of them is in use. It raises "token" when `tokenRefusal` has changed. */
export class Gateways extends EventTarget {
  /** Why the gateway in use has refused the token, until it answers a call that was made later. */
  tokenRefusal = "";
  #refusedAt = 0;
  #closing = new AbortController();
  /** Is aborted when the user signs out. */
  closed = this.#closing.signal;
  /**
   * How long the last few calls waited for their answers. The least is about a round trip.
   * @type {number[]}
   */
  #waitsMs = [];

  /** @param {string} token */
  constructor(token) {
    super();
    this.token = token;
    this.urls = [HOME];
    this.url = HOME;
  }

  async discover() {
    /** @type {string[]} */
    const listed = (await this.call("/v1/gateways")).map(normalUrl);
    // The others would turn away a page that was opened under a name that they do not know.
    if (!listed.includes(HOME)) return;
    // In a random order, so that a gateway's users do not all go to one.
    this.urls = [];
    for (const url of listed) this.urls.splice(Math.floor(Math.random() * (this.urls.length + 1)), 0, url);
  }

  /** Hangs up on every call. None ends after this, so nothing more is shown. */
  close() {
    this.#closing.abort();
  }

  /**
   * Moves on, unless that has happened already.
   * @param {string} failed
   */
  leave(failed) {
    if (this.url === failed) this.url = this.urls[(this.urls.indexOf(failed) + 1) % this.urls.length];
  }

  /** @param {string} url @param {string} refusal */
  #noteTokenRefusal(url, refusal) {
    if (url !== this.url) return;
    if (refusal) this.#refusedAt = performance.now();
    if (refusal === this.tokenRefusal) return;
    this.tokenRefusal = refusal;
    this.dispatchEvent(new Event("token"));
  }

  get #newCallMs() {
    return this.#waitsMs.length > 0 ? ROUND_TRIPS_OF_A_NEW_CALL * Math.min(...this.#waitsMs) : 0;
  }

  /**
   * Silence may be due to a link that is full of a picture, so it counts only once another gateway has answered.
   * @param {string} url @param {number} patienceMs
   */
  async isStalled(url, patienceMs) {
    const [own, patience] = [this.isAlive(url, patienceMs + CALL_TIMEOUT_MS), pause(patienceMs + this.#newCallMs)];
    if (await Promise.race([own, pause(patienceMs)])) return false;
    const others = this.urls.filter((other) => other !== url);
    const answers = others.map(async (other) => ((await this.isAlive(other, CALL_TIMEOUT_MS)) ? patience : own));
    return !(await Promise.race([own, ...answers]));
  }

  /** @param {string} url @param {number} patienceMs Beyond the round trips. */
  async isAlive(url, patienceMs) {
    return fetch(`${url}/healthz`, { signal: timeout(patienceMs + this.#newCallMs) }).then(
      (answer) => answer.ok,
      () => false,
    );
  }

  /**
   * One call to one gateway: a GET, or a POST of `body`. It gives JSON unless `read` says otherwise. Throws a Refusal,
   * or an Error if no gateway answers there.
   * @param {string} url
   * @param {string} path
   * @param {CallOptions} options
   * @returns {Promise<any>}
   */
  async callAt(url, path, options = {}) {
    const { body, read = (answer) => answer.json(), patienceMs = CALL_TIMEOUT_MS, cancel } = options;
    const { silenceMs = CALL_TIMEOUT_MS } = options;
    const controller = new AbortController();
    const hangUp = () => controller.abort();
    if (this.closed.aborted) hangUp();
    for (const signal of [cancel, this.closed]) signal?.addEventListener("abort", hangUp);
    // A long call waits for a gateway that has stalled only if there is no other.
    const check = async () => this.urls.length === 1 || (await this.isAlive(url, silenceMs)) || hangUp();
    const watch = setInterval(check, silenceMs / 2);
    try {
      const sentAt = performance.now();
      const answer = await fetch(url + path, {
        method: body ? "POST" : "GET",
        headers: { Authorization: `Bearer ${this.token}` },
        body: body instanceof Blob ? body : body && JSON.stringify(body),
        signal: timeout(patienceMs, controller),
      });
      this.#waitsMs = [...this.#waitsMs, performance.now() - sentAt].slice(-TIMED_CALLS);
      if (answer.ok && sentAt > this.#refusedAt) this.#noteTokenRefusal(url, "");
      if (options.mustBeCurrent && answer.headers.has("Dlvr-From-Memory")) throw new FromMemory(await read(answer));
      if (answer.ok) return await read(answer);
      const notice = await answer.json().catch(() => undefined);
      if (notice?.status === "refused" && answer.status === 401) this.#noteTokenRefusal(url, notice.message);
      if (notice?.status === "refused") throw new Refusal(answer.status, notice);
      throw new NotAGateway(`something other than a gateway answered, with status ${answer.status}`);
    } finally {
      clearInterval(watch);
      this.closed.removeEventListener("abort", hangUp);
      if (this.closed.aborted) await new Promise(() => {});
    }
  }

  /**
   * The same, to the first gateway that answers. What one says without the catalog counts only if no other has it.
   * @param {string} path
   * @param {CallOptions} options
   * @returns {Promise<any>}
   */
  async call(path, options = {}) {
    let failure = new Error("no gateway answers");
    /** @type {FromMemory | undefined} */
    let remembered;
    for (let tries = 0; tries < this.urls.length; tries++) {
      const url = this.url;
      try {
        // They may all be merely far away, so the last gets the usual time.
        const silenceMs = tries + 1 < this.urls.length ? options.silenceMs : undefined;
        return await this.callAt(url, path, { ...options, silenceMs, mustBeCurrent: true });
      } catch (error) {
        const isWithoutCatalog = error instanceof FromMemory || (error instanceof Refusal && lacksCatalog(error));
        if ((error instanceof Refusal && !isWithoutCatalog) || options.cancel?.aborted) throw error;
        if (error instanceof NotAGateway || error instanceof Refusal) failure = error;
        if (error instanceof FromMemory) remembered ??= error;
        this.leave(url);
      }
    }
    if (remembered) return remembered.answer;
    throw failure;
  }
}
