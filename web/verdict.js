import { button, byId } from "./dom.js";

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
const DISMISS = { label: "Dismiss", action: () => {} };
const UNREACHED = "No gateway answers, so the data may have changed since this picture was drawn.";

/**
 * @typedef {keyof typeof STATES} State
 * @typedef {{label: string, action: () => unknown}} Offer
 * @typedef {{text: string, offers: Offer[], isSinceDeletion?: boolean, lasts?: boolean}} Problem
 */

/**
 * The one place that says how the picture stands: its state, its dimming and the banner. These are derived anew from
 * all that is known, so no request's success can hide that the token or the dataset has gone. It raises "change".
 */
export class Verdict extends EventTarget {
  /**
   * Of the newest request.
   * @type {State}
   */
  progress = "idle";
  /**
   * What the user is told.
   * @type {State}
   */
  state = "idle";
  /**
   * Is set while a gateway completes an edit.
   * @type {"waiting" | "late" | undefined}
   */
  #choosing;
  /** @type {Problem | undefined} */
  #problem;
  #hasFailed = false;
  #hasPicture = false;
  #isReached = true;
  #gateways;
  #model;
  #holders;

  /**
   * @param {import("./gateways.js").Gateways} gateways
   * @param {import("./model.js").Model} model
   * @param {import("./holders.js").HolderWatch} holders
   */
  constructor(gateways, model, holders) {
    super();
    this.#gateways = gateways;
    this.#model = model;
    this.#holders = holders;
    gateways.addEventListener("token", () => this.#show());
    holders.addEventListener("change", () => this.#show());
    model.addEventListener("catalog", () => this.#show());
    this.#show();
  }

  /** @param {State} progress */
  setProgress(progress) {
    this.progress = progress;
    this.#show();
  }

  /** @param {"waiting" | "late" | undefined} choosing */
  setChoosing(choosing) {
    this.#choosing = choosing;
    this.#show();
  }

  /**
   * The newest request has failed, so the picture is dimmed until another comes.
   * @param {State} progress @param {string} text @param {Offer} offer
   */
  fail(progress, text, offer = { label: "Try again", action: () => this.#model.change(() => {}) }) {
    this.#hasFailed = true;
    this.#problem = { text, offers: [offer] };
    this.setProgress(progress);
  }

  /** @param {boolean} isReached Whether any gateway answers. */
  setReached(isReached) {
    this.#isReached = isReached;
    this.#show();
  }

  /**
   * Leaves a failed request's button in place.
   * @param {string} text @param {boolean} lasts Until the user's next input. Otherwise it goes with the next picture.
   */
  tell(text, lasts = false) {
    const offers = this.#hasFailed ? this.#problem?.offers : undefined;
    const isSinceDeletion = Boolean(this.#model.lacking);
    this.#problem = { text, offers: offers ?? [DISMISS], isSinceDeletion, lasts };
    this.#show();
  }

  /** What has been told so far goes with the next picture. */
  noteInput() {
    if (this.#problem) this.#problem.lasts = false;
  }

  notePicture() {
    this.#hasPicture = this.#isReached = true;
    this.#hasFailed = false;
    this.#problem = this.#problem?.lasts ? { ...this.#problem, offers: [DISMISS] } : undefined;
    this.#show();
  }

  /**
   * What keeps any picture of this view from being current.
   * @returns {Problem & {state: State} | undefined}
   */
  get #obstacle() {
    const [model, refusal] = [this.#model, this.#gateways.tokenRefusal];
    if (refusal) {
      const offers = [{ label: "Sign out", action: () => button("sign-out").click() }];
      return { state: "refused", text: `Your token was refused: ${refusal}.`, offers };
    }
    const { view, lacking } = model;
    if (!view || !lacking || this.#choosing) return undefined;
    if (this.#holders.isRecovering) {
      const text = `The catalog is recovering, and does not have ${lacking} yet.`;
      return { state: "refused", text, offers: [] };
    }
    if (model.dataset) {
      const isRemade = model.datasets.some(({ name, ready }) => name === lacking && ready.includes(view.timestep));
      const offers = [{ label: "Colour by this field", action: () => model.colourBy(undefined) }];
      if (isRemade) offers.unshift({ label: "Colour by the new one", action: () => model.colourBy({ dataset: lacking }) });
      const text = `The dataset ${lacking}, which gave the colours, has been deleted${isRemade ? " and made again" : ""}.`;
      return { state: "deleted", text, offers };
    }
    const deleted = `The dataset ${lacking} has been deleted`;
    if (!model.successor) return { state: "deleted", text: `${deleted}.`, offers: [] };
    if (model.successor.ready.length === 0) {
      return { state: "deleted", text: `${deleted}, and is being made again.`, offers: [] };
    }
    const offers = [
      { label: "Open the new one", action: () => model.openSuccessor(false) },
      { label: "Open with these colours", action: () => model.openSuccessor(true) },
    ];
    return { state: "deleted", text: `${deleted} and made again.`, offers };
  }

  #show() {
    const [obstacle, down] = [this.#obstacle, this.#holders.text];
    this.state = obstacle?.state ?? this.#choosing ?? this.progress;
    const isUnchecked = !this.#isReached && ["final", "degraded"].includes(this.state);
    if (isUnchecked) this.state = "unconnected";
    byId("state").dataset.state = this.state;
    showText("state", STATES[this.state]);
    showText("holders-down", down);
    byId("recovering").hidden = !this.#holders.isRecovering;
    const isDimmed = Boolean(obstacle) || this.#hasFailed;
    byId("stage").classList.toggle("outdated", isDimmed);

    const problem = obstacle ?? this.#problem;
    const sentences = [
      isDimmed && !obstacle && down && `${down}.`,
      isUnchecked && UNREACHED,
      problem?.text,
      isDimmed && this.#hasPicture && "The dimmed picture is not current.",
      obstacle?.state === "deleted" && this.#problem?.isSinceDeletion && this.#problem.text,
    ];
    byId("problem").hidden = !problem && !isUnchecked;
    showText("problem-text", sentences.filter(Boolean).join(" "));
    ["retry", "retry-otherwise"].forEach((id, n) => {
      const offer = problem?.offers[n];
      button(id).hidden = !offer;
      showText(id, offer?.label ?? "");
      button(id).onclick = () => {
        this.#problem = undefined;
        offer?.action();
        this.#show();
      };
    });
    this.dispatchEvent(new Event("change"));
  }
}

/**
 * Screen readers announce an alert whenever it is written.
 * @param {string} id @param {string} text
 */
function showText(id, text) {
  if (byId(id).textContent !== text) byId(id).textContent = text;
}
