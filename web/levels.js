export const MISSING = -1;

/** In the order of the legend. */
export const LEVELS = [
  { level: 0, name: "full", colour: "#4cc38a" },
  { level: 1, name: "1/2", colour: "#4aa8f0" },
  { level: 2, name: "1/4", colour: "#a988f5" },
  { level: 3, name: "1/8", colour: "#f5b454" },
  { level: MISSING, name: "missing", colour: "#ff3030" },
];

/** @param {Manifest} manifest @param {number} level */
export function countAt(manifest, level) {
  return manifest.blocks.level.reduce((count, drawn) => count + Number(drawn === level), 0);
}
