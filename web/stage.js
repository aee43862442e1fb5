import { button, byId, canvas, freshPen, input, make, penOf } from "./dom.js";
import { LEVELS, MISSING, countAt, harmedByFailures, whyCoarse } from "./levels.js";
import { formatAmong, formatCount, formatSeconds, formatShare, withUnit } from "./numbers.js";
import { drawOverlay } from "./overlay.js";

const STATES = {
  idle: "Nothing to show",
  waiting: "Drawing…",
  preview: "Refining…",
  final: "Current",
  degraded: "Current, but degraded",
  refused: "Refused",
  late: "Late",
  unconnected: "Not connected",
  deleted: "Deleted",
};

/** Shows a frame, and says truly how it stands to what the user asked for. All its labels describe that frame. */
export class Stage {
  element = byId("stage");
  /** @type {Frame | undefined} */
  frame;
  /** @type {keyof typeof STATES} */
  state = "idle";
  /**
   * Of the frame or slice on show.
   * @type {View | undefined}
   */
  view;
  #model;
  /**
   * The very dataset that it was drawn from, once that is known.
   * @type {Dataset | undefined}
   */
  #dataset;
  /**
   * Is shown in place of `state` while a gateway completes an edit.
   * @type {"waiting" | "late" | undefined}
   */
  #choosing;

  /** @param {import("./model.js").Model} model */
  constructor(model) {
    this.#model = model;
    input("show-box").onchange = input("show-levels").onchange = () => this.#drawOverlay();
    model.addEventListener("axis", () => this.#showColourBar());
    model.addEventListener("catalog", () => this.#followCatalog());
    button("save").onclick = () => this.#save();
    setInterval(() => this.#showAge(), 1000);
    this.setState("idle");
  }

  /** @param {keyof typeof STATES} state */
  setState(state) {
    this.state = state;
    byId("state").dataset.state = this.#choosing ?? state;
    byId("state").textContent = STATES[this.#choosing ?? state];
  }

  /** @param {"waiting" | "late" | undefined} choosing */
  setChoosing(choosing) {
    this.#choosing = choosing;
    this.setState(this.state);
  }

  get isDescribed() {
    return Boolean(this.#dataset);
  }

  /** @param {Frame} frame @param {boolean} current */
  show(frame, current) {
    const picture = canvas("picture");
    [picture.width, picture.height] = [frame.image.width, frame.image.height];
    penOf(picture).drawImage(frame.image, 0, 0);
    frame.image.close();
    picture.dataset.seq = String(frame.manifest.seq);
    const id = frame.manifest.dataset_id;
    this.frame = frame;
    this.#dataset = [this.#dataset, ...this.#model.datasets].reverse().find((dataset) => dataset?.id === id);
    const isDegraded = this.#showLosses(frame.manifest);
    if (current) this.setState(!frame.manifest.final ? "preview" : isDegraded ? "degraded" : "final");
    else if (this.state === "late" && this.#model.passing) this.setState("waiting");
    if (current || this.state === "waiting") this.clearProblem();
    this.#label(frame.asked);
    this.#showLevels(frame.manifest);
    this.#showWhyCoarse(current ? frame.manifest : undefined);
    this.#showAge();
    this.#drawOverlay();
  }

  /**
   * Labels a slice, which takes the frame's place.
   * @param {View} view @param {Dataset} dataset @param {string} place @param {number} level
   */
  showSlice(view, dataset, place, level) {
    this.frame = undefined;
    this.#dataset = dataset;
    this.#label(view, `, ${place}`);
    this.element.classList.remove("holed");
    for (const id of ["missing", "coarse", "why"]) byId(id).hidden = true;
    for (const id of ["age", "slow-link", "level-bar"]) byId(id).replaceChildren();
    const side = 2 ** level;
    byId("levels").textContent = level ? `Means of ${side}³ voxels: zoom in for more detail` : "Full resolution";
  }

  /** @param {string} cause */
  showSliceFailure(cause) {
    this.setState("refused");
    this.element.classList.add("outdated");
    const text = `The slice could not be read: ${cause}.${this.view ? " The dimmed picture is not current." : ""}`;
    this.showProblem(text, "Try again", () => this.#model.change(() => {}));
  }

  clearProblem() {
    byId("problem").hidden = true;
    this.element.classList.remove("outdated");
  }

  /**
   * The newest request has failed, so the picture is dimmed.
   * @param {Notice} notice
   * @param {number} limitMs
   */
  showFailure(notice, limitMs) {
    const limit = formatSeconds(limitMs / 1000);
    const retryMs = notice.retry_limit_ms && 100 * Math.ceil(notice.retry_limit_ms / 100);
    let cause = `The request was refused: ${notice.message}.`;
    if (notice.status === "late")
      cause = `No finished picture came within ${limit}. The gateways may be down or out of reach.`;
    if (retryMs) cause = `The cluster is too busy to draw even a coarse picture in ${limit}.`;
    if (notice.status === "unconnected") cause = notice.message;
    this.setState(notice.status === "superseded" ? "refused" : notice.status);
    this.#showWhyCoarse(undefined);
    this.element.classList.add("outdated");
    const text = cause + (this.view ? " The dimmed picture is not current." : "");
    const retry = () => this.#model.change((view) => (view.limit_ms = retryMs ?? view.limit_ms));
    this.showProblem(text, retryMs ? `Allow ${formatSeconds(retryMs / 1000)}` : "Try again", retry);
  }

  /** @param {string} text */
  showProblem(text, label = "Dismiss", action = () => {}) {
    byId("problem").hidden = false;
    byId("problem-text").textContent = text;
    button("retry").textContent = label;
    button("retry").onclick = () => {
      byId("problem").hidden = true;
      action();
    };
  }

  #followCatalog() {
    const id = this.frame?.manifest.dataset_id ?? this.#dataset?.id;
    const listed = this.#model.datasets.find((dataset) => dataset.id === id);
    if (listed && this.frame) {
      this.#dataset = listed;
      this.#label(this.frame.asked);
      this.#drawOverlay();
    }
    if (listed || !this.#dataset || !["final", "degraded"].includes(this.state)) return;
    const { name } = this.#dataset;
    this.setState("deleted");
    this.element.classList.add("outdated");
    const text = `The dataset ${name} has been deleted. The dimmed picture is not current.`;
    this.showProblem(text, "Try again", () => this.#model.open({ dataset: name, limit_ms: this.view?.limit_ms }));
  }

  /** @param {View} view */
  #label(view, place = "") {
    const { dataset, timestep, background = [0, 0, 0], slice } = (this.view = view);
    this.element.classList.toggle("light", background[0] + background[1] + background[2] > 1.5);
    this.element.classList.toggle("sliced", Boolean(slice));
    button("save").disabled = Boolean(slice);
    this.#showColourBar();
    const [times, units] = [this.#dataset?.times ?? [], this.#dataset?.time_units];
    const stamp = timestep < times.length ? withUnit(`, t = ${formatAmong(times, timestep)}`, units) : "";
    byId("caption").textContent = `${dataset}\ntimestep ${timestep}${stamp}${place}`;
    document.title = `${dataset} · dlvr`;
  }

  /** @param {Manifest} manifest */
  #showLevels(manifest) {
    const visible = manifest.blocks.id.length;
    const drawn = LEVELS.map((entry) => ({ ...entry, count: countAt(manifest, entry.level) })).filter(
      ({ count }) => count,
    );
    const swatches = (/** @type {boolean} */ labelled) =>
      drawn.map(({ level, name, colour, count }) => {
        const swatch = make("span", "", labelled ? `${name} ${formatShare(count / visible)}` : "");
        swatch.title = `${formatCount(count)} blocks ${level === MISSING ? name : `at level ${level}: ${name} resolution`}`;
        swatch.style.setProperty("--colour", colour);
        if (!labelled) swatch.style.flexGrow = String(count);
        return swatch;
      });
    byId("level-bar").replaceChildren(...swatches(false));
    byId("levels").replaceChildren(...(visible ? swatches(true) : ["Nothing visible is in view"]));
  }

  /** @param {Manifest | undefined} manifest */
  #showWhyCoarse(manifest) {
    const { text, betterMs } = manifest ? whyCoarse(manifest) : { text: "", betterMs: 0 };
    byId("why").hidden = !text;
    byId("why-text").textContent = text;
    Object.assign(button("allow"), { hidden: !betterMs, textContent: `Allow ${formatSeconds(betterMs / 1000)}` });
    button("allow").onclick = () => this.#model.change((view) => (view.limit_ms = betterMs));
  }

  /**
   * Says whether there are any.
   * @param {Manifest} manifest
   */
  #showLosses(manifest) {
    const visible = manifest.blocks.id.length;
    const [missing, harmed] = [countAt(manifest, MISSING), harmedByFailures(manifest).length];
    byId("coarse").hidden = harmed === 0 || missing > 0;
    byId("coarse").textContent =
      `Holders have failed, so ${formatCount(harmed)} of ${formatCount(visible)} visible blocks are coarser than ` +
      "they should be. Fine structure may be absent there.";
    this.element.classList.toggle("holed", missing > 0);
    byId("missing").hidden = missing === 0;
    byId("missing").textContent =
      `Part of the data is missing: ${formatCount(missing)} of ${formatCount(visible)} visible blocks could not be ` +
      "drawn. Gaps in the area marked red are not physical.";
    return missing + harmed > 0;
  }

  /** The model's axis serves only while it lays out the frame's own range. */
  #showColourBar() {
    const [axis, style, dataset] = [this.#model.axis, this.view?.transfer, this.#dataset];
    const fits = axis && style && axis.fits(style);
    byId("colour-bar").hidden = !fits || !dataset;
    if (!fits || !dataset) return;
    byId("colour-bar-title").textContent = (dataset.field || "value") + (dataset.units && ` (${dataset.units})`);
    byId("colour-bar-colours").style.background = this.#model.gradient(style.colormap);
    byId("colour-bar-ticks").replaceChildren(...axis.tickLabels());
  }

  #showAge() {
    if (!this.frame) return;
    const { asked, tookMs, arrivedAt } = this.frame;
    const age = formatSeconds(Math.floor((performance.now() - arrivedAt) / 1000));
    byId("age").textContent =
      `${asked.width} × ${asked.height} in ${formatSeconds(Math.round(tookMs) / 1000)}, ${age} ago`;
  }

  #drawOverlay() {
    const show = { box: input("show-box").checked, levels: input("show-levels").checked };
    if (this.frame && this.#dataset) drawOverlay(canvas("overlay"), this.frame.manifest, this.#dataset, show);
    else freshPen(canvas("overlay"));
  }

  #save() {
    if (!this.frame) return;
    const { png, asked } = this.frame;
    const link = Object.assign(make("a", ""), {
      href: URL.createObjectURL(png),
      download: `${asked.dataset}-t${asked.timestep}.png`,
    });
    link.click();
    URL.revokeObjectURL(link.href);
  }
}
