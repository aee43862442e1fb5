import { button, byId } from "./dom.js";
import { Editor } from "./editor.js";
import { Feed, untilLate } from "./feed.js";
import { isBadInput, timestepPath } from "./gateways.js";
import { Gauge } from "./gauge.js";
import { addGestures } from "./gestures.js";
import { HolderWatch } from "./holders.js";
import { Improver } from "./improver.js";
import { harmedByFailures } from "./levels.js";
import { AddressBar, fragmentFor, linkedRequest } from "./link.js";
import { Measure } from "./measure.js";
import { addMeshControls } from "./mesh.js";
import { Model } from "./model.js";
import { formatValue } from "./numbers.js";
import { addPanel } from "./panel.js";
import { offerPresets } from "./presets.js";
import { Retries } from "./retries.js";
import { offerSightlines } from "./sightlines.js";
import { Sizer } from "./sizer.js";
import { Slicer } from "./slicer.js";
import { Stage } from "./stage.js";
import { offerUndo } from "./undo.js";
import { Verdict } from "./verdict.js";

const PASSING_PERIOD_MS = 80;
const SETTLE_MS = 300; // A gesture that rests this long gets the whole picture.
const LEAST_PLAY_STEP_MS = 200;
const MOST_SLIGHT_MS = 1500;
const LEAST_LEFT_MS = 100;
const CATALOG_PERIOD_MS = 5000;
const RECOVERY_PERIOD_MS = 2000;
const SIGN_OF_LIFE_MS = 3000;
const IDS = /** @type {const} */ (["dataset_id", "colour_dataset_id"]);
const TROUBLED = ["degraded", "refused", "late"];
const SLOW_LINK_PERIOD_MS = 30000; // A link that has made pictures smaller is measured again after this.

/** The picture page. It decides when to ask for a frame. */
export class Viewer {
  #gateways;
  #model;
  #stage;
  #verdict;
  #holders;
  #feed;
  #improver;
  #gauge;
  #sizer;
  #slicer;
  #addressBar = new AddressBar();
  #hasOpenedLink = false;
  #choiceTimer = 0;
  #askedAt = 0;
  #askTimer = 0;
  #settleTimer = 0;
  #playing = false;
  #isBadView = false;
  #datasetName = "";

  /** @param {import("./gateways.js").Gateways} gateways */
  constructor(gateways) {
    this.#gateways = gateways;
    this.#gauge = new Gauge(gateways);
    this.#sizer = new Sizer(this.#gauge);
    const model = (this.#model = new Model(gateways));
    this.#holders = new HolderWatch(gateways);
    const verdict = (this.#verdict = new Verdict(gateways, model, this.#holders));
    const stage = (this.#stage = new Stage(model, verdict, this.#holders));
    this.#slicer = new Slicer(gateways, model, stage, verdict, () => this.#playOnAfter(LEAST_PLAY_STEP_MS));
    this.#improver = new Improver(gateways, (frame) => stage.show(frame, true));
    this.#feed = new Feed(gateways, {
      frame: (frame, newest) => {
        const changed = IDS.find((key) => frame.manifest[key] !== frame.asked[key]);
        if (changed) {
          frame.image.close();
          const gone = model.datasets.find(({ id }) => id === frame.asked[changed]);
          if (!gone) return;
          model.forget(gone.id);
          return this.#refreshCatalog();
        }
        // During a gesture the view runs ahead of the requests.
        const current = newest && !model.passing;
        // In Play, the last sharp picture stays until the next one comes.
        const isPlayPreview = this.#playing && !model.passing && !frame.manifest.final;
        if (isPlayPreview || model.view?.slice) return frame.image.close();
        stage.show(frame, current);
        if (!current || !frame.manifest.final) return;
        this.#playOnAfter(LEAST_PLAY_STEP_MS - frame.tookMs);
        this.#sizer.learnFrom(frame);
        if (verdict.progress === "final" || harmedByFailures(frame.manifest).length === 0) this.#improver.start(frame);
        const isStale = performance.now() - this.#gauge.measuredAt > SLOW_LINK_PERIOD_MS;
        if (isStale && (frame.manifest.limited_by?.cause === "link" || this.#size().isReduced)) this.#remeasure();
      },
      problem: (notice) => {
        if (model.view?.slice) return;
        this.#setPlaying(false);
        stage.showFailure(notice, model.view?.limit_ms ?? 0);
        this.#isBadView = isBadInput(notice);
        // A reload could not open a view that no gateway takes.
        const shown = stage.view;
        if (this.#isBadView && shown && shown.dataset_id === model.view?.dataset_id) this.#addressBar.show(shown);
        this.#holders.refresh(true);
        if (notice.status === "late" || notice.retry_limit_ms) this.#remeasure();
      },
      connected: (url) => {
        byId("gateway").textContent = `via ${new URL(url).host}`;
        if (verdict.progress === "late" || verdict.progress === "unconnected") this.#ask();
      },
    });
    addPanel(model);
    addGestures(stage.element, model, () => stage.frame?.manifest);
    new Editor(model);
    new Measure(model, gateways);
    addMeshControls(model, gateways);
    offerPresets(model, gateways);
    offerSightlines(model, gateways);
    offerUndo(model);

    model.addEventListener("change", () => this.#viewChanged());
    model.addEventListener("choices", () => this.#timeChoices());
    model.addEventListener("problem", () => verdict.tell(model.problem.text, model.problem.lasts));
    for (const type of ["change", "hashchange"]) addEventListener(type, () => verdict.noteInput(), { capture: true });
    for (const id of ["automatic", "colour-automatic", "reset-style", "undo", "redo"])
      button(id).addEventListener("click", () => verdict.noteInput());
    const retries = new Retries();
    this.#holders.addEventListener("change", () => {
      const mayMend = !this.#isBadView && verdict.state === verdict.progress;
      if (mayMend && retries.isDue(verdict.state, this.#holders.down, performance.now())) this.#ask();
    });
    let wasGone = false;
    model.addEventListener("catalog", () => {
      if (wasGone && !model.lacking && verdict.progress !== "final") this.#ask();
      wasGone = Boolean(model.lacking);
      if (wasGone) this.#setPlaying(false);
    });
    model.addEventListener("change", () => (wasGone = Boolean(model.lacking)));
    new ResizeObserver(() => stage.element.clientHeight > 0 && model.change(() => {}, true)).observe(stage.element);
    // The next timestep would outdate their results.
    for (const id of ["measure", "sight", "to-peak"]) button(id).addEventListener("click", () => this.#setPlaying(false));
    window.onhashchange = () => this.#openLink();
    button("play").onclick = () => {
      this.#setPlaying(!this.#playing);
      if (verdict.progress !== "waiting" && verdict.progress !== "preview") this.#playOnAfter(0);
    };
  }

  /** What a link to the picture on show ends in. */
  get fragment() {
    const view = this.#stage.view ?? this.#model.view;
    return view ? fragmentFor(view) : "";
  }

  async start() {
    await this.#refreshCatalog(this.#gauge.measure());
    const watchHolders = () => document.hidden || this.#holders.refresh(TROUBLED.includes(this.#verdict.state));
    watchHolders();
    setInterval(watchHolders, RECOVERY_PERIOD_MS);
    document.onvisibilitychange = () => document.hidden || this.#refreshCatalog();
    setInterval(() => document.hidden || this.#refreshCatalog(), CATALOG_PERIOD_MS);
    setInterval(() => document.hidden || this.#redrawIfRecovered().catch(() => {}), RECOVERY_PERIOD_MS);
  }

  /** Measures the link again, and asks again if that calls for a clearly different size. */
  async #remeasure() {
    const before = this.#size().width;
    if ((await this.#gauge.measure()) && Math.abs(Math.log(this.#size().width / before)) > 0.2) this.#ask();
  }

  #size() {
    return this.#sizer.choose(this.#stage.element, this.#model.view?.limit_ms ?? 0, this.#model.passing);
  }

  /** Asks after one of the blocks that failed holders cost the picture, and draws again if it has a live holder. */
  async #redrawIfRecovered() {
    const [{ frame }, { state }] = [this.#stage, this.#verdict];
    const harmed = frame && state === "degraded" ? harmedByFailures(frame.manifest) : [];
    if (!frame || harmed.length === 0) return;
    const block = harmed[Math.floor(Math.random() * harmed.length)];
    const holders = await this.#gateways.call(`${timestepPath(frame.asked)}/blocks/${block}/holders`);
    if (holders.length > 0 && frame === this.#stage.frame && this.#verdict.progress === "degraded") this.#ask();
  }

  /**
   * A failed look is simply repeated. It is also how an idle page learns of an outage.
   * @param {Promise<unknown>} [beforeOpening]
   */
  async #refreshCatalog(beforeOpening) {
    const { view, choices } = this.#model;
    try {
      await Promise.all([this.#model.loadCatalog(), beforeOpening]);
    } catch {
      const signs = this.#gateways.urls.map((url) => this.#gateways.isAlive(url, SIGN_OF_LIFE_MS));
      return this.#verdict.setReached((await Promise.all(signs)).includes(true));
    }
    this.#verdict.setReached(true);
    const isIdle = !view && choices.length === 0 && !this.#model.view && this.#model.choices.length === 0;
    if (isIdle && (!this.#hasOpenedLink || !location.hash)) await this.#openLink();
  }

  /** An edit's time runs from when it is made, also while a gateway completes it. */
  #timeChoices() {
    clearTimeout(this.#choiceTimer);
    const [oldest] = this.#model.choices;
    if (!oldest || !this.#model.view) return this.#verdict.setChoosing(undefined);
    const leftMs = untilLate(oldest.madeAt, oldest.limitMs);
    this.#verdict.setChoosing(leftMs > 0 ? "waiting" : "late");
    if (leftMs > 0) this.#choiceTimer = setTimeout(() => this.#verdict.setChoosing("late"), leftMs);
  }

  async #openLink() {
    this.#hasOpenedLink = true;
    this.#addressBar.cancel();
    const first = this.#model.datasets.find(({ ready }) => ready.length > 0);
    try {
      const request = linkedRequest() ?? (first && { dataset: first.name });
      if (request) await this.#model.open(() => request);
      else this.#verdict.tell("No dataset is ready yet. Load one with dlvr ingest, and it will appear here.");
    } catch {
      this.#verdict.tell("This link is damaged; it may have been cut short. Choose a dataset to start afresh.");
    }
  }

  #viewChanged() {
    const { view, passing } = this.#model;
    if (!view) return;
    if (view.dataset !== this.#datasetName) this.#setPlaying(false);
    this.#datasetName = view.dataset;
    this.#showWaiting();
    clearTimeout(this.#askTimer);
    clearTimeout(this.#settleTimer);
    if (passing) {
      this.#settleTimer = setTimeout(() => this.#model.change(() => {}), SETTLE_MS);
      const waitMs = this.#askedAt + PASSING_PERIOD_MS - performance.now();
      if (waitMs > 0) this.#askTimer = setTimeout(() => this.#ask(), waitMs);
      else this.#ask();
    } else {
      this.#addressBar.show(view);
      this.#ask();
    }
  }

  /** A gesture that is late stays so until a picture comes. */
  #showWaiting() {
    this.#improver.stop();
    if (!this.#model.passing || this.#verdict.progress !== "late") this.#verdict.setProgress("waiting");
  }

  #ask() {
    const { view, passing } = this.#model;
    if (!view || this.#stage.element.clientHeight === 0) return;
    this.#askedAt = performance.now();
    this.#isBadView = false;
    this.#gauge.cancel();
    this.#showWaiting();
    if (view.slice) return void this.#slicer.show(this.#sizer);
    this.#slicer.leave();
    const { width, height, isReduced } = this.#size();
    const mbit = formatValue(this.#gauge.bytesPerMs / 125, 2);
    if (!passing) byId("slow-link").textContent = isReduced ? `Smaller, for a link of ${mbit} Mbit/s` : "";
    // What a gateway took to complete the edit counts, unless it is slight, or has left too little for a picture.
    const { spentMs } = this.#model;
    const counts = spentMs > Math.min(view.limit_ms / 20, MOST_SLIGHT_MS) && spentMs < view.limit_ms - LEAST_LEFT_MS;
    this.#feed.ask({ ...view, width, height }, counts ? spentMs : 0);
  }

  /** @param {boolean} playing */
  #setPlaying(playing) {
    this.#playing = playing;
    Object.assign(button("play"), { textContent: playing ? "Pause" : "Play", ariaPressed: String(playing) });
  }

  /**
   * Steps on from the view on show, unless that has changed by then, so no timestep is skipped.
   * @param {number} waitMs
   */
  #playOnAfter(waitMs) {
    const shown = this.#model.view;
    setTimeout(() => {
      const ready = this.#model.dataset?.ready;
      if (!this.#playing || !ready || !shown || shown !== this.#model.view) return;
      this.#model.playOn(ready[(ready.indexOf(shown.timestep) + 1) % ready.length]);
    }, waitMs);
  }
}
