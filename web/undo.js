// The buttons and keys of Undo and Redo, and where one action of the user's ends and the next begins.

import { button, byId, input } from "./dom.js";

const WHEEL_REST_MS = 1000;

/** @typedef {import("./model.js").Model} Model */

/** @param {Model} model */
export function offerUndo(model) {
  countActions(model);
  const [undo, redo] = ["undo", "redo"].map(button);
  undo.onclick = () => model.undo();
  redo.onclick = () => model.redo();
  for (const type of ["change", "choices"])
    model.addEventListener(type, () => ([undo.disabled, redo.disabled] = [!model.canUndo, !model.canRedo]));

  /**
   * A field with text that has not been applied yet. The keys are then the browser's, as always in the expression.
   * @type {EventTarget | null}
   */
  let typedIn = null;
  const isField = (/** @type {EventTarget | null} */ target) =>
    target instanceof HTMLInputElement && ["text", "number"].includes(target.type);
  addEventListener("input", ({ target }) => (typedIn = isField(target) ? target : null));
  for (const type of ["change", "focusout"]) addEventListener(type, () => (typedIn = null));
  addEventListener("keydown", (event) => {
    const isElsewhere = byId("app").hidden || byId("picture-page").hidden || document.querySelector("dialog[open]");
    const isTyping = event.target === typedIn || event.target === input("expression");
    if (!(event.ctrlKey || event.metaKey) || event.altKey || isElsewhere || isTyping) return;
    // A layout without Latin letters has them at their usual places.
    const letter = (/^[ -~]/.test(event.key) ? event.key : event.code.replace("Key", "")).toLowerCase();
    if (letter !== "z" && !(letter === "y" && event.ctrlKey)) return;
    event.preventDefault();
    (letter === "y" || event.shiftKey ? redo : undo).click();
  });
}

/**
 * A drag is one action, however long it rests. So are a key that is held down and a run of the wheel.
 * @param {Model} model
 */
function countActions(model) {
  let [isKeyHeld, wheeledAt] = [false, -Infinity];
  const begin = () => isKeyHeld || model.beginAction();
  const first = { capture: true, passive: true };
  for (const type of /** @type {const} */ (["keydown", "keyup", "pointerdown"])) {
    /** @param {Event} event */
    const press = (event) => {
      isKeyHeld = event instanceof KeyboardEvent && event.repeat;
      // Shift or Ctrl may be pressed or let go in the middle of a drag.
      const isModifier = event instanceof KeyboardEvent && ["Shift", "Control"].includes(event.key);
      if (type !== "keyup" && !isModifier) begin();
    };
    addEventListener(type, press, first);
  }
  for (const type of ["click", "change", "hashchange"]) addEventListener(type, begin, first);
  // A press elsewhere may be what commits a field. The drag that follows is no part of that edit.
  addEventListener("change", begin);
  const turn = (/** @type {WheelEvent} */ { timeStamp }) => {
    if (timeStamp - wheeledAt > WHEEL_REST_MS) begin();
    wheeledAt = timeStamp;
  };
  byId("stage").addEventListener("wheel", turn, first);
}
