import { WHOLE_BLOCK } from "./tree.js";

export const MISSING = -1;
export const ALL_BITS = 23;

/** In the order of the legend. */
export const LEVELS = [
  { level: 0, name: "full", colour: "#4cc38a" },
  { level: 1, name: "1/2", colour: "#4aa8f0" },
  { level: 2, name: "1/4", colour: "#a988f5" },
  { level: 3, name: "1/8", colour: "#f5b454" },
  { level: MISSING, name: "missing", colour: "#ff3030" },
];

const TIER_COLOURS = ["#3f6fd8", "#2fb8c9", "#46b45a", "#d6d23a", "#f08c2e", "#e8508c", "#a36ae8", "#e8e8f0"];

/** @param {number} tier From 1. The colours repeat, since no view shows many tiers at once. */
export const tierColour = (tier) => TIER_COLOURS[(tier - 1) % TIER_COLOURS.length];

/**
 * The same words as Python's `Frame.why_coarse`.
 * @type {Record<string, string | undefined>}
 */
export const CAUSES = {
  limit: "The time limit was too short for more detail",
  load: "The holders were busy with other frames",
  disk: "The holders' disks could not read more in time",
  link: "A network link could not carry more in time",
  gateway: "The gateway could not handle more in time",
  failed_holders: "Holders that have more detail have failed",
};

/** @param {Manifest} manifest @param {number} level */
export function countAt(manifest, level) {
  return manifest.blocks.level.reduce((count, drawn) => count + Number(drawn === level), 0);
}

/** @param {Manifest} manifest What its rows are. */
export const nounOf = ({ blocks }) => (blocks.part ? "blocks and parts" : "blocks");

/**
 * The block's id for each row that is missing, or coarser than was tried, where a holder failed.
 * @param {Manifest} manifest
 */
export function harmedByFailures({ blocks, events }) {
  const keyOf = (/** @type {number} */ id, part = WHOLE_BLOCK) => 9 * id + part;
  /** @type {Map<number, number>} */
  const finestTried = new Map();
  const triedAt = (/** @type {number} */ key) => finestTried.get(key) ?? Infinity;
  for (const event of events.filter(({ kind }) => kind === "failure")) {
    for (const key of event.blocks.map((id, n) => keyOf(id, event.parts?.[n])))
      finestTried.set(key, Math.min(triedAt(key), event.level));
  }
  if (finestTried.size === 0) return [];
  return blocks.id.filter((id, n) => {
    const tried = Math.min(triedAt(keyOf(id)), triedAt(keyOf(id, blocks.part?.[n])));
    return (blocks.level[n] === MISSING ? Infinity : blocks.level[n]) > tried;
  });
}
