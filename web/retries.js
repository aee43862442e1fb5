const FIRST_WAIT_MS = 3000;
const LONGEST_WAIT_MS = 60000;

/**
 * Decides when to ask again for a view that was refused or degraded. It goes by how things stand at each look, since a
 * page may miss a holder's whole absence, and the first try after its return may fail too.
 */
export class Retries {
  #waitMs = FIRST_WAIT_MS;
  /** @type {number | undefined} */
  #troubledSince;
  /** The most holders that were down at any look since the last try or sound picture. */
  #mostDown = 0;

  /**
   * Is called after each look at the holders.
   * @param {import("./verdict.js").State} state @param {number} down @param {number} nowMs
   */
  isDue(state, down, nowMs) {
    const haveReturned = down < this.#mostDown;
    this.#mostDown = state === "final" ? down : Math.max(this.#mostDown, down);
    if (state === "final") this.#waitMs = FIRST_WAIT_MS;
    if (state !== "refused" && state !== "degraded") {
      this.#troubledSince = undefined;
      return false;
    }
    this.#troubledSince ??= nowMs;
    // Holders that are still down explain a degraded picture, so another would be no better.
    const mayMend = state === "refused" || down === 0;
    if (!haveReturned && !(mayMend && nowMs - this.#troubledSince >= this.#waitMs)) return false;
    this.#waitMs = haveReturned ? FIRST_WAIT_MS : Math.min(2 * this.#waitMs, LONGEST_WAIT_MS);
    [this.#troubledSince, this.#mostDown] = [undefined, down];
    return true;
  }
}
