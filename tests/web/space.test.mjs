import assert from "node:assert/strict";
import test from "node:test";

import { placeIn } from "../../web/space.js";

const cube = (side, size, from = 0) => ({
  shape: Array(3).fill(side),
  spacing: Array(3).fill(size / side),
  origin: Array(3).fill(from),
});
const DIRECTION = { azimuth_deg: 10, elevation_deg: 20, lens: "orthographic" };
const VIEW = { camera: { ...DIRECTION, zoom: 3, focus: [1, 2, 3] }, clip: {}, cut: {}, slice: {} };

test("a dataset that is made again in the same space keeps the view's place", () => {
  assert.deepEqual(placeIn(cube(64, 8), VIEW, cube(16, 8)), VIEW);
  assert.deepEqual(placeIn(cube(64, 8), VIEW, undefined), VIEW);
});

test("in another space it keeps the direction", () => {
  assert.deepEqual(placeIn(cube(16, 80), VIEW, cube(16, 8)), { camera: DIRECTION });
  assert.deepEqual(placeIn(cube(16, 8, 100), VIEW, undefined), { camera: DIRECTION });
});
