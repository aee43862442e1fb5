import { MOST_LIMIT_MS, requestOf } from "./feed.js";
import { pause } from "./gateways.js";
import { ALL_BITS, MISSING } from "./levels.js";
import { readManifest } from "./png.js";

// With a limit of over 5 s, a frame's passes wait behind all interactive work.
const FIRST_LIMIT_MS = 8000;
const GROWTH = 4;
const REST_MS = 1000;
const BUSY_REST_MS = 10000;
const BUSY = ["load", "gateway"];

/**
 * Whether it is finer somewhere, and coarser nowhere. Two frames of one view list their blocks in the same order.
 * Bits only break a tie, since a gateway gives them up for finer levels or more rays only where that lowers the error.
 * @param {Manifest} manifest @param {Manifest} shown
 */
export function isSharper(manifest, shown) {
  const coarseness = (/** @type {number} */ level) => (level === MISSING ? 9 : level);
  const gains = manifest.blocks.level.map((level, n) => coarseness(shown.blocks.level[n]) - coarseness(level));
  gains.push(manifest.rays[0] * manifest.rays[1] - shown.rays[0] * shown.rays[1]);
  const hasMoreBits = (manifest.bits ?? ALL_BITS) > (shown.bits ?? ALL_BITS);
  const isOfSameData = manifest.dataset_id === shown.dataset_id && manifest.colour_dataset_id === shown.colour_dataset_id;
  return isOfSameData && gains.every((gain) => gain >= 0) && (hasMoreBits || gains.some((gain) => gain > 0));
}

/** Asks for a view that is left alone again and again, with ever longer limits, until it has full detail. */
export class Improver {
  #gateways;
  #show;
  #cancel = new AbortController();

  /** @param {import("./gateways.js").Gateways} gateways @param {(frame: Frame) => void} show */
  constructor(gateways, show) {
    this.#gateways = gateways;
    this.#show = show;
  }

  /** Hanging up cancels the gateway's work, and frees the link of a picture that is on its way. */
  stop() {
    this.#cancel.abort();
  }

  /** @param {Frame} shown The final frame of the current view. */
  async start(shown) {
    this.stop();
    const { signal } = (this.#cancel = new AbortController());
    let cause = shown.manifest.limited_by?.cause;
    let [limitMs, restMs, isLast] = [shown.asked.limit_ms, REST_MS, false];
    while (cause && !isLast) {
      const isBusy = BUSY.includes(cause);
      await pause(Math.max(restMs, isBusy ? BUSY_REST_MS : 0));
      while (document.hidden && !signal.aborted) await pause(REST_MS);
      if (signal.aborted) return;
      limitMs = Math.min(Math.max(GROWTH * limitMs, FIRST_LIMIT_MS), MOST_LIMIT_MS);
      const fullDetail = limitMs === MOST_LIMIT_MS && !isBusy;
      const frame = await this.#ask(shown, limitMs, fullDetail, signal).catch(() => undefined);
      if (signal.aborted) return frame?.image.close();
      const isBetter = frame && isSharper(frame.manifest, shown.manifest);
      if (isBetter) this.#show((shown = frame));
      else frame?.image.close();
      restMs = isBetter ? REST_MS : limitMs / GROWTH;
      if (frame) [cause, isLast] = [frame.manifest.limited_by?.cause, fullDetail];
    }
  }

  /**
   * @param {Frame} shown @param {number} limit_ms @param {boolean} full_detail @param {AbortSignal} cancel
   * @returns {Promise<Frame>}
   */
  async #ask({ asked, manifest: { seq } }, limit_ms, full_detail, cancel) {
    const askedAt = performance.now();
    const bytes = await this.#gateways.call("/v1/frames", {
      body: { ...requestOf(asked), limit_ms, full_detail },
      read: (answer) => answer.arrayBuffer(),
      patienceMs: 2 * limit_ms,
      cancel,
    });
    const [png, arrivedAt] = [new Blob([bytes], { type: "image/png" }), performance.now()];
    const [manifest, image] = await Promise.all([readManifest(bytes), createImageBitmap(png)]);
    return { asked, png, image, manifest: { ...manifest, seq }, tookMs: arrivedAt - askedAt, arrivedAt };
  }
}
