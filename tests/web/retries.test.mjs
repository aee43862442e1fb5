import assert from "node:assert/strict";
import test from "node:test";

import { Retries } from "../../web/retries.js";

/** The seconds at which it asks again, with a look each second that `seenAt` gives the state and the count down of. */
function triesIn(seconds, seenAt) {
  const retries = new Retries();
  return Array.from({ length: seconds }, (_, n) => n).filter((n) => retries.isDue(...seenAt(n), 1000 * n));
}

test("a refusal is tried again, ever more seldom, and once a minute in the end", () => {
  assert.deepEqual(
    triesIn(230, () => ["refused", 0]),
    [3, 10, 23, 48, 97, 158, 219],
  );
});

test("a degraded picture waits for the holders, and goes on trying once they are back", () => {
  assert.deepEqual(
    triesIn(115, (n) => ["degraded", n < 100 ? 3 : 0]),
    [100, 104, 111],
  );
});

test("a return while the frame was being drawn is not missed", () => {
  assert.deepEqual(
    triesIn(50, (n) => [n < 5 ? "waiting" : "degraded", n < 2 ? 3 : 1]),
    [5],
  );
});

test("a sound picture is left alone, and the next trouble starts afresh", () => {
  const seenAt = (n) => (n >= 30 && n < 60 ? ["final", n < 40 ? 2 : 0] : ["refused", 0]);
  assert.deepEqual(triesIn(65, seenAt), [3, 10, 23, 63]);
});
