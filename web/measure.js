// Exact statistics and a histogram of the timestep on show. The holders read all of it, so it is done only on request.

import { Axis } from "./axis.js";
import { button, byId, canvas, freshPen, input, make } from "./dom.js";
import { Refusal } from "./gateways.js";
import { FLOAT32_DIGITS, clamp, formatCount, formatShare, formatValue, withUnit } from "./numbers.js";
import { formatCoordinate } from "./plane.js";

export const LONGEST_MS = 24 * 3600 * 1000;

/**
 * @typedef {object} Statistics
 * @property {number} count
 * @property {number} min
 * @property {number} max
 * @property {number} mean
 * @property {number} std
 * @property {number} integral
 * @property {number[]} min_at
 * @property {number[]} max_at
 */

/**
 * Gives the result among an answer's lines, with the `parts` of its picture.
 * @param {Response} answer @param {(done: number) => void} onProgress
 */
export async function resultOf(answer, onProgress) {
  const parts = [];
  const reader = /** @type {ReadableStream} */ (answer.body).pipeThrough(new TextDecoderStream()).getReader();
  for (let text = ""; ;) {
    const { value, done } = await reader.read();
    if (done) throw new Error("the gateway's answer broke off");
    const lines = (text + value).split("\n");
    text = lines.pop() ?? "";
    for (const line of lines.map((each) => JSON.parse(each))) {
      if (line.status === "ok") return { ...line, parts };
      if (line.status === "refused") throw new Refusal(line.http_status, line);
      if (line.status === "part") parts.push(line);
      else onProgress(line.done);
    }
  }
}

/** It takes the place of the dataset on show. */
const expression = () => input("expression").value.trim();

/** @param {Dataset} dataset The one on show. */
export const measuredOf = (dataset) => (expression() ? { ...dataset, field: expression(), units: "" } : dataset);

/** @param {View | undefined} view A slice ignores the clip box. */
export const selectionOf = (view) =>
  view && {
    dataset: expression() || view.dataset,
    dataset_id: expression() ? undefined : view.dataset_id,
    timestep: view.timestep,
    box: view.slice ? undefined : view.clip,
  };

export class Measure {
  #model;
  #gateways;
  /** What the numbers on show, or under way, are of. */
  #selection = "";
  /** @type {AbortController | undefined} */
  #running;
  /** @type {Histogram | undefined} */
  #histogram;

  /** @param {import("./model.js").Model} model @param {import("./gateways.js").Gateways} gateways */
  constructor(model, gateways) {
    this.#model = model;
    this.#gateways = gateways;
    button("measure").onclick = () => (this.#running ? this.#clear() : this.#measure());
    model.addEventListener("change", () => this.#selection === JSON.stringify(selectionOf(model.view)) || this.#clear());
    input("expression").oninput = () => this.#clear();
    input("expression").onkeydown = ({ key }) => void (key === "Enter" && this.#measure());
    model.addEventListener("axis", () => this.#draw());
  }

  #clear() {
    this.#running?.abort();
    this.#running = this.#histogram = undefined;
    this.#selection = JSON.stringify(selectionOf(this.#model.view));
    button("measure").textContent = "Measure";
    byId("measured").replaceChildren();
    byId("measure-note").textContent = `Of every voxel in ${this.#scope}.`;
    this.#draw();
  }

  get #scope() {
    return selectionOf(this.#model.view)?.box ? "the clip box" : "this timestep";
  }

  async #measure() {
    const { view, dataset } = this.#model;
    if (!view || !dataset) return;
    this.#clear();
    const { signal } = (this.#running = new AbortController());
    button("measure").textContent = "Cancel";
    /** @type {(request: object, doneBefore: number) => Promise<any>} */
    const reduce = async (request, doneBefore) => {
      const show = (/** @type {number} */ done) =>
        (byId("measure-note").textContent = `Measuring: ${formatShare(doneBefore + done / 2)}`);
      show(0);
      const result = await this.#gateways.call("/v1/reductions", {
        body: { ...request, ...selectionOf(view), progress: true },
        read: (answer) => resultOf(answer, show),
        patienceMs: LONGEST_MS,
        cancel: signal,
      });
      if (signal.aborted) throw signal.reason;
      return result;
    };
    try {
      /** @type {Statistics} */
      const statistics = await reduce({ kind: "statistics" }, 0);
      this.#list(statistics, measuredOf(dataset));
      const edges = this.#model.axis?.edges.filter((edge, n, all) => n === 0 || edge > all[n - 1]);
      const scale = statistics.min > 0 && statistics.max > 100 * statistics.min ? "log" : "linear";
      const { bins, count } = await reduce({ kind: "histogram", bins: [expression() ? { scale } : { edges }] }, 0.5);
      this.#histogram = /** @type {Histogram} */ ({ scale, edges: bins[0].edges, counts: count });
      const beyond = 1 - this.#histogram.counts.reduce((sum, each) => sum + each) / statistics.count;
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
  #list({ count, min, max, mean, std, integral, min_at, max_at }, dataset) {
    const { units, length_units } = dataset;
    const value = (/** @type {number} */ number, unit = units) => withUnit(formatValue(number, FLOAT32_DIGITS), unit);
    const place = (/** @type {number[]} */ point) =>
      withUnit(point.map((_, axis) => formatCoordinate(dataset, point, axis)).join(", "), length_units);
    const rows = [["Voxels", formatCount(count)]];
    if (count > 0) {
      rows.push(
        ["Mean", value(mean)],
        ["Std. dev.", value(std)],
        ["Integral", value(integral, [units, length_units && `${length_units}³`].filter(Boolean).join(" × "))],
        ["Lowest", `${value(min)} at ${place(min_at)}`],
        ["Highest", `${value(max)} at ${place(max_at)}`],
      );
    }
    byId("measured").replaceChildren(
      ...rows.map(([name, text]) => make("div", "row", make("span", "", name), make("span", "", text))),
    );
  }

  /** Along the transfer function's axis, unless it is of an expression. Heights are logarithms. */
  #draw() {
    const axis = expression() && this.#histogram ? new Axis(this.#histogram) : this.#model.axis;
    byId("measured-histogram").hidden = !this.#histogram;
    if (!this.#histogram || !axis) return;
    const { edges, counts } = this.#histogram;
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
