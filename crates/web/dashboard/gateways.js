// Each gateway's counts, and how much of each antenna arrives.

import { $, counted, html, pill, sourceName } from "./common.js";

const POOR_SHARE = 0.99;
const MAX_NAMED = 8;
// The other counts are of things that went wrong.
const USUAL_COUNTS = ["real_samples", "held_samples", "packets", "heaps", "other_slices"];

const antennas = ({ arrived, range }) =>
  arrived.map((share, index) => ({ share, words: `antenna ${range[0] + index}: ${Math.floor(100 * share)}%` }));

export function gatewayTroubles(run) {
  const gateways = run?.gateways ?? [];
  const poor = gateways.filter(it => it.active).flatMap(antennas).filter(it => it.share < POOR_SHARE);
  const named = [...new Set(poor.toSorted((a, b) => a.share - b.share).map(it => it.words))];
  const senders = gateways.flatMap(it => it.unusable_senders).map(it => `Cannot use the sender ${it.sender}: ${it.cause}; ${it.cure}`);
  const unsaved = gateways.reduce((sum, it) => sum + (it.counts.unsaved ?? 0), 0);
  return [
    ...(named.length ? [`Not all samples arrive. ${named.slice(0, MAX_NAMED).join(", ")}${named.length > MAX_NAMED ? ", …" : ""}`] : []),
    ...[...new Set(senders)].slice(0, MAX_NAMED),
    ...(unsaved ? [`${counted(unsaved, "packet")} could not be salvaged`] : []),
  ];
}

export function showGateways(run) {
  const square = ({ share, words }) => html("i", { class: share >= POOR_SHARE ? "good" : share > 0 ? "warn" : "bad", title: words });
  const row = gateway => {
    const counts = Object.entries(gateway.counts).filter(([name, count]) => count && !USUAL_COUNTS.includes(name));
    const words = counts.map(([name, count]) => `${count.toLocaleString("en")} ${name.replaceAll("_", " ")}`);
    return html("li", {},
      gateway.active ? pill("good", "active") : pill("", "standby"),
      html("span", {}, sourceName(gateway)),
      html("div", {}, ...antennas(gateway).map(square)),
      html("small", {}, [counted(gateway.counts.packets ?? 0, "packet"), ...words].join(", ")));
  };
  $("#gateways").hidden = !run?.gateways.length;
  $("#gateways ul").replaceChildren(...(run?.gateways ?? []).map(row));
}
