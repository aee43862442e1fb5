// Takes the colours and opacities of a preset that ParaView has exported. The gateway reads the file.

import { button, input } from "./dom.js";
import { Refusal } from "./gateways.js";

/** @param {import("./model.js").Model} model @param {import("./gateways.js").Gateways} gateways */
export function offerPresets(model, gateways) {
  /** @param {File} body @param {string} name */
  async function apply(body, name) {
    try {
      const style = await gateways.call(`/v1/presets?name=${encodeURIComponent(name)}`, { body });
      model.change(({ transfer }) => Object.assign(transfer, style));
    } catch (error) {
      if (!(error instanceof Refusal && error.reason === "which_preset")) return model.report(error);
      const chosen = prompt(`Please ${error.message}`);
      if (chosen) await apply(body, chosen);
    }
  }
  const picker = input("preset-file");
  button("preset").onclick = () => picker.click();
  picker.onchange = async () => {
    if (picker.files?.length) await apply(picker.files[0], "");
    picker.value = "";
  };
}
