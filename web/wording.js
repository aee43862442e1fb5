/**
 * A request's keys and values, and what the panel calls them.
 * @type {[RegExp, string][]}
 */
const NAMES = [
  [/^colour_by\.range(\[\d\])?/, "the Range of Colour by"],
  [/^colour_by\.scale\b/, "the Scale of Colour by"],
  [/^colour_by\b/, "Colour by"],
  [/\bdataset: there is none named/, "there is no dataset named"],
  [/, unless the weight, where or bins do$/, ""],
  [/\btransfer\.range(\[\d\])?/g, "Range"],
  [/\btransfer\.layers\[\d+\]\.(\w+)/g, "a layer's $1"],
  [/\btransfer\.(scale|layers|curve|colormap|opacity)\b/g, "the $1"],
  [/^surfaces\[\d+\](\.value)?/, "a surface's value"],
  [/^limit_ms\b/, "the time limit in milliseconds"],
  [/"symlog"/g, "Signed logarithmic"],
];

/** @param {string} message A gateway's. */
export const inPanelsWords = (message) => NAMES.reduce((text, [key, name]) => text.replace(key, name), message);

/**
 * Puts the dataset's name wherever an expression has the word "this", other than in a dataset's name.
 * @param {string} expression @param {string} dataset @param {{name: string}[]} datasets
 */
export function withThisAs(expression, dataset, datasets) {
  const isName = (/** @type {string} */ text) => text !== "this" && datasets.some(({ name }) => name === text);
  const inWords = (/** @type {string} */ text) =>
    text.replace(/[\w.]+/g, (word) => (word === "this" ? `\`${dataset}\`` : word));
  return expression.replace(/`[^`]*`|\w[\w.-]*/g, (text) => (text[0] === "`" || isName(text) ? text : inWords(text)));
}
