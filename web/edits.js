// Keeps what the user has set apart from what a gateway has derived, so that only the latter is ever chosen anew.

/** @typedef {Record<string, any>} Settings */

const NESTED = ["camera", "transfer"];

/**
 * For a setting of the style, those that are derived anew when it changes, unless the user has set them.
 * @type {Record<string, string[]>}
 */
const DERIVED_FROM = {
  scale: ["range", "linear_width", "colormap", "curve", "unit_length"],
  range: [],
  unit_length: [],
  layers: ["curve", "unit_length"],
};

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
  const settings = [...assigned, ...changedSettings(before, view)];
  noteAsOwn(view, settings);
  return settings;
}

/** @param {View & Settings} view @param {string[]} settings */
function noteAsOwn(view, settings) {
  for (const [key, inner] of settings.map((setting) => setting.split("."))) {
    if (key === "timestep") delete view.own.moment;
    if (key === "transfer") view.own.style[inner] = structuredClone(/** @type {Settings} */ (view.transfer)[inner]);
  }
}

/** @param {Settings} settings @param {string[]} keys @returns {Settings} */
export const without = (settings, keys) =>
  Object.fromEntries(Object.entries(settings).filter(([key, value]) => !keys.includes(key) && value !== undefined));

/**
 * What to ask a gateway for, after the user has set the scale, the range, the unit length or the count of layers.
 * @param {View} view @param {Settings} changes Those that are undefined are left to the gateway again.
 * @returns {PartialView}
 */
export function restyled(view, changes) {
  const style = without({ ...view.own.style, ...changes }, []);
  const derived = Object.keys(changes).flatMap((key) => [key, ...DERIVED_FROM[key]]);
  const transfer = { ...without(view.transfer, derived), ...style };
  // A range that a log scale cannot show waits for another scale.
  if (transfer.scale === "log" && !changes.range && transfer.range?.[0] <= 0) {
    transfer.range = changes.scale ? undefined : view.transfer.range;
  }
  if ("layers" in changes && transfer.curve?.length === 0) delete transfer.curve;
  return { ...view, transfer, own: { ...view.own, style } };
}

/**
 * A copy of `view` that has these settings as `newer` does.
 * @param {View} view @param {Settings} newer @param {string[]} settings @returns {View}
 */
export function withSettings(view, newer, settings) {
  /** @type {View & Settings} */
  const merged = structuredClone(view);
  for (const setting of settings) {
    const [key, inner] = setting.split(".");
    if (inner) merged[key][inner] = newer[key][inner];
    else merged[key] = newer[key];
  }
  noteAsOwn(merged, settings);
  return merged;
}
