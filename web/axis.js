import { make } from "./dom.js";
import { clamp, digitsFor, formatValue, roundStep } from "./numbers.js";

const MOST_TICKS = 7;
const LEAST_GAP_PX = 6;
const MOST_OVERHANG_PX = 10;

/** Lays values out from position 0 to 1, by a histogram's edges, so the gateway alone knows the scales. */
export class Axis {
  /** @param {Histogram} histogram */
  constructor(histogram) {
    this.histogram = histogram;
    this.edges = histogram.edges;
    this.bins = histogram.counts.length;
  }

  /**
   * Whether it lays out this style's range.
   * @param {Scaling} style
   */
  fits({ scale, range, linear_width }) {
    const isSameScale =
      this.histogram.scale === scale && (scale !== "symlog" || this.histogram.linear_width === linear_width);
    return isSameScale && String([this.edges[0], this.edges[this.bins]]) === String(range);
  }

  /** @param {number} position */
  valueAt(position) {
    const bin = clamp(Math.floor(position * this.bins), 0, this.bins - 1);
    return this.edges[bin] + (position * this.bins - bin) * (this.edges[bin + 1] - this.edges[bin]);
  }

  /** @param {number} value */
  positionOf(value) {
    let bin = 0;
    for (let end = this.bins; end - bin > 1;) {
      const middle = (bin + end) >> 1;
      if (this.edges[middle] <= value) bin = middle;
      else end = middle;
    }
    return (bin + (value - this.edges[bin]) / (this.edges[bin + 1] - this.edges[bin])) / this.bins;
  }

  /** @param {HTMLElement} row Gets the labels, but none that would touch a more important one. */
  showTicks(row) {
    const labels = this.#tickLabels();
    row.replaceChildren(...labels);
    // A long label at an end would be cut off, and read as another number.
    const room = row.getBoundingClientRect();
    for (const [n, { left, right }] of labels.map((label) => label.getBoundingClientRect()).entries()) {
      const shift = clamp(0, room.left - MOST_OVERHANG_PX - left, room.right + MOST_OVERHANG_PX - right);
      labels[n].style.setProperty("--shift", `${shift}px`);
    }
    /** @type {DOMRect[]} */
    const kept = [];
    for (const [n, box] of labels.map((label) => label.getBoundingClientRect()).entries()) {
      const gaps = kept.map((other) => Math.max(other.left - box.right, box.left - other.right));
      if (box.width > 0 && Math.min(...gaps) < LEAST_GAP_PX) labels[n].remove();
      else kept.push(box);
    }
  }

  /** Labels at round values, each placed by its position. */
  #tickLabels() {
    const decades = this.#decades(1);
    const choices = [decades, [1, 3, 2, 5].flatMap((digit) => this.#decades(digit))];
    const round = choices.map((choice) => this.#spaced(choice)).find(({ length }) => length >= 3);
    const values = round ?? this.#spaced([...decades, ...this.#evenValues()]);
    const digits = digitsFor(this.edges[0], this.edges[this.bins]);
    return values.map((value) => {
      const label = make("span", "", formatValue(value, digits));
      label.style.left = `${100 * this.positionOf(value)}%`;
      return label;
    });
  }

  /**
   * `digit` times each power of ten: the largest first, after zero. A linear scale has none.
   * @param {number} digit
   */
  #decades(digit) {
    if (this.histogram.scale === "linear") return [];
    const top = Math.floor(Math.log10(Math.max(-this.edges[0], this.edges[this.bins])));
    const powers = Array.from({ length: 80 }, (_, n) => Number(`${digit}e${top - n}`));
    return [0, ...powers.flatMap((power) => [power, -power])];
  }

  #evenValues() {
    const [low, high] = [this.edges[0], this.edges[this.bins]];
    const step = roundStep((high - low) / (MOST_TICKS - 1));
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
