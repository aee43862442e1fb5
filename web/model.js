import { Axis } from "./axis.js";
import { penOf } from "./dom.js";
import { timestepPath } from "./gateways.js";

const REVERSED = "_r";

/**
 * The view that the user wants, and what the controls need to show it. It raises "change" after each change, with
 * `passing` set while a gesture goes on, "catalog" and "axis" when those have come, and "problem" with `problem` set.
 */
export class Model extends EventTarget {
  /** @type {Dataset[]} */
  datasets = [];
  /** @type {Record<string, number[][]>} */
  colormaps = {};
  /**
   * Replaced at each change, and never changed in place.
   * @type {View | undefined}
   */
  view;
  /** @type {Axis | undefined} */
  axis;
  passing = false;
  problem = "";
  #gateways;
  #axisPath = "";
  #resolving = 0;
  /**
   * The last view of each dataset, by its name.
   * @type {Map<string, View>}
   */
  #lastViews = new Map();

  /** @param {import("./gateways.js").Gateways} gateways */
  constructor(gateways) {
    super();
    this.#gateways = gateways;
  }

  get dataset() {
    return this.datasets.find(({ name }) => name === this.view?.dataset);
  }

  async loadCatalog() {
    [this.datasets, this.colormaps] = await Promise.all(
      ["/v1/datasets", "/v1/colormaps"].map((path) => this.#gateways.call(path)),
    );
    this.dispatchEvent(new Event("catalog"));
  }

  /** @param {(view: View) => void} edit */
  change(edit, passing = false) {
    if (!this.view) return;
    const view = structuredClone(this.view);
    edit(view);
    this.#show(view, passing);
  }

  /**
   * Shows a request in shorthand, with the gateway choosing whatever it leaves out.
   * @param {object} request
   */
  async open(request) {
    const view = await this.#resolve(request);
    if (!view) return;
    if (!view.camera.focus || !view.transfer.curve) return this.report("a link must hold an orbit and a style");
    this.#show(view, false);
  }

  /**
   * Shows it as it was left, or else as the gateway chooses. On the same grid, only the colours are its own.
   * @param {string} dataset
   */
  openDataset(dataset) {
    const [view, from, to] = [this.view, this.dataset, this.datasets.find(({ name }) => name === dataset)];
    const last = this.#lastViews.get(dataset);
    if (view && from && to && gridOf(from) === gridOf(to)) {
      return this.open({ ...view, dataset, timestep: nearestTimestep(to, from, view), transfer: last?.transfer });
    }
    const isReady = last && to?.ready.includes(last.timestep);
    return this.open({ ...(isReady ? last : { dataset }), limit_ms: view?.limit_ms });
  }

  /**
   * Has the gateway choose one part of the view anew.
   * @param {"camera" | "transfer"} part
   * @param {object} [given]
   */
  async rechoose(part, given) {
    const chosen = await this.#resolve({ ...this.view, [part]: given });
    if (chosen) this.change((view) => Object.assign(view, { [part]: chosen[part] }));
    return chosen;
  }

  /** @param {unknown} problem */
  report(problem) {
    this.problem = problem instanceof Error ? problem.message : String(problem);
    this.dispatchEvent(new Event("problem"));
  }

  /** @param {string} colormap As a CSS image. */
  gradient(colormap) {
    return `linear-gradient(to right, ${this.#stops(colormap)})`;
  }

  /**
   * Evenly spaced colours of it, as a canvas's pixels.
   * @param {string} colormap @param {number} count
   */
  shades(colormap, count) {
    const pen = penOf(Object.assign(document.createElement("canvas"), { width: count, height: 1 }));
    const gradient = (pen.fillStyle = pen.createLinearGradient(0.5, 0, count - 0.5, 0));
    this.#stops(colormap).forEach((stop, n, { length }) => gradient.addColorStop(n / (length - 1), stop));
    pen.fillRect(0, 0, count, 1);
    return new Uint32Array(pen.getImageData(0, 0, count, 1).data.buffer);
  }

  /** @param {string} colormap A name, or a list of colours. */
  #stops(colormap) {
    const { name, reversed } = splitColormap(colormap);
    const named = this.colormaps[name]?.map((colour) => `rgb(${colour.map((part) => 255 * part)})`);
    const stops = named ?? name.match(/#[0-9a-f]{6}/gi) ?? [];
    return reversed ? stops.reverse() : stops;
  }

  /**
   * Gives nothing if it failed, or a later call overtook it.
   * @param {Partial<View>} request
   * @returns {Promise<View | undefined>}
   */
  async #resolve({ slice, ...request }) {
    const turn = ++this.#resolving;
    const answer = await this.#gateways.call("/v1/resolve", { body: request }).catch((error) => this.report(error));
    return turn === this.#resolving && answer ? { ...answer.shorthand, slice } : undefined;
  }

  /** @param {View} view @param {boolean} passing */
  #show(view, passing) {
    this.view = view;
    this.#lastViews.set(view.dataset, view);
    this.passing = passing;
    this.dispatchEvent(new Event("change"));
    if (passing) return;
    this.#loadAxis(view).catch((error) => {
      this.#axisPath = "";
      if (view.slice) this.report(error);
      else console.warn("no histogram", error); // The frame fails for the same cause, and that is reported.
    });
  }

  /** @param {View} view */
  async #loadAxis(view) {
    const { scale, range, linear_width } = view.transfer;
    const query = new URLSearchParams({ scale, range: range.join(), bins: "150" });
    if (linear_width) query.set("linear_width", String(linear_width));
    const path = `${timestepPath(view)}/histogram?${query}`;
    if (path === this.#axisPath) return;
    this.#axisPath = path;
    const histogram = await this.#gateways.call(path);
    if (path !== this.#axisPath) return;
    this.axis = new Axis(histogram);
    this.dispatchEvent(new Event("axis"));
  }
}

/** @param {Dataset} dataset */
const gridOf = ({ shape, origin, spacing }) => String([shape, origin, spacing]);

/**
 * The ready timestep of `to` that is nearest to the view's: in time if both have times, and otherwise by number.
 * @param {Dataset} to @param {Dataset} from @param {View} view
 */
function nearestTimestep(to, from, { timestep }) {
  const hasTimes = from.times.length > 0 && to.times.length > 0 && from.time_units === to.time_units;
  const distance = (/** @type {number} */ n) => Math.abs(hasTimes ? to.times[n] - from.times[timestep] : n - timestep);
  return to.ready.reduce((best, n) => (distance(n) < distance(best) ? n : best), to.ready[0]);
}

/** @param {string} colormap */
export function splitColormap(colormap) {
  const reversed = colormap.endsWith(REVERSED);
  return { name: (reversed ? colormap.slice(0, -REVERSED.length) : colormap).replace("gray", "grey"), reversed };
}

/** @param {string} name @param {boolean} reversed */
export const joinColormap = (name, reversed) => name + (reversed ? REVERSED : "");
