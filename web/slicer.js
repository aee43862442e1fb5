import { byId, canvas, freshPen, input, penOf } from "./dom.js";
import { timestepPath } from "./gateways.js";
import { clamp, formatVoxel, withUnit } from "./numbers.js";
import { Plane, axesAcross, centreOf, formatCoordinate, voxelAt } from "./plane.js";
import { drawLeaves, drawRulers } from "./rulers.js";
import { sourceOf } from "./source.js";
import { pointAt } from "./space.js";
import { atTier } from "./tree.js";

const PATIENCE_MS = 60000;
const PROBE_REST_MS = 60;
const SHADES = 256;

/**
 * @typedef {object} Cut The voxels of a slice, row by row from the bottom.
 * @property {View} view
 * @property {Slice} slice
 * @property {Dataset} dataset
 * @property {import("./tree.js").Tree} tree
 * @property {number} tier Of the voxels.
 * @property {VoxelBox} box
 * @property {Float32Array} values
 * @property {string} key Equal for equal voxels.
 */

/** Slice mode: fetches the voxels on screen, colours them, and tells the value under the pointer. */
export class Slicer {
  #gateways;
  #model;
  #stage;
  #verdict;
  /**
   * The latest view since whose making a gateway has accepted the token and known the dataset.
   * @type {View | undefined}
   */
  #confirmed;
  #surface = canvas("slice");
  #image = document.createElement("canvas");
  #imageKey = "";
  /** @type {Cut | undefined} */
  #cut;
  /** @type {{cut: Cut, plane: Plane} | undefined} */
  #shown;
  /** @type {{key: string, controller: AbortController} | undefined} */
  #fetching;
  /** @type {MouseEvent | undefined} */
  #pointer;
  #probeTimer = 0;
  #probes = 0;

  /**
   * @param {import("./gateways.js").Gateways} gateways
   * @param {import("./model.js").Model} model
   * @param {import("./stage.js").Stage} stage
   * @param {import("./verdict.js").Verdict} verdict
   * @param {() => void} onShown Called when the view at rest is on show.
   */
  constructor(gateways, model, stage, verdict, onShown) {
    this.#verdict = verdict;
    this.#gateways = gateways;
    this.#model = model;
    this.#stage = stage;
    this.onShown = onShown;
    model.addEventListener("axis", () => model.view?.slice && this.#draw());
    input("show-mesh").addEventListener("change", () => model.view?.slice && this.#draw());
    for (const type of /** @type {const} */ (["pointermove", "pointerdown", "pointerleave"])) {
      stage.element.addEventListener(type, (event) => {
        if (type === "pointerleave" && event.pointerType === "touch") return;
        this.#pointer = type === "pointerleave" ? undefined : event;
        this.#probe();
      });
    }
  }

  /**
   * Shows the model's slice. During a gesture, a call that is under way is left to finish.
   * @param {import("./sizer.js").Sizer} sizer @returns {Promise<void>}
   */
  async show(sizer) {
    const { view, dataset, passing } = this.#model;
    if (!view?.slice || !dataset) return;
    const tree = this.#model.tree;
    if (!tree) {
      const isWanted = () => view === this.#model.view;
      return this.#model.trees.load(dataset, view.timestep).then(
        () => void (isWanted() && this.show(sizer)),
        (error) => void (isWanted() && this.#fail(error)),
      );
    }
    const tier = new Plane(dataset, view.slice, this.#stage.element).tierFor(tree, sizer.voxels(passing));
    const plane = new Plane(atTier(dataset, tier), view.slice, this.#stage.element);
    const box = plane.visibleBox(sizer.voxels(passing));
    const key = JSON.stringify([sourceOf(view.timestep, dataset), view.slice.axis, tier, box]);
    if (key !== this.#cut?.key) {
      this.#draw();
      if (this.#fetching && (passing || this.#fetching.key === key)) return;
      this.#stop();
      const fetching = (this.#fetching = { key, controller: new AbortController() });
      const values = await this.#fetch(view, tier, plane, box, fetching.controller.signal).catch((error) => {
        if (fetching === this.#fetching) this.#fail(error);
      });
      if (fetching !== this.#fetching) return;
      this.#fetching = undefined;
      if (!values) return;
      this.#cut = { view, slice: view.slice, dataset, tree, tier, box, values, key };
      this.#confirmed = view;
      this.#verdict.notePicture();
      // The view may have moved on meanwhile.
      this.show(sizer);
    } else {
      this.#stop();
      this.#cut = { ...this.#cut, view, slice: view.slice };
      this.#draw();
      if (!passing && this.#confirmed !== view) await this.#confirm(view);
    }
  }

  /** @param {View} view It is drawn from voxels that came earlier, which are current only if their dataset is. */
  async #confirm(view) {
    const failure = await this.#model.loadCatalog().catch((error) => error);
    if (view !== this.#model.view) return;
    if (failure) return this.#fail(failure);
    this.#confirmed = view;
    this.#verdict.notePicture();
    this.#draw();
  }

  /** @param {Error} error */
  #fail(error) {
    this.#verdict.fail("refused", `The slice could not be read: ${error.message}.`);
  }

  /** Its voxels are then older than the frames that follow, so they must not come back. */
  leave() {
    this.#stop();
    this.#cut = this.#shown = undefined;
  }

  /** Hangs up on the call that is under way. */
  #stop() {
    this.#fetching?.controller.abort();
    this.#fetching = undefined;
  }

  /** @param {View} view @param {number} tier @param {Plane} plane @param {VoxelBox} box @param {AbortSignal} cancel */
  async #fetch(view, tier, plane, box, cancel) {
    const grid = `dataset_id=${plane.dataset.id}${tier ? `&tier=${tier}` : ""}`;
    const bands = [];
    for (const { level, min, max } of plane.bandsOf(box)) {
      const path = `${timestepPath(view)}/voxels?level=${level}&min=${min}&max=${max}&${grid}`;
      const read = (/** @type {Response} */ answer) => answer.arrayBuffer();
      bands.push(await this.#gateways.call(path, { read, cancel, patienceMs: PATIENCE_MS }));
    }
    return new Float32Array(await new Blob(bands).arrayBuffer());
  }

  /** Draws the voxels that have come, where the view now puts them. They wait for the axis of their colours. */
  #draw() {
    const [cut, { view, axis }] = [this.#cut, this.#model];
    if (!cut || !view?.slice || !axis?.fits(cut.view.transfer)) return;
    const imageKey = JSON.stringify([cut.key, cut.view.transfer.colormap, axis.edges]);
    if (imageKey !== this.#imageKey) this.#colour(cut, axis);
    this.#imageKey = imageKey;

    const { dataset, tree, tier, box, view: shown } = cut;
    const [grid, finest] = [tier, tree.finestTier].map((each) => atTier(dataset, each));
    const across = cut.slice.axis;
    const slice = { ...(view.dataset === shown.dataset && view.slice.axis === across ? view.slice : cut.slice) };
    // The plane runs through the centres of the finest voxels that were asked for.
    const centre = centreOf(finest, voxelAt(finest, cut.slice.at));
    slice.at = slice.at.map((at, n) => (n === across ? centre[n] : at));
    const plane = new Plane(dataset, slice, this.#stage.element);
    this.#shown = { cut, plane };
    const depth = formatCoordinate(finest, slice.at, across);
    const halvings = box.level + Math.max(tree.finestTierIn(plane.inView) - tier, 0);
    this.#stage.showSlice(shown, dataset, `${"xyz"[across]} = ${withUnit(depth, dataset.length_units)}`, halvings);

    const pen = freshPen(this.#surface);
    const [low, high, end] = [box.min, box.max, grid.shape].map((corner, n) =>
      pointAt(grid, n < 2 ? corner.map((index) => index << box.level) : corner),
    );
    const [left, bottom] = [plane.xOf(low[plane.right]), plane.yOf(low[plane.up])];
    pen.save();
    // A coarse level's last voxels may reach past the volume.
    const top = Math.max(plane.yOf(end[plane.up]), 0);
    pen.rect(0, top, clamp(plane.xOf(end[plane.right]), 0, plane.width), Math.max(plane.height - top, 0));
    pen.clip();
    pen.transform(1, 0, 0, -1, left, bottom);
    pen.imageSmoothingEnabled = false;
    pen.drawImage(this.#image, 0, 0, plane.xOf(high[plane.right]) - left, bottom - plane.yOf(high[plane.up]));
    pen.restore();
    if (input("show-mesh").checked) drawLeaves(pen, plane, tree);
    pen.beginPath();
    drawRulers(pen, plane);
    this.#probe();
    const isOfView = shown === view && view === this.#confirmed;
    if (isOfView && !this.#model.passing && this.#verdict.progress === "waiting") {
      this.#verdict.setProgress("final");
      this.onShown();
    }
  }

  /**
   * Voxels with no data stay clear.
   * @param {Cut} cut @param {import("./axis.js").Axis} axis
   */
  #colour({ view, slice, box, values }, axis) {
    const [width, height] = axesAcross(slice.axis).map((n) => box.max[n] - box.min[n]);
    const shades = this.#model.shades(view.transfer.colormap, SHADES);
    const pixels = new Uint32Array(values.length);
    for (let n = 0; n < values.length; n++) {
      if (!Number.isFinite(values[n])) continue;
      pixels[n] = shades[Math.round((SHADES - 1) * Math.min(Math.max(axis.positionOf(values[n]), 0), 1))];
    }
    Object.assign(this.#image, { width, height });
    penOf(this.#image).putImageData(new ImageData(new Uint8ClampedArray(pixels.buffer), width), 0, 0);
  }

  /** The value is always that of a leaf's own voxel, which is fetched if the slice on show has others. */
  #probe() {
    clearTimeout(this.#probeTimer);
    const [turn, pointer] = [++this.#probes, this.#pointer];
    const { cut, plane } = this.#shown ?? {};
    const { left, top } = this.#stage.element.getBoundingClientRect();
    const point = pointer && plane?.pointAt(pointer.x - left, pointer.y - top);
    byId("probe").hidden = !point || !plane?.holds(point) || !this.#model.view?.slice;
    if (!cut || !plane || !point || byId("probe").hidden) return;

    const { box, values, view } = cut;
    const tier = cut.tree.tierAt(point);
    const dataset = atTier(cut.dataset, tier);
    const voxel = voxelAt(dataset, point);
    const centre = centreOf(dataset, voxel);
    const place = centre.map((_, n) => `${"xyz"[n]} = ${formatCoordinate(dataset, centre, n)}`).join(", ");
    const ofTier = dataset.refined ? ` of tier ${tier}` : "";
    byId("probe-place").textContent = `${withUnit(place, dataset.length_units)}\nvoxel ${voxel.join(", ")}${ofTier}`;
    const tell = (/** @type {string} */ text) => turn === this.#probes && (byId("probe-value").textContent = text);
    const tellValue = (/** @type {number} */ value) =>
      tell(Number.isFinite(value) ? withUnit(formatVoxel(value), dataset.units) : "no data");

    if (tier === cut.tier && box.level === 0 && voxel.every((index, n) => index >= box.min[n] && index < box.max[n])) {
      const [column, row] = [plane.right, plane.up].map((n) => voxel[n] - box.min[n]);
      return void tellValue(values[column + row * (box.max[plane.right] - box.min[plane.right])]);
    }
    tell("…");
    this.#probeTimer = setTimeout(() => {
      const query = new URLSearchParams({ at: centre.join(), dataset_id: dataset.id });
      this.#gateways.call(`${timestepPath(view)}/value?${query}`).then(
        ({ value }) => tellValue(value),
        (error) => tell(`unknown: ${error.message}`),
      );
    }, PROBE_REST_MS);
  }
}
