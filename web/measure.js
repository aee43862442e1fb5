// Exact statistics and a histogram of the timestep on show. The holders read all of it, so it is done only on request.

import { Axis } from "./axis.js";
import { button, byId, canvas, freshPen, input, make } from "./dom.js";
import {
  clamp,
  digitsOfDeviation,
  digitsWithin,
  formatAmong,
  formatCount,
  formatShare,
  formatValue,
  formatVoxel,
  withUnit,
} from "./numbers.js";
import { formatCoordinate } from "./plane.js";
import { Reduction, boxOf, expression, selectionOf } from "./reduction.js";
import { inPanelsWords } from "./wording.js";

/**
 * @typedef {object} Statistics
 * @property {string} dataset
 * @property {Record<string, string>} units
 * @property {number} count
 * @property {number} min
 * @property {number} max
 * @property {number} mean
 * @property {number} std
 * @property {number} integral
 * @property {string} integral_units
 * @property {number[]} min_at
 * @property {number[]} max_at
 */

export class Measure {
  #model;
  #reduction;
  #isRunning = false;
  /** @type {{edges: number[], counts: number[], axis: Axis} | undefined} */
  #histogram;

  /** @param {import("./model.js").Model} model @param {import("./gateways.js").Gateways} gateways */
  constructor(model, gateways) {
    this.#model = model;
    this.#reduction = new Reduction(model, gateways, (view) => selectionOf(view, model.datasets), () => this.#clear());
    button("measure").onclick = () => (this.#isRunning ? this.#clear() : this.#measure());
    input("expression").onkeydown = ({ key }) => void (key === "Enter" && this.#measure());
  }

  #clear() {
    this.#reduction.drop();
    this.#histogram = undefined;
    this.#setRunning(false);
    byId("measured").replaceChildren();
    byId("measure-note").textContent = `Of every voxel in ${this.#scope}.`;
    this.#draw();
  }

  /** @param {boolean} isRunning */
  #setRunning(isRunning) {
    this.#isRunning = isRunning;
    button("measure").textContent = isRunning ? "Cancel" : "Measure";
  }

  get #scope() {
    return this.#model.view && boxOf(this.#model.view) ? "the clip box" : "this timestep";
  }

  async #measure() {
    const { dataset } = this.#model;
    if (!dataset) return;
    this.#clear();
    const signal = this.#reduction.begin();
    this.#setRunning(true);
    /** @type {(request: object, doneBefore: number) => Promise<any>} */
    const ask = (request, doneBefore) =>
      this.#reduction.ask(request, (done) => {
        byId("measure-note").textContent = `Measuring: ${formatShare(doneBefore + done / 2)}`;
      });
    try {
      /** @type {Statistics} */
      const statistics = await ask({ kind: "statistics" }, 0);
      this.#list(statistics, this.#model.finestGrid ?? dataset);
      const { view, axis } = this.#model;
      const given = !expression() && view && axis?.fits(view.transfer) ? axis : undefined;
      const edges = given?.edges.filter((edge, n, all) => n === 0 || edge > all[n - 1]);
      const scale = statistics.min > 0 && statistics.max > 100 * statistics.min ? "log" : "linear";
      const { bins, count } = await ask({ kind: "histogram", bins: [edges ? { edges } : { scale }] }, 0.5);
      const histogram = /** @type {Histogram} */ ({ scale, edges: bins[0].edges, counts: count });
      this.#histogram = { ...histogram, axis: given ?? new Axis(histogram) };
      const beyond = 1 - histogram.counts.reduce((sum, each) => sum + each) / statistics.count;
      const rest = beyond > 0 ? ` ${formatShare(beyond)} of them lie beyond the histogram.` : "";
      byId("measure-note").textContent = `Exact, of every voxel with data in ${this.#scope}.${rest}`;
      this.#draw();
    } catch (error) {
      if (signal.aborted) return;
      byId("measure-note").textContent = `Not measured: ${inPanelsWords(/** @type {Error} */ (error).message)}.`;
    }
    this.#setRunning(false);
  }

  /** @param {Statistics} statistics @param {Dataset} dataset */
  #list(statistics, dataset) {
    const { count, min, max, mean, std, integral, min_at, max_at } = statistics;
    const [units, { length_units }] = [statistics.units[statistics.dataset], dataset];
    const voxel = (/** @type {number} */ value) => withUnit(formatVoxel(value, std), units);
    const place = (/** @type {number[]} */ point) =>
      withUnit(point.map((_, axis) => formatCoordinate(dataset, point, axis)).join(", "), length_units);
    const rows = [["Voxels", formatCount(count)]];
    if (count > 0) {
      const digits = digitsWithin(mean, std);
      rows.push(
        ["Mean", min === max ? voxel(min) : withUnit(formatValue(mean, digits), units)],
        ["Std. dev.", withUnit(formatValue(std, digitsOfDeviation(std, mean)), units)],
        ["Integral", withUnit(formatValue(integral, digits), statistics.integral_units)],
        ["Lowest", `${voxel(min)} at ${place(min_at)}`],
        ["Highest", `${voxel(max)} at ${place(max_at)}`],
      );
    }
    byId("measured").replaceChildren(
      ...rows.map(([name, text]) => make("div", "row", make("span", "", name), make("span", "", text))),
    );
  }

  /** Along the axis that it was counted for, whatever the range has become. Heights are logarithms. */
  #draw() {
    byId("measured-histogram").hidden = !this.#histogram;
    if (!this.#histogram) return;
    const { edges, counts, axis } = this.#histogram;
    const surface = canvas("measured-bars");
    const pen = Object.assign(freshPen(surface), { fillStyle: "#7d879c" });
    const tallest = Math.log1p(Math.max(...counts)) || 1;
    const places = edges.map((edge) => clamp(axis.positionOf(edge), 0, 1) * surface.clientWidth);
    pen.beginPath();
    for (const [n, count] of counts.entries()) {
      const height = (surface.clientHeight * Math.log1p(count)) / tallest;
      pen.rect(places[n], surface.clientHeight - height, places[n + 1] - places[n], height);
    }
    pen.fill();
    axis.showTicks(byId("measured-ticks"));
    surface.onpointermove = ({ offsetX }) => {
      const n = clamp(places.filter((place) => place <= offsetX).length - 1, 0, counts.length - 1);
      surface.title = `${formatAmong(edges, n)} to ${formatAmong(edges, n + 1)}: ${formatCount(counts[n])} voxels`;
    };
  }
}
