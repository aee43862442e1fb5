// Where a timestep's blocks lie. Those of a refined dataset are the leaves of an octree (docs/api.md).

export const WHOLE_BLOCK = -1;

/**
 * The dataset's grid with voxels 2^tier times as fine. An axis of one voxel is never refined.
 * @param {Dataset} dataset @param {number} tier @returns {Dataset}
 */
export function atTier(dataset, tier) {
  const times = dataset.shape.map((side) => (side === 1 ? 1 : 2 ** tier));
  return {
    ...dataset,
    shape: dataset.shape.map((side, axis) => side * times[axis]),
    spacing: dataset.spacing.map((spacing, axis) => spacing / times[axis]),
  };
}

/** @param {number[]} at @param {number} octant */
const childOf = (at, octant) => at.map((index, axis) => 2 * index + ((octant >> axis) & 1));

/** @param {Box} block It owns its low faces. @param {Box} box */
export const meets = ({ min, max }, box) => min.every((low, axis) => low <= box.max[axis] && box.min[axis] < max[axis]);

export class Tree {
  finestTier = 0;
  /**
   * By id. It is empty for a uniform dataset.
   * @type {TierBlock[]}
   */
  leaves = [];
  /**
   * The blocks that are split, coarse ones first.
   * @type {TierBlock[]}
   */
  branches = [];
  /** @type {Dataset[]} */
  #tiers;
  #grid;

  /** @param {Dataset} dataset @param {string} split A digit for each block, depth first. */
  constructor(dataset, split = "") {
    this.dataset = dataset;
    this.#tiers = [dataset];
    this.#grid = dataset.shape.map((side) => Math.ceil(side / dataset.block));
    let next = 0;
    const read = (/** @type {TierBlock} */ block) => {
      this.finestTier = Math.max(this.finestTier, block.tier);
      if (split[next++] !== "1") return this.leaves.push(block);
      this.branches.push(block);
      const tier = block.tier + 1;
      const { shape } = (this.#tiers[tier] ??= atTier(dataset, tier));
      for (let octant = 0; octant < 8; octant++) {
        const at = childOf(block.at, octant);
        if (at.every((index, axis) => index * dataset.block < shape[axis])) read({ tier, at });
      }
    };
    for (let root = 0; next < split.length; root++) read(this.#root(root));
    this.branches.sort((a, b) => a.tier - b.tier);
  }

  /** @param {number} id @returns {TierBlock} */
  #root(id) {
    const [gx, gy] = this.#grid;
    return { tier: 0, at: [id % gx, Math.floor(id / gx) % gy, Math.floor(id / gx / gy)] };
  }

  /** @param {number} id */
  leaf(id) {
    return this.leaves[id] ?? this.#root(id);
  }

  /**
   * The finest tier that has a leaf in a box, which may be flat.
   * @param {Box} box
   */
  finestTierIn(box) {
    for (let n = this.branches.length - 1; n >= 0; n--) {
      if (meets(this.boundsOf(this.branches[n]), box)) return this.branches[n].tier + 1;
    }
    return 0;
  }

  /** @param {number[]} point */
  tierAt(point) {
    return this.finestTierIn({ min: point, max: point });
  }

  /**
   * Of a block or one of its parts, as far as it lies in the volume.
   * @param {TierBlock} block @returns {Box}
   */
  boundsOf({ tier, at }, part = WHOLE_BLOCK) {
    const { origin, spacing, shape, block } = this.#tiers[tier];
    const [place, edge] = part === WHOLE_BLOCK ? [at, block] : [childOf(at, part), block / 2];
    const face = (/** @type {number} */ axis, /** @type {number} */ side) =>
      origin[axis] + spacing[axis] * Math.min((place[axis] + side) * edge, shape[axis]);
    return { min: [face(0, 0), face(1, 0), face(2, 0)], max: [face(0, 1), face(1, 1), face(2, 1)] };
  }
}
