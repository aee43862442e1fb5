import { formatCount } from "./numbers.js";

const LEAST_PERIOD_MS = 1500;
const TELLING_SHARE = 0.1; // Of the copies, as for a gateway's "failed_holders".
const PERIOD_MS_PER_HOLDER = 30; // The status grows with the cluster.

/** @param {ClusterStatus} status Those that are shut out and empty are left out. */
export function holdersInUse({ holders, blocks_counted }) {
  return holders.filter(({ revoked, copies }) => !(blocks_counted && revoked && !copies));
}

/** Knows how many holders are down, which a frame shows only if it needed them. It raises "change" at each look. */
export class HolderWatch extends EventTarget {
  /** Empty while all are up. */
  text = "";
  /** Whether enough are down to cost a coarse picture detail. */
  areManyDown = false;
  isRecovering = false;
  down = 0;
  #gateways;
  #count = 0;
  #askedAt = -Infinity;

  /** @param {import("./gateways.js").Gateways} gateways */
  constructor(gateways) {
    super();
    this.#gateways = gateways;
  }

  /** @param {boolean} isUrgent Otherwise a large cluster is asked less often. */
  async refresh(isUrgent) {
    const periodMs = Math.max(LEAST_PERIOD_MS, isUrgent ? 0 : this.#count * PERIOD_MS_PER_HOLDER);
    if (performance.now() - this.#askedAt < periodMs) return;
    this.#askedAt = Infinity;
    const status = await this.#gateways.callAt(this.#gateways.url, "/v1/status").catch(() => undefined);
    this.#askedAt = performance.now();
    if (!status) return;
    const holders = holdersInUse(status);
    const failed = holders.filter(({ state }) => state === "down");
    const down = (this.down = failed.length);
    const weight = (/** @type {HolderStatus[]} */ some) =>
      some.reduce((sum, { copies }) => sum + (status.blocks_counted ? copies : 1), 0);
    this.areManyDown = weight(failed) / weight(holders) >= TELLING_SHARE;
    this.isRecovering = Boolean(status.recovering);
    this.#count = holders.length;
    const verb = down === 1 ? "is" : "are";
    this.text = down ? `${formatCount(down)} of ${formatCount(holders.length)} holders ${verb} down` : "";
    this.dispatchEvent(new Event("change"));
  }
}
