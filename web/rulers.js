// The coordinates along a slice's edges, its mesh, and the scale bar.

import { byId } from "./dom.js";
import { tierColour } from "./levels.js";
import { clamp, digitsFor, formatValue, roundStep, withUnit } from "./numbers.js";
import { MARGIN } from "./plane.js";
import { boundsOf } from "./space.js";
import { meets } from "./tree.js";

const TICK_GAP = 90;
const TICK_LENGTH = 5;
const LABEL_ROOM = 16;
const LEAST_BAR = 70;
// The rulers follow the data's left and bottom edges, but stay this far inside the screen, clear of other labels.
const INSET = { left: MARGIN.side, top: 64, right: 24, bottom: MARGIN.end - 1 };

/** @param {CanvasRenderingContext2D} pen @param {import("./plane.js").Plane} plane */
export function drawRulers(pen, plane) {
  const { min, max } = boundsOf(plane.dataset);
  const unit = plane.dataset.length_units;
  const style = getComputedStyle(pen.canvas);
  Object.assign(pen, { font: "12px system-ui, sans-serif", textBaseline: "middle", strokeStyle: style.color });
  const right = Math.min(plane.xOf(max[plane.right]), plane.width - INSET.right);
  const top = Math.max(plane.yOf(max[plane.up]), INSET.top);
  const bottom = Math.min(plane.yOf(min[plane.up]), plane.height - INSET.bottom);

  /** @param {string} text @param {number} x @param {number} y @param {number} anchor 0 is its left end, 1 its right. */
  const label = (text, x, y, anchor) => {
    const { width } = pen.measureText(text);
    pen.fillStyle = style.getPropertyValue("--backing");
    pen.fillRect(x - anchor * width - 3, y - 9, width + 6, 17);
    pen.fillStyle = style.color;
    pen.fillText(text, x - anchor * width, y);
  };
  const high = plane.pointAt(right, top);
  /** @param {number} axis @param {number} fromX @param {number} gap In pixels. */
  const ticks = (axis, fromX, gap) => {
    const [low, step] = [plane.pointAt(fromX, bottom), roundStep(gap * plane.pixelLength)];
    const first = Math.ceil(low[axis] / step - 1e-6);
    const length = Math.max(0, Math.floor(high[axis] / step + 1e-6) - first + 1);
    const digits = digitsFor(low[axis], low[axis] + step);
    return Array.from({ length }, (_, n) => (first + n) * step).map((at) => ({ at, text: formatValue(at, digits) }));
  };
  const widest = (/** @type {{text: string}[]} */ some) =>
    Math.max(0, ...some.map(({ text }) => pen.measureText(text).width)) + LABEL_ROOM;
  const upwards = ticks(plane.up, 0, TICK_GAP);
  const left = Math.max(plane.xOf(min[plane.right]), INSET.left, widest(upwards));
  const across = ticks(plane.right, left, Math.max(TICK_GAP, widest(ticks(plane.right, left, TICK_GAP))));
  const title = (/** @type {number} */ axis) => withUnit("xyz"[axis], unit && `(${unit})`);

  if (left < right && top < bottom) {
    pen.beginPath();
    pen.moveTo(left, top);
    pen.lineTo(left, bottom);
    pen.lineTo(right, bottom);
    for (const { at, text } of across) {
      pen.moveTo(plane.xOf(at), bottom);
      pen.lineTo(plane.xOf(at), bottom + TICK_LENGTH);
      if (plane.xOf(at) + pen.measureText(text).width / 2 <= plane.width) label(text, plane.xOf(at), bottom + 16, 0.5);
    }
    for (const { at, text } of upwards) {
      pen.moveTo(left, plane.yOf(at));
      pen.lineTo(left - TICK_LENGTH, plane.yOf(at));
      label(text, left - 10, plane.yOf(at), 1);
    }
    pen.stroke();
    label(title(plane.right), right - 6, bottom - 14, 1);
    label(title(plane.up), left + 8, top + 14, 0);
  }

  showScaleBar(plane.pixelLength, unit);
}

/** @param {number} pixelLength @param {string | undefined} unit @param {string} where Where it holds, if not everywhere. */
export function showScaleBar(pixelLength, unit, where = "") {
  const bar = roundStep(LEAST_BAR * pixelLength);
  byId("scale-bar").hidden = false;
  byId("scale-bar-line").style.width = `${bar / pixelLength}px`;
  byId("scale-bar-length").textContent = withUnit(formatValue(bar), unit) + where;
}

/**
 * Outlines the leaves that a slice passes through, but for those of tier 0.
 * @param {CanvasRenderingContext2D} pen @param {import("./plane.js").Plane} plane @param {import("./tree.js").Tree} tree
 */
export function drawLeaves(pen, plane, tree) {
  const { inView, right, up } = plane;
  pen.save();
  pen.globalAlpha = 0.8;
  for (const branch of tree.branches.filter((branch) => meets(tree.boundsOf(branch), inView))) {
    pen.strokeStyle = tierColour(branch.tier + 1);
    for (let octant = 0; octant < 8; octant++) {
      const leaf = tree.boundsOf(branch, octant);
      if (!meets(leaf, inView)) continue;
      const [left, end] = [leaf.min, leaf.max].map((corner) => clamp(plane.xOf(corner[right]), -2, plane.width + 2));
      const [bottom, top] = [leaf.min, leaf.max].map((corner) => clamp(plane.yOf(corner[up]), -2, plane.height + 2));
      if (left < end && top < bottom) pen.strokeRect(left, top, end - left, bottom - top);
    }
  }
  pen.restore();
}
