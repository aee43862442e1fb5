const USUAL_DIGITS = 7;
const FLOAT32_DIGITS = 9; // So many tell any two apart.
const SURE_DIGITS = 15; // Of a sum of doubles.

/** @type {(value: number, low: number, high: number) => number} */
export const clamp = (value, low, high) => Math.min(Math.max(value, low), high);

/** @type {(value: number, digits: number) => number} */
export const rounded = (value, digits) => Number(value.toPrecision(digits));

/** Short, at any magnitude. */
export function formatValue(/** @type {number} */ value, digits = 3) {
  const size = Math.abs(value);
  if (size === 0 || (size >= 1e-3 && size < 1e5)) return String(rounded(value, digits));
  return rounded(value, digits).toExponential().replace("e+", "e");
}

/** @type {(number: string, unit?: string) => string} */
export const withUnit = (number, unit) => (unit ? `${number} ${unit}` : number);

/** How many digits tell values within this range apart. */
export function digitsFor(/** @type {number} */ low, /** @type {number} */ high) {
  return Math.min(3 + Math.ceil(Math.log10(1 + (Math.abs(low / (high - low)) || 0))), 17);
}

/** The fewest digits that give this very number back: as a float32, if it is one. */
export function exactDigits(/** @type {number} */ value) {
  const read = Math.fround(value) === value ? Math.fround : Number;
  let digits = 1;
  while (digits < 17 && read(rounded(value, digits)) !== value) digits++;
  return digits;
}

/**
 * How many digits a computed value needs, among others that differ from it by about `spread`.
 * @param {number} value @param {number} spread
 */
export const digitsWithin = (value, spread) =>
  spread > 0 ? clamp(digitsFor(value, value + spread), USUAL_DIGITS, SURE_DIGITS) : FLOAT32_DIGITS;

/** A standard deviation is good to about 1e-7 of the mean, so a small one has few digits. */
export const digitsOfDeviation = (/** @type {number} */ std, /** @type {number} */ mean) =>
  clamp(USUAL_DIGITS + 1 + Math.floor(Math.log10(std / Math.abs(mean) || 1)), 1, USUAL_DIGITS);

/**
 * No two stored values read alike. An expression's or a projection's have more digits than are worth showing.
 * @param {number} value @param {number} spread As for `digitsWithin`.
 */
export const formatVoxel = (value, spread = 0) =>
  formatValue(value, Math.fround(value) === value ? exactDigits(value) : digitsWithin(value, spread));

/**
 * With enough digits to tell it from its neighbours.
 * @param {number[]} values @param {number} index
 */
export function formatAmong(values, index) {
  const others = [values[index - 1], values[index + 1]].filter(
    (other) => other !== undefined && other !== values[index],
  );
  if (others.length === 0) return formatVoxel(values[index]);
  let digits = 5;
  const isAmbiguous = () =>
    others.some(
      (other) => Math.abs(rounded(values[index], digits) - values[index]) * 4 > Math.abs(other - values[index]),
    );
  while (digits < 17 && isAmbiguous()) digits++;
  return formatValue(values[index], digits);
}

/** The least of 1, 2 and 5 times a power of ten that is at least `least`. */
export function roundStep(/** @type {number} */ least) {
  return Math.min(...[1, 2, 5, 10].map((n) => n * 10 ** Math.floor(Math.log10(least))).filter((n) => n >= least));
}

export function formatSeconds(/** @type {number} */ seconds) {
  if (seconds < 100) return `${rounded(seconds, 3)} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

export function formatBytes(/** @type {number} */ bytes) {
  const power = clamp(Math.floor(Math.log10(bytes) / 3), 0, 5);
  return `${rounded(bytes / 1000 ** power, 3)} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

export const formatCount = (/** @type {number} */ count) => count.toLocaleString("en");

/** Never says 0% or 100% unless that is exact. */
export function formatShare(/** @type {number} */ share) {
  if (share > 0 && share < 0.01) return "<1%";
  return share > 0.99 && share < 1 ? ">99%" : `${Math.round(100 * share)}%`;
}
