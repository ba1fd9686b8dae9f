// Where the processor time goes: one bar, with a stretch for each kernel.

import { $, bytes, html, percent } from "./common.js";

const TONES = ["good", "violet", "blue", "warn"];
const MAX_NAMED = 8;

function capacity(run) {
  if (!run.capacity || run.evidence === "unknown") return "what the plan can carry is not known under this load";
  return run.evidence === "measured" ? `the plan carries ${bytes(run.capacity)}/s flat out` : `the plan can carry about ${bytes(run.capacity)}/s`;
}

export function showStages(run) {
  const loads = run?.stage_loads ?? [];
  const total = loads.reduce((sum, it) => sum + it.cores, 0);
  $("#stages").hidden = !total;
  if (!total) return;
  const parts = loads.map(({ stages, cores }, index) => ({
    words: `${stages.join(" + ") || "moving data"} ${percent(cores / total)}`,
    tone: stages.length ? TONES[index % TONES.length] : "",
    cores,
  }));
  const stretch = ({ words, tone, cores }) => {
    const element = html("i", { class: tone, title: words });
    element.style.flexGrow = (100 * cores) / total;
    return element;
  };
  $("#stages small").textContent = `${total.toFixed(2)} cores are at work; ${capacity(run)}`;
  $("#stages div").replaceChildren(...parts.map(stretch));
  $("#stages ul").replaceChildren(...parts.slice(0, MAX_NAMED).map(it => html("li", { class: it.tone }, it.words)));
}
