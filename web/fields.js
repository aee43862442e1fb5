// Fields that are typed in. Each shows the view's value, unless the user is in the middle of changing it.

import { byId, input } from "./dom.js";
import { digitsFor, formatValue } from "./numbers.js";

/** @typedef {import("./model.js").Model} Model */

/**
 * Controls are also shown anew once an edit has been refused.
 * @param {Model} model @param {(view: View) => void} show
 */
export function onView(model, show) {
  const update = () => model.view && show(model.view);
  for (const type of ["change", "catalog", "problem"]) model.addEventListener(type, update);
  return update;
}

/** @param {Model} model @param {HTMLInputElement} slider @param {(view: View) => void} edit */
export function onSlide(model, slider, edit) {
  slider.oninput = () => model.change(edit, true);
  slider.onchange = () => model.change(edit);
}

/** @param {HTMLInputElement} field It is made wide enough. @param {string} text */
export function showInFull(field, text) {
  if (field.value !== text) field.value = text;
  field.style.setProperty("--letters", String(text.length));
}

/**
 * @param {Model} model @param {HTMLInputElement} field @param {(value: number) => void} take
 * @returns {(text: string) => void} Shows a value in it.
 */
function numberField(model, field, take) {
  let isEditing = false;
  field.oninput = () => (isEditing = true);
  field.onblur = () => (isEditing = false);
  field.onchange = () => {
    isEditing = false;
    if (field.validity.valid) take(field.valueAsNumber);
    else model.report(field.validationMessage.replace(/\.$/, ""));
  };
  return (text) => {
    if (isEditing) return;
    const isNew = field.value !== text;
    showInFull(field, text);
    if (isNew && field === document.activeElement) field.select();
  };
}

/** @param {Model} model */
export function addLimitField(model) {
  const take = (/** @type {number} */ seconds) => model.change((view) => (view.limit_ms = Math.round(1000 * seconds)));
  const show = numberField(model, input("limit"), take);
  const update = onView(model, (view) => show(String(view.limit_ms / 1000)));
  input("limit").addEventListener("blur", update);
}

/**
 * An end that lies past the other waits, and says so, while the user goes on to that other.
 * @param {Model} model @param {string} prefix Of the elements' ids.
 * @param {(view: View) => Scaling | undefined} styleOf
 * @param {(changes: (style: Scaling) => Partial<Scaling>) => Promise<unknown>} restyle
 */
export function addRangeFields(model, prefix, styleOf, restyle) {
  const [fields, note] = [["low", "high"].map((id) => input(prefix + id)), byId(`${prefix}range-note`)];
  /** @type {(number | undefined)[]} */
  let typed = [];
  let sending = 0;
  const shows = fields.map((field, end) =>
    numberField(model, field, (value) => {
      typed[end] = value;
      if (fields[0].valueAsNumber < fields[1].valueAsNumber) send();
      else setTimeout(sendUnlessTyping); // The focus has not arrived yet.
    }),
  );
  const update = onView(model, (view) => {
    const range = styleOf(view)?.range;
    if (!range) return;
    const texts = range.map((value) => formatValue(value, digitsFor(range[0], range[1])));
    fields.forEach((field, end) => {
      field.setAttribute("aria-invalid", String(end in typed));
      if (!(end in typed) && !sending) shows[end](texts[end]);
    });
    note.hidden = typed.length === 0;
    note.textContent = `Not applied yet: the picture has ${texts.join(" to ")}.`;
  });
  const send = async () => {
    const ends = typed;
    if (ends.length === 0) return update();
    typed = [];
    sending++;
    await restyle(({ range }) => ({ range: range.map((kept, end) => ends[end] ?? kept) }));
    sending--;
    update();
  };
  const sendUnlessTyping = () =>
    fields.some((field, end) => field === document.activeElement && !(end in typed)) ? update() : send();
  for (const field of fields) field.addEventListener("blur", () => setTimeout(sendUnlessTyping));
}
