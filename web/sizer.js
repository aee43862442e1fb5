import { GRACE_MS } from "./feed.js";

const PASSING_SIDE = 480;
const SETTLED_SIDE = 2048;
const LEAST_SIDE = 128;
const PASSING_SEND_MS = 150;
const SHARE_FOR_SENDING = 0.35; // Of the time limit and its grace.
const SLICE_SEND_MS = 2000;
const SLICE_VOXELS = { passing: 2 ** 18, settled: 2 ** 22 };
const LEAST_BYTES_PER_PIXEL = 1; // What a gateway expects of a look that it has not seen.

/** Chooses a picture's size: the window's, unless a gesture goes on or the link could not carry that in time. */
export class Sizer {
  #gauge;
  #bytesPerPixel = LEAST_BYTES_PER_PIXEL;

  /** @param {import("./gauge.js").Gauge} gauge */
  constructor(gauge) {
    this.#gauge = gauge;
  }

  /** @param {Frame} frame The final frame of a view at rest. */
  learnFrom({ png, manifest }) {
    const [columns, rows] = manifest.rays;
    this.#bytesPerPixel = Math.min(Math.max(png.size / (columns * rows), LEAST_BYTES_PER_PIXEL), 3);
  }

  /** @param {HTMLElement} stage @param {number} limitMs @param {boolean} passing */
  choose({ clientWidth, clientHeight }, limitMs, passing) {
    const side = Math.max(clientWidth, clientHeight);
    const wanted = Math.min(devicePixelRatio, (passing ? PASSING_SIDE : SETTLED_SIDE) / side);
    const sendMs = Math.min(SHARE_FOR_SENDING * (limitMs + GRACE_MS), passing ? PASSING_SEND_MS : Infinity);
    const carried = Math.sqrt((sendMs * this.#gauge.bytesPerMs) / this.#bytesPerPixel / (clientWidth * clientHeight));
    const scale = Math.min(wanted, Math.max(carried, LEAST_SIDE / side));
    return {
      width: Math.round(scale * clientWidth) || 1,
      height: Math.round(scale * clientHeight) || 1,
      isReduced: scale < wanted,
    };
  }

  /**
   * The most that a slice may have.
   * @param {boolean} passing
   */
  voxels(passing) {
    const carried = ((passing ? PASSING_SEND_MS : SLICE_SEND_MS) * this.#gauge.bytesPerMs) / 4;
    return Math.min(SLICE_VOXELS[passing ? "passing" : "settled"], carried);
  }
}
