const FILLER_BYTES = [96 << 10, 288 << 10, 864 << 10];
const UNTIMED_BYTES = 16 << 10; // So much may come together with the header.
// A body that takes this long, and this many round trips, has timed the link and not a busy browser or slow start.
const LONG_ENOUGH_MS = 250;
const SLOW_START_ROUND_TRIPS = 4;
const PATIENCE_MS = 20000;

/** How fast the link from the gateway is. */
export class Gauge {
  /** Until it has been measured, it is no limit. */
  bytesPerMs = Infinity;
  measuredAt = -Infinity;
  #gateways;
  /** @type {AbortController | undefined} */
  #measuring;

  /** @param {import("./gateways.js").Gateways} gateways */
  constructor(gateways) {
    this.#gateways = gateways;
  }

  /** Says whether it got a new figure. */
  async measure() {
    if (this.#measuring) return false;
    const { signal } = (this.#measuring = new AbortController());
    try {
      let [rate, roundTripMs] = [0, Infinity];
      for (const bytes of FILLER_BYTES) {
        const { headerMs, bodyMs } = await this.#time(bytes, signal);
        rate = Math.max(rate, (bytes - UNTIMED_BYTES) / bodyMs);
        roundTripMs = Math.min(roundTripMs, headerMs);
        if (bodyMs > Math.max(LONG_ENOUGH_MS, SLOW_START_ROUND_TRIPS * roundTripMs)) break;
      }
      [this.bytesPerMs, this.measuredAt] = [rate, performance.now()];
      return true;
    } catch {
      return false; // The feed is what reports an outage.
    } finally {
      this.#measuring = undefined;
    }
  }

  /** Leaves the link to a picture. */
  cancel() {
    this.#measuring?.abort();
  }

  /** @param {number} bytes @param {AbortSignal} cancel @returns {Promise<{headerMs: number, bodyMs: number}>} */
  #time(bytes, cancel) {
    const sent = performance.now();
    const read = async (/** @type {Response} */ answer) => {
      const begun = performance.now();
      await answer.arrayBuffer();
      return { headerMs: begun - sent, bodyMs: performance.now() - begun };
    };
    return this.#gateways.callAt(this.#gateways.url, `/v1/filler/${bytes}`, { read, cancel, patienceMs: PATIENCE_MS });
  }
}
