const MOST_STEPS = 200;

/** @typedef {{from: View, to: View, action: number}} Step */

/** The steps that Undo and Redo go through. All edits that come of one action of the user's are one step. */
export class History {
  /** @type {Step[]} */
  #done = [];
  /** @type {Step[]} */
  #undone = [];

  get canUndo() {
    return this.#done.length > 0;
  }

  get canRedo() {
    return this.#undone.length > 0;
  }

  /** @param {View} from @param {View} to @param {number} action */
  note(from, to, action) {
    if (looksSame(from, to)) return;
    this.#undone = [];
    const first = (this.#done.at(-1)?.action === action && this.#done.pop()?.from) || from;
    if (!looksSame(first, to)) this.#done.push({ from: first, to, action });
    if (this.#done.length > MOST_STEPS) this.#done.shift();
  }

  /** @param {View} now Gives the view to show instead, if there is one. */
  undo(now) {
    return takeBack(this.#done, this.#undone, now);
  }

  /** @param {View} now */
  redo(now) {
    return takeBack(this.#undone, this.#done, now);
  }
}

/** @param {Step[]} steps @param {Step[]} opposites @param {View} now @returns {View | undefined} */
function takeBack(steps, opposites, now) {
  const step = steps.pop();
  if (!step) return undefined;
  const { from, to } = step;
  // Play goes through the timesteps without making steps, and is not wound back by the undoing of something else.
  const keepsTime = from.dataset_id === now.dataset_id && from.timestep === to.timestep;
  const view = keepsTime ? { ...from, timestep: now.timestep, own: { ...from.own, moment: now.own.moment } } : from;
  opposites.push({ from: now, to: view, action: NaN });
  return view;
}

/** @param {View} one @param {View} other */
const looksSame = (one, other) => isEqual({ ...one, own: undefined }, { ...other, own: undefined });

/**
 * Whatever the order of their keys.
 * @param {any} one @param {any} other @returns {boolean}
 */
function isEqual(one, other) {
  if (!(one instanceof Object && other instanceof Object)) return one === other;
  return Object.keys({ ...one, ...other }).every((key) => isEqual(one[key], other[key]));
}
