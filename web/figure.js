// The panel's controls for surfaces, cuts, colours from a second field, and transparency.

import { button, byId, input, select } from "./dom.js";
import { addRangeFields, onSlide, onView, showInFull } from "./fields.js";
import { lengthInView } from "./mesh.js";
import { digitsFor, exactDigits, rounded } from "./numbers.js";
import { addScaled, boundsOf } from "./space.js";

/** @typedef {import("./model.js").Model} Model */

/** @param {Model} model */
export function addFigureControls(model) {
  addSurfaceControls(model);
  addCutControls(model);
  addColourControls(model);
  const transparent = input("transparent");
  transparent.onchange = () => model.change((view) => (view.transparent = transparent.checked || undefined));
  onView(model, (view) => (transparent.checked = Boolean(view.transparent)));
}

/**
 * The slider moves the first surface along the colour bar.
 * @param {Model} model
 */
function addSurfaceControls(model) {
  const [kind, slider, values] = /** @type {const} */ ([select("surfaces"), input("surface"), input("surface-values")]);
  const valueAt = (/** @type {View} */ { transfer: { range } }, /** @type {number} */ position) =>
    rounded(model.axis?.valueAt(position) ?? (range[0] + range[1]) / 2, digitsFor(range[0], range[1]));
  kind.onchange = () =>
    model.change((view) => {
      const surfaces = view.surfaces?.length ? view.surfaces : [{ value: valueAt(view, 0.6) }];
      view.surfaces = kind.value ? surfaces.map((surface) => ({ ...surface, fill: kind.value })) : undefined;
    });
  onSlide(model, slider, (view) => view.surfaces && (view.surfaces[0].value = valueAt(view, slider.valueAsNumber)));
  let shown = "";
  values.onchange = () => {
    const numbers = values.value.match(/[^\s,;]+/g)?.map(Number);
    shown = "";
    if (!numbers?.every(Number.isFinite)) return model.report("surfaces need numbers, such as 0.1, 5e3");
    model.change((view) => {
      view.surfaces = numbers.map((value, n) => ({ fill: kind.value, ...view.surfaces?.[n], value }));
    });
  };
  const update = onView(model, ({ surfaces }) => {
    const [first] = (surfaces ??= []);
    kind.value = first ? (first.fill ?? "none") : "";
    byId("surface-row").hidden = !first;
    input("opacity").disabled = input("layers").disabled = Boolean(first);
    if (first && model.axis) slider.value = String(model.axis.positionOf(first.value));
    // What the user is typing stays, unless the surfaces change.
    const text = surfaces.map(({ value }) => rounded(value, exactDigits(value))).join(", ");
    if (text !== shown) showInFull(values, (shown = text));
  });
  model.addEventListener("axis", update);
}

/**
 * A new cut faces the camera, and then stays where it is. The slider moves it towards the side that it removes.
 * @param {Model} model
 */
function addCutControls(model) {
  const [kind, slider] = /** @type {const} */ ([select("cut"), input("cut-place")]);
  /**
   * The volume's centre, and the way from there to the slider's end. In a refined mesh it is what is in view.
   * @param {View} view @param {Dataset} dataset @param {number[]} towards
   */
  const trackOf = (view, dataset, towards) => {
    if (dataset.refined)
      return [view.camera.focus, towards.map((part) => (Math.sign(part) * lengthInView(view, dataset)) / 4)];
    const { min, max } = boundsOf(dataset);
    const half = max.map((high, axis) => (high - min[axis]) / 2);
    return [addScaled(min, 1, half), half.map((size, axis) => size * Math.sign(towards[axis]))];
  };
  /** @param {View} view @param {number[]} towards */
  const place = (view, towards) => {
    if (!kind.value || !model.dataset) return delete view.cut;
    const isOctant = kind.value === "octant";
    if (isOctant) towards = towards.map((part) => Math.sign(part) || 1);
    const [centre, way] = trackOf(view, model.dataset, towards);
    const point = addScaled(centre, slider.valueAsNumber, way);
    view.cut = isOctant ? { octant: towards, centre: point } : { planes: [{ point, normal: towards }] };
  };
  kind.onchange = button("face-cut").onclick = () => model.change((view) => place(view, towardsCamera(view.camera)));
  onSlide(model, slider, (view) => place(view, view.cut?.octant ?? view.cut?.planes?.[0].normal ?? []));
  onView(model, (view) => {
    const { cut } = view;
    const [plane, ...more] = cut?.planes ?? [];
    const isOther = cut?.box || more.length > 0 || (plane && cut?.octant);
    kind.value = isOther ? "other" : cut?.octant ? "octant" : plane ? "plane" : "";
    const [point, towards] = [cut?.centre ?? plane?.point, cut?.octant ?? plane?.normal];
    byId("cut-row").hidden = Boolean(isOther) || !point;
    if (!point || !model.dataset) return (slider.value = "0");
    const [centre, way] = trackOf(view, model.dataset, towards);
    const along = (/** @type {number[]} */ v) => v.reduce((sum, part, axis) => sum + part * towards[axis], 0);
    slider.value = String(along(addScaled(point, -1, centre)) / along(way));
  });
}

/** @param {Orbit} camera */
function towardsCamera({ azimuth_deg, elevation_deg }) {
  const [azimuth, elevation] = [azimuth_deg, elevation_deg].map((degrees) => (degrees * Math.PI) / 180);
  const parts = [Math.cos(azimuth) * Math.cos(elevation), Math.sin(azimuth) * Math.cos(elevation), Math.sin(elevation)];
  return parts.map((part) => Number(part.toFixed(4)));
}

/** @param {Model} model */
function addColourControls(model) {
  const [field, colormap, scale] = ["colour-by", "colour-map", "colour-scale"].map(select);
  addRangeFields(model, "colour-", (view) => view.colour_by, model.restyleColours.bind(model));
  scale.onchange = () => {
    const chosen = /** @type {Scale} */ (scale.value);
    const canShow = (/** @type {number[]} */ [low]) => chosen !== "log" || low > 0;
    model.restyleColours(({ range }) => ({ scale: chosen, range: canShow(range) ? range : undefined }));
  };
  button("colour-automatic").onclick = () =>
    model.restyleColours(() => ({ scale: undefined, range: undefined, linear_width: undefined }));
  field.onchange = () => model.colourBy(field.value ? { dataset: field.value } : undefined);
  colormap.onchange = () => model.change(({ colour_by }) => colour_by && (colour_by.colormap = colormap.value));
  onView(model, ({ colour_by }) => {
    const names = model.fieldsBeside.map(({ name }) => name);
    if (String(["", ...names]) !== String([...field.options].map(({ value }) => value)))
      field.replaceChildren(field.options[0], ...names.map((name) => new Option(name, name)));
    if (colormap.length === 0) colormap.append(...Object.keys(model.colormaps).map((name) => new Option(name)));
    byId("colour-row").hidden = names.length === 0 && !colour_by;
    field.value = colour_by?.dataset ?? "";
    colormap.value = colour_by?.colormap ?? "";
    colormap.hidden = byId("colour-scaling").hidden = !colour_by?.colormap;
    scale.value = colour_by?.scale ?? "";
  });
}
