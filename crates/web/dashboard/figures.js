// Rate, delay, backlog and copies: now, and over the last minutes.

import { $, bytes, counted, delay, duration, html, percent, svg } from "./common.js";

const LATE_SECONDS = 1.5;
const RATE_SECONDS = 10;
const LEAST_RATE_SHARE = 0.9;

// Seconds in which no leader answered stay blank.
function chart(history, key, top) {
  const now = history.at(-1)?.time ?? 0;
  const span = Math.max(60, now - (history[0]?.time ?? 0));
  const stretches = [];
  history.forEach((moment, index) => {
    if (!index || moment.time - history[index - 1].time > 3) stretches.push([]);
    stretches.at(-1).push([100 - (100 * (now - moment.time)) / span, 39 - (36 * moment[key]) / top]);
  });
  const paths = stretches.flatMap(points => [
    svg("path", { class: "area", d: `M${points[0][0]},40 L${points.join(" ")} V40` }),
    svg("path", { class: "line", d: `M${points.join(" ")}` }),
  ]);
  return svg("svg", { viewBox: "0 0 100 40", preserveAspectRatio: "none" }, svg("title", {}, `The last ${duration(span)}`), ...paths);
}

// Nobody counts the blocks of a node that has only just gone, or those whose two holders have both gone.
function copies({ single_copies, stale_nodes, nodes, run }) {
  if (run?.missing) return { tone: "bad", value: "input lost", note: `with ${run.missing.nodes.join(", ")}` };
  if (single_copies) return { tone: "warn", value: counted(single_copies, "block"), note: "on only one node" };
  const doubted = run ? nodes.filter(node => node.in_doubt || node.state === "silent").length : 0;
  if (doubted) return { tone: "warn", value: "in doubt", note: `checking what ${counted(doubted, "node")} held` };
  if (run && stale_nodes) return { tone: "warn", value: "unknown", note: `no fresh figures from ${counted(stale_nodes, "node")}` };
  return { tone: "good", value: "2 of each", note: "acknowledged block" };
}

export function showFigures(status, history) {
  const run = status.run ?? { ingest_rate: 0, output_rate: 0, delay_seconds: 0, backlog_bytes: 0, held_bytes: 0, ingested: 0, floor: 0, limit: 0 };
  const figure = ({ title, key, words, value, note, tone, least }) => {
    const peak = Math.max(0, ...history.map(moment => moment[key]));
    return html("div", { class: `figure ${tone}`, id: title.toLowerCase() },
      html("h2", {}, title, html("small", {}, peak ? `peak ${words(peak)}` : "")),
      html("p", {}, html("b", {}, value ?? words(run[key])), html("span", {}, note)),
      chart(history, key, Math.max(peak, least)));
  };
  const rate = count => `${bytes(count)}/s`;
  const used = Math.min(1, (run.ingested - run.floor) / Math.max(1, run.limit - run.floor));
  $("#figures").replaceChildren(...[
    { title: "Rate", key: "ingest_rate", words: rate, note: `in; ${rate(run.output_rate)} through`, tone: "good", least: 1 },
    { title: "Delay", key: "delay_seconds", words: delay, note: "from disk to consumer", least: 1,
      tone: run.delay_seconds > LATE_SECONDS ? "warn" : "blue" },
    { title: "Backlog", key: "backlog_bytes", words: bytes, least: 1,
      note: `to compute; ${bytes(run.held_bytes)} held for readers, store ${percent(Math.max(0, used))} full`,
      tone: used > 0.8 ? "warn" : "violet" },
    { title: "Copies", key: "single_copies", words: count => `${count} single`, least: 1, ...copies(status) },
  ].map(figure));
}

// What to say if input has lately come well below the program's `sample_rate`, from which the labels are made.
export function inputShortfall(program, history) {
  const output = program?.outputs.find(it => it.labels);
  const recent = history.slice(-RATE_SECONDS);
  if (!output || !recent.length) return undefined;
  const positionRate = 1 / (output.labels.interval * program.streams[output.stream].tokens_per_position);
  const declared = program.inputs.reduce((sum, it) => sum + positionRate * program.streams[it.stream].bytes_per_position, 0);
  const share = recent.reduce((sum, it) => sum + it.ingest_rate, 0) / recent.length / declared;
  return share < LEAST_RATE_SHARE ? `Input is coming at ${percent(share)} of its declared rate, ${bytes(declared)}/s.` : undefined;
}
