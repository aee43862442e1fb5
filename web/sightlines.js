// A projection along the direction of view, or the slice across it, which the holders work out on request.

import { Axis } from "./axis.js";
import { button, byId, canvas, penOf, select } from "./dom.js";
import { clamp, formatShare, formatValue, formatVoxel, withUnit } from "./numbers.js";
import { Reduction, boxOf, expression, selectionOf, unitOf } from "./reduction.js";
import { inPanelsWords } from "./wording.js";

const PIXELS = 768;
const SHADES = 256;
const COARSEST_LEVEL = 3;
const MOST_MISFIT = 0.01; // Of each side of the box.
const LOG_FROM_RATIO = 100;
const FAINTEST_SHARE = 0.02; // Of the pixels. Rays that graze a corner would add decades to a log scale.

/**
 * A coarse voxel counts whole or not at all, which can double a thin slab, or lose it.
 * @param {View} view @param {Dataset} dataset @param {number} level
 */
const fitsBox = (view, { shape, origin, spacing }, level) =>
  shape.every((side, n) => {
    const box = boxOf(view);
    const faces = box ? [box.min[n], box.max[n]].map((at) => (at - origin[n]) / spacing[n]) : [0, Infinity];
    const [fine, coarse] = [1, 2 ** level].map((size) =>
      faces.map((at) => size * clamp(Math.ceil(at / size - 0.5), 0, Math.ceil(side / size))),
    );
    return Math.abs(coarse[0] - fine[0]) + Math.abs(coarse[1] - fine[1]) <= MOST_MISFIT * (fine[1] - fine[0]);
  });

/**
 * What an orthographic lens shows, at the coarsest level whose voxels fit the box and are no larger than the pixels.
 * @param {View} view @param {Dataset} dataset @param {string} kind
 */
function requestFor(view, dataset, kind) {
  const { shape, spacing } = dataset;
  const { azimuth_deg, elevation_deg, zoom, focus } = view.camera;
  const [around, above] = [azimuth_deg, elevation_deg].map((degrees) => (degrees * Math.PI) / 180);
  const at = (/** @type {number} */ rise) => [
    Math.cos(around) * Math.cos(rise),
    Math.sin(around) * Math.cos(rise),
    Math.sin(rise),
  ];
  const width = Math.hypot(...shape.map((side, n) => side * spacing[n])) / zoom;
  let level = clamp(Math.floor(Math.log2(width / PIXELS / Math.max(...spacing))), 0, COARSEST_LEVEL);
  while (level > 0 && !fitsBox(view, dataset, level)) level--;
  const plane = { axis: at(above), up: at(above + Math.PI / 2), centre: focus, width, pixels: PIXELS };
  const what = kind === "slice" ? { kind } : { kind: "projection", of: kind };
  return { ...what, ...plane, level };
}

/** @param {Float64Array} sorted @param {boolean} isCentred Whether the middle colour is to mean zero. */
function axisFor(sorted, isCentred) {
  const positive = sorted.filter((value) => value > 0);
  const ends = [sorted[0] ?? 0, sorted[sorted.length - 1] ?? 0];
  const reach = Math.max(...ends.map(Math.abs)) || 1;
  const [least, most] = isCentred ? [-reach, reach] : ends;
  const faint = positive[Math.floor(FAINTEST_SHARE * positive.length)];
  const isLog = least >= 0 && most > LOG_FROM_RATIO * faint;
  const span = most - least || Math.abs(most) || 1;
  const edges = Array.from({ length: SHADES + 1 }, (_, n) =>
    isLog ? faint * (most / faint) ** (n / SHADES) : least + (span * n) / SHADES,
  );
  return new Axis(/** @type {Histogram} */ ({ scale: isLog ? "log" : "linear", edges, counts: edges.slice(1) }));
}

/**
 * @param {Float64Array} values Row by row from the bottom.
 * @param {boolean} isCentred @param {Uint32Array} shades @param {string} units
 */
function draw(values, isCentred, shades, units) {
  const sorted = values.filter((value) => Number.isFinite(value)).sort();
  const axis = axisFor(sorted, isCentred);
  // Between the quartiles, since an empty corner or one peak would hide how little the rest differs.
  const spread = sorted[(3 * sorted.length) >> 2] - sorted[sorted.length >> 2];
  const format = (/** @type {number} */ value) => withUnit(formatVoxel(value, spread), units);
  const paint = (/** @type {string} */ id, /** @type {Uint32Array} */ pixels, /** @type {number} */ width) => {
    const surface = Object.assign(canvas(id), { width, height: pixels.length / width });
    penOf(surface).putImageData(new ImageData(new Uint8ClampedArray(pixels.buffer), width), 0, 0);
    return surface;
  };
  const upright = values.map((_, n) => values[(PIXELS - 1 - Math.floor(n / PIXELS)) * PIXELS + (n % PIXELS)]);
  const pixels = Uint32Array.from(upright, (value) =>
    Number.isFinite(value) ? shades[Math.round((SHADES - 1) * clamp(axis.positionOf(value), 0, 1))] : 0,
  );
  byId("sighted-figure").hidden = false;
  paint("sighted-colours", shades, SHADES);
  axis.showTicks(byId("sighted-ticks"));
  const picture = paint("sighted-picture", pixels, PIXELS);
  byId("sighted-value").textContent = "Point at it to read a value.";
  picture.onpointerdown = picture.onpointermove = ({ offsetX, offsetY }) => {
    const [column, row] = [offsetX, offsetY].map((at) => Math.floor((at / picture.clientWidth) * PIXELS));
    const value = upright[row * PIXELS + column];
    picture.title = Number.isFinite(value) ? format(value) : "no data";
    byId("sighted-value").textContent = picture.title;
  };
}

/** @param {import("./model.js").Model} model @param {import("./gateways.js").Gateways} gateways */
export function offerSightlines(model, gateways) {
  const dialog = /** @type {HTMLDialogElement} */ (byId("sighted"));
  const say = (/** @type {string} */ text) => (byId("sighted-note").textContent = text);
  const askedOf = (/** @type {View} */ view, /** @type {Dataset} */ dataset) => ({
    ...selectionOf(view, model.datasets),
    ...requestFor(view, dataset, select("sight-kind").value),
  });
  const reduction = new Reduction(model, gateways, askedOf, (hasDataChanged) => {
    byId("sighted-figure").hidden = true;
    say("A dataset that this was worked out from has been deleted or changed.");
    if (!hasDataChanged) dialog.close();
  });
  gateways.closed.addEventListener("abort", () => dialog.close());
  dialog.onclose = () => dialog.open || reduction.drop();
  button("sight").onclick = async () => {
    const { view, dataset } = model;
    if (!view || !dataset) return;
    const [{ value: kind, text: title }] = Array.from(select("sight-kind").selectedOptions);
    const [body, signal] = [askedOf(view, dataset), reduction.begin()];
    byId("sighted-figure").hidden = true;
    dialog.showModal();
    try {
      const { parts, units: all } = await reduction.ask({}, (done) => say(`Working: ${formatShare(done)}`));
      const units = kind === "integral" ? unitOf(all[body.dataset], dataset.length_units) : all[body.dataset];
      const name = expression() ? body.dataset : dataset.field || dataset.name;
      const bytes = Uint8Array.from(atob(parts[0].values), (letter) => letter.charCodeAt(0));
      const [values, [low, high]] = [new Float64Array(bytes.buffer), view.transfer.range];
      const isCentred = low === -high && (!expression() || values.some((value) => value < 0));
      draw(values, isCentred, model.shades(view.transfer.colormap, SHADES), units);
      const facts = [
        `${title} of ${name}${units && ` (${units})`}${body.box ? " in the clip box" : ""}`,
        `timestep ${view.timestep}`,
        `${withUnit(formatValue(body.width, 4), dataset.length_units)} across`,
        body.level > 0 && `from means of ${2 ** body.level}³ voxels`,
      ];
      say(`${facts.filter(Boolean).join(", ")}.`);
    } catch (error) {
      if (!signal.aborted) say(`Not worked out: ${inPanelsWords(/** @type {Error} */ (error).message)}.`);
    }
  };
}
