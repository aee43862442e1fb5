import { byId, canvas, freshPen } from "./dom.js";
import { MOST_LAYERS } from "./layers.js";
import { LAYER_SIGMAS } from "./model.js";
import { clamp, rounded } from "./numbers.js";

const MARGIN = 7;
const REACH = 9;
const LEAST_GAP = 0.002;
const MOST_POINTS = 128;

/** @typedef {{kind: "curve" | "layers", index: number, x: number, y: number}} Handle */

/** @param {number} sigmas A layer's shape, as gateways have it: a Gaussian that is lowered to end at zero. */
function bell(sigmas) {
  const [height, rim] = [sigmas, LAYER_SIGMAS].map((s) => Math.exp((-s * s) / 2));
  return (height - rim) / (1 - rim);
}

/** The opacity curve and the layers, over the histogram. Heights are square roots, because faint opacities matter most. */
export class Editor {
  #surface = canvas("editor");
  #model;
  /** @type {Handle | undefined} */
  #held;

  /** @param {import("./model.js").Model} model */
  constructor(model) {
    this.#model = model;
    for (const type of ["change", "axis", "catalog"]) model.addEventListener(type, () => this.#draw());
    this.#surface.onpointerdown = (event) => {
      this.#surface.setPointerCapture(event.pointerId);
      this.#held = this.#handleNear(event) ?? this.#addPoint(event);
    };
    this.#surface.onpointermove = (event) => {
      if (this.#held) this.#move(this.#held, event);
      this.#surface.style.cursor = this.#handleNear(event) ? "move" : "";
    };
    this.#surface.onpointerup = this.#surface.onpointercancel = () => {
      this.#held = undefined;
      if (model.passing) model.change(() => {});
    };
    this.#surface.ondblclick = (event) => {
      const handle = this.#handleNear(event);
      if (handle) model.change(({ transfer }) => transfer[handle.kind].splice(handle.index, 1));
    };
  }

  /** @param {number} position @param {number} opacity */
  #place(position, opacity) {
    const { clientWidth, clientHeight } = this.#surface;
    const height = Math.sqrt(Math.min(opacity, 1));
    return {
      x: MARGIN + position * (clientWidth - 2 * MARGIN),
      y: MARGIN + (1 - height) * (clientHeight - 2 * MARGIN),
    };
  }

  /**
   * The inverse of #place.
   * @param {MouseEvent} event
   */
  #read({ offsetX, offsetY }) {
    const [low, high] = [this.#place(0, 0), this.#place(1, 1)];
    const height = clamp((offsetY - low.y) / (high.y - low.y), 0, 1);
    return {
      position: rounded(clamp((offsetX - low.x) / (high.x - low.x), 0, 1), 4),
      opacity: rounded(height ** 2, 3),
    };
  }

  /** @returns {Handle[]} */
  #handles() {
    const { view, axis } = this.#model;
    if (!view || !axis) return [];
    /** @type {(kind: Handle["kind"], index: number, position: number, opacity: number) => Handle} */
    const handle = (kind, index, position, opacity) => ({ kind, index, ...this.#place(position, opacity) });
    return [
      ...view.transfer.curve.map(([position, opacity], n) => handle("curve", n, position, opacity)),
      ...view.transfer.layers.map(({ value, opacity }, n) => handle("layers", n, axis.positionOf(value), opacity)),
    ];
  }

  /** @param {MouseEvent} event */
  #handleNear(event) {
    return this.#handles().find(({ x, y }) => Math.hypot(x - event.offsetX, y - event.offsetY) <= REACH);
  }

  /**
   * Among layers it adds a layer, and otherwise a point of the curve.
   * @param {MouseEvent} event
   */
  #addPoint(event) {
    const { position, opacity } = this.#read(event);
    this.#model.change(({ transfer: { curve, layers } }) => {
      if (curve.length === 0 && layers.length > 0 && this.#model.axis) {
        const layer = { value: this.#model.axis.valueAt(position), width: layers[0].width, opacity };
        if (layers.length < MOST_LAYERS) layers.unshift(layer);
      } else if (curve.length < MOST_POINTS && curve.every(([other]) => Math.abs(other - position) > LEAST_GAP)) {
        curve.splice(curve.filter(([other]) => other < position).length, 0, [position, opacity]);
      }
    }, true);
    return this.#handleNear(event);
  }

  /** @param {Handle} handle @param {MouseEvent} event */
  #move(handle, event) {
    const { kind, index } = handle;
    if (!this.#model.view?.transfer[kind][index]) return; // It was undone in the middle of the drag.
    const { position, opacity } = this.#read(event);
    this.#model.change(({ transfer: { curve, layers } }) => {
      if (kind === "layers") {
        const [layer] = layers.splice(index, 1);
        handle.index = 0;
        return layers.unshift({ ...layer, value: this.#model.axis?.valueAt(position) ?? layer.value, opacity });
      }
      const fits = position > (curve[index - 1]?.[0] ?? -1) && position < (curve[index + 1]?.[0] ?? 2);
      curve[index] = [fits ? position : curve[index][0], opacity];
    }, true);
  }

  #draw() {
    const { view, axis } = this.#model;
    if (!view || !axis) return;
    const { curve, layers } = view.transfer;
    byId("editor-colours").style.background = this.#model.gradient(view, axis);
    axis.showTicks(byId("editor-ticks"));

    const pen = freshPen(this.#surface);
    const counts = this.#model.histogram?.counts ?? [0];
    const tallest = Math.log1p(Math.max(...counts)) || 1;
    const bars = counts.map((count) => (Math.log1p(count) / tallest) ** 2);
    this.#fill(
      pen,
      bars.flatMap((bar, n) => [n, n + 1].map((edge) => [edge / axis.bins, bar])),
      "#2b303b",
      "#454c5c",
    );
    if (curve.length > 0) this.#fill(pen, [[0, curve[0][1]], ...curve, [1, curve[curve.length - 1][1]]]);
    for (const { value, width, opacity } of layers) {
      const sigmas = Array.from({ length: 4 * LAYER_SIGMAS + 1 }, (_, n) => n / 2 - LAYER_SIGMAS);
      this.#fill(
        pen,
        sigmas.map((s) => [axis.positionOf(value) + s * width, opacity * bell(s)]),
      );
    }
    pen.fillStyle = "#fff";
    for (const { x, y } of this.#handles()) {
      pen.beginPath();
      pen.arc(x, y, 3.5, 0, 2 * Math.PI);
      pen.fill();
    }
  }

  /**
   * Draws the area under [position, opacity] points.
   * @param {CanvasRenderingContext2D} pen
   * @param {number[][]} points
   */
  #fill(pen, points, fillStyle = "#f5b45433", strokeStyle = "#f5b454") {
    Object.assign(pen, { fillStyle, strokeStyle, lineWidth: 1.25 });
    const lineTo = (/** @type {number} */ position, /** @type {number} */ opacity) => {
      const { x, y } = this.#place(position, opacity);
      pen.lineTo(x, y);
    };
    pen.beginPath();
    // Straight in opacity is curved in height.
    points.slice(1).forEach(([position, opacity], n) => {
      const [startPosition, startOpacity] = points[n];
      const steps = Math.ceil(100 * (position - startPosition)) || 1;
      for (let step = 0; step <= steps; step++) {
        const share = step / steps;
        lineTo(startPosition + share * (position - startPosition), (1 - share) * startOpacity + share * opacity);
      }
    });
    pen.stroke();
    lineTo(points[points.length - 1][0], 0);
    lineTo(points[0][0], 0);
    pen.fill();
  }
}
