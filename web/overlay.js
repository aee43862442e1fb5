// What is drawn over a frame, always with that frame's own camera.

import { freshPen, penOf } from "./dom.js";
import { LEVELS, MISSING } from "./levels.js";
import { Projection, addScaled, boundsOf, pointAt } from "./space.js";

const AXIS_COLOURS = ["#f07070", "#62c777", "#6aa2ff"];
const LEVEL_MAP_HEIGHT = 360;

/**
 * @param {HTMLCanvasElement} surface
 * @param {Manifest} manifest
 * @param {Dataset} dataset
 * @param {{box: boolean, levels: boolean}} show Missing blocks are always marked.
 */
export function drawOverlay(surface, manifest, dataset, show) {
  const pen = freshPen(surface);
  const { width, height, camera, clip } = manifest.request;
  const projection = new Projection(camera);
  if (show.box) drawAxes(pen, projection, 48, surface.clientHeight - 48);

  const size = Math.min(surface.clientHeight, (surface.clientWidth * height) / width);
  pen.translate(surface.clientWidth / 2, surface.clientHeight / 2);
  pen.scale(size, size);
  if (show.levels || manifest.blocks.level.includes(MISSING)) {
    pen.globalAlpha = 0.4;
    pen.imageSmoothingEnabled = false;
    pen.drawImage(levelMap(manifest, dataset, projection, show.levels), -width / height / 2, -0.5, width / height, 1);
    pen.globalAlpha = 1;
  }
  pen.lineWidth = 1 / size;
  if (show.box) drawBox(pen, projection, boundsOf(dataset), "#8892a655");
  if (show.box && clip) drawBox(pen, projection, clip, "#f5b45499");
}

/**
 * Each pixel gets the level of the most important block there, unless a missing one lies there too.
 * @param {Manifest} manifest @param {Dataset} dataset @param {Projection} projection @param {boolean} everyLevel
 */
function levelMap(manifest, dataset, projection, everyLevel) {
  const map = document.createElement("canvas");
  map.height = LEVEL_MAP_HEIGHT;
  map.width = Math.ceil((map.height * manifest.request.width) / manifest.request.height);
  const pen = penOf(map);
  pen.setTransform(map.height, 0, 0, map.height, map.width / 2, map.height / 2);
  const colours = new Map(LEVELS.map(({ level, colour }) => [level, colour]));
  const { id, level } = manifest.blocks;
  for (const missing of everyLevel ? [false, true] : [true]) {
    for (let n = id.length - 1; n >= 0; n--) {
      if ((level[n] === MISSING) !== missing) continue;
      const box = blockBox(dataset, id[n]);
      const seen = cornersOf(box).filter((corner) => projection.depthOf(corner) > 0);
      pen.fillStyle = colours.get(level[n]) ?? "";
      fillAround(pen, seen.map((corner) => projection.project(corner)));
    }
  }
  return map;
}

/**
 * Fills the points' bounding rectangle.
 * @param {CanvasRenderingContext2D} pen
 * @param {{x: number, y: number}[]} points
 */
function fillAround(pen, points) {
  const xs = points.map(({ x }) => x);
  const ys = points.map(({ y }) => y);
  const [left, top] = [Math.min(...xs), Math.min(...ys)];
  pen.fillRect(left, top, Math.max(...xs) - left, Math.max(...ys) - top);
}

/** @param {Dataset} dataset @param {number} id */
function blockBox(dataset, id) {
  const [gx, gy] = dataset.shape.map((side) => Math.ceil(side / dataset.block));
  const low = [id % gx, Math.floor(id / gx) % gy, Math.floor(id / gx / gy)].map((at) => at * dataset.block);
  const high = low.map((at, axis) => Math.min(at + dataset.block, dataset.shape[axis]));
  return { min: pointAt(dataset, low), max: pointAt(dataset, high) };
}

/**
 * Bit `axis` of a corner's index says whether it is at that axis's high end.
 * @param {{min: number[], max: number[]}} box
 */
function cornersOf({ min, max }) {
  return [0, 1, 2, 3, 4, 5, 6, 7].map((n) => [(n & 1 ? max : min)[0], (n & 2 ? max : min)[1], (n & 4 ? max : min)[2]]);
}

/**
 * @param {CanvasRenderingContext2D} pen @param {Projection} projection
 * @param {{min: number[], max: number[]}} box @param {string} colour
 */
function drawBox(pen, projection, box, colour) {
  const corners = cornersOf(box);
  const nearest = projection.targetDepth / 100;
  pen.strokeStyle = colour;
  pen.beginPath();
  corners.forEach((corner, n) => {
    for (const bit of [1, 2, 4].filter((axisBit) => n & axisBit)) {
      const [near, far] = [corner, corners[n ^ bit]].sort((a, b) => projection.depthOf(a) - projection.depthOf(b));
      const [nearDepth, farDepth] = [projection.depthOf(near), projection.depthOf(far)];
      if (farDepth <= nearest) continue;
      const hidden = nearDepth < nearest ? (nearest - nearDepth) / (farDepth - nearDepth) : 0;
      const from = projection.project(addScaled(near, hidden, addScaled(far, -1, near)));
      const to = projection.project(far);
      pen.moveTo(from.x, from.y);
      pen.lineTo(to.x, to.y);
    }
  });
  pen.stroke();
}

/** @param {CanvasRenderingContext2D} pen @param {Projection} projection @param {number} x @param {number} y */
function drawAxes(pen, projection, x, y) {
  Object.assign(pen, { font: "12px system-ui, sans-serif", textAlign: "center", textBaseline: "middle", lineWidth: 1.5 });
  AXIS_COLOURS.forEach((colour, axis) => {
    const [dx, dy] = [projection.right[axis], -projection.up[axis]];
    pen.strokeStyle = pen.fillStyle = colour;
    pen.beginPath();
    pen.moveTo(x, y);
    pen.lineTo(x + 26 * dx, y + 26 * dy);
    pen.stroke();
    pen.fillText("xyz"[axis], x + 35 * dx, y + 35 * dy);
  });
}
