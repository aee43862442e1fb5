// The view lives in the URL's fragment, as a request in shorthand. The token never does.

import { without } from "./edits.js";
import { ZOOM } from "./plane.js";

const KEYS = /** @type {const} */ ([
  "timestep",
  "limit_ms",
  "camera",
  "transfer",
  "clip",
  "background",
  "slice",
  "cut",
  "surfaces",
  "lighting",
  "colour_by",
  "transparent",
]);

const CHANGE_PERIOD_MS = 500;
const BURST = 30;

/** @param {View} view */
export function fragmentFor(view) {
  const parts = new URLSearchParams({ dataset: view.dataset, id: view.dataset_id });
  if (view.colour_dataset_id) parts.set("colour_id", view.colour_dataset_id);
  const derived = Object.entries(view.transfer).filter(
    ([key, value]) => JSON.stringify(value) !== JSON.stringify(view.own.style[key]),
  );
  parts.set("auto", derived.map(([key]) => key).join(" "));
  for (const key of KEYS) if (view[key] !== undefined) parts.set(key, JSON.stringify(view[key]));
  return `#${parts}`;
}

/** Keeps the address bar at the newest view. Browsers ignore a page that changes it too often. */
export class AddressBar {
  #busyUntil = 0;
  #timer = 0;

  /** @param {View} view */
  show(view) {
    this.cancel();
    // Each change of dataset is a step that Back undoes.
    const isStep = (linkedDataset() ?? view.dataset) !== view.dataset;
    const waitMs = this.#busyUntil - BURST * CHANGE_PERIOD_MS - performance.now();
    if (waitMs > 0 && !isStep) return void (this.#timer = setTimeout(() => this.show(view), waitMs + 1));
    this.#busyUntil = Math.max(this.#busyUntil, performance.now()) + CHANGE_PERIOD_MS;
    history[isStep ? "pushState" : "replaceState"](null, "", fragmentFor(view));
  }

  /** Drops a change that is waiting. */
  cancel() {
    clearTimeout(this.#timer);
  }
}

const linkedDataset = () => new URLSearchParams(location.hash.slice(1)).get("dataset");

/**
 * What the page's URL asks for. The gateway checks it. Throws if it was damaged on its way.
 * @returns {PartialView | undefined}
 */
export function linkedRequest() {
  const parts = new URLSearchParams(location.hash.slice(1));
  const dataset = linkedDataset();
  if (!dataset) return undefined;
  const given = KEYS.filter((key) => parts.has(key)).map((key) => [key, JSON.parse(parts.get(key) ?? "")]);
  const request = { dataset, ...Object.fromEntries(given) };
  if (request.slice !== undefined && !isSlice(request.slice)) throw new Error("the slice is damaged");
  const derived = parts.get("auto")?.split(" ") ?? [];
  const style = without(request.transfer ?? {}, derived);
  if (derived.includes("layers") && request.transfer?.layers?.length) style.layers = request.transfer.layers.length;
  const [dataset_id, colour_dataset_id] = ["id", "colour_id"].map((key) => parts.get(key) ?? undefined);
  return { ...request, dataset_id, colour_dataset_id, own: { style } };
}

/**
 * No gateway sees a slice, so it is checked here.
 * @param {Slice} slice
 */
function isSlice({ axis, at, zoom }) {
  const isFinite = at.length === 3 && [...at, zoom].every(Number.isFinite);
  return isFinite && [0, 1, 2].includes(axis) && zoom >= ZOOM.least && zoom <= ZOOM.most;
}
