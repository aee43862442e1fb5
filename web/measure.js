// Exact statistics and a histogram of the timestep on show. The holders read all of it, so it is done only on request.

import { Axis } from "./axis.js";
import { button, byId, canvas, freshPen, input, make } from "./dom.js";
import { FLOAT32_DIGITS, clamp, formatCount, formatShare, formatValue, withUnit } from "./numbers.js";
import { formatCoordinate } from "./plane.js";
import { expression, reduce, selectionOf, unitOf } from "./reduction.js";

/**
 * @typedef {object} Statistics
 * @property {string} dataset
 * @property {Record<string, string>} units
 * @property {Record<string, string>} input_ids
 * @property {number} count
 * @property {number} min
 * @property {number} max
 * @property {number} mean
 * @property {number} std
 * @property {number} integral
 * @property {number[]} min_at
 * @property {number[]} max_at
 */

export class Measure {
  #model;
  #gateways;
  /** What the numbers on show, or under way, are of. */
  #selection = "";
  /** @type {AbortController | undefined} */
  #running;
  /** @type {{edges: number[], counts: number[], axis: Axis} | undefined} */
  #histogram;
  /**
   * The ids of the datasets that the numbers were read from, once the list of datasets has had them.
   * @type {string[]}
   */
  #inputs = [];

  /** @param {import("./model.js").Model} model @param {import("./gateways.js").Gateways} gateways */
  constructor(model, gateways) {
    this.#model = model;
    this.#gateways = gateways;
    button("measure").onclick = () => (this.#running ? this.#clear() : this.#measure());
    for (const type of ["change", "catalog"]) model.addEventListener(type, () => this.#isCurrent || this.#clear());
    input("expression").oninput = () => this.#clear();
    input("expression").onkeydown = ({ key }) => void (key === "Enter" && this.#measure());
  }

  get #selected() {
    const { view, dataset } = this.#model;
    return view && dataset ? JSON.stringify(selectionOf(view)) : "";
  }

  get #isCurrent() {
    const listed = this.#model.datasets.map(({ id }) => id);
    return this.#selection === this.#selected && this.#inputs.every((id) => listed.includes(id));
  }

  #clear() {
    this.#running?.abort();
    this.#running = this.#histogram = undefined;
    this.#selection = this.#selected;
    this.#inputs = [];
    button("measure").textContent = "Measure";
    byId("measured").replaceChildren();
    byId("measure-note").textContent = `Of every voxel in ${this.#scope}.`;
    this.#draw();
  }

  get #scope() {
    return this.#model.view && selectionOf(this.#model.view).box ? "the clip box" : "this timestep";
  }

  async #measure() {
    const { view, dataset } = this.#model;
    if (!view || !dataset) return;
    this.#clear();
    const { signal } = (this.#running = new AbortController());
    button("measure").textContent = "Cancel";
    /** @type {(request: object, doneBefore: number) => Promise<any>} */
    const ask = (request, doneBefore) =>
      reduce(this.#gateways, { ...selectionOf(view), ...request }, signal, (done) => {
        byId("measure-note").textContent = `Measuring: ${formatShare(doneBefore + done / 2)}`;
      });
    try {
      /** @type {Statistics} */
      const statistics = await ask({ kind: "statistics" }, 0);
      const { input_ids } = statistics;
      if (expression()) await this.#model.loadCatalog(); // It may read a dataset that is newer than the list.
      if (signal.aborted) return;
      this.#inputs = Object.values(input_ids);
      this.#list(statistics, dataset);
      const given = expression() ? undefined : this.#model.axis;
      const edges = given?.edges.filter((edge, n, all) => n === 0 || edge > all[n - 1]);
      const scale = statistics.min > 0 && statistics.max > 100 * statistics.min ? "log" : "linear";
      const { bins, count } = await ask({ kind: "histogram", input_ids, bins: [edges ? { edges } : { scale }] }, 0.5);
      const histogram = /** @type {Histogram} */ ({ scale, edges: bins[0].edges, counts: count });
      this.#histogram = { ...histogram, axis: given ?? new Axis(histogram) };
      const beyond = 1 - histogram.counts.reduce((sum, each) => sum + each) / statistics.count;
      const rest = beyond > 0 ? ` ${formatShare(beyond)} of them lie beyond the histogram.` : "";
      byId("measure-note").textContent = `Exact, of every voxel with data in ${this.#scope}.${rest}`;
      this.#draw();
    } catch (error) {
      if (signal.aborted) return;
      byId("measure-note").textContent = `Not measured: ${/** @type {Error} */ (error).message}.`;
    }
    this.#running = undefined;
    button("measure").textContent = "Measure";
  }

  /** @param {Statistics} statistics @param {Dataset} dataset */
  #list(statistics, dataset) {
    const { count, min, max, mean, std, integral, min_at, max_at } = statistics;
    const [units, { length_units }] = [statistics.units[statistics.dataset], dataset];
    const value = (/** @type {number} */ number, unit = units) => withUnit(formatValue(number, FLOAT32_DIGITS), unit);
    const place = (/** @type {number[]} */ point) =>
      withUnit(point.map((_, axis) => formatCoordinate(dataset, point, axis)).join(", "), length_units);
    const cubed = length_units && (/^\p{L}+$/u.test(length_units) ? `${length_units}³` : `(${length_units})³`);
    const rows = [["Voxels", formatCount(count)]];
    if (count > 0) {
      rows.push(
        ["Mean", value(mean)],
        ["Std. dev.", value(std)],
        ["Integral", value(integral, unitOf(units, cubed))],
        ["Lowest", `${value(min)} at ${place(min_at)}`],
        ["Highest", `${value(max)} at ${place(max_at)}`],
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
      surface.title = `${formatValue(edges[n], 5)} to ${formatValue(edges[n + 1], 5)}: ${formatCount(counts[n])} voxels`;
    };
  }
}
