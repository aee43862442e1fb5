import { button, byId, canvas, freshPen, input, make, penOf } from "./dom.js";
import { isBadInput } from "./gateways.js";
import { ALL_BITS, CAUSES, LEVELS, MISSING, countAt, harmedByFailures, nounOf } from "./levels.js";
import { formatAmong, formatCount, formatSeconds, formatShare, withUnit } from "./numbers.js";
import { drawOverlay } from "./overlay.js";
import { inPanelsWords } from "./wording.js";

const MOST_LIMIT_MS = 600000;

/** @param {Manifest} manifest */
const hasEveryRay = ({ rays, request }) => rays[0] === request.width && rays[1] === request.height;

/** Shows a frame. All its labels describe that frame. */
export class Stage {
  element = byId("stage");
  /** @type {Frame | undefined} */
  frame;
  /**
   * Of the frame or slice on show.
   * @type {View | undefined}
   */
  view;
  #model;
  /**
   * The very dataset that it was drawn from.
   * @type {Dataset | undefined}
   */
  #dataset;
  #isDegraded = false;
  #verdict;

  /**
   * @param {import("./model.js").Model} model @param {import("./verdict.js").Verdict} verdict
   * @param {import("./holders.js").HolderWatch} holders
   */
  constructor(model, verdict, holders) {
    holders.addEventListener("change", () => holders.areManyDown && this.#blameHolders());
    this.#model = model;
    this.#verdict = verdict;
    verdict.addEventListener("change", () => this.#labelSave());
    for (const id of ["show-box", "show-levels", "show-mesh"])
      input(id).addEventListener("change", () => this.#drawOverlay());
    model.trees.addEventListener("tree", () => this.#drawOverlay());
    model.addEventListener("axis", () => this.#showColourBar());
    model.addEventListener("catalog", () => this.#followCatalog());
    button("save").onclick = () => this.#save();
    setInterval(() => this.#showAge(), 1000);
  }

  /** @param {Frame} frame @param {boolean} current */
  show(frame, current) {
    const picture = canvas("picture");
    [picture.width, picture.height] = [frame.asked.width, frame.asked.height];
    penOf(picture).imageSmoothingQuality = "high";
    penOf(picture).drawImage(frame.image, 0, 0, picture.width, picture.height);
    frame.image.close();
    picture.dataset.seq = String(frame.manifest.seq);
    const id = frame.manifest.dataset_id;
    this.frame = frame;
    this.#dataset = [this.#dataset, ...this.#model.datasets].reverse().find((dataset) => dataset?.id === id);
    this.#isDegraded = this.#showLosses(frame.manifest);
    const verdict = this.#verdict;
    if (current) verdict.setProgress(!frame.manifest.final ? "preview" : this.#isDegraded ? "degraded" : "final");
    else if (verdict.progress === "late" && this.#model.passing) verdict.setProgress("waiting");
    if (current || verdict.progress === "waiting") verdict.notePicture();
    this.#label(frame.asked);
    this.#showLevels(frame.manifest);
    byId("rays").textContent = hasEveryRay(frame.manifest) ? "every ray" : `${frame.manifest.rays.join(" × ")} rays`;
    byId("bits").textContent = frame.manifest.bits ? `rounded to ${frame.manifest.bits} of ${ALL_BITS} bits` : "every bit";
    this.#showWhyCoarse(current ? frame.manifest : undefined);
    this.#showAge();
    this.#drawOverlay();
  }

  /** A short frame can end before its gateway knows that holders have frozen. Nor can the picture get sharper then. */
  #blameHolders() {
    const manifest = this.frame?.manifest;
    if (!manifest?.limited_by || this.#verdict.progress !== "final") return;
    this.#isDegraded = true;
    this.#showWhyCoarse({ ...manifest, limited_by: { cause: "failed_holders" } });
    this.#verdict.setProgress("degraded");
  }

  /**
   * Labels a slice, which takes the frame's place.
   * @param {View} view @param {Dataset} dataset @param {string} place
   * @param {number} halvings How many times its voxels would have to be halved to be the finest in view.
   */
  showSlice(view, dataset, place, halvings) {
    this.frame = undefined;
    this.#dataset = dataset;
    this.#label(view, `, ${place}`);
    this.element.classList.remove("holed");
    for (const id of ["missing", "coarse", "why"]) byId(id).hidden = true;
    for (const id of ["age", "rays", "bits", "slow-link", "level-bar"]) byId(id).replaceChildren();
    const means = `Means of ${dataset.refined ? "up to " : ""}${2 ** halvings}³ voxels`;
    byId("levels").textContent = halvings ? `${means}: zoom in for more detail` : "Full resolution";
  }

  /**
   * The newest request has failed, so the picture is dimmed.
   * @param {Notice} notice
   * @param {number} limitMs
   */
  showFailure(notice, limitMs) {
    const limit = formatSeconds(limitMs / 1000);
    const retryMs = notice.retry_limit_ms && 100 * Math.ceil(notice.retry_limit_ms / 100);
    let cause = `The request was refused: ${inPanelsWords(notice.message)}.`;
    if (notice.status === "late")
      cause = `No finished picture came within ${limit}. The gateways may be down or out of reach.`;
    if (retryMs) cause = `The cluster is too busy to draw even a coarse picture in ${limit}.`;
    if (notice.status === "unconnected") cause = notice.message;
    this.#showWhyCoarse(undefined);
    const action = () => this.#model.change((view) => (view.limit_ms = retryMs || view.limit_ms));
    const label = retryMs ? `Allow ${formatSeconds(retryMs / 1000)}` : "Try again";
    const canUndo = isBadInput(notice) && this.#model.canUndo;
    const offer = canUndo ? { label: "Undo", action: () => this.#model.undo() } : { label, action };
    this.#verdict.fail(notice.status === "superseded" ? "refused" : notice.status, cause, offer);
  }

  /** Its dataset may have gained timesteps. */
  #followCatalog() {
    const listed = this.#model.datasets.find(({ id }) => id === this.frame?.manifest.dataset_id);
    if (!listed || !this.frame) return;
    this.#dataset = listed;
    this.#label(this.frame.asked);
    this.#drawOverlay();
  }

  /** @param {View} view */
  #label(view, place = "") {
    const { dataset, timestep, background = [0, 0, 0], slice } = (this.view = view);
    this.element.classList.toggle("light", background[0] + background[1] + background[2] > 1.5);
    this.element.classList.toggle("sliced", Boolean(slice));
    this.#labelSave();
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
        // With fewer rays or bits, "full" would be taken for full detail.
        const label = level === 0 && (!hasEveryRay(manifest) || manifest.bits) ? "1/1" : name;
        const swatch = make("span", "", labelled ? `${label} ${formatShare(count / visible)}` : "");
        const state = level === MISSING ? name : `at level ${level}: ${label} resolution`;
        swatch.title = `${formatCount(count)} ${nounOf(manifest)} ${state}`;
        swatch.style.setProperty("--colour", colour);
        if (!labelled) swatch.style.flexGrow = String(count);
        return swatch;
      });
    byId("level-bar").replaceChildren(...swatches(false));
    byId("levels").replaceChildren(...(visible ? swatches(true) : ["Nothing visible is in view"]));
  }

  /** @param {Manifest | undefined} manifest */
  #showWhyCoarse(manifest) {
    const cause = manifest?.limited_by?.cause ?? "";
    const [text, limitMs] = [CAUSES[cause] ?? "", this.view?.limit_ms ?? 0];
    const longerMs = Math.min(2 * limitMs, MOST_LIMIT_MS);
    const hidden = (manifest && harmedByFailures(manifest).length > 0) || longerMs === limitMs;
    byId("why").hidden = !text;
    byId("why-text").textContent = text && `${text}.`;
    Object.assign(button("allow"), { hidden, textContent: `Allow ${formatSeconds(longerMs / 1000)}` });
    button("allow").onclick = () => this.#model.change((view) => (view.limit_ms = longerMs));
  }

  /**
   * Says whether there are any.
   * @param {Manifest} manifest
   */
  #showLosses(manifest) {
    const visible = `${formatCount(manifest.blocks.id.length)} visible ${nounOf(manifest)}`;
    const [missing, harmed] = [countAt(manifest, MISSING), harmedByFailures(manifest).length];
    byId("coarse").hidden = harmed === 0 || missing > 0;
    byId("coarse").textContent =
      `Holders have failed, so ${formatCount(harmed)} of ${visible} are coarser than ` +
      "they should be. Fine structure may be absent there.";
    this.element.classList.toggle("holed", missing > 0);
    byId("missing").hidden = missing === 0;
    byId("missing").textContent =
      `Part of the data is missing: ${formatCount(missing)} of ${visible} could not be ` +
      "drawn. Gaps in the area marked red are not physical.";
    return missing + harmed > 0 || manifest.limited_by?.cause === "failed_holders";
  }

  /** The model's axis serves only while it lays out the frame's own range. */
  #showColourBar() {
    let [axis, view, dataset] = [this.#model.axis, this.view, this.#dataset];
    if (view?.colour_by && !view.slice) {
      const { colour_by: style, colour_dataset_id } = view;
      view = { ...view, transfer: { ...view.transfer, ...style, layers: [] } };
      axis = style.range && this.#model.colourAxis;
      dataset = this.#model.datasets.find(({ id }) => id === colour_dataset_id);
    }
    const fits = axis && view && axis.fits(view.transfer);
    const hasOwnColours = !view?.slice && !view?.colour_by && view?.surfaces?.some((surface) => "colour" in surface);
    byId("colour-bar").hidden = !fits || !dataset || Boolean(hasOwnColours);
    if (!axis || !view || !fits || !dataset) return;
    byId("colour-bar-title").textContent = (dataset.field || dataset.name) + (dataset.units && ` (${dataset.units})`);
    byId("colour-bar-colours").style.background = this.#model.gradient(view, axis);
    axis.showTicks(byId("colour-bar-ticks"));
  }

  #showAge() {
    if (!this.frame) return;
    const { asked, tookMs, arrivedAt } = this.frame;
    const age = formatSeconds(Math.floor((performance.now() - arrivedAt) / 1000));
    byId("age").textContent =
      `${asked.width} × ${asked.height} in ${formatSeconds(Math.round(tookMs) / 1000)}, ${age} ago`;
  }

  #drawOverlay() {
    const [frame, dataset] = [this.frame, this.#dataset];
    if (frame) byId("scale-bar").hidden = true;
    if (!frame || !dataset) return void freshPen(canvas("overlay"));
    const [box, levels, mesh] = ["show-box", "show-levels", "show-mesh"].map((id) => input(id).checked);
    const tree = this.#model.trees.get(dataset, frame.asked.timestep, this.#model.passing);
    const show = { box, levels, mesh: mesh && Boolean(dataset.refined) };
    drawOverlay(canvas("overlay"), frame.manifest, dataset, tree, show);
  }

  /** How the frame falls short of the finished picture of the view, if it does. */
  get #shortfalls() {
    if (!this.frame) return [];
    return [
      !["final", "degraded", "preview"].includes(this.#verdict.state) && "outdated",
      this.#isDegraded && "degraded",
      this.frame.manifest.final ? !hasEveryRay(this.frame.manifest) && "reduced" : "preview",
      this.frame.manifest.final && this.frame.manifest.bits && "rounded",
    ].filter(Boolean);
  }

  #labelSave() {
    button("save").disabled = !this.frame;
    button("save").textContent = `Save ${this.#shortfalls[0] ?? "PNG"}`;
  }

  #save() {
    if (!this.frame) return;
    const { png, asked } = this.frame;
    const link = Object.assign(make("a", ""), {
      href: URL.createObjectURL(png),
      download: `${[asked.dataset, `t${asked.timestep}`, ...this.#shortfalls].join("-")}.png`,
    });
    link.click();
    URL.revokeObjectURL(link.href);
  }
}
