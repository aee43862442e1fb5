const CALL_TIMEOUT_MS = 4000;

export class Refusal extends Error {
  /** @param {number} status @param {Notice} notice */
  constructor(status, notice) {
    super(notice.message);
    this.status = status;
  }
}

/** @param {number} ms */
function timeout(ms) {
  const controller = new AbortController();
  setTimeout(() => controller.abort(), ms);
  return controller.signal;
}

/** The cluster's gateways, and which of them is in use. */
export class Gateways {
  /** @param {string} token */
  constructor(token) {
    this.token = token;
    this.urls = [location.origin];
    this.url = location.origin;
  }

  async discover() {
    /** @type {string[]} */
    const listed = await this.call("/v1/gateways");
    // The others would turn away a page that was opened under a name that they do not know.
    const origins = listed.map((url) => new URL(url).origin);
    if (origins.includes(location.origin)) this.urls = origins;
  }

  /**
   * Moves on, unless that has happened already.
   * @param {string} failed
   */
  leave(failed) {
    if (this.url === failed) this.url = this.urls[(this.urls.indexOf(failed) + 1) % this.urls.length];
  }

  /** @param {string} url @param {number} patienceMs */
  async isAlive(url, patienceMs) {
    return fetch(`${url}/healthz`, { signal: timeout(patienceMs) }).then(
      (answer) => answer.ok,
      () => false,
    );
  }

  /**
   * A GET, or a POST of `body`, to the first gateway that answers. Throws a Refusal, or an Error if none does.
   * @param {string} path
   * @param {object} [body]
   * @returns {Promise<any>}
   */
  async call(path, body) {
    for (let tries = 0; tries < this.urls.length; tries++) {
      const url = this.url;
      try {
        const answer = await fetch(url + path, {
          method: body ? "POST" : "GET",
          headers: { Authorization: `Bearer ${this.token}` },
          body: body && JSON.stringify(body),
          signal: timeout(CALL_TIMEOUT_MS),
        });
        const json = await answer.json();
        if (!answer.ok) throw new Refusal(answer.status, json);
        return json;
      } catch (error) {
        if (error instanceof Refusal) throw error;
        this.leave(url);
      }
    }
    throw new Error("no gateway answers");
  }
}
