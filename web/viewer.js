import { button, byId } from "./dom.js";
import { Editor } from "./editor.js";
import { Feed } from "./feed.js";
import { addGestures } from "./gestures.js";
import { linkTo, linkedRequest } from "./link.js";
import { Model } from "./model.js";
import { addPanel } from "./panel.js";
import { Stage } from "./stage.js";

const PASSING_PERIOD_MS = 80;
const SETTLE_MS = 300; // A gesture that rests this long gets the whole picture.
const PASSING_SIDE = 480;
const SETTLED_SIDE = 2048;
const LEAST_PLAY_STEP_MS = 200;
const CATALOG_PERIOD_MS = 5000;

/** The picture page. It decides when to ask for a frame, and how large. */
export class Viewer {
  #model;
  #stage;
  #feed;
  #askedAt = 0;
  #askTimer = 0;
  #settleTimer = 0;
  #playing = false;

  /** @param {import("./gateways.js").Gateways} gateways */
  constructor(gateways) {
    const model = (this.#model = new Model(gateways));
    const stage = (this.#stage = new Stage(model));
    this.#feed = new Feed(gateways, {
      frame: (frame, newest) => {
        // During a gesture the view runs ahead of the requests.
        const current = newest && !model.passing;
        stage.show(frame, current);
        if (current && frame.manifest.final) setTimeout(() => this.#playOn(frame), LEAST_PLAY_STEP_MS - frame.tookMs);
      },
      problem: (notice) => {
        this.#setPlaying(false);
        stage.showFailure(notice, model.view?.limit_ms ?? 0);
      },
      connected: (url) => {
        byId("gateway").textContent = `via ${new URL(url).host}`;
        if (stage.state === "late") this.#ask();
      },
    });
    addPanel(model);
    addGestures(stage.element, model, () => stage.frame?.manifest);
    new Editor(model);

    model.addEventListener("change", () => this.#viewChanged());
    model.addEventListener("problem", () => stage.showProblem(`That did not work: ${model.problem}.`));
    new ResizeObserver(() => stage.element.clientHeight > 0 && model.change(() => {}, true)).observe(stage.element);
    window.onhashchange = () => this.#openLink();
    button("play").onclick = () => {
      this.#setPlaying(!this.#playing);
      this.#playOn(stage.frame);
    };
  }

  async start() {
    await this.#model.loadCatalog();
    await this.#openLink();
    // A failed look is simply repeated: the feed is what reports an outage.
    setInterval(() => document.hidden || this.#refreshCatalog().catch(() => {}), CATALOG_PERIOD_MS);
  }

  async #refreshCatalog() {
    await this.#model.loadCatalog();
    if (!this.#model.view && !location.hash) await this.#openLink();
  }

  async #openLink() {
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
    this.#stage.setState("waiting");
    clearTimeout(this.#askTimer);
    clearTimeout(this.#settleTimer);
    if (passing) {
      this.#settleTimer = setTimeout(() => this.#model.change(() => {}), SETTLE_MS);
      const waitMs = this.#askedAt + PASSING_PERIOD_MS - performance.now();
      if (waitMs > 0) this.#askTimer = setTimeout(() => this.#ask(), waitMs);
      else this.#ask();
    } else {
      history.replaceState(null, "", linkTo(view));
      this.#ask();
    }
  }

  #ask() {
    const { view, passing } = this.#model;
    const { clientWidth, clientHeight } = this.#stage.element;
    if (!view || clientHeight === 0) return;
    const scale = Math.min(
      devicePixelRatio,
      (passing ? PASSING_SIDE : SETTLED_SIDE) / Math.max(clientWidth, clientHeight),
    );
    this.#askedAt = performance.now();
    this.#stage.setState("waiting");
    this.#feed.ask({
      ...view,
      width: Math.round(scale * clientWidth) || 1,
      height: Math.round(scale * clientHeight) || 1,
    });
  }

  /** @param {boolean} playing */
  #setPlaying(playing) {
    this.#playing = playing;
    Object.assign(button("play"), { textContent: playing ? "Pause" : "Play", ariaPressed: String(playing) });
  }

  /**
   * Steps on from a frame that is still on show, so no timestep is skipped.
   * @param {Frame | undefined} frame
   */
  #playOn(frame) {
    const ready = this.#model.dataset?.ready;
    if (!this.#playing || !ready || frame !== this.#stage.frame) return;
    this.#model.change((view) => (view.timestep = ready[(ready.indexOf(view.timestep) + 1) % ready.length]));
  }
}
