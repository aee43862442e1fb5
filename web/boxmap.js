import { penOf } from "./dom.js";
import { clamp } from "./numbers.js";
import { addScaled } from "./space.js";

const HEIGHT = 360;

/** @param {string} colour As "#rrggbb". */
export function asPixel(colour) {
  const bytes = Uint8Array.from([1, 3, 5].map((at) => parseInt(colour.slice(at, at + 2), 16)).concat(255));
  return new Uint32Array(bytes.buffer)[0];
}

/** A small picture of the rectangles around boxes. An array takes tens of thousands several times faster than a canvas. */
export class BoxMap {
  #projection;
  #width;
  #pixels;

  /** @param {import("./space.js").Projection} projection @param {number} aspect The width over the height. */
  constructor(projection, aspect) {
    this.#projection = projection;
    this.#width = Math.ceil(HEIGHT * aspect);
    this.#pixels = new Uint32Array(this.#width * HEIGHT);
  }

  /**
   * Corners behind the camera are left out. A box that is smaller than a pixel still gets one.
   * @param {Box} box @param {number} colour From `asPixel`.
   */
  paint({ min, max }, colour) {
    const { camera, right, up, forward } = this.#projection;
    const [low, high] = [addScaled(min, -1, camera.position), addScaled(max, -1, camera.position)];
    let [left, top, end, bottom] = [Infinity, Infinity, -Infinity, -Infinity];
    for (let n = 0; n < 8; n++) {
      const [x, y, z] = [(n & 1 ? high : low)[0], (n & 2 ? high : low)[1], (n & 4 ? high : low)[2]];
      const depth = x * forward[0] + y * forward[1] + z * forward[2];
      if (depth <= 0) continue;
      const scale = HEIGHT / this.#projection.heightAt(depth);
      const column = this.#width / 2 + scale * (x * right[0] + y * right[1] + z * right[2]);
      const row = HEIGHT / 2 - scale * (x * up[0] + y * up[1] + z * up[2]);
      [left, end] = [Math.min(left, column), Math.max(end, column)];
      [top, bottom] = [Math.min(top, row), Math.max(bottom, row)];
    }
    const [from, to] = pixelsBetween(left, end, this.#width);
    const [first, last] = pixelsBetween(top, bottom, HEIGHT);
    for (let y = first; y < last && from < to; y++) this.#pixels.fill(colour, y * this.#width + from, y * this.#width + to);
  }

  get canvas() {
    const canvas = Object.assign(document.createElement("canvas"), { width: this.#width, height: HEIGHT });
    penOf(canvas).putImageData(new ImageData(new Uint8ClampedArray(this.#pixels.buffer), this.#width), 0, 0);
    return canvas;
  }
}

/** @param {number} from @param {number} to @param {number} side */
function pixelsBetween(from, to, side) {
  const first = Math.round(from);
  return [clamp(first, 0, side), clamp(Math.max(Math.round(to), first + 1), 0, side)];
}
