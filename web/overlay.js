// What is drawn over a frame, always with that frame's own camera.

import { freshPen, penOf } from "./dom.js";
import { LEVELS, MISSING } from "./levels.js";
import { clamp } from "./numbers.js";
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
  const height = LEVEL_MAP_HEIGHT;
  const width = Math.ceil((height * manifest.request.width) / manifest.request.height);
  // Tens of thousands of rectangles are filled several times faster in an array than by a canvas.
  const pixels = new Uint32Array(width * height);
  const colours = new Map(LEVELS.map(({ level, colour }) => [level, asPixel(colour)]));
  const rectangleOf = blockRectangles(dataset, projection);
  const toPixel = (/** @type {number} */ at, /** @type {number} */ side) =>
    clamp(Math.round(side / 2 + at * height), 0, side);
  const { id, level } = manifest.blocks;
  for (const missing of everyLevel ? [false, true] : [true]) {
    for (let n = id.length - 1; n >= 0; n--) {
      if ((level[n] === MISSING) !== missing) continue;
      const { left, top, right, bottom } = rectangleOf(id[n]);
      const [from, to, end, colour] = [
        toPixel(left, width),
        toPixel(right, width),
        toPixel(bottom, height),
        colours.get(level[n]) ?? 0,
      ];
      for (let y = toPixel(top, height); y < end; y++) pixels.fill(colour, y * width + from, y * width + to);
    }
  }
  const map = Object.assign(document.createElement("canvas"), { width, height });
  penOf(map).putImageData(new ImageData(new Uint8ClampedArray(pixels.buffer), width), 0, 0);
  return map;
}

/** @param {string} colour As "#rrggbb". */
function asPixel(colour) {
  const bytes = Uint8Array.from([1, 3, 5].map((at) => parseInt(colour.slice(at, at + 2), 16)).concat(255));
  return new Uint32Array(bytes.buffer)[0];
}

/**
 * Gives a function from a block to the rectangle around it. Blocks share corners, so each is projected just once.
 * @param {Dataset} dataset
 * @param {Projection} projection
 */
function blockRectangles(dataset, projection) {
  const [gx, gy, gz] = dataset.shape.map((side) => Math.ceil(side / dataset.block));
  const [row, slab] = [gx + 1, (gx + 1) * (gy + 1)];
  const corners = Array.from({ length: slab * (gz + 1) }, (_, n) => {
    const at = [n % row, Math.floor((n % slab) / row), Math.floor(n / slab)];
    const point = pointAt(
      dataset,
      at.map((index, axis) => Math.min(index * dataset.block, dataset.shape[axis])),
    );
    return projection.depthOf(point) > 0 ? projection.project(point) : undefined;
  });
  const steps = [0, 1, row, row + 1, slab, slab + 1, slab + row, slab + row + 1];
  return (/** @type {number} */ id) => {
    const lowest = (id % gx) + row * (Math.floor(id / gx) % gy) + slab * Math.floor(id / gx / gy);
    let [left, top, right, bottom] = [Infinity, Infinity, -Infinity, -Infinity];
    for (const step of steps) {
      const corner = corners[lowest + step];
      if (!corner) continue;
      left = Math.min(left, corner.x);
      top = Math.min(top, corner.y);
      right = Math.max(right, corner.x);
      bottom = Math.max(bottom, corner.y);
    }
    return { left, top, right, bottom };
  };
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
  Object.assign(pen, {
    font: "12px system-ui, sans-serif",
    textAlign: "center",
    textBaseline: "middle",
    lineWidth: 1.5,
  });
  pen.fillStyle = getComputedStyle(pen.canvas).getPropertyValue("--backing");
  pen.arc(x, y, 43, 0, 2 * Math.PI);
  pen.fill();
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
