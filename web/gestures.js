import { clamp, rounded } from "./numbers.js";
import { ZOOM, axesAcross, heightOf } from "./plane.js";
import { Projection, addScaled } from "./space.js";

const DEGREES_PER_HEIGHT = 200;
const KEY_STEP = 0.025;
/** @type {Record<string, number[] | undefined>} */
const ARROWS = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] };

/**
 * Lets the mouse, fingers and keys orbit, zoom and pan. A slice pans where the volume would orbit.
 * @param {HTMLElement} stage
 * @param {import("./model.js").Model} model
 * @param {() => Manifest | undefined} shown The manifest of the frame on show.
 */
export function addGestures(stage, model, shown) {
  /**
   * Moves are in the stage's heights.
   * @type {(dx: number, dy: number) => void}
   */
  const orbit = (dx, dy) => {
    if (model.view?.slice) return pan(dx, dy);
    model.change(({ camera }) => {
      const upright = Math.abs(camera.elevation_deg) <= 90 ? 1 : -1;
      camera.azimuth_deg = wrap(camera.azimuth_deg - upright * dx * DEGREES_PER_HEIGHT);
      camera.elevation_deg = wrap(camera.elevation_deg + dy * DEGREES_PER_HEIGHT);
    }, true);
  };

  /** @type {(dx: number, dy: number) => void} */
  const panSlice = (dx, dy) =>
    model.change(({ slice }) => {
      if (!slice || !model.dataset) return;
      const [[right, up], height] = [axesAcross(slice.axis), heightOf(model.dataset, slice, stage)];
      slice.at[right] -= dx * height;
      slice.at[up] += dy * height;
    }, true);

  /** @type {(dx: number, dy: number) => void} */
  const pan = (dx, dy) => {
    if (model.view?.slice) return panSlice(dx, dy);
    const manifest = shown();
    if (!manifest) return;
    const projection = new Projection(manifest.request.camera);
    const height = projection.heightAt(projection.targetDepth);
    model.change(({ camera }) => {
      camera.focus = addScaled(addScaled(camera.focus, -dx * height, projection.right), dy * height, projection.up);
    }, true);
  };

  const zoom = (/** @type {number} */ factor) =>
    model.change(({ camera, slice }) => {
      const zoomed = slice ?? camera;
      // A zoom that suited another timestep's tree does not jump.
      const most = clamp(ZOOM.mostOnATier * 2 ** (model.tree?.finestTier ?? 0), zoomed.zoom, ZOOM.most);
      zoomed.zoom = rounded(clamp(zoomed.zoom * factor, ZOOM.least, most), 5);
    }, true);

  /**
   * The latest event of each pointer that is down.
   * @type {Map<number, PointerEvent>}
   */
  const pointers = new Map();
  stage.onpointerdown = (event) => {
    if (!(event.target instanceof HTMLCanvasElement)) return;
    stage.setPointerCapture(event.pointerId);
    pointers.set(event.pointerId, event);
  };
  stage.onpointermove = (event) => {
    const before = pointers.get(event.pointerId);
    if (!before) return;
    pointers.set(event.pointerId, event);
    const [dx, dy] = [event.x - before.x, event.y - before.y].map((pixels) => pixels / stage.clientHeight);
    const other = [...pointers.values()].find((pointer) => pointer !== event);
    if (other) {
      zoom(
        Math.hypot(event.x - other.x, event.y - other.y) / (Math.hypot(before.x - other.x, before.y - other.y) || 1),
      );
      pan(dx / 2, dy / 2);
    } else if (dx || dy) {
      (event.shiftKey || event.buttons > 1 ? pan : orbit)(dx, dy);
    }
  };
  stage.onpointerup = stage.onpointercancel = (event) => {
    if (pointers.delete(event.pointerId) && model.passing) model.change(() => {});
  };
  stage.oncontextmenu = (event) => event.preventDefault();
  stage.onwheel = (event) => {
    event.preventDefault();
    zoom(Math.exp(-event.deltaY * (event.deltaMode === WheelEvent.DOM_DELTA_PIXEL ? 0.0015 : 0.04)));
  };
  stage.onkeydown = (event) => {
    const arrow = ARROWS[event.key];
    if (event.ctrlKey || event.metaKey || event.altKey) return;
    if (arrow) (event.shiftKey ? pan : orbit)(KEY_STEP * arrow[0], KEY_STEP * arrow[1]);
    if (["+", "=", "-"].includes(event.key)) zoom(event.key === "-" ? 1 / 1.1 : 1.1);
  };
}

/**
 * To within 180 degrees of 0.
 * @param {number} degrees
 */
function wrap(degrees) {
  return Math.round(100 * (degrees - 360 * Math.round(degrees / 360))) / 100;
}
