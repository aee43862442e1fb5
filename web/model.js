import { Axis } from "./axis.js";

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
   * Has the gateway choose one part of the view anew.
   * @param {"camera" | "transfer"} part
   * @param {object} [given]
   */
  async rechoose(part, given) {
    const chosen = await this.#resolve({ ...this.view, [part]: given });
    if (chosen) this.change((view) => Object.assign(view, { [part]: chosen[part] }));
  }

  /** @param {unknown} problem */
  report(problem) {
    this.problem = problem instanceof Error ? problem.message : String(problem);
    this.dispatchEvent(new Event("problem"));
  }

  /** @param {string} colormap As a CSS image. */
  gradient(colormap) {
    const { name, reversed } = splitColormap(colormap);
    const stops = (this.colormaps[name] ?? []).map((colour) => `rgb(${colour.map((part) => 255 * part)})`);
    return `linear-gradient(to ${reversed ? "left" : "right"}, ${stops})`;
  }

  /**
   * Gives nothing if it failed, or a later call overtook it.
   * @param {object} request
   * @returns {Promise<View | undefined>}
   */
  async #resolve(request) {
    const turn = ++this.#resolving;
    const answer = await this.#gateways.call("/v1/resolve", request).catch((error) => this.report(error));
    return turn === this.#resolving ? answer?.shorthand : undefined;
  }

  /** @param {View} view @param {boolean} passing */
  #show(view, passing) {
    this.view = view;
    this.passing = passing;
    this.dispatchEvent(new Event("change"));
    if (passing) return;
    this.#loadAxis(view).catch((error) => {
      this.#axisPath = "";
      console.warn("no histogram", error); // The frame fails for the same cause, and that is reported.
    });
  }

  /** @param {View} view */
  async #loadAxis({ dataset, timestep, transfer: { scale, range, linear_width } }) {
    const query = new URLSearchParams({ scale, range: range.join(), bins: "150" });
    if (linear_width) query.set("linear_width", String(linear_width));
    const path = `/v1/datasets/${encodeURIComponent(dataset)}/timesteps/${timestep}/histogram?${query}`;
    if (path === this.#axisPath) return;
    this.#axisPath = path;
    const histogram = await this.#gateways.call(path);
    if (path !== this.#axisPath) return;
    this.axis = new Axis(histogram);
    this.dispatchEvent(new Event("axis"));
  }
}

/** @param {string} colormap */
export function splitColormap(colormap) {
  const reversed = colormap.endsWith(REVERSED);
  return { name: (reversed ? colormap.slice(0, -REVERSED.length) : colormap).replace("gray", "grey"), reversed };
}

/** @param {string} name @param {boolean} reversed */
export const joinColormap = (name, reversed) => name + (reversed ? REVERSED : "");
