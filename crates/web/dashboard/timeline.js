// What the leader has decided, and why.

import { $, duration, html, pill } from "./common.js";

const TONES = { switch: "violet", slow: "blue", note: "" };

function placed(element, fraction) {
  element.style.left = `${100 * fraction}%`;
  return element;
}

export function showTimeline(why) {
  const stay = why.findLast(it => it.kind === "stay");
  $("#stay").textContent = $("#stay").title = stay ? `last left the plan alone: ${stay.reason}` : "";
  const moves = why.filter(it => it.kind !== "stay").sort((a, b) => a.seconds_ago - b.seconds_ago);
  const span = 60 * 2 ** Math.max(0, Math.ceil(Math.log2((moves.at(-1)?.seconds_ago ?? 0) / 60)));
  const ticks = [0.25, 0.5, 0.75, 1].map(at => placed(html("span", {}, at < 1 ? `${duration(span * (1 - at))} ago` : "now"), at));
  const marks = moves.map(it => placed(html("i", { class: TONES[it.kind], title: it.reason }), 1 - it.seconds_ago / span));
  $("#track").replaceChildren(...ticks, ...marks);
  $("#decisions").replaceChildren(...moves.map(it => html("li", {},
    html("time", {}, new Date(Date.now() - 1000 * it.seconds_ago).toLocaleTimeString("en-GB")),
    pill(TONES[it.kind], it.epoch ? `epoch ${it.epoch}` : it.kind),
    html("p", { title: it.reason }, it.reason))));
}
