import { showCluster } from "./cluster.js";
import { button, byId, input } from "./dom.js";
import { Gateways, HOME, Refusal } from "./gateways.js";
import { Viewer } from "./viewer.js";

const TOKEN_KEY = `dlvr-token${HOME.slice(location.origin.length)}`;
// Under a proxy's path, every other page of that host could read whatever is stored.
const MAY_STORE = HOME === location.origin;
const signOuts = new BroadcastChannel(TOKEN_KEY);
const CLUSTER_PERIOD_MS = 2000;

/**
 * Of the first sign-in. The page is loaded anew for another.
 * @type {Gateways | undefined}
 */
let session;

/** @param {string} token */
async function signIn(token) {
  const gateways = new Gateways(token);
  try {
    await gateways.discover();
  } catch (error) {
    const isBadToken = (error instanceof Refusal && error.status === 401) || /[^!-~]/.test(token);
    return showSignIn(
      isBadToken ? "This cluster does not know that token." : `${/** @type {Error} */ (error).message}.`,
    );
  }
  if (MAY_STORE) localStorage.setItem(TOKEN_KEY, token);
  if (session) return location.reload();
  session = gateways;
  byId("sign-in").hidden = true;
  byId("app").hidden = false;
  const viewer = new Viewer(gateways);
  addHeader(gateways, viewer);
  await viewer.start();
}

/** It needs no gateway, which may be down. */
function signOut() {
  if (!session) return;
  session.close();
  byId("app").hidden = true;
  for (const surface of document.querySelectorAll("canvas")) surface.width = 0;
  document.title = "dlvr";
  showSignIn("");
  if (!MAY_STORE) location.reload(); // The next token would not outlast a later reload.
}

/** @param {string} problem */
function showSignIn(problem) {
  byId("sign-in").hidden = false;
  byId("sign-in").inert = false;
  byId("sign-in-problem").textContent = problem;
  input("token").value = "";
  input("token").focus();
}

/** @param {Gateways} gateways @param {Viewer} viewer */
function addHeader(gateways, viewer) {
  const pages = ["picture", "cluster"];
  const refresh = () => byId("cluster-page").hidden || document.hidden || showCluster(gateways);
  setInterval(refresh, CLUSTER_PERIOD_MS);
  for (const chosen of pages) {
    button(`show-${chosen}`).onclick = () => {
      for (const page of pages) {
        byId(`${page}-page`).hidden = page !== chosen;
        button(`show-${page}`).ariaPressed = String(page === chosen);
      }
      refresh();
    };
  }
  button("copy-link").onclick = async () => {
    // The gateway that served the page may have died since.
    await navigator.clipboard.writeText(`${gateways.url}/${viewer.fragment}`);
    button("copy-link").textContent = "Copied";
    setTimeout(() => (button("copy-link").textContent = "Copy link"), 1500);
  };
  button("sign-out").onclick = () => {
    localStorage.removeItem(TOKEN_KEY);
    signOuts.postMessage("");
    signOut();
  };
}

// Another tab has signed out.
signOuts.onmessage = signOut;

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  byId("sign-in").inert = true;
  signIn(input("token").value.trim());
};

if (!MAY_STORE) localStorage.removeItem(TOKEN_KEY); // Releases up to 0.4.0 stored one.
const remembered = localStorage.getItem(TOKEN_KEY);
if (remembered) signIn(remembered);
else showSignIn("");
