import assert from "node:assert/strict";
import test from "node:test";

import { withThisAs } from "../../web/wording.js";

test("this is the dataset on show, except within another's name", () => {
  const datasets = ["run", "this-run", "this"].map((name) => ({ name }));
  for (const [typed, sent] of Object.entries({
    "-this": "-`run`",
    "this-1": "`run`-1",
    "1e-3-this": "1e-3-`run`",
    "this-this*sqrt(this)": "`run`-`run`*sqrt(`run`)",
    "this-run": "this-run",
    "`this` + this_one + this.2": "`this` + this_one + this.2",
  })) {
    assert.equal(withThisAs(typed, "run", datasets), sent);
  }
});
