import { Axis } from "./axis.js";
import { penOf } from "./dom.js";
import { restyled, settingsOfEdit, withSettings, without } from "./edits.js";
import { Refusal, patienceFor, pause, timestepPath } from "./gateways.js";
import { History } from "./history.js";
import { meantValue, onAxis, withLayerCount } from "./layers.js";
import { formatValue } from "./numbers.js";
import { sourceOf } from "./source.js";
import { placeIn } from "./space.js";
import { atTier } from "./tree.js";
import { Trees } from "./trees.js";
import { inPanelsWords } from "./wording.js";

/** A layer is clear beyond this many widths from its value. */
export const LAYER_SIGMAS = 3;
const REVERSED = "_r";
const DEFAULT_LIMIT_MS = 2000;
const RETRY_MS = 500;

/**
 * @typedef {object} Choice An edit that a gateway has to complete.
 * @property {number} madeAt
 * @property {number} limitMs
 * @property {number} action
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
  /**
   * That of the field in `colour_by`.
   * @type {Axis | undefined}
   */
  colourAxis;
  passing = false;
  /**
   * Those under way, the oldest first.
   * @type {Choice[]}
   */
  choices = [];
  /** During a "change": how long ago the edit was made. */
  spentMs = 0;
  /** One that `lasts` is not mended by the next picture. */
  problem = { text: "", lasts: false };
  #gateways;
  #history = new History();
  /** Counts the user's actions. */
  #action = 0;
  #wantedAxes = { axis: "", colourAxis: "" };
  #axisData = "";
  #catalogsAsked = 0;
  #catalogShown = 0;
  /** @type {Promise<unknown>} */
  #lastChoice = Promise.resolve();
  /**
   * The last view of each dataset, by its id.
   * @type {Map<string, View>}
   */
  #lastViews = new Map();
  /**
   * The last view on each grid, and its dataset.
   * @type {Map<string, {view: View, from: Dataset}>}
   */
  #lastOnGrid = new Map();
  /**
   * The view's dataset, also once it has been deleted. A link to a deleted one has none.
   * @type {Dataset | undefined}
   */
  #described;

  /** @param {import("./gateways.js").Gateways} gateways */
  constructor(gateways) {
    super();
    this.#gateways = gateways;
    this.trees = new Trees(gateways);
  }

  /** That of the view's timestep, once it has come. */
  get tree() {
    return this.view && this.dataset && this.trees.get(this.dataset, this.view.timestep, this.passing);
  }

  /** The view's dataset, with the voxels of its timestep's finest tier if that is known. */
  get finestGrid() {
    return this.dataset && atTier(this.dataset, this.tree?.finestTier ?? 0);
  }

  /** The very one that the view was made for, unless it has been deleted. */
  get dataset() {
    return this.datasets.find(({ id, name }) => id === this.view?.dataset_id && name === this.view.dataset);
  }

  /** The same for the dataset that gives the colours. */
  get colours() {
    return this.datasets.find(({ id }) => id === this.view?.colour_dataset_id);
  }

  /** The name of a dataset that the view needs, and that has gone. */
  get lacking() {
    if (!this.dataset) return this.view?.dataset;
    return this.colours || this.view?.slice ? undefined : this.view?.colour_by?.dataset;
  }

  /** The others on its grid that were put beside it, or beside one of those. */
  get fieldsBeside() {
    const group = new Set([this.view?.dataset]);
    for (const member of group) {
      for (const { name, beside } of this.datasets)
        if (beside && [name, beside].includes(member ?? "")) group.add(name).add(beside);
    }
    return this.datasets.filter(({ name }) => name !== this.view?.dataset && group.has(name) && this.#sharesGrid(name));
  }

  /** The one that has taken its name. */
  get successor() {
    return this.dataset ? undefined : this.#named(this.view?.dataset);
  }

  /** @param {string | undefined} asked */
  #named(asked) {
    return this.datasets.find(({ name }) => name === asked);
  }

  /** @param {string | undefined} stated An id. */
  #isGone(stated) {
    return Boolean(stated) && !this.datasets.some(({ id }) => id === stated);
  }

  /**
   * A link's name may have been changed by hand, so its id counts only if that dataset has gone.
   * @param {string | undefined} name @param {string | undefined} stated
   */
  #idOf(name, stated) {
    return name && this.#isGone(stated) ? stated : this.#named(name)?.id;
  }

  /** @param {string} gone The id of a dataset that was deleted. Lists on their way may still have it. */
  forget(gone) {
    this.#catalogShown = ++this.#catalogsAsked;
    this.datasets = this.datasets.filter(({ id }) => id !== gone);
    this.dispatchEvent(new Event("catalog"));
  }

  /** The axis's histogram, if it is of the view's own timestep. */
  get histogram() {
    return this.view && this.#axisData === this.#dataOf(this.view) ? this.axis?.histogram : undefined;
  }

  /** @param {CallOptions} [options] */
  async loadCatalog(options) {
    const turn = ++this.#catalogsAsked;
    const answers = await Promise.all([
      this.#gateways.call("/v1/datasets", options),
      Object.keys(this.colormaps).length > 0 ? this.colormaps : this.#gateways.call("/v1/colormaps", options),
    ]);
    if (turn < this.#catalogShown) return;
    this.#catalogShown = turn;
    [this.datasets, this.colormaps] = answers;
    this.dispatchEvent(new Event("catalog"));
    if (!this.passing) this.#loadAxes();
  }

  /** @param {(view: View) => void} edit */
  change(edit, passing = false) {
    if (!this.view) return;
    const view = this.#edited(this.view, edit);
    this.#history.note(this.view, view, this.#action);
    this.#show(view, passing);
  }

  /** @param {number} timestep Play's steps are no edits, so Undo passes over them. */
  playOn(timestep) {
    const step = (/** @type {View} */ view) => (view.timestep = timestep);
    if (this.view) this.#show(this.#edited(this.view, step), false);
  }

  /** @param {View} before @param {(view: View) => void} edit */
  #edited(before, edit) {
    const view = structuredClone(before);
    for (const setting of settingsOfEdit(view, edit)) {
      for (const choice of this.choices) choice.newer.add(setting);
    }
    return view;
  }

  /** The edits from now until the next call are one step for Undo. */
  beginAction() {
    this.#action++;
  }

  get canUndo() {
    return Boolean(this.view) && (this.#history.canUndo || this.choices.length > 0);
  }

  get canRedo() {
    return this.#history.canRedo && this.choices.length === 0;
  }

  /** An edit that a gateway is still completing is undone once it is complete. If it is refused, nothing is. */
  async undo() {
    if (this.choices.length > 0 && !(await this.#lastChoice)) return;
    const view = this.view && this.#history.undo(this.view);
    if (view) this.#show(view, false);
  }

  redo() {
    const view = this.view && this.canRedo && this.#history.redo(this.view);
    if (view) this.#show(view, false);
  }

  /**
   * Shows a request in shorthand, with the gateway choosing whatever it leaves out.
   * @param {() => PartialView} asked Is called once the list of datasets is fresh.
   */
  async open(asked) {
    this.choices = [];
    this.#lastChoice = Promise.resolve();
    const merge = (/** @type {View} */ view, /** @type {string[]} */ newer) => {
      if (!view.camera.focus || !view.transfer.curve) throw new Error("a link must hold an orbit and a style");
      const carriesOver = (/** @type {string} */ setting) =>
        view.dataset_id === this.view?.dataset_id ||
        /^(limit_ms|background|transparent|transfer.colormap|transfer.opacity)/.test(setting) ||
        (this.#sharesGrid(view.dataset) && /^(camera|clip|cut|slice)/.test(setting));
      return withSettings(view, this.view ?? view, newer.filter(carriesOver));
    };
    let lack = "";
    const drawable = () => {
      const view = asked();
      lack = this.#lackOfColours(view);
      return lack ? { ...view, colour_by: undefined } : view;
    };
    const isShown = await this.#choose(drawable, merge, Boolean(this.view));
    if (isShown && lack) this.#tell(`Colour by is off, since ${lack}.`, true);
  }

  /** @param {PartialView} view */
  #lackOfColours({ colour_by, timestep }) {
    if (!colour_by?.dataset) return "";
    const colours = this.#named(colour_by.dataset);
    if (!colours) return `there is no dataset ${colour_by.dataset} now`;
    return timestep === undefined || colours.ready.includes(timestep) ? "" : `${colours.name} lacks timestep ${timestep}`;
  }

  /** @param {string} dataset */
  openDataset(dataset) {
    return this.open(() => this.#viewFor(dataset));
  }

  /** @param {boolean} keepsColours Otherwise only those edits stay that do not depend on the values. */
  openSuccessor(keepsColours) {
    if (!this.view) return;
    const [old, described] = [this.view, this.#described];
    const { dataset, transfer, own } = old;
    const layers = Array.isArray(own.style.layers) ? ["layers"] : [];
    const style = without(own.style, keepsColours ? [] : ["scale", "range", "linear_width", "unit_length", ...layers]);
    return this.open(() => {
      const to = this.#named(dataset);
      let asked = this.#viewFor(dataset);
      if (to && !this.#sharesGrid(dataset)) {
        const { limit_ms, background, transparent, lighting, surfaces, colour_by, colour_dataset_id } = old;
        const look = keepsColours && !described && { surfaces, colour_by, colour_dataset_id };
        const timestep = to.ready.includes(old.timestep) ? old.timestep : undefined;
        const general = { dataset, timestep, limit_ms, background, transparent, lighting };
        asked = { ...general, ...look, ...placeIn(to, old, described) };
      }
      return { ...asked, transfer: keepsColours ? transfer : style, own: { ...asked.own, style } };
    });
  }

  /**
   * The view as it was left on the dataset's grid, with the dataset's own colours. The gateway chooses what is new.
   * @param {string} dataset @returns {PartialView}
   */
  #viewFor(dataset) {
    const to = this.#named(dataset);
    const last = to && this.#lastViews.get(to.id);
    const { view, from } = (to && this.#lastOnGrid.get(gridOf(to))) ?? {};
    const general = { limit_ms: this.view?.limit_ms, background: this.view?.background };
    if (view && from && to) {
      const moment = view.own.moment ?? { dataset: from, timestep: view.timestep };
      const own = { ...view.own, moment, style: last?.own.style ?? {}, layers: last?.own.layers };
      const timestep = nearestTimestep(to, moment.dataset, moment.timestep);
      const { transfer, surfaces, colour_by, colour_dataset_id } = last ?? {};
      const look = { transfer, surfaces, colour_by, colour_dataset_id };
      return { ...view, ...general, ...look, dataset, dataset_id: to.id, timestep, own };
    }
    return { dataset, ...general };
  }

  /** @param {string} dataset */
  #sharesGrid(dataset) {
    const [from, to] = [this.#described, this.#named(dataset)];
    return from && to && gridOf(from) === gridOf(to);
  }

  resetCamera() {
    return this.#rechoose("camera", (view) => ({ ...view, camera: undefined }));
  }

  resetStyle() {
    return this.#rechoose("transfer", (view) => ({ ...view, transfer: undefined, own: { style: {} } }));
  }

  /** @param {(style: Style) => object} changes See `restyled`. */
  async restyle(changes) {
    /** @type {Moved} */
    let moved = [];
    const isShown = await this.#rechoose("transfer", async (view) => {
      const made = changes(view.transfer);
      const asked = restyled(view, made);
      if (!("scale" in made) || placedLayers(view).length === 0) return asked;
      const fitted = await this.#withLayersOnScale(view, asked);
      moved = fitted.own.layers.moved.filter(({ to }) => fitted.transfer.layers.some(({ value }) => value === to));
      return fitted;
    });
    if (!isShown || moved.length === 0) return;
    const values = moved.map(({ from }) => formatValue(from)).join(", ");
    const [noun, fate] =
      moved.length === 1 ? ["layer", "it has kept its place"] : ["layers", "they have kept their places"];
    const cure = "Undo, or the former scale, takes that back.";
    this.#tell(`This scale cannot show the ${noun} at ${values}, so ${fate} on the bar instead. ${cure}`, true);
  }

  /** @param {View} view @param {PartialView} asked For another scale. */
  async #withLayersOnScale(view, asked) {
    const { dataset, timestep, own } = view;
    const [placed, movedBefore] = [placedLayers(view), own.layers?.moved ?? []];
    const count = view.transfer.layers.length;
    // An automatic range takes the layers in.
    const meant = placed.slice(0, count).map((layer) => ({ ...layer, value: meantValue(layer, movedBefore) }));
    const within = meant.filter(({ value }) => value > 0 || asked.transfer?.scale !== "log");
    const body = { dataset, timestep, transfer: { ...asked.transfer, layers: within } };
    const { scale, range, linear_width } = (await this.#gateways.call("/v1/resolve", { body })).shorthand.transfer;
    const styles = [view.transfer, { scale, range, linear_width }];
    const [before, after] = await Promise.all(styles.map((style) => this.#axisOf(view, style)));
    const { layers, moved } = onAxis(placed, movedBefore, before, after);
    const shown = layers.slice(0, count);
    return {
      ...asked,
      transfer: { ...asked.transfer, scale, range, linear_width, layers: shown },
      own: { ...own, style: { ...asked.own?.style, layers: shown }, layers: { spare: layers.slice(count), moved } },
    };
  }

  /** @param {View} view @param {Scaling} style */
  async #axisOf(view, style) {
    return this.axis?.fits(style) ? this.axis : new Axis(await this.#gateways.call(histogramPath(view, style)));
  }

  /** @param {number} count */
  setLayerCount(count) {
    return this.#rechoose("transfer", async (view) => {
      const placed = placedLayers(view);
      if (placed.length === 0) return restyled(view, { layers: count });
      const { shown, spare } = withLayerCount(placed, count, await this.#axisOf(view, view.transfer));
      const own = { ...view.own, layers: { spare, moved: view.own.layers?.moved ?? [] } };
      const asked = restyled({ ...view, own }, { layers: shown });
      // The layers that stay also stay as opaque as they were.
      const { layers, unit_length } = view.transfer;
      return count > 0 && layers.length > 0 ? { ...asked, transfer: { ...asked.transfer, unit_length } } : asked;
    });
  }

  /** @param {any} colour_by The gateway chooses what it leaves out. */
  colourBy(colour_by) {
    return this.#rechoose("colour_by", (view) => ({ ...view, colour_by, colour_dataset_id: undefined }));
  }

  /** @param {(style: Scaling) => Partial<Scaling>} changes Of Colour by. The gateway chooses undefined ones. */
  restyleColours(changes) {
    return this.#rechoose("colour_by", (view) => {
      const style = this.view?.colour_by;
      return { ...view, colour_by: style && { ...style, ...changes(style) } };
    });
  }

  /**
   * Has the gateway choose one part of the view anew.
   * @param {"camera" | "transfer" | "colour_by"} part
   * @param {(view: View) => PartialView | Promise<PartialView>} asked Is called after the earlier choices.
   */
  #rechoose(part, asked) {
    const latest = () => /** @type {View} */ (this.view);
    return this.#choose(
      () => asked({ ...latest(), colour_by: undefined }), // No other part depends on it, and it may have gone.
      (chosen, newer) => {
        const own = { ...latest().own, style: chosen.own.style, layers: chosen.own.layers };
        const edits = newer.filter((setting) => setting !== "own");
        const { colour_dataset_id } = part === "colour_by" ? chosen : latest();
        return withSettings({ ...latest(), [part]: chosen[part], colour_dataset_id, own }, latest(), edits);
      },
    );
  }

  /** @param {unknown} problem */
  report(problem, isTriedAgain = false) {
    const cause = problem instanceof Error ? problem.message : String(problem);
    this.#tell(`That did not work: ${inPanelsWords(cause)}.`, !isTriedAgain);
  }

  /** @param {string} text @param {boolean} lasts */
  #tell(text, lasts) {
    this.problem = { text, lasts };
    this.dispatchEvent(new Event("problem"));
  }

  /**
   * As a CSS image. A layer that has a colour of its own covers the colormap.
   * @param {View} view @param {Axis} axis
   */
  gradient({ transfer: { colormap, layers }, slice }, axis) {
    const bands = layers.flatMap(({ value, width, colour }) => {
      if (!colour || slice) return [];
      const [from, to] = [-1, 1].map((side) => `${100 * (axis.positionOf(value) + side * LAYER_SIGMAS * width)}%`);
      return `linear-gradient(to right, #0000 ${from}, ${cssColour(colour)} ${from} ${to}, #0000 ${to})`;
    });
    return [...bands, `linear-gradient(to right, ${this.#stops(colormap)})`].join();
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
    const named = this.colormaps[name]?.map(cssColour);
    const stops = named ?? name.match(/#[0-9a-f]{6}/gi) ?? [];
    return reversed ? stops.reverse() : stops;
  }

  /**
   * Has a gateway complete a request, after those that were made before it, and shows the result. Says if it did.
   * @param {() => PartialView | Promise<PartialView>} asked
   * @param {(chosen: View, newer: string[]) => View} merge
   */
  #choose(asked, merge, needsCatalog = false) {
    const limitMs = this.view?.limit_ms ?? DEFAULT_LIMIT_MS;
    const choice = { madeAt: performance.now(), limitMs, action: this.#action, newer: new Set() };
    this.choices.push(choice);
    this.dispatchEvent(new Event("choices"));
    const make = async () => {
      if (!this.choices.includes(choice)) return;
      /** @type {View | undefined} */
      let chosen;
      try {
        while (!chosen && this.choices.includes(choice)) chosen = await this.#resolve(asked, limitMs, needsCatalog);
        if (!chosen || !this.choices.includes(choice)) return;
        const view = merge(chosen, [...choice.newer]);
        this.choices.shift();
        this.spentMs = this.view ? performance.now() - choice.madeAt : 0;
        if (this.view) this.#history.note(this.view, view, choice.action);
        this.#show(view, false);
        this.spentMs = 0;
      } catch (error) {
        if (!this.choices.includes(choice)) return;
        this.choices.shift();
        chosen = undefined;
        this.report(error);
      }
      this.dispatchEvent(new Event("choices"));
      return Boolean(chosen);
    };
    const made = this.#lastChoice.then(make);
    this.#lastChoice = made;
    return made;
  }

  /**
   * Gives nothing, after a pause, if no gateway answers or the dataset was not listed yet.
   * @param {() => PartialView | Promise<PartialView>} asked @param {number} limitMs @param {boolean} needsCatalog
   * @returns {Promise<View | undefined>}
   */
  async #resolve(asked, limitMs, needsCatalog) {
    try {
      const silenceMs = patienceFor(limitMs);
      if (needsCatalog) await this.loadCatalog({ silenceMs });
      const { slice, own = { style: {} }, dataset_id: stated, colour_dataset_id, ...request } = await asked();
      // The ids are taken first, so that colours are never older than they.
      const id = this.#idOf(request.dataset, stated);
      const colours = typeof request.colour_by === "string" ? request.colour_by : request.colour_by?.dataset;
      const colourId = this.#idOf(colours, colour_dataset_id);
      const answer = await this.#gateways.call("/v1/resolve", { body: request, silenceMs }).catch((error) => {
        if (error instanceof Refusal && this.#isGone(stated) && this.#named(request.dataset))
          error.message = `the dataset ${request.dataset} has been deleted and made again, and ${error.message}`;
        throw error;
      });
      const ids = { dataset_id: id, colour_dataset_id: colourId };
      if (id && (colourId || !colours)) return { ...answer.shorthand, slice, own, ...ids };
      await this.loadCatalog({ silenceMs });
    } catch (error) {
      if (error instanceof Refusal) throw error;
      if (!this.view) this.report(error, true);
    }
    return pause(RETRY_MS);
  }

  /** @param {View} view @param {boolean} passing */
  #show(view, passing) {
    const known = view.dataset_id === this.view?.dataset_id ? this.#described : undefined;
    this.view = view;
    this.#described = this.dataset ?? known;
    this.#lastViews.set(view.dataset_id, view);
    if (this.#described) this.#lastOnGrid.set(gridOf(this.#described), { view, from: this.#described });
    this.passing = passing;
    this.dispatchEvent(new Event("change"));
    if (!passing) this.#loadAxes();
  }

  /** @param {View} view Of the model. */
  #dataOf(view) {
    return sourceOf(view.timestep, this.dataset);
  }

  #loadAxes() {
    const view = this.view;
    if (!view || !this.dataset) return;
    this.#loadAxis("axis", view, view.transfer);
    if (view.colour_by?.range && this.colours && !view.slice)
      this.#loadAxis("colourAxis", { ...view, dataset: view.colour_by.dataset }, view.colour_by);
  }

  /**
   * One that fails is asked for again with the next list of datasets.
   * @param {"axis" | "colourAxis"} which @param {View} view @param {Scaling} style
   */
  async #loadAxis(which, view, style) {
    const path = histogramPath(view, style);
    const data = this.#dataOf(view);
    const asked = `${data} ${path}`;
    if (asked === this.#wantedAxes[which]) return;
    this.#wantedAxes[which] = asked;
    const histogram = await this.#gateways.call(path).catch((error) => {
      if (asked !== this.#wantedAxes[which]) return;
      this.#wantedAxes[which] = "";
      if (view.slice) this.report(error, true);
      else console.warn("no histogram", error); // The frame fails for the same cause, and that is reported.
    });
    if (asked !== this.#wantedAxes[which]) return;
    this[which] = new Axis(histogram);
    if (which === "axis") this.#axisData = data;
    this.dispatchEvent(new Event("axis"));
  }
}

/** @param {View} view @param {Scaling} style */
function histogramPath(view, { scale, range, linear_width }) {
  const query = new URLSearchParams({ scale, range: range.join(), bins: "150" });
  if (linear_width) query.set("linear_width", String(linear_width));
  return `${timestepPath(view)}/histogram?${query}`;
}

/**
 * Those on show, unless the gateway has spaced them, and then those that a lower count leaves out.
 * @param {View} view @returns {Layer[]}
 */
function placedLayers({ own: { style, layers } }) {
  return [...(Array.isArray(style.layers) ? style.layers : []), ...(layers?.spare ?? [])];
}

/** @param {number[]} colour */
const cssColour = (colour) => `rgb(${colour.map((part) => 255 * part)})`;

/** @param {Dataset} dataset */
const gridOf = ({ shape, origin, spacing }) => String([shape, origin, spacing]);

/**
 * The ready timestep of `to` that is nearest to that of `from`: in time if both have times, and otherwise by number.
 * @param {Dataset} to @param {Dataset} from @param {number} timestep
 */
function nearestTimestep(to, from, timestep) {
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
