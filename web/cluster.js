import { findAlarms } from "./alarms.js";
import { byId, make } from "./dom.js";
import { holdersInUse } from "./holders.js";
import { formatBytes, formatCount, formatSeconds, formatValue } from "./numbers.js";

const TROUBLE_FIRST = ["down", "slow", "up"];

/** @param {import("./gateways.js").Gateways} gateways */
export async function showCluster(gateways) {
  try {
    /** @type {ClusterStatus} */
    const status = await gateways.call("/v1/status");
    status.holders = holdersInUse(status);
    const { alarms, silent, unchecked } = await findAlarms(status, gateways);
    byId("alarms").replaceChildren(...alarms.map((alarm) => make("li", "", alarm)));
    byId("cluster-cards").replaceChildren(...cards(status, silent, unchecked));
    byId("holders").replaceChildren(...holderRows(status.holders));
    byId("cluster-problem").textContent = "";
  } catch (error) {
    byId("cluster-problem").textContent = `These figures are not current: ${/** @type {Error} */ (error).message}.`;
  }
}

/** @param {number} count @param {boolean} exact */
function countOrLeast(count, exact) {
  return exact ? formatCount(count) : count > 0 ? `${formatCount(count)}+` : "?";
}

/** @param {ClusterStatus} status @param {number} silent @param {number} unchecked */
function cards(status, silent, unchecked) {
  const { holders, repair, catalog_up, catalog_members, datasets, blocks, blocks_counted, gateways } = status;
  /** @type {(figure: string, label: string, bad?: boolean) => HTMLElement} */
  const card = (figure, label, bad) => make("div", bad ? "bad" : "", make("strong", "", figure), label);
  const [down, slow] = TROUBLE_FIRST.map((state) => holders.filter((holder) => holder.state === state).length);
  const copies = repair.copies_made + repair.copies_to_make + repair.copies_to_move;
  const progress = `${Math.floor((100 * repair.copies_made) / copies)}% done, ${formatSeconds(repair.seconds_left)} left`;
  const repairing = repair.copies_to_make > 0 ? `; repair is ${progress}` : "";
  const filling = repair.copies_to_move > 0 ? `; filling new ones is ${progress}` : "";
  const missed = holders.some(({ state, part_time }) => state === "down" && !part_time);
  const short = repair.blocks_short > repair.blocks_short_for_now;
  const members = Object.values(catalog_members);
  const seats = Math.max(members.length, status.catalog_seats || 0);
  const voting = members.filter((state) => state === "up").length;
  return [
    card(`${holders.length - down} of ${holders.length}`, `holders are up; ${slow} slow${filling}`, missed),
    card(countOrLeast(blocks, blocks_counted), `blocks, in ${datasets} ${datasets === 1 ? "dataset" : "datasets"}`),
    card(countOrLeast(repair.blocks_short, repair.current), `short of copies${repairing}`, short),
    card(countOrLeast(repair.blocks_unreadable, repair.current), "with no live copy", repair.blocks_unreadable > 0),
    card(`${voting} of ${seats}`, "catalog members vote", !catalog_up || voting < seats),
    unchecked > 0
      ? card(String(gateways.length), `gateways; ${unchecked} cannot be checked from this address`, silent > 0)
      : card(`${gateways.length - silent} of ${gateways.length}`, "gateways answer", silent > 0),
  ];
}

/** @param {HolderStatus[]} holders */
function holderRows(holders) {
  const fastest = Math.max(1, ...holders.map(({ speed }) => speed));
  const byName = new Intl.Collator("en", { numeric: true }).compare;
  holders.sort((a, b) => TROUBLE_FIRST.indexOf(a.state) - TROUBLE_FIRST.indexOf(b.state) || byName(a.name, b.name));
  return holders.map(({ name, group, state, draining, part_time, speed, copies, used_bytes, free_bytes }) => {
    const bar = make("div", "");
    bar.style.width = `${(100 * speed) / fastest}%`;
    const figures = [formatCount(copies), formatBytes(used_bytes), formatBytes(free_bytes)];
    return make(
      "tr",
      "",
      make("td", "", name),
      make("td", "", group),
      make("td", state, state + (draining ? ", draining" : part_time ? ", part-time" : "")),
      make("td", "speed", bar),
      ...[formatValue(speed / 1e6), ...figures].map((figure) => make("td", "number", figure)),
    );
  });
}
