import assert from "node:assert/strict";
import test from "node:test";
import { setTimeout as pause } from "node:timers/promises";
import { deflateSync } from "node:zlib";

globalThis.location = { href: "http://first/" };
globalThis.createImageBitmap = async () => ({ close() {} });
const { Feed } = await import("../../web/feed.js");

const REFUSAL = JSON.stringify({ seq: 1, status: "refused", reason: "no_time", message: "" });

function finalFrame() {
  const manifest = deflateSync(JSON.stringify({ seq: 1, final: true }));
  const head = Buffer.alloc(16);
  head.writeUInt32BE(manifest.length, 8);
  head.write("maNF", 12);
  return new Uint8Array(Buffer.concat([head, manifest, Buffer.alloc(4)])).buffer;
}

async function until(isTrue) {
  while (!isTrue()) await pause(5);
}

/** The first gateway seems stalled, so both have been asked. Gives their sockets, and how the request has ended. */
async function race(context) {
  const [sockets, endings, closing] = [[], [], new AbortController()];
  globalThis.WebSocket = class {
    static OPEN = 1;
    readyState = 1;
    isAsked = false;
    constructor() {
      sockets.push(this);
      setTimeout(() => this.onopen?.());
    }
    send() {
      this.isAsked = true;
    }
    close() {
      this.readyState = 3;
    }
    say(data) {
      this.onmessage?.({ data });
    }
  };
  const gateways = {
    urls: ["http://first", "http://second"],
    url: "http://first",
    closed: closing.signal,
    leave: () => (gateways.url = "http://second"),
    isStalled: async (url) => url === "http://first",
  };
  const listener = { frame: () => endings.push("frame"), problem: ({ status }) => endings.push(status), connected() {} };
  context.after(() => closing.abort());
  new Feed(gateways, listener).ask({ limit_ms: 5000 });
  await until(() => sockets[1]?.isAsked);
  return { first: sockets[0], second: sockets[1], endings };
}

const CASES = {
  "the first gateway's frame wins over the second's refusal": [["second", REFUSAL], ["first", finalFrame()], "frame"],
  "the second gateway's frame wins over the first's refusal": [["first", REFUSAL], ["second", finalFrame()], "frame"],
  "only one of two frames is shown": [["first", finalFrame()], ["second", finalFrame()], "frame"],
  "two refusals end it": [["second", REFUSAL], ["first", REFUSAL], "refused"],
  "a refusal does not wait for ever for a silent gateway": [["second", REFUSAL], "refused"],
};

for (const [name, steps] of Object.entries(CASES)) {
  test(name, { timeout: 60000 }, async (context) => {
    const sides = await race(context);
    for (const [side, message] of steps.slice(0, -1)) sides[side].say(message);
    await until(() => sides.endings.length > 0);
    await pause(50);
    assert.deepEqual(sides.endings, steps.slice(-1));
    assert.equal(sides.first.readyState, 3);
  });
}
