// Keeps the layers that the user has placed through changes of their count and of the scale.
// Their list has the one that was touched last at its head, so a lower count takes those away that matter least.

import { clamp } from "./numbers.js";

export const MOST_LAYERS = 32; // As for a gateway.
// Within this share of the bar from zero, a colormap is nearly black, and a layer covers the empty background.
const DARK_SHARE = 0.1;

/** @typedef {import("./axis.js").Axis} Axis */

/**
 * The first `count` of these layers, and the rest. Each further one goes into the widest gap.
 * @param {Layer[]} placed @param {number} count @param {Axis} axis
 */
export function withLayerCount(placed, count, axis) {
  const shown = placed.slice(0, count);
  const opacity = Math.min(...placed.map((layer) => layer.opacity || 1));
  while (shown.length < count) {
    const edges = [0, 1, ...shown.map(({ value }) => clamp(axis.positionOf(value), 0, 1))].sort((a, b) => a - b);
    const gaps = edges.slice(1).map((edge, n) => edge - edges[n]);
    const widest = gaps.indexOf(Math.max(...gaps));
    shown.push({ value: axis.valueAt(edges[widest] + gaps[widest] / 2), width: placed[0].width, opacity });
  }
  return { shown, spare: placed.slice(count) };
}

/** @param {Layer} layer @param {Moved} moved */
export const meantValue = ({ value }, moved) => moved.find(({ to }) => to === value)?.from ?? value;

/**
 * Each layer keeps its value, unless the new axis would squeeze that against zero. It then keeps its place on the bar
 * instead, and gets its value back on an axis that can show it.
 * @param {Layer[]} layers @param {Moved} movedBefore @param {Axis} before @param {Axis} after
 */
export function onAxis(layers, movedBefore, before, after) {
  const fromZero = (/** @type {Axis} */ axis, /** @type {number} */ value) =>
    Math.abs(clamp(axis.positionOf(value), 0, 1) - clamp(axis.positionOf(0), 0, 1));
  /** @type {Moved} */
  const moved = [];
  const placed = layers.map((layer) => {
    const meant = meantValue(layer, movedBefore);
    const isSqueezed = fromZero(after, meant) < Math.min(DARK_SHARE, fromZero(before, layer.value) / 2);
    if (!isSqueezed && (meant > 0 || after.histogram.scale !== "log")) return { ...layer, value: meant };
    const value = after.valueAt(clamp(before.positionOf(layer.value), 0, 1));
    moved.push({ from: meant, to: value });
    return { ...layer, value };
  });
  return { layers: placed, moved };
}
