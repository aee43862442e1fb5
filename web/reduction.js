// Has the holders reduce what is on show, or an expression, and makes sure that the result belongs to the view.

import { input } from "./dom.js";
import { Refusal } from "./gateways.js";
import { sourceOf } from "./source.js";
import { withThisAs } from "./wording.js";

const LONGEST_MS = 24 * 3600 * 1000;

/** It takes the place of the dataset on show, which the word "this" also stands for. */
export const expression = () => input("expression").value.trim().replace(/^this$/, "");

/** @param {View} view A slice ignores the clip box. */
export const boxOf = (view) => (view.slice ? undefined : view.clip);

/** @param {View} view @param {Dataset[]} datasets */
export const selectionOf = (view, datasets) => ({
  dataset: withThisAs(expression(), view.dataset, datasets) || view.dataset,
  input_ids: { [view.dataset]: view.dataset_id },
  timestep: view.timestep,
  box: boxOf(view),
});

/** Of a product. It has none unless each factor has. */
export const unitOf = (/** @type {(string | undefined)[]} */ ...factors) =>
  factors.every(Boolean) ? factors.join(" × ") : "";

/**
 * Gives the result among an answer's lines, with the `parts` of its picture.
 * @param {Response} answer @param {(done: number) => void} onProgress
 */
async function resultOf(answer, onProgress) {
  const parts = [];
  const reader = /** @type {ReadableStream} */ (answer.body).pipeThrough(new TextDecoderStream()).getReader();
  for (let text = ""; ;) {
    const { value, done } = await reader.read();
    if (done) throw new Error("the gateway's answer broke off");
    const lines = (text + value).split("\n");
    text = lines.pop() ?? "";
    for (const line of lines.map((each) => JSON.parse(each))) {
      if (line.status === "ok") return { ...line, parts };
      if (line.status === "refused") throw new Refusal(line.http_status, line);
      if (line.status === "part") parts.push(line);
      else onProgress(line.done);
    }
  }
}

/**
 * The work behind one result on the page. It is dropped as soon as the user asks for other data, or a dataset that it
 * has read is deleted or changed. Nothing that it was waiting for comes after that.
 */
export class Reduction {
  #model;
  #gateways;
  #askedOf;
  #onOutdated;
  #work = new AbortController();
  #asked = "";
  /**
   * The datasets that it has read, by name.
   * @type {Record<string, string>}
   */
  #inputIds = {};
  #source = "";

  /**
   * @param {import("./model.js").Model} model @param {import("./gateways.js").Gateways} gateways
   * @param {(view: View, dataset: Dataset) => object} askedOf All that the result takes from the view and the panel.
   * @param {(hasDataChanged: boolean) => void} onOutdated Takes it off the page. With false, the view has changed.
   */
  constructor(model, gateways, askedOf, onOutdated) {
    this.#model = model;
    this.#gateways = gateways;
    this.#askedOf = askedOf;
    this.#onOutdated = onOutdated;
    for (const type of ["change", "catalog"]) model.addEventListener(type, () => this.#check());
    input("expression").addEventListener("input", () => this.#check());
  }

  /** Drops the last result, and starts on one for the present view. Gives the signal that this one has been dropped. */
  begin() {
    this.drop();
    this.#work = new AbortController();
    const { view } = this.#model;
    if (view) this.#noteInputs({ [view.dataset]: view.dataset_id });
    return this.#work.signal;
  }

  drop() {
    this.#work.abort();
    this.#asked = this.#askedNow;
    this.#noteInputs({});
  }

  /**
   * Every call since `begin` reads the very same datasets. The view's timestep and box mean the same to all of them, or
   * else the gateway refuses.
   * @param {object} request What to add to the view's part. @param {(done: number) => void} onProgress
   */
  async ask(request, onProgress) {
    const cancel = this.#work.signal;
    onProgress(0);
    const result = await this.#gateways.call("/v1/reductions", {
      body: { ...JSON.parse(this.#asked), ...request, input_ids: this.#inputIds, progress: true },
      read: (answer) => resultOf(answer, (done) => cancel.aborted || onProgress(done)),
      patienceMs: LONGEST_MS,
      cancel,
    });
    const isListed = () => Object.values(result.input_ids).every((id) => this.#listed(id));
    if (!isListed()) await this.#model.loadCatalog(); // An expression may read a dataset that is newer than the list.
    if (cancel.aborted) throw cancel.reason;
    if (!isListed()) throw new Error("a dataset that it read has been deleted");
    this.#noteInputs({ ...this.#inputIds, ...result.input_ids });
    return result;
  }

  /** @param {string} wanted An id. */
  #listed(wanted) {
    return this.#model.datasets.find(({ id }) => id === wanted);
  }

  /** @param {Record<string, string>} ids */
  #noteInputs(ids) {
    this.#inputIds = ids;
    this.#source = this.#sourceNow;
  }

  get #askedNow() {
    const { view, dataset } = this.#model;
    return view && dataset ? JSON.stringify(this.#askedOf(view, dataset)) : "";
  }

  get #sourceNow() {
    const inputs = Object.values(this.#inputIds).map((id) => this.#listed(id));
    return sourceOf(this.#model.view?.timestep ?? 0, ...inputs);
  }

  #check() {
    const isOfView = this.#asked === this.#askedNow;
    if (isOfView && this.#source === this.#sourceNow) return;
    this.drop();
    this.#onOutdated(isOfView || !this.#model.dataset);
  }
}
