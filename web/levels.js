export const MISSING = -1;

/** In the order of the legend. */
export const LEVELS = [
  { level: 0, name: "full", colour: "#4cc38a" },
  { level: 1, name: "1/2", colour: "#4aa8f0" },
  { level: 2, name: "1/4", colour: "#a988f5" },
  { level: 3, name: "1/8", colour: "#f5b454" },
  { level: MISSING, name: "missing", colour: "#ff3030" },
];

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

/**
 * The blocks that are missing, or coarser than was tried, where a holder failed.
 * @param {Manifest} manifest
 */
export function harmedByFailures({ blocks, events }) {
  const failures = events.filter(({ kind }) => kind === "failure");
  if (failures.length === 0) return [];
  const levels = new Map(blocks.id.map((id, n) => [id, blocks.level[n] === MISSING ? Infinity : blocks.level[n]]));
  return [...new Set(failures.flatMap((event) => event.blocks.filter((id) => (levels.get(id) ?? 0) > event.level)))];
}
