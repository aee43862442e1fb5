import { Axis } from "./axis.js";
import { penOf } from "./dom.js";
import { settingsOfEdit, withSettings } from "./edits.js";
import { Refusal, patienceFor, timestepPath } from "./gateways.js";

const REVERSED = "_r";
const DEFAULT_LIMIT_MS = 2000;
const RETRY_MS = 500;

/**
 * @typedef {object} Choice An edit that a gateway has to complete.
 * @property {number} madeAt
 * @property {number} limitMs
 * @property {Set<string>} newer The settings that the user has changed since.
 */

/**
 * The view that the user wants, and what the controls need to show it. It raises "change" after each change, with
 * `passing` set while a gesture goes on, "choices" when those have changed, "catalog" and "axis" when those have come,
 * and "problem" with `problem` set.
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
  /**
   * Those under way, the oldest first.
   * @type {Choice[]}
   */
  choices = [];
  /** During a "change": how long ago the edit was made. */
  spentMs = 0;
  problem = "";
  #gateways;
  #wantedAxis = "";
  #axisData = "";
  #catalogsAsked = 0;
  #catalogShown = 0;
  /** @type {Promise<unknown>} */
  #lastChoice = Promise.resolve();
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

  /** The axis's histogram, if it is of the view's own timestep. */
  get histogram() {
    return this.view && this.#axisData === this.#dataOf(this.view) ? this.axis?.histogram : undefined;
  }

  async loadCatalog() {
    const turn = ++this.#catalogsAsked;
    const answers = await Promise.all(["/v1/datasets", "/v1/colormaps"].map((path) => this.#gateways.call(path)));
    if (turn < this.#catalogShown) return;
    this.#catalogShown = turn;
    [this.datasets, this.colormaps] = answers;
    this.dispatchEvent(new Event("catalog"));
    if (!this.passing) this.#loadAxis();
  }

  /** @param {(view: View) => void} edit */
  change(edit, passing = false) {
    if (!this.view) return;
    const view = structuredClone(this.view);
    for (const setting of settingsOfEdit(view, edit)) {
      for (const choice of this.choices) choice.newer.add(setting);
    }
    this.#show(view, passing);
  }

  /**
   * Shows a request in shorthand, with the gateway choosing whatever it leaves out.
   * @param {Partial<View>} request
   */
  async open(request) {
    this.choices = [];
    this.#lastChoice = Promise.resolve();
    await this.#choose(
      () => request,
      (view, newer) => {
        if (!view.camera.focus || !view.transfer.curve) throw new Error("a link must hold an orbit and a style");
        const [from, to] = [this.dataset, this.datasets.find(({ name }) => name === view.dataset)];
        const carriesOver = (/** @type {string} */ setting) =>
          from === to ||
          /^(limit_ms|background|transfer.colormap|transfer.opacity)/.test(setting) ||
          (from && to && gridOf(from) === gridOf(to) && /^(camera|clip|slice)/.test(setting));
        return withSettings(view, this.view ?? view, newer.filter(carriesOver));
      },
    );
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
   * @param {() => object | undefined} given Is called once the earlier choices have been made.
   */
  rechoose(part, given = () => undefined) {
    return this.#choose(
      () => ({ ...this.view, [part]: given() }),
      (chosen, newer) => withSettings({ ...(this.view ?? chosen), [part]: chosen[part] }, this.view ?? chosen, newer),
    );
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
   * Has a gateway complete a request, after those that were made before it, and shows the result. Gives what the
   * gateway chose, or nothing if it failed or another view was opened meanwhile.
   * @param {() => Partial<View>} request
   * @param {(chosen: View, newer: string[]) => View} merge
   * @returns {Promise<View | undefined>}
   */
  #choose(request, merge) {
    const limitMs = this.view?.limit_ms ?? DEFAULT_LIMIT_MS;
    const choice = { madeAt: performance.now(), limitMs, newer: new Set() };
    this.choices.push(choice);
    this.dispatchEvent(new Event("choices"));
    const make = async () => {
      if (!this.choices.includes(choice)) return;
      /** @type {View | undefined} */
      let chosen;
      try {
        while (!chosen && this.choices.includes(choice)) chosen = await this.#resolve(request(), limitMs);
        if (!chosen || !this.choices.includes(choice)) return;
        const view = merge(chosen, [...choice.newer]);
        this.choices.shift();
        this.spentMs = this.view ? performance.now() - choice.madeAt : 0;
        this.#show(view, false);
        this.spentMs = 0;
      } catch (error) {
        if (!this.choices.includes(choice)) return;
        this.choices.shift();
        chosen = undefined;
        this.report(error);
      }
      this.dispatchEvent(new Event("choices"));
      return chosen;
    };
    const made = this.#lastChoice.then(make);
    this.#lastChoice = made;
    return made;
  }

  /**
   * Gives nothing, after a pause, if no gateway answers.
   * @param {Partial<View>} request @param {number} limitMs @returns {Promise<View | undefined>}
   */
  async #resolve({ slice, ...request }, limitMs) {
    try {
      const answer = await this.#gateways.call("/v1/resolve", { body: request, silenceMs: patienceFor(limitMs) });
      if (!this.datasets.some(({ name }) => name === request.dataset)) await this.loadCatalog();
      return { ...answer.shorthand, slice };
    } catch (error) {
      if (error instanceof Refusal) throw error;
      if (!this.view) this.report(error);
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }

  /** @param {View} view @param {boolean} passing */
  #show(view, passing) {
    this.view = view;
    this.#lastViews.set(view.dataset, view);
    this.passing = passing;
    this.dispatchEvent(new Event("change"));
    if (!passing) this.#loadAxis();
  }

  /** @param {View} view Of the model. */
  #dataOf(view) {
    return `${this.dataset?.id} ${view.timestep}`;
  }

  /** One that fails is asked for again with the next list of datasets. */
  async #loadAxis() {
    const view = this.view;
    if (!view || !this.dataset) return;
    const { scale, range, linear_width } = view.transfer;
    const query = new URLSearchParams({ scale, range: range.join(), bins: "150" });
    if (linear_width) query.set("linear_width", String(linear_width));
    const path = `${timestepPath(view)}/histogram?${query}`;
    const data = this.#dataOf(view);
    const wanted = `${data} ${path}`;
    if (wanted === this.#wantedAxis) return;
    this.#wantedAxis = wanted;
    const histogram = await this.#gateways.call(path).catch((error) => {
      if (wanted !== this.#wantedAxis) return;
      this.#wantedAxis = "";
      if (view.slice) this.report(error);
      else console.warn("no histogram", error); // The frame fails for the same cause, and that is reported.
    });
    if (wanted !== this.#wantedAxis) return;
    this.axis = new Axis(histogram);
    this.#axisData = data;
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
