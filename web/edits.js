// Keeps what the user changed while a gateway was choosing the rest.

/** @typedef {Record<string, any>} Settings */

const NESTED = ["camera", "transfer"];

/**
 * The settings that differ, as "clip" or "camera.zoom".
 * @param {Settings} before @param {Settings} after @returns {string[]}
 */
export function changedSettings(before, after, prefix = "") {
  return Object.keys({ ...before, ...after }).flatMap((key) => {
    if (!prefix && NESTED.includes(key)) return changedSettings(before[key], after[key], `${key}.`);
    return JSON.stringify(before[key]) === JSON.stringify(after[key]) ? [] : [prefix + key];
  });
}

/**
 * A copy of `view` that has these settings as `newer` does.
 * @param {View} view @param {Settings} newer @param {Iterable<string>} settings @returns {View}
 */
export function withSettings(view, newer, settings) {
  /** @type {View & Settings} */
  const merged = structuredClone(view);
  for (const setting of settings) {
    const [key, inner] = setting.split(".");
    if (inner) merged[key][inner] = newer[key][inner];
    else merged[key] = newer[key];
  }
  return merged;
}
