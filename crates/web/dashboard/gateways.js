// Each gateway's counts, how much of each antenna arrives, and how strong it is.

import { $, counted, html, pill, sourceName } from "./common.js";

const POOR_SHARE = 0.99;
const MAX_NAMED = 8;
// The other counts are of things that went wrong.
const USUAL_COUNTS = ["real_samples", "held_samples", "packets", "heaps", "other_slices"];

const level = ({ pol, power, clipped }) =>
  `pol ${pol} ${power ? `at ${(10 * Math.log10(power)).toFixed(1)} dBFS` : "all zeros"}, ${(100 * clipped).toFixed(1)}% clipped`;

function antennas({ arrived, range, levels }) {
  const feeds = arrived.map(() => []);
  levels.forEach(it => feeds[it.antenna - range[0]]?.push(it));
  return arrived.map((share, index) => ({ share, feeds: feeds[index], words: `antenna ${range[0] + index}: ${Math.floor(100 * share)}%` }));
}

function faulty(gateways, fault, heading) {
  const feeds = gateways.flatMap(it => it.levels).filter(it => it.fault === fault);
  const named = feeds.slice(0, MAX_NAMED).map(it => `antenna ${it.antenna} ${level(it)}`);
  return feeds.length ? [`${heading}: ${named.join("; ")}${feeds.length > MAX_NAMED ? "; …" : ""}`] : [];
}

export function gatewayTroubles(run) {
  const gateways = run?.gateways ?? [];
  const poor = gateways.filter(it => it.active).flatMap(antennas).filter(it => it.share < POOR_SHARE);
  const named = [...new Set(poor.toSorted((a, b) => a.share - b.share).map(it => it.words))];
  const senders = gateways.flatMap(it => it.unusable_senders).map(it => `Cannot use the sender ${it.sender}: ${it.cause}; ${it.cure}`);
  const unsaved = gateways.reduce((sum, it) => sum + (it.counts.unsaved ?? 0), 0);
  return [
    ...(named.length ? [`Not all samples arrive. ${named.slice(0, MAX_NAMED).join(", ")}${named.length > MAX_NAMED ? ", …" : ""}`] : []),
    ...faulty(gateways, "clipping", "Clipping"),
    ...faulty(gateways, "weak", "Weak"),
    ...[...new Set(senders)].slice(0, MAX_NAMED),
    ...(unsaved ? [`${counted(unsaved, "packet")} could not be salvaged`] : []),
  ];
}

export function showGateways(run) {
  const square = ({ share, feeds, words }) => html("i", {
    class: (share >= POOR_SHARE ? "good" : share > 0 ? "warn" : "bad") + (feeds.some(it => it.fault) ? " faulty" : ""),
    title: [words, ...feeds.map(level)].join("\n"),
  });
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
