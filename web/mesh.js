// The panel's controls for finding one's way in a refined mesh.

import { button, byId, input, make } from "./dom.js";
import { timestepPath } from "./gateways.js";
import { tierColour } from "./levels.js";
import { clamp, digitsFor, formatCount, formatValue, rounded, withUnit } from "./numbers.js";
import { heightOf, voxelAt } from "./plane.js";
import { Reduction, selectionOf } from "./reduction.js";
import { addScaled } from "./space.js";
import { atTier } from "./tree.js";

const VOXELS_AROUND_PEAK = 128; // Across the view.
const SAMPLES_ACROSS = 64;
const COARSEST_LEVEL = 3;
const PATIENCE_MS = 60000;
// As for a gateway's automatic range.
const OUTER_SHARE = 0.0005;
const FAINT_SHARE = 0.1;
const UNIT_LENGTHS_ACROSS = 16;

/** @typedef {import("./model.js").Model} Model @typedef {import("./gateways.js").Gateways} Gateways */

/** @param {Model} model @param {Gateways} gateways */
export function addMeshControls(model, gateways) {
  const searched = (/** @type {View} */ view) => ({ ...selectionOf(view, model.datasets), dataset: view.dataset });
  const search = new Reduction(model, gateways, searched, () => {});
  offer(button("to-peak"), model, async () => {
    const dropped = search.begin();
    const found = await search.ask({ kind: "statistics" }, () => {}).catch((error) => {
      if (!dropped.aborted) throw error;
    });
    if (!found) return;
    if (found.count === 0) throw new Error("there is no data to find a peak in");
    if (await goTo(model, found.max_at)) await fitColours(model, gateways);
  });
  offer(button("fit-colours"), model, () => fitColours(model, gateways));

  /** @type {import("./tree.js").Tree | undefined} */
  let listed;
  const update = () => {
    byId("mesh-controls").hidden = !model.dataset?.refined;
    const tree = model.dataset?.refined && input("show-mesh").checked ? model.tree : undefined;
    if (tree !== listed) byId("tiers").replaceChildren(...(tree ? legendOf(tree) : []));
    listed = tree;
  };
  for (const type of ["change", "catalog"]) model.addEventListener(type, update);
  model.trees.addEventListener("tree", update);
  input("show-mesh").addEventListener("change", update);
}

/** @param {HTMLButtonElement} control @param {Model} model @param {() => Promise<unknown>} work */
function offer(control, model, work) {
  control.onclick = async () => {
    control.disabled = true;
    await work().catch((error) => model.report(error));
    control.disabled = false;
  };
}

/** @param {import("./tree.js").Tree} tree */
function legendOf({ dataset, leaves, finestTier }) {
  const counts = Array(finestTier + 1).fill(0);
  for (const { tier } of leaves) counts[tier]++;
  return counts.map((count, tier) => {
    const cell = withUnit(formatValue(Math.min(...atTier(dataset, tier).spacing)), dataset.length_units);
    const row = make("span", "", `Tier ${tier}: ${formatCount(count)} leaves with cells of ${cell}`);
    row.style.setProperty("--colour", tier ? tierColour(tier) : "transparent");
    return row;
  });
}

/**
 * About the length that fills the stage's height.
 * @param {View} view @param {Dataset} dataset
 */
export function lengthInView({ slice, camera }, dataset) {
  if (slice) return heightOf(dataset, slice, byId("stage"));
  return Math.hypot(...dataset.shape.map((side, n) => side * dataset.spacing[n])) / camera.zoom;
}

/**
 * Zooms in on the cells at a point, unless the user has gone on to other data. Says whether it did.
 * @param {Model} model @param {number[]} point
 */
async function goTo(model, point) {
  const { view: asked, dataset } = model;
  if (!asked || !dataset) return false;
  const tree = await model.trees.load(dataset, asked.timestep);
  if (model.view?.dataset_id !== asked.dataset_id || model.view.timestep !== asked.timestep) return false;
  const wanted = VOXELS_AROUND_PEAK * Math.min(...atTier(dataset, tree.tierAt(point)).spacing);
  model.change((view) => {
    const zoomed = view.slice ?? view.camera;
    zoomed.zoom = rounded(Math.max((zoomed.zoom * lengthInView(view, dataset)) / wanted, 1), 5);
    view.camera.focus = point;
    if (view.slice) view.slice.at = [...point];
  });
  return true;
}

/**
 * Chooses the range and the opacity for the cube that is in view. No one choice suits scales that are decades apart.
 * @param {Model} model @param {Gateways} gateways
 */
async function fitColours(model, gateways) {
  const { view, dataset } = model;
  if (!view || !dataset) return;
  const side = lengthInView(view, dataset);
  const { finestTier } = await model.trees.load(dataset, view.timestep);
  const refined = dataset.spacing.filter((_, n) => dataset.shape[n] > 1);
  const halvings = Math.floor(Math.log2((SAMPLES_ACROSS * Math.min(...refined)) / side));
  const [tier, level] = [clamp(halvings, 0, finestTier), clamp(-halvings, 0, COARSEST_LEVEL)];
  const [first, last] = [-0.5, 0.5].map((share) =>
    voxelAt(atTier(dataset, tier), addScaled(view.slice?.at ?? view.camera.focus, share, [side, side, side])),
  );
  const box = `tier=${tier}&level=${level}&min=${first.map((n) => n >> level)}&max=${last.map((n) => (n >> level) + 1)}`;
  const bytes = await gateways.call(`${timestepPath(view)}/voxels?${box}&dataset_id=${dataset.id}`, {
    read: (answer) => answer.arrayBuffer(),
    patienceMs: PATIENCE_MS,
  });
  if (model.view?.dataset_id !== view.dataset_id) return;
  const range = rangeOf(new Float32Array(bytes), model.view.transfer.scale);
  await model.restyle(() => ({ range, unit_length: rounded(side / UNIT_LENGTHS_ACROSS, 3) }));
}

/** @param {Float32Array} values @param {Scale} scale */
function rangeOf(values, scale) {
  const sorted = values.filter((value) => Number.isFinite(value) && (scale !== "log" || value > 0)).sort();
  const at = (/** @type {number} */ share) => sorted[Math.round(share * (sorted.length - 1))];
  const [low, high] = [at(scale === "log" ? FAINT_SHARE : OUTER_SHARE), at(1 - OUTER_SHARE)];
  if (!(low < high)) throw new Error("the values in view do not differ enough to fit colours to");
  const reach = Math.max(-low, high);
  return (low < 0 && high > 0 ? [-reach, reach] : [low, high]).map((end) => rounded(end, digitsFor(low, high)));
}
