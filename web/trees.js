import { timestepPath } from "./gateways.js";
import { Tree } from "./tree.js";

const MOST_KEPT = 4;

/** @param {Dataset} dataset @param {number} timestep */
const keyOf = ({ id }, timestep) => `${id} ${timestep}`;

/** Fetches timesteps' trees, which never change, and keeps the last few. It raises "tree" when one has come. */
export class Trees extends EventTarget {
  #gateways;
  /** @type {Map<string, {coming: Promise<Tree>, tree?: Tree}>} */
  #kept = new Map();

  /** @param {import("./gateways.js").Gateways} gateways */
  constructor(gateways) {
    super();
    this.#gateways = gateways;
  }

  /**
   * Gives nothing while it is on its way. One that fails is asked for again the next time.
   * @param {Dataset} dataset @param {number} timestep
   * @param {boolean} isPassing A gesture may pass many timesteps, so then none is fetched.
   */
  get(dataset, timestep, isPassing) {
    if (!dataset.refined) return new Tree(dataset);
    return (isPassing ? this.#kept.get(keyOf(dataset, timestep)) : this.#entry(dataset, timestep))?.tree;
  }

  /** @param {Dataset} dataset @param {number} timestep */
  async load(dataset, timestep) {
    return dataset.refined ? this.#entry(dataset, timestep).coming : new Tree(dataset);
  }

  /** @param {Dataset} dataset @param {number} timestep */
  #entry(dataset, timestep) {
    const key = keyOf(dataset, timestep);
    const entry = this.#kept.get(key) ?? this.#fetch(key, dataset, timestep);
    this.#kept.delete(key);
    this.#kept.set(key, entry);
    if (this.#kept.size > MOST_KEPT) this.#kept.delete([...this.#kept.keys()][0]);
    return entry;
  }

  /** @param {string} key @param {Dataset} dataset @param {number} timestep */
  #fetch(key, dataset, timestep) {
    const path = `${timestepPath({ dataset: dataset.name, timestep })}/leaves?dataset_id=${dataset.id}`;
    /** @type {{coming: Promise<Tree>, tree?: Tree}} */
    const entry = { coming: this.#gateways.call(path).then(({ split }) => (entry.tree = new Tree(dataset, split))) };
    entry.coming.then(
      () => this.dispatchEvent(new Event("tree")),
      () => this.#kept.delete(key),
    );
    return entry;
  }
}
