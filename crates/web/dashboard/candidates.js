// The bursts that the program's search has found since the page was opened, newest first.

import { $, address, html } from "./common.js";

const MAX_ROWS = 100;

const rows = $("#candidates tbody");
let watched, events, refusal;

function addRow({ utc, sample, beam, dm, trial, width, snr }) {
  const key = `${sample}-${beam}`;
  // A stream that is opened again may repeat its last candidate.
  if (rows.querySelector(`[data-key="${key}"]`)) return;
  const when = utc ? `${utc.slice(0, 23).replace("T", " ").replace("Z", "")} UTC` : `sample ${sample.toLocaleString("en")}`;
  const cells = [when, beam, dm?.toFixed(1) ?? "", trial, width, snr.toFixed(1)];
  rows.prepend(html("tr", { "data-key": key }, ...cells.map(cell => html("td", {}, cell))));
  rows.children[MAX_ROWS]?.remove();
}

// An EventSource does not say why it was refused.
async function explainRefusal(url) {
  const response = await fetch(url);
  if (response.ok) return response.body.cancel();
  const { error } = await response.json();
  refusal = `: ${error}`;
}

export function showCandidates(program, { run, state }) {
  const output = program?.outputs.find(it => it.has_candidates);
  const wanted = output && `${run.id} ${output.name}`;
  $("#candidates").hidden = !output;
  if (wanted !== watched) {
    events?.close();
    rows.replaceChildren();
    [watched, events, refusal] = [wanted, undefined, ""];
  }
  if (!output) return;
  const isFollowing = events?.readyState === EventSource.OPEN;
  $("#candidates small").textContent = isFollowing ? `in ${output.name}, since this page was opened` : `not following ${output.name} now${refusal}`;
  if (state !== "ended" && (!events || events.readyState === EventSource.CLOSED)) {
    const url = address(`outputs/${encodeURIComponent(output.name)}/candidates`);
    events = new EventSource(url);
    events.onopen = () => (refusal = "");
    events.onmessage = event => addRow(JSON.parse(event.data));
    events.onerror = ({ target }) => {
      if (target.readyState === EventSource.CLOSED) explainRefusal(url).catch(() => (refusal = ""));
      target.close();
    };
  }
}
