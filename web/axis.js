import { make } from "./dom.js";
import { clamp, digitsFor, formatValue } from "./numbers.js";

const MOST_TICKS = 7;

/** Lays values out from position 0 to 1, by a histogram's edges, so the gateway alone knows the scales. */
export class Axis {
  /** @param {Histogram} histogram */
  constructor(histogram) {
    this.histogram = histogram;
    this.edges = histogram.edges;
    this.bins = histogram.counts.length;
  }

  /** @param {number} position */
  valueAt(position) {
    const bin = clamp(Math.floor(position * this.bins), 0, this.bins - 1);
    return this.edges[bin] + (position * this.bins - bin) * (this.edges[bin + 1] - this.edges[bin]);
  }

  /** @param {number} value */
  positionOf(value) {
    const bin = clamp(this.edges.filter((edge) => edge <= value).length - 1, 0, this.bins - 1);
    return (bin + (value - this.edges[bin]) / (this.edges[bin + 1] - this.edges[bin])) / this.bins;
  }

  /** Labels at round values, each placed by its position. */
  tickLabels() {
    const decades = this.histogram.scale === "linear" ? [] : this.#spaced(this.#decades());
    const values = decades.length >= 3 ? decades : this.#spaced(this.#evenValues());
    const digits = digitsFor(this.edges[0], this.edges[this.bins]);
    return values.map((value) => {
      const label = make("span", "", formatValue(value, digits));
      label.style.left = `${100 * this.positionOf(value)}%`;
      return label;
    });
  }

  /** The largest first, after zero. */
  #decades() {
    const top = Math.floor(Math.log10(Math.max(-this.edges[0], this.edges[this.bins])));
    const powers = Array.from({ length: 80 }, (_, n) => Number(`1e${top - n}`));
    return [0, ...powers.flatMap((power) => [power, -power])];
  }

  #evenValues() {
    const [low, high] = [this.edges[0], this.edges[this.bins]];
    const least = (high - low) / (MOST_TICKS - 1);
    const step = Math.min(
      ...[1, 2, 5, 10].map((n) => n * 10 ** Math.floor(Math.log10(least))).filter((n) => n >= least),
    );
    return Array.from({ length: MOST_TICKS }, (_, n) => (Math.ceil(low / step) + n) * step);
  }

  /**
   * Keeps those in range that leave room for the ones before them.
   * @param {number[]} values
   */
  #spaced(values) {
    /** @type {number[]} */
    const kept = [];
    for (const value of values.filter((v) => v >= this.edges[0] && v <= this.edges[this.bins])) {
      const crowds = (/** @type {number} */ other) =>
        Math.abs(this.positionOf(value) - this.positionOf(other)) < 1 / MOST_TICKS;
      if (!kept.some(crowds)) kept.push(value);
    }
    return kept;
  }
}
