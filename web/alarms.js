// What is wrong with a cluster, in the words of `dlvr status`.

import { Refusal, normalUrl } from "./gateways.js";
import { formatCount } from "./numbers.js";

const GATEWAY_PATIENCE_MS = 2000;
const RENEWAL_DAYS = 90;

/**
 * @param {ClusterStatus} status
 * @param {import("./gateways.js").Gateways} gateways
 * @returns {Promise<{alarms: string[], silent: number, unchecked: number}>} The counts are of gateways. Through a
 *   tunnel or a proxy, the page cannot reach the others.
 */
export async function findAlarms(status, gateways) {
  const named = Object.entries(status.gateways_by_name);
  const reachable = named.filter(([, url]) => gateways.urls.includes(normalUrl(url)));
  const answers = await Promise.all(reachable.map(([, url]) => askGateway(gateways, normalUrl(url))));
  const gatewayAlarms = reachable.map(([name, url], n) => {
    const own = answers[n];
    if (!own) return `Gateway ${name} at ${url} does not answer.`;
    const differs = own.policy && JSON.stringify(own.policy) !== JSON.stringify(status.policy);
    return differs ? `Gateway ${name} at ${url} has another policy.` : "";
  });
  const expiries = Object.assign({}, ...[...answers, status].map((answer) => answer?.certificates_expire));
  const alarms = [...catalogAlarms(status), ...gatewayAlarms, ...dataAlarms(status), certificateAlarm(expiries)];
  return {
    alarms: alarms.filter(Boolean),
    silent: answers.filter((answer) => !answer).length,
    unchecked: named.length - reachable.length,
  };
}

/**
 * What a gateway says by itself. Nothing if it does not answer.
 * @param {import("./gateways.js").Gateways} gateways @param {string} url
 * @returns {Promise<Partial<ClusterStatus> | undefined>}
 */
async function askGateway(gateways, url) {
  if (!(await gateways.isAlive(url, GATEWAY_PATIENCE_MS))) return undefined;
  return gateways.callAt(url, "/v1/status").catch((error) => (error instanceof Refusal ? {} : undefined));
}

/** @param {ClusterStatus} status */
function catalogAlarms({ catalog_up, catalog_room, catalog_members, recovering, recovering_remark }) {
  return [
    recovering ? `The catalog is recovering, so datasets may be missing: ${recovering_remark}` : "",
    catalog_up ? "" : "The catalog is down: frames go on, but uploads and repair wait.",
    catalog_room.full ? "The catalog is full: uploads are refused until you delete a dataset." : "",
    ...Object.entries(catalog_members).map(([address, state]) => {
      const cure = state === "damaged" ? ": start it again, and it is replaced" : "";
      return state === "up" ? "" : `Catalog member ${address} is ${state}${cure}.`;
    }),
  ];
}

/** @param {ClusterStatus} status */
function dataAlarms({ repair }) {
  const { blocks_short, blocks_short_for_now, copies_to_make, copies_stuck, copies_unrecorded } = repair;
  const waits = blocks_short > blocks_short_for_now && copies_to_make === 0;
  const unrecorded = `Holders have ${formatCount(copies_unrecorded)} copies of blocks that are on no record`;
  return [
    waits ? "Repair is waiting for holders to come back or to join." : "",
    copies_stuck > 0 ? `No holder can take ${formatCount(copies_stuck)} copies: add one, or make room.` : "",
    copies_unrecorded > 0 ? `${unrecorded}: dlvr recover takes them back.` : "",
  ];
}

/** @param {Record<string, number>} expiries In Unix seconds. */
function certificateAlarm(expiries) {
  const all = Object.values(expiries);
  const due = all.filter((expiry) => expiry < Date.now() / 1000 + RENEWAL_DAYS * 86400).length;
  return due > 0 ? `${due} of ${all.length} certificates expire within ${RENEWAL_DAYS} days: run dlvr keys renew.` : "";
}
