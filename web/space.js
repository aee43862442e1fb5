// Where things lie in a volume, and where a camera sees them.

/** @type {(a: number[], scale: number, b: number[]) => number[]} */
export const addScaled = (a, scale, b) => [a[0] + scale * b[0], a[1] + scale * b[1], a[2] + scale * b[2]];
/** @type {(a: number[], b: number[]) => number} */
const dot = (a, b) => a[0] * b[0] + a[1] * b[1] + a[2] * b[2];
/** @type {(a: number[], b: number[]) => number[]} */
const cross = (a, b) => [a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]];
/** @type {(a: number[]) => number[]} */
const unit = (a) => a.map((part) => part / Math.hypot(...a));

/** @param {Dataset} dataset @param {number[]} voxel */
export const pointAt = (dataset, voxel) => voxel.map((at, axis) => dataset.origin[axis] + at * dataset.spacing[axis]);

/** @param {Dataset} dataset */
export const boundsOf = (dataset) => ({ min: dataset.origin, max: pointAt(dataset, dataset.shape) });

/**
 * What a view's place still means in a dataset that has replaced its own. That is all of it if the new one fills the
 * same space, and otherwise the direction alone. A link does not tell the old space, so its focus has to.
 * @param {Dataset} dataset @param {View} view @param {Dataset | undefined} replaced @returns {PartialView}
 */
export function placeIn(dataset, { camera, clip, cut, slice }, replaced) {
  const { min, max } = boundsOf(dataset);
  const holds = (/** @type {number[]} */ point) => point.every((at, n) => at >= min[n] && at <= max[n]);
  const isSameSpace = replaced ? String(Object.values(boundsOf(replaced))) === String([min, max]) : holds(camera.focus);
  const { azimuth_deg, elevation_deg, lens } = camera;
  return isSameSpace ? { camera, clip, cut, slice } : { camera: { azimuth_deg, elevation_deg, lens } };
}

/** Positions in a picture are in its heights, from its centre, with y downwards. */
export class Projection {
  /** @param {Camera} camera */
  constructor(camera) {
    this.camera = camera;
    this.forward = unit(addScaled(camera.target, -1, camera.position));
    this.right = unit(cross(this.forward, camera.up));
    this.up = cross(this.right, this.forward);
    this.targetDepth = this.depthOf(camera.target);
  }

  /** @param {number[]} point */
  depthOf(point) {
    return dot(addScaled(point, -1, this.camera.position), this.forward);
  }

  /**
   * The length that fills the picture's height at this depth.
   * @param {number} depth
   */
  heightAt(depth) {
    return this.camera.ortho_height ?? 2 * depth * Math.tan(((this.camera.fov_deg ?? 0) * Math.PI) / 360);
  }

  /** @param {number[]} point It must lie before the camera. */
  project(point) {
    const offset = addScaled(point, -1, this.camera.position);
    const height = this.heightAt(dot(offset, this.forward));
    return { x: dot(offset, this.right) / height, y: -dot(offset, this.up) / height };
  }
}
