import { Refusal, lacksCatalog, patienceFor, pause } from "./gateways.js";
import { readManifest } from "./png.js";

export const GRACE_MS = 200;
// A timer on a busy machine fires late, so it is set this far inside the grace.
const REPORTING_MS = 50;
const MIN_LIMIT_MS = 100;
export const MOST_LIMIT_MS = 600000;
const LEAST_PATIENCE_MS = 200;
const RECONNECT_MS = 1000;
// A refusal for want of time or room may be due to the race itself, so it waits for the other gateways that were asked.
const PASSING_REASONS = ["no_time", "too_many_frames", "too_many_streams"];
const LONGEST_WAIT_OF_REFUSAL_MS = 2000;
/** @type {Notice} */
const LATE = { status: "late", reason: "late", message: "no gateway answered in time" };
/** @type {Notice} */
const NOT_OPEN = { status: "unconnected", reason: "not_open", message: "The stream of pictures has not opened yet." };
/** @type {Notice} */
const BLOCKED = {
  status: "unconnected",
  reason: "blocked",
  message:
    "The gateway answers, but its stream of pictures cannot be opened. A proxy on the way must pass WebSockets, and " +
    "the browser's Host. Or this token has too many streams open.",
};

/**
 * @typedef {object} Ask One request, which keeps its deadline when it is sent again to another gateway.
 * @property {number} seq
 * @property {FrameRequest} request
 * @property {number} askedAt
 * @property {boolean} ended
 * @property {Map<WebSocket, number>} racers Those that may yet answer it, with how much of its limit had passed when
 *   each was sent it.
 * @property {Notice} [refusal] One that waits for those.
 * @property {number} [refusals] By gateways without the catalog.
 *
 * @typedef {object} Listener
 * @property {(frame: Frame, newest: boolean) => void} frame `newest` is whether it answers the newest request.
 * @property {(notice: Notice) => void} problem The newest request was refused or is late, or no picture has come for
 *   as long as a request may take.
 * @property {(url: string) => void} connected
 */

/**
 * How long from now until what was asked for then must be called late.
 * @param {number} askedAt @param {number} limitMs
 */
export const untilLate = (askedAt, limitMs) => askedAt + limitMs + GRACE_MS - REPORTING_MS - performance.now();

/**
 * What a gateway is sent.
 * @param {FrameRequest} asked
 */
export const requestOf = ({ dataset_id, colour_dataset_id, own, ...request }) => ({ ...request, allow_smaller: true });

/** The stream of frames. It passes on no frame that is late, or older than one that it has passed on. */
export class Feed {
  #gateways;
  #listener;
  /** @type {WebSocket | undefined} */
  #socket;
  /**
   * Those of earlier gateways, which may yet answer the newest request.
   * @type {Set<WebSocket>}
   */
  #left = new Set();
  #url = "";
  #failuresInARow = 0;
  #hasWorked = false;
  /**
   * What is known to keep a stream from opening.
   * @type {Notice | undefined}
   */
  #obstacle;
  /** Whether the gateway answered a plain call after its stream last failed to open. */
  #answersCalls = false;
  #seq = 0;
  /**
   * The requests that may still get a frame, by seq.
   * @type {Map<number, Ask>}
   */
  #asks = new Map();
  #lateTimer = 0;
  /**
   * When the first request since the last picture or refusal was made.
   * @type {number | undefined}
   */
  #unansweredSince;
  #silenceTimer = 0;
  #watching = false;
  #heardAt = 0;
  /** By when this socket must have brought something, for the requests that it has taken since it last did. */
  #answerDue = Infinity;
  #inbox = Promise.resolve();

  /** @param {import("./gateways.js").Gateways} gateways @param {Listener} listener */
  constructor(gateways, listener) {
    this.#gateways = gateways;
    this.#listener = listener;
    this.#connect();
    gateways.closed.addEventListener("abort", () => {
      this.#endRace();
      this.#asks.clear();
      this.#moveOn();
    });
  }

  /** @param {FrameRequest} request @param {number} spentMs Of its limit, before now. */
  ask(request, spentMs = 0) {
    /** @type {Ask} */
    const ask = { seq: ++this.#seq, request, askedAt: performance.now() - spentMs, ended: false, racers: new Map() };
    this.#endRace();
    this.#forget((old) => deadlineOf(old) < ask.askedAt);
    this.#asks.set(ask.seq, ask);
    clearTimeout(this.#lateTimer);
    const late = () => this.#fail(ask, ask.refusal ?? this.#silence);
    // A frame that came in time may still be being decoded.
    this.#lateTimer = setTimeout(() => this.#inbox.then(late), untilLate(ask.askedAt, request.limit_ms));
    this.#timeSilence(ask);
    // A firewall that forgets a connection tells neither end, and a page cannot ping.
    if (performance.now() > this.#answerDue) this.#moveOn();
    this.#send(request.limit_ms - Math.ceil(spentMs));
    this.#watch();
    if (this.#obstacle) this.#fail(ask, this.#obstacle);
  }

  /**
   * In a drag, no request is the newest for long enough to be late. But some picture is due within each limit.
   * @param {Ask} ask
   */
  #timeSilence(ask) {
    clearTimeout(this.#silenceTimer);
    const since = (this.#unansweredSince ??= ask.askedAt);
    if (since === ask.askedAt) return;
    const report = () => this.#unansweredSince === since && this.#awaited && this.#listener.problem(this.#silence);
    this.#silenceTimer = setTimeout(() => this.#inbox.then(report), untilLate(since, ask.request.limit_ms));
  }

  /** What to report when no picture comes. An error of set-up is never called late. */
  get #silence() {
    return this.#obstacle ?? (this.#hasWorked ? LATE : NOT_OPEN);
  }

  get #awaited() {
    const newest = this.#asks.get(this.#seq);
    return newest?.ended ? undefined : newest;
  }

  #connect() {
    if (this.#gateways.closed.aborted) return;
    this.#url = this.#gateways.url;
    const socket = new WebSocket(`${this.#url.replace("http", "ws")}/v1/stream`, ["dlvr", this.#gateways.token]);
    this.#socket = socket;
    socket.binaryType = "arraybuffer";
    let hasOpened = false;
    socket.onopen = () => {
      hasOpened = this.#hasWorked = true;
      this.#answersCalls = false;
      this.#obstacle = undefined;
      this.#failuresInARow = 0;
      this.#heardAt = performance.now();
      const ask = this.#awaited;
      if (ask) this.#send(Math.floor(ask.askedAt + ask.request.limit_ms - performance.now()));
      this.#listener.connected(this.#url);
    };
    socket.onmessage = ({ data }) => {
      const arrivedAt = performance.now();
      if (socket === this.#socket) [this.#heardAt, this.#answerDue] = [arrivedAt, Infinity];
      // Decoding takes a varying time, so messages queue to keep their order.
      const take = () => (typeof data === "string" ? this.#takeNotice(data, socket) : this.#takeFrame(data, arrivedAt));
      this.#inbox = this.#inbox.then(take).catch(console.error);
    };
    socket.onclose = () => {
      if (!hasOpened) this.#findCause(this.#url);
      if (socket === this.#socket) this.#moveOn();
      else this.#hangUp(socket);
    };
  }

  /**
   * A browser does not say why a WebSocket failed, so a plain call tells an outage from a wrong set-up. One answer
   * proves nothing, since the gateway may have just come back.
   * @param {string} url
   */
  async #findCause(url) {
    const failure = await this.#gateways.callAt(url, "/v1/user").then(
      () => undefined,
      (error) => error,
    );
    if (this.#socket?.readyState === WebSocket.OPEN) return;
    let cause = !failure && this.#answersCalls ? BLOCKED : undefined;
    if (failure instanceof Refusal && failure.status === 401) {
      cause = { status: "refused", reason: "bad_token", message: failure.message };
    }
    const isNews = cause?.reason !== this.#obstacle?.reason;
    this.#answersCalls = !failure;
    this.#obstacle = cause;
    if (!cause) return;
    if (this.#awaited) this.#fail(this.#awaited, cause);
    else if (isNews) this.#listener.problem(cause);
  }

  /** @param {WebSocket} socket */
  #hangUp(socket) {
    socket.onopen = socket.onmessage = socket.onclose = null;
    socket.close();
    this.#left.delete(socket);
    const ask = this.#awaited;
    const refuse = () => ask?.refusal && ask.racers.size === 0 && this.#fail(ask, ask.refusal);
    if (ask?.racers.delete(socket)) this.#inbox.then(refuse);
  }

  #endRace() {
    for (const socket of this.#left) this.#hangUp(socket);
  }

  /** @param {boolean} mayAnswer A gateway that seems stalled may only be slow, so it stays in the race. */
  #moveOn(mayAnswer = false) {
    if (!this.#socket) return;
    if (mayAnswer && this.#awaited?.racers.has(this.#socket)) this.#left.add(this.#socket);
    else this.#hangUp(this.#socket);
    this.#socket = undefined;
    this.#answerDue = Infinity;
    this.#gateways.leave(this.#url);
    setTimeout(() => this.#connect(), ++this.#failuresInARow > this.#gateways.urls.length ? RECONNECT_MS : 0);
  }

  /** @param {number} limitMs */
  #send(limitMs) {
    const ask = this.#awaited;
    if (!ask || this.#socket?.readyState !== WebSocket.OPEN || limitMs < MIN_LIMIT_MS / 2) return;
    const limit_ms = Math.max(limitMs, MIN_LIMIT_MS);
    ask.racers.set(this.#socket, ask.request.limit_ms - limit_ms);
    this.#socket.send(JSON.stringify({ ...requestOf(ask.request), limit_ms, seq: ask.seq }));
    this.#answerDue = Math.min(this.#answerDue, deadlineOf(ask) - REPORTING_MS);
  }

  /** A stalled gateway closes no socket, so while a frame is awaited it has to show signs of life. */
  async #watch() {
    if (this.#watching || this.#gateways.urls.length === 1) return;
    this.#watching = true;
    for (let ask = this.#awaited; ask; ask = this.#awaited) {
      // Near the end it is less patient, while another gateway could still draw a picture.
      const patienceMs = patienceFor(Math.min(ask.request.limit_ms, deadlineOf(ask) - performance.now()), LEAST_PATIENCE_MS);
      await pause(patienceMs / 2);
      const socket = this.#socket;
      const since = performance.now();
      const isStalled = await this.#gateways.isStalled(this.#url, patienceMs);
      if (isStalled && socket === this.#socket && this.#heardAt < since) this.#moveOn(true);
    }
    this.#watching = false;
  }

  /** @param {string} text @param {WebSocket} socket */
  #takeNotice(text, socket) {
    /** @type {Notice} */
    const notice = JSON.parse(text);
    const ask = this.#asks.get(notice.seq ?? this.#seq);
    const goneMs = ask?.racers.get(socket) ?? 0;
    ask?.racers.delete(socket);
    if (ask && ask === this.#awaited && lacksCatalog(notice)) {
      ask.refusals = (ask.refusals ?? 0) + 1;
      if (ask.refusals < this.#gateways.urls.length) return socket === this.#socket ? this.#moveOn() : undefined;
    }
    if (notice.status === "refused") this.#unansweredSince = undefined;
    // The gateway knew only of what was left of the limit.
    notice.retry_limit_ms &&= Math.min(notice.retry_limit_ms + goneMs, MOST_LIMIT_MS);
    if (!ask) return;
    if (ask.racers.size === 0 || ask !== this.#awaited || !PASSING_REASONS.includes(notice.reason)) {
      return this.#fail(ask, notice);
    }
    ask.refusal ??= notice;
    setTimeout(() => this.#inbox.then(() => this.#fail(ask, notice)), LONGEST_WAIT_OF_REFUSAL_MS);
  }

  /** @param {ArrayBuffer} bytes @param {number} arrivedAt */
  async #takeFrame(bytes, arrivedAt) {
    const png = new Blob([bytes], { type: "image/png" });
    const [manifest, image] = await Promise.all([readManifest(bytes), createImageBitmap(png)]);
    const ask = this.#asks.get(manifest.seq);
    if (!ask || ask.ended || arrivedAt > deadlineOf(ask)) return image.close();
    ask.ended = manifest.final;
    if (!this.#awaited) this.#endRace();
    this.#unansweredSince = undefined;
    this.#forget((old) => old.seq < ask.seq);
    const frame = { asked: ask.request, png, image, manifest, tookMs: arrivedAt - ask.askedAt, arrivedAt };
    this.#listener.frame(frame, ask.seq === this.#seq);
  }

  /** @param {Ask} ask @param {Notice} notice */
  #fail(ask, notice) {
    const wasAwaited = ask === this.#awaited;
    ask.ended = true;
    if (!wasAwaited) return;
    this.#endRace();
    this.#unansweredSince = undefined;
    this.#listener.problem(notice);
  }

  /** @param {(ask: Ask) => boolean} isOver */
  #forget(isOver) {
    for (const ask of this.#asks.values()) if (isOver(ask)) this.#asks.delete(ask.seq);
  }
}

/** @param {Ask} ask */
function deadlineOf(ask) {
  return ask.askedAt + ask.request.limit_ms + GRACE_MS;
}
