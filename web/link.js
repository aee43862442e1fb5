// The view lives in the URL's fragment, as a request in shorthand. The token never does.

const KEYS = /** @type {const} */ (["timestep", "limit_ms", "camera", "transfer", "clip", "background"]);

/** @param {View} view */
export function linkTo(view) {
  const parts = new URLSearchParams({ dataset: view.dataset });
  for (const key of KEYS) if (view[key] !== undefined) parts.set(key, JSON.stringify(view[key]));
  return `${location.origin}/#${parts}`;
}

/**
 * What the page's URL asks for. The gateway checks it. Throws if it was damaged on its way.
 * @returns {{dataset: string} | undefined}
 */
export function linkedRequest() {
  const parts = new URLSearchParams(location.hash.slice(1));
  const dataset = parts.get("dataset");
  if (!dataset) return undefined;
  const given = KEYS.filter((key) => parts.has(key)).map((key) => [key, JSON.parse(parts.get(key) ?? "")]);
  return { dataset, ...Object.fromEntries(given) };
}
