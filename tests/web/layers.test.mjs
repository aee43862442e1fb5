import assert from "node:assert/strict";
import test from "node:test";

import { Axis } from "../../web/axis.js";
import { onAxis, withLayerCount } from "../../web/layers.js";

function axisOf(scale, valueAt) {
  const edges = Array.from({ length: 101 }, (_, n) => valueAt(n / 100));
  return new Axis({ scale, edges, counts: edges.slice(1) });
}
const LOG = axisOf("log", (position) => 10 ** (4 * position - 2));
const LINEAR = axisOf("linear", (position) => 100 * position);
const SIGNED = axisOf("linear", (position) => 200 * position - 100);
const layersAt = (...values) => values.map((value) => ({ value, width: 0.015, opacity: 1 }));
const valuesOf = (layers) => layers.map(({ value }) => Number(value.toPrecision(6)));

test("a lower count sets layers aside, and a higher one takes them before it makes any", () => {
  const { shown, spare } = withLayerCount(layersAt(10, 20, 30), 1, LINEAR);
  assert.deepEqual([shown, spare], [layersAt(10), layersAt(20, 30)]);
  const more = withLayerCount([...shown, ...spare], 4, LINEAR);
  assert.deepEqual([valuesOf(more.shown), more.spare], [[10, 20, 30, 65], []]);
});

test("only layers that would be squeezed against zero move, and they come back", () => {
  const there = onAxis(layersAt(0.1, 1, 60), [], LOG, LINEAR);
  assert.deepEqual(valuesOf(there.layers), [25, 50, 60]);
  assert.deepEqual(onAxis(there.layers, there.moved, LINEAR, LOG), { layers: layersAt(0.1, 1, 60), moved: [] });
});

test("a layer that was dragged after it had moved stays there", () => {
  const { moved } = onAxis(layersAt(0.1), [], LOG, LINEAR);
  assert.deepEqual(onAxis(layersAt(30), moved, LINEAR, LOG).layers, layersAt(30));
});

test("a layer that was put near zero, or beyond the range, stays", () => {
  assert.deepEqual(onAxis(layersAt(2, 500), [], LINEAR, LINEAR), { layers: layersAt(2, 500), moved: [] });
});

test("no layer is negative on a log scale", () => {
  assert.deepEqual(valuesOf(onAxis(layersAt(-50, -500), [], SIGNED, LOG).layers), [0.1, 0.01]);
});
