// Has the holders reduce what is on show, or an expression, and makes sure that the result belongs to the view.

import { input } from "./dom.js";
import { Refusal } from "./gateways.js";

const LONGEST_MS = 24 * 3600 * 1000;

/** It takes the place of the dataset on show, which the word "this" also stands for. */
export const expression = () => input("expression").value.trim().replace(/^this$/, "");

/** Text that is all one name stays as it is, and so does a name in backticks. */
const expressionOf = (/** @type {string} */ dataset) =>
  expression().replace(/^[\w.-]+$|`[^`]*`|[\w.]+/g, (word) => (word === "this" ? `\`${dataset}\`` : word));

/** @param {View} view A slice ignores the clip box. */
export const selectionOf = (view) => ({
  dataset: expressionOf(view.dataset) || view.dataset,
  input_ids: { [view.dataset]: view.dataset_id },
  timestep: view.timestep,
  box: view.slice ? undefined : view.clip,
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
 * The view's timestep and box mean the same to every dataset that is read, or else the gateway refuses.
 * @param {import("./gateways.js").Gateways} gateways @param {object} request With a `selectionOf`.
 * @param {AbortSignal} cancel @param {(done: number) => void} onProgress
 */
export async function reduce(gateways, request, cancel, onProgress) {
  onProgress(0);
  const result = await gateways.call("/v1/reductions", {
    body: { ...request, progress: true },
    read: (answer) => resultOf(answer, (done) => cancel.aborted || onProgress(done)),
    patienceMs: LONGEST_MS,
    cancel,
  });
  if (cancel.aborted) throw cancel.reason;
  return result;
}
