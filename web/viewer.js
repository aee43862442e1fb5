import { button, byId } from "./dom.js";
import { Editor } from "./editor.js";
import { Feed, untilLate } from "./feed.js";
import { Refusal, timestepPath } from "./gateways.js";
import { Gauge } from "./gauge.js";
import { addGestures } from "./gestures.js";
import { harmedByFailures } from "./levels.js";
import { AddressBar, fragmentFor, linkedRequest } from "./link.js";
import { Model } from "./model.js";
import { formatValue } from "./numbers.js";
import { addPanel } from "./panel.js";
import { Sizer } from "./sizer.js";
import { Slicer } from "./slicer.js";
import { Stage } from "./stage.js";

const PASSING_PERIOD_MS = 80;
const SETTLE_MS = 300; // A gesture that rests this long gets the whole picture.
const LEAST_PLAY_STEP_MS = 200;
const MOST_SLIGHT_MS = 1500;
const LEAST_LEFT_MS = 100;
const CATALOG_PERIOD_MS = 5000;
const RECOVERY_PERIOD_MS = 2000;
const SLOW_LINK_PERIOD_MS = 30000; // A link that has made pictures smaller is measured again after this.

/** The picture page. It decides when to ask for a frame. */
export class Viewer {
  #gateways;
  #model;
  #stage;
  #feed;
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
  #datasetName = "";

  /** @param {import("./gateways.js").Gateways} gateways */
  constructor(gateways) {
    this.#gateways = gateways;
    this.#gauge = new Gauge(gateways);
    this.#sizer = new Sizer(this.#gauge);
    const model = (this.#model = new Model(gateways));
    const stage = (this.#stage = new Stage(model));
    this.#slicer = new Slicer(gateways, model, stage, () => this.#playOnAfter(LEAST_PLAY_STEP_MS));
    this.#feed = new Feed(gateways, {
      frame: (frame, newest) => {
        // During a gesture the view runs ahead of the requests.
        const current = newest && !model.passing;
        // In Play, the last sharp picture stays until the next one comes.
        const isPlayPreview = this.#playing && !model.passing && !frame.manifest.final;
        if (isPlayPreview || model.view?.slice) return frame.image.close();
        const lackedLabels = stage.frame && !stage.isDescribed;
        stage.show(frame, current);
        if (!stage.isDescribed && !lackedLabels) this.#refreshCatalog();
        if (!current || !frame.manifest.final) return;
        this.#playOnAfter(LEAST_PLAY_STEP_MS - frame.tookMs);
        this.#sizer.learnFrom(frame);
        const isStale = performance.now() - this.#gauge.measuredAt > SLOW_LINK_PERIOD_MS;
        if (isStale && (frame.manifest.limited_by?.cause === "link" || this.#size().isReduced)) this.#remeasure();
      },
      problem: (notice) => {
        if (model.view?.slice) return;
        this.#setPlaying(false);
        stage.showFailure(notice, model.view?.limit_ms ?? 0);
        if (notice.status === "late" || notice.retry_limit_ms) this.#remeasure();
      },
      connected: (url) => {
        byId("gateway").textContent = `via ${new URL(url).host}`;
        if (stage.state === "late" || stage.state === "unconnected") this.#ask();
      },
    });
    addPanel(model);
    addGestures(stage.element, model, () => stage.frame?.manifest);
    new Editor(model);

    model.addEventListener("change", () => this.#viewChanged());
    model.addEventListener("choices", () => this.#timeChoices());
    model.addEventListener("problem", () => {
      const text = `That did not work: ${model.problem}.`;
      // A slice's histogram fails with it, and must not take its button away.
      const hasFailed = model.view?.slice && stage.state === "refused";
      if (hasFailed) stage.showProblem(text, "Try again", () => model.change(() => {}));
      else stage.showProblem(text);
    });
    new ResizeObserver(() => stage.element.clientHeight > 0 && model.change(() => {}, true)).observe(stage.element);
    window.onhashchange = () => this.#openLink();
    button("play").onclick = () => {
      this.#setPlaying(!this.#playing);
      if (stage.state !== "waiting" && stage.state !== "preview") this.#playOnAfter(0);
    };
  }

  /** What a link to the picture on show ends in. */
  get fragment() {
    const view = this.#stage.view ?? this.#model.view;
    return view ? fragmentFor(view) : "";
  }

  async start() {
    await this.#refreshCatalog(this.#gauge.measure());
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
    const { frame, state } = this.#stage;
    const harmed = frame && state === "degraded" ? harmedByFailures(frame.manifest) : [];
    if (!frame || harmed.length === 0) return;
    const block = harmed[Math.floor(Math.random() * harmed.length)];
    const holders = await this.#gateways.call(`${timestepPath(frame.asked)}/blocks/${block}/holders`);
    if (holders.length > 0 && frame === this.#stage.frame && this.#stage.state === "degraded") this.#ask();
  }

  /**
   * A failed look is simply repeated: the feed is what reports an outage.
   * @param {Promise<unknown>} [beforeOpening]
   */
  async #refreshCatalog(beforeOpening) {
    const { view, choices } = this.#model;
    try {
      await Promise.all([this.#model.loadCatalog(), beforeOpening]);
    } catch (error) {
      if (error instanceof Refusal && error.status === 401) {
        this.#stage.showFailure({ status: "refused", reason: "bad_token", message: error.message }, 0);
      }
      return;
    }
    const isIdle = !view && choices.length === 0 && !this.#model.view && this.#model.choices.length === 0;
    if (isIdle && (!this.#hasOpenedLink || !location.hash)) await this.#openLink();
  }

  /** An edit's time runs from when it is made, also while a gateway completes it. */
  #timeChoices() {
    clearTimeout(this.#choiceTimer);
    const [oldest] = this.#model.choices;
    if (!oldest || !this.#model.view) return this.#stage.setChoosing(undefined);
    const leftMs = untilLate(oldest.madeAt, oldest.limitMs);
    this.#stage.setChoosing(leftMs > 0 ? "waiting" : "late");
    if (leftMs > 0) this.#choiceTimer = setTimeout(() => this.#stage.setChoosing("late"), leftMs);
  }

  async #openLink() {
    this.#hasOpenedLink = true;
    this.#addressBar.cancel();
    const first = this.#model.datasets.find(({ ready }) => ready.length > 0);
    try {
      const request = linkedRequest() ?? (first && { dataset: first.name });
      if (request) await this.#model.open(request);
      else this.#stage.showProblem("No dataset is ready yet. Load one with dlvr ingest, and it will appear here.");
    } catch {
      this.#stage.showProblem("This link is damaged; it may have been cut short. Choose a dataset to start afresh.");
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
    if (!this.#model.passing || this.#stage.state !== "late") this.#stage.setState("waiting");
  }

  #ask() {
    const { view, passing } = this.#model;
    if (!view || this.#stage.element.clientHeight === 0) return;
    this.#askedAt = performance.now();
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
      if (!this.#playing || !ready || shown !== this.#model.view) return;
      this.#model.change((view) => (view.timestep = ready[(ready.indexOf(view.timestep) + 1) % ready.length]));
    }, waitMs);
  }
}
