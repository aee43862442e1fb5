// Where a slice lies in a volume and on the screen, and which voxels show it.

import { clamp, digitsFor, formatValue } from "./numbers.js";
import { boundsOf, pointAt } from "./space.js";
import { atTier } from "./tree.js";

export const MARGIN = { side: 84, end: 100 }; // In pixels around the data at zoom 1, for the labels.
// Past the most, the last bit of a camera's position would turn it by a pixel.
export const ZOOM = { least: 0.1, mostOnATier: 1e4, most: 1e11 };
const COARSEST_LEVEL = 3;
const FEWEST_VOXELS = 32 ** 2; // A canvas misplaces the edges of voxels that are far larger than itself.
// Half of what one call for voxels may meet (docs/api.md).
const MOST_BLOCKS = 8192;
const MOST_BLOCK_VOXELS = 2 ** 28;

/**
 * The axes that run to the right and upwards in a slice across `axis`.
 * @param {number} axis
 */
export const axesAcross = (axis) => [0, 1, 2].filter((other) => other !== axis);

const room = (/** @type {number} */ side, /** @type {number} */ margin) => Math.max(side - 2 * margin, side / 2);

/**
 * The length that fills the screen's height.
 * @param {Dataset} dataset @param {Slice} slice @param {HTMLElement} screen
 */
export function heightOf({ shape, spacing }, { axis, zoom }, { clientWidth, clientHeight }) {
  const [width, height] = axesAcross(axis).map((n) => shape[n] * spacing[n]);
  const pixelLength = Math.max(width / room(clientWidth, MARGIN.side), height / room(clientHeight, MARGIN.end));
  return (pixelLength * clientHeight) / zoom;
}

/**
 * The nearest centre to the slice's own that leaves no more of the data off the screen than its zoom must.
 * @param {Dataset} dataset @param {Slice} slice @param {HTMLElement} screen
 */
export function fittedCentre(dataset, slice, screen) {
  const { min, max } = boundsOf(dataset);
  const { right, width, height, pixelLength } = new Plane(dataset, slice, screen);
  return slice.at.map((at, n) => {
    if (n === slice.axis) return at;
    const pixels = n === right ? room(width, MARGIN.side) : room(height, MARGIN.end);
    const half = Math.min(pixels * pixelLength, max[n] - min[n]) / 2;
    return clamp(at, min[n] + half, max[n] - half);
  });
}

/**
 * The level-0 voxel that holds a point, or the nearest one.
 * @param {Dataset} dataset @param {number[]} point
 */
export const voxelAt = ({ origin, spacing, shape }, point) =>
  point.map((at, n) => clamp(Math.floor((at - origin[n]) / spacing[n]), 0, shape[n] - 1));

/** @param {Dataset} dataset @param {number[]} voxel */
export function centreOf(dataset, voxel) {
  const middle = voxel.map((index) => index + 0.5);
  return pointAt(dataset, middle);
}

/**
 * With enough digits to tell neighbouring voxels apart.
 * @param {Dataset} dataset @param {number[]} point @param {number} axis
 */
export const formatCoordinate = ({ spacing }, point, axis) =>
  formatValue(point[axis], digitsFor(point[axis], point[axis] + spacing[axis]));

/** A slice on a screen, whose positions are in CSS pixels. */
export class Plane {
  /** @param {Dataset} dataset @param {Slice} slice @param {HTMLElement} screen */
  constructor(dataset, slice, screen) {
    this.dataset = dataset;
    this.slice = slice;
    this.right = axesAcross(slice.axis)[0];
    this.up = axesAcross(slice.axis)[1];
    this.width = screen.clientWidth;
    this.height = screen.clientHeight;
    this.pixelLength = heightOf(dataset, slice, screen) / this.height;
  }

  /** @param {number} coordinate Along the axis that runs to the right. */
  xOf(coordinate) {
    return this.width / 2 + (coordinate - this.slice.at[this.right]) / this.pixelLength;
  }

  /** @param {number} coordinate Along the axis that runs upwards. */
  yOf(coordinate) {
    return this.height / 2 - (coordinate - this.slice.at[this.up]) / this.pixelLength;
  }

  /** @param {number} x @param {number} y */
  pointAt(x, y) {
    const point = [...this.slice.at];
    point[this.right] += (x - this.width / 2) * this.pixelLength;
    point[this.up] -= (y - this.height / 2) * this.pixelLength;
    return point;
  }

  /** @param {number[]} point */
  holds(point) {
    const { min, max } = boundsOf(this.dataset);
    return [this.right, this.up].every((n) => point[n] >= min[n] && point[n] < max[n]);
  }

  /** What is on screen, with no thickness. */
  get inView() {
    return { min: this.pointAt(0, this.height), max: this.pointAt(this.width, 0) };
  }

  /**
   * The tier that shows all the leaves on screen, or else the finest that has no more than `mostVoxels` there.
   * @param {import("./tree.js").Tree} tree @param {number} mostVoxels
   */
  tierFor(tree, mostVoxels) {
    const needed = tree.finestTierIn(this.inView);
    let tier = tree.finestTier;
    for (; tier > 0; tier--) {
      const [first, last] = Object.values(this.inView).map((corner) => voxelAt(atTier(tree.dataset, tier), corner));
      const count = (last[this.right] - first[this.right] + 1) * (last[this.up] - first[this.up] + 1);
      if (count <= (tier > needed ? FEWEST_VOXELS : mostVoxels)) break;
    }
    return tier;
  }

  /**
   * The voxels on screen, at the finest level that has no more than `mostVoxels` of them.
   * @param {number} mostVoxels
   * @returns {VoxelBox}
   */
  visibleBox(mostVoxels) {
    const [first, last] = Object.values(this.inView).map((corner) => voxelAt(this.dataset, corner));
    for (let level = 0; ; level++) {
      const [min, max] = [first.map((n) => n >> level), last.map((n) => (n >> level) + 1)];
      const count = (max[this.right] - min[this.right]) * (max[this.up] - min[this.up]);
      if (count <= mostVoxels || level === COARSEST_LEVEL) return { level, min, max };
    }
  }

  /**
   * Cuts a box into bands of whole rows, each within the limits of one call.
   * @param {VoxelBox} box
   */
  bandsOf({ level, min, max }) {
    const edge = this.dataset.block >> level;
    const blocksAcross = Math.ceil(max[this.right] / edge) - Math.floor(min[this.right] / edge);
    const rows = edge * Math.max(1, Math.floor(Math.min(MOST_BLOCKS, MOST_BLOCK_VOXELS / edge ** 3) / blocksAcross));
    const atRow = (/** @type {number[]} */ corner, /** @type {number} */ row) =>
      corner.map((at, n) => (n === this.up ? clamp(row, min[n], max[n]) : at));
    const bands = [];
    for (let row = edge * Math.floor(min[this.up] / edge); row < max[this.up]; row += rows) {
      bands.push({ level, min: atRow(min, row), max: atRow(max, row + rows) });
    }
    return bands;
  }
}
