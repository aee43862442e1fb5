// Keeps what the user changed while a gateway was choosing the rest.

/** @typedef {Record<string, any>} Settings */

const NESTED = ["camera", "transfer"];

/**
 * The settings that differ, as "clip" or "camera.zoom".
 * @param {Settings} before @param {Settings} after @returns {string[]}
 */
function changedSettings(before, after, prefix = "") {
  return Object.keys({ ...before, ...after }).flatMap((key) => {
    if (!prefix && NESTED.includes(key)) return changedSettings(before[key], after[key], `${key}.`);
    return JSON.stringify(before[key]) === JSON.stringify(after[key]) ? [] : [prefix + key];
  });
}

/**
 * Makes an edit, and gives the settings that it has changed or set, even to what they were.
 * @param {View} view @param {(view: View) => void} edit @returns {string[]}
 */
export function settingsOfEdit(view, edit) {
  const before = structuredClone(view);
  /** @type {string[]} */
  const assigned = [];
  /** @param {any} settings @param {string} prefix @returns {any} */
  const watched = (settings, prefix) =>
    new Proxy(settings, {
      get: (_, key) =>
        !prefix && NESTED.includes(String(key)) ? watched(settings[key], `${String(key)}.`) : settings[key],
      set: (_, key, value) => assigned.push(prefix + String(key)) > 0 && Reflect.set(settings, key, value),
    });
  edit(watched(view, ""));
  return [...assigned, ...changedSettings(before, view)];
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
