// The side panel: each control changes the model, and is shown anew from it.

import { button, byId, input, make, select } from "./dom.js";
import { addLimitField, addRangeFields, onSlide, onView } from "./fields.js";
import { addFigureControls } from "./figure.js";
import { joinColormap, splitColormap } from "./model.js";
import { clamp, digitsFor, exactDigits, formatCount, formatValue, rounded } from "./numbers.js";
import { centreOf, fittedCentre, formatCoordinate, voxelAt } from "./plane.js";
import { pointAt } from "./space.js";
import { atTier } from "./tree.js";

/** @typedef {import("./model.js").Model} Model */

/** @param {Model} model */
export function addPanel(model) {
  addDataControls(model);
  addSliceControls(model);
  addStyleControls(model);
  addLimitField(model);
  addRangeFields(model, "", (view) => view.transfer, model.restyle.bind(model));
  addFigureControls(model);
  addClipControls(model);
  addCameraControls(model);
  model.addEventListener("change", () => byId("controls").removeAttribute("disabled"));
}

/** @param {Model} model @param {(view: View, dataset: Dataset) => void} show */
function onChange(model, show) {
  const update = onView(model, (view) => model.dataset && show(view, model.dataset));
  model.trees.addEventListener("tree", update);
}

/** @param {Model} model */
function addDataControls(model) {
  const [picker, time] = /** @type {const} */ ([select("dataset"), input("time")]);
  model.addEventListener("catalog", () => {
    const options = model.datasets.map(({ name, field, ready }) => {
      const label = [name, field, ready.length === 0 && "still loading"].filter(Boolean).join(" · ");
      return Object.assign(new Option(label, name), { disabled: ready.length === 0 });
    });
    const labels = (/** @type {HTMLOptionElement[]} */ list) => list.map((option) => option.text).join();
    if (labels(options) !== labels([...picker.options])) picker.replaceChildren(...options);
    picker.value = model.view?.dataset ?? "";
  });
  picker.onchange = () => model.openDataset(picker.value);
  onSlide(model, time, (view) => (view.timestep = model.dataset?.ready[time.valueAsNumber] ?? view.timestep));

  onChange(model, (view, { shape, block, ready, refined }) => {
    picker.value = view.dataset;
    const tree = refined && model.tree;
    const mesh = tree ? `; ${formatCount(tree.leaves.length)} leaves in ${tree.finestTier + 1} tiers` : "";
    byId("dataset-facts").textContent = `${shape.join(" × ")} voxels, in blocks of ${block}${mesh}`;
    time.max = String(ready.length - 1);
    time.valueAsNumber = ready.indexOf(view.timestep);
    time.disabled = button("play").disabled = ready.length < 2;
    byId("timestep").textContent = `${view.timestep} / ${ready[ready.length - 1]}`;
  });
}

/** @param {Dataset} dataset */
function middleOf(dataset) {
  const middle = dataset.shape.map((side) => side / 2);
  return pointAt(dataset, middle);
}

/**
 * The slider counts voxels: in a refined mesh, those of a tier that suits the zoom.
 * @param {Model} model
 */
function addSliceControls(model) {
  const gridFor = (/** @type {Dataset} */ dataset, /** @type {Slice} */ { zoom }) =>
    atTier(dataset, clamp(Math.floor(Math.log2(zoom)), 0, model.tree?.finestTier ?? 0));
  const [mode, depth] = /** @type {const} */ ([select("mode"), input("depth")]);
  /**
   * A change of axis moves the centre to keep the data on screen. Going back finds the position that was meant.
   * @type {{meant: number[], fitted: number[]}}
   */
  let turn = { meant: [], fitted: [] };
  mode.onchange = () =>
    model.change((view) => {
      view.own.slice = view.slice ?? view.own.slice;
      if (!mode.value || !model.dataset) return delete view.slice;
      // In a refined mesh, the middle may be far from all that the user has zoomed in on.
      const { focus, zoom } = view.camera;
      const first = model.dataset.refined ? { at: [...focus], zoom } : { at: middleOf(model.dataset), zoom: 1 };
      view.slice = { ...first, ...view.own.slice, axis: Number(mode.value) };
      if (!view.own.slice || view.own.slice.axis === view.slice.axis) return;
      const meant = view.slice.at.map((at, n) => (at === turn.fitted[n] ? turn.meant[n] : at));
      turn = { meant, fitted: fittedCentre(model.dataset, { ...view.slice, at: meant }, byId("stage")) };
      view.slice.at = [...turn.fitted];
    });
  onSlide(model, depth, ({ slice }) => {
    if (!slice || !model.dataset) return;
    slice.at[slice.axis] = centreOf(gridFor(model.dataset, slice), Array(3).fill(depth.valueAsNumber))[slice.axis];
  });
  onChange(model, ({ slice }, dataset) => {
    mode.value = String(slice?.axis ?? "");
    byId("controls").classList.toggle("sliced", Boolean(slice));
    if (!slice) return;
    const [grid, finest] = [gridFor(dataset, slice), model.finestGrid ?? dataset];
    depth.max = String(grid.shape[slice.axis] - 1);
    depth.valueAsNumber = voxelAt(grid, slice.at)[slice.axis];
    byId("depth-value").textContent = formatCoordinate(finest, centreOf(finest, voxelAt(finest, slice.at)), slice.axis);
  });
}

/** @param {Model} model */
function addStyleControls(model) {
  const [colormap, scale] = ["colormap", "scale"].map(select);
  const [reversed, opacity, layers] = ["reversed", "opacity", "layers"].map(input);
  model.addEventListener("catalog", () => {
    if (colormap.length === 1) colormap.append(...Object.keys(model.colormaps).map((name) => new Option(name)));
  });
  colormap.onchange = reversed.onchange = () =>
    model.change(({ transfer }) => {
      transfer.colormap = joinColormap(colormap.value || splitColormap(transfer.colormap).name, reversed.checked);
    });
  onSlide(model, opacity, ({ transfer }) => (transfer.opacity = rounded(10 ** opacity.valueAsNumber, 3)));

  button("automatic").onclick = () => {
    const fitted = model.dataset?.refined && { unit_length: undefined };
    model.restyle(() => ({ scale: undefined, range: undefined, ...fitted }));
  };
  button("reset-style").onclick = () => model.resetStyle();
  const restyle = (/** @type {object} */ changes) => model.restyle(() => changes);
  scale.onchange = () => restyle({ scale: scale.value });
  layers.oninput = () => model.setLayerCount(layers.valueAsNumber);

  onView(model, ({ transfer }) => {
    const map = splitColormap(transfer.colormap);
    [colormap.value, reversed.checked] = [map.name in model.colormaps ? map.name : "", map.reversed];
    scale.value = transfer.scale;
    opacity.valueAsNumber = clamp(Math.log10(transfer.opacity), -2, 2);
    byId("opacity-value").textContent = `×${formatValue(transfer.opacity, 2)}`;
    if (model.choices.length === 0) layers.valueAsNumber = transfer.layers.length;
    byId("layers-value").textContent = String(transfer.layers.length || "none");
  });
  for (const type of ["change", "catalog", "axis"]) {
    // A blank that does not break keeps the panel from jumping.
    model.addEventListener(
      type,
      () => (byId("value-facts").textContent = model.histogram ? factsOf(model.histogram) : "\u00a0"),
    );
  }
}

/** @param {Histogram} histogram */
function factsOf({ min, max, finite_voxels, no_data_voxels }) {
  if (finite_voxels === 0) return "This timestep has no data.";
  const [low, high] = [min, max].map((value) => formatValue(value, Math.min(digitsFor(min, max), exactDigits(value))));
  const gaps = no_data_voxels ? `; ${formatCount(no_data_voxels)} voxels have no data` : "";
  return `This timestep runs from ${low} to ${high}${gaps}.`;
}

/**
 * The sliders count voxels.
 * @param {Model} model
 */
function addClipControls(model) {
  const rows = [..."xyz"].map((name) => {
    const [from, to] = ["from", "to"].map((end) =>
      Object.assign(make("input", ""), { type: "range", id: `clip-${name}-${end}`, ariaLabel: `Clip ${name} ${end}` }),
    );
    const [pair, output] = [make("span", "pair", from, to), make("output", "")];
    byId("clip").append(make("div", "row", make("span", "", name), pair, output));
    return { from, to, pair, output };
  });

  /** @param {View} view */
  const readSliders = (view) => {
    const dataset = model.dataset;
    if (!dataset) return;
    const [min, max] = [rows.map(({ from }) => from.valueAsNumber), rows.map(({ to }) => to.valueAsNumber)];
    const whole = dataset.shape.every((side, axis) => max[axis] - min[axis] === side);
    view.clip = whole ? undefined : { min: pointAt(dataset, min), max: pointAt(dataset, max) };
  };
  // Each end stops a voxel short of the other.
  for (const { from, to } of rows) {
    onSlide(model, from, (view) => {
      from.valueAsNumber = Math.min(from.valueAsNumber, to.valueAsNumber - 1);
      readSliders(view);
    });
    onSlide(model, to, (view) => {
      to.valueAsNumber = Math.max(to.valueAsNumber, from.valueAsNumber + 1);
      readSliders(view);
    });
  }
  button("unclip").onclick = () => model.change((view) => delete view.clip);

  onChange(model, ({ clip }, { shape, origin, spacing }) =>
    rows.forEach(({ from, to, pair, output }, axis) => {
      const toVoxel = (/** @type {number[]} */ point) =>
        clamp(Math.round((point[axis] - origin[axis]) / spacing[axis]), 0, shape[axis]);
      const [first, last] = clip ? [toVoxel(clip.min), toVoxel(clip.max)] : [0, shape[axis]];
      from.max = to.max = String(shape[axis]);
      [from.valueAsNumber, to.valueAsNumber] = [first, last];
      pair.style.setProperty("--from", `${(100 * first) / shape[axis]}%`);
      pair.style.setProperty("--to", `${(100 * last) / shape[axis]}%`);
      // Where the handles cover one another, the one that has room to move is on top.
      from.style.zIndex = first + last > shape[axis] ? "1" : "";
      output.textContent = `${first} – ${last}`;
    }),
  );
}

/** @param {Model} model */
function addCameraControls(model) {
  const [orthographic, white] = ["orthographic", "white"].map(input);
  for (const [axis, azimuth_deg, elevation_deg] of [
    ["x", 0, 0],
    ["y", 90, 0],
    ["z", -90, 90],
  ]) {
    button(`from-${axis}`).onclick = () =>
      model.change(({ camera }) => Object.assign(camera, { azimuth_deg, elevation_deg }));
  }
  button("reset-camera").onclick = () => {
    const [slice, dataset] = [model.view?.slice, model.dataset];
    if (!slice || !dataset) return model.resetCamera();
    const at = middleOf(dataset).map((middle, n) => (n === slice.axis ? slice.at[n] : middle));
    model.change((view) => (view.slice = { axis: slice.axis, at, zoom: 1 }));
  };
  orthographic.onchange = () =>
    model.change(({ camera }) => (camera.lens = orthographic.checked ? "orthographic" : "perspective"));
  white.onchange = () => model.change((view) => (view.background = white.checked ? [1, 1, 1] : undefined));
  onChange(model, ({ camera, background }) => {
    orthographic.checked = camera.lens === "orthographic";
    white.checked = background?.every((part) => part === 1) ?? false;
  });
}
