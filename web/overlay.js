// What is drawn over a frame, always with that frame's own camera.

import { BoxMap, asPixel } from "./boxmap.js";
import { freshPen } from "./dom.js";
import { LEVELS, MISSING, tierColour } from "./levels.js";
import { showScaleBar } from "./rulers.js";
import { Projection, addScaled, boundsOf } from "./space.js";

const AXIS_COLOURS = ["#f07070", "#62c777", "#6aa2ff"];

/** @typedef {import("./tree.js").Tree} Tree */

/**
 * @param {HTMLCanvasElement} surface
 * @param {Manifest} manifest
 * @param {Dataset} dataset
 * @param {Tree | undefined} tree
 * @param {{box: boolean, levels: boolean, mesh: boolean}} show Missing blocks are always marked.
 */
export function drawOverlay(surface, manifest, dataset, tree, show) {
  const pen = freshPen(surface);
  const { width, height, camera, clip } = manifest.request;
  const projection = new Projection(camera);
  if (show.box) drawAxes(pen, projection, 48, surface.clientHeight - 48);

  const size = Math.min(surface.clientHeight, (surface.clientWidth * height) / width);
  const where = camera.fov_deg ? " at the focus" : "";
  if (dataset.refined) showScaleBar(projection.heightAt(projection.targetDepth) / size, dataset.length_units, where);
  pen.translate(surface.clientWidth / 2, surface.clientHeight / 2);
  pen.scale(size, size);
  if (tree && (show.levels || show.mesh || manifest.blocks.level.includes(MISSING))) {
    const map = new BoxMap(projection, width / height);
    for (const branch of show.mesh ? tree.branches : [])
      map.paint(tree.boundsOf(branch), asPixel(tierColour(branch.tier + 1)));
    paintLevels(map, manifest, tree, show.levels && !show.mesh);
    pen.globalAlpha = 0.4;
    pen.imageSmoothingEnabled = false;
    pen.drawImage(map.canvas, -width / height / 2, -0.5, width / height, 1);
    pen.globalAlpha = 1;
  }
  pen.lineWidth = 1 / size;
  if (show.box) drawBox(pen, projection, boundsOf(dataset), "#8892a655");
  if (show.box && clip) drawBox(pen, projection, clip, "#f5b45499");
}

/**
 * Each pixel gets the level of the most important block there, unless a missing one lies there too.
 * @param {BoxMap} map @param {Manifest} manifest @param {Tree} tree @param {boolean} everyLevel
 */
function paintLevels(map, { blocks: { id, part, level } }, tree, everyLevel) {
  const colours = new Map(LEVELS.map(({ level, colour }) => [level, asPixel(colour)]));
  for (const missing of everyLevel ? [false, true] : [true]) {
    for (let n = id.length - 1; n >= 0; n--) {
      if ((level[n] === MISSING) === missing)
        map.paint(tree.boundsOf(tree.leaf(id[n]), part?.[n]), colours.get(level[n]) ?? 0);
    }
  }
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
