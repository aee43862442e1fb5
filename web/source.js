// What a result was worked out from. All that the page keeps is tied to its data by this.

/**
 * Equal only for the same voxels, with the same names, places and units. A dataset that was deleted and loaded again
 * has another id.
 * @param {number} timestep @param {(Dataset | undefined)[]} datasets Undefined for one that has gone.
 */
export function sourceOf(timestep, ...datasets) {
  const facts = datasets.map(
    (each) => each && [each.id, each.name, each.field, each.units, each.origin, each.spacing, each.length_units],
  );
  return JSON.stringify([timestep, facts]);
}
