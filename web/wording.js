/**
 * A request's keys and values, and what the panel calls them.
 * @type {[RegExp, string][]}
 */
const NAMES = [
  [/^colour_by\b/, "Colour by"],
  [/\btransfer\.range(\[\d\])?/g, "Range"],
  [/\btransfer\.layers\[\d+\]\.(\w+)/g, "a layer's $1"],
  [/\btransfer\.(scale|layers|curve|colormap|opacity)\b/g, "the $1"],
  [/^surfaces\[\d+\](\.value)?/, "a surface's value"],
  [/^limit_ms\b/, "the time limit in milliseconds"],
  [/"symlog"/g, "Signed logarithmic"],
];

/** @param {string} message A gateway's. */
export const inPanelsWords = (message) => NAMES.reduce((text, [key, name]) => text.replace(key, name), message);
