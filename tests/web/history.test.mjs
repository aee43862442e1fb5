import assert from "node:assert/strict";
import test from "node:test";

import { History } from "../../web/history.js";

const FIRST = { dataset_id: "a", timestep: 0, limit_ms: 1, own: {} };

/** Edits are [action, changes]. Gives the history and the last view. */
function after(...edits) {
  const history = new History();
  let view = FIRST;
  for (const [action, changes] of edits) history.note(view, (view = { ...view, ...changes }), action);
  return [history, view];
}

test("an action is one step, and Redo retraces Undo", () => {
  let [history, view] = after([1, { limit_ms: 2 }], [1, { limit_ms: 3 }], [2, { limit_ms: 4 }]);
  const limits = ["undo", "undo", "redo", "redo"].map((way) => (view = history[way](view)).limit_ms);
  assert.deepEqual(limits, [3, 1, 3, 4]);
  assert.equal(history.redo(view), undefined);
});

test("a drag that ends where it began is no step", () => {
  const [history] = after([1, { limit_ms: 2 }], [1, { limit_ms: 1, clip: undefined, own: { slice: {} } }]);
  assert.equal(history.canUndo, false);
});

test("only a real change ends what can be redone", () => {
  const [history, last] = after([1, { limit_ms: 2 }]);
  const view = history.undo(last);
  history.note(view, structuredClone(view), 2);
  assert.equal(history.canRedo, true);
  history.note(view, { ...view, limit_ms: 5 }, 2);
  assert.equal(history.canRedo, false);
});

test("the timestep goes back only with a step that changed it, or the dataset", () => {
  for (const [changes, timestep] of [
    [{ limit_ms: 2 }, 7],
    [{ timestep: 3 }, 0],
    [{ dataset_id: "b" }, 0],
  ]) {
    const [history, view] = after([1, changes]);
    assert.equal(history.undo({ ...view, timestep: 7 }).timestep, timestep);
  }
});

test("the newest 200 steps are kept", () => {
  let [history, view] = after(...Array.from({ length: 300 }, (_, n) => [n, { limit_ms: n + 2 }]));
  while (history.canUndo) view = history.undo(view);
  assert.equal(view.limit_ms, 101);
});
