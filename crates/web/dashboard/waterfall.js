// One line of an output against time, such as a beam's spectrum. Each value is shown against its own recent
// level, or the shape of the band would hide everything else.

import { $, address, counted, html, positionsPerSecond } from "./common.js";

const LINES_A_SECOND = 15;
const COLOURS = [[5, 3, 13], [48, 16, 92], [139, 40, 128], [226, 82, 98], [253, 163, 110], [252, 250, 200]];

const canvas = $("#plot canvas"), context = canvas.getContext("2d"), form = $("#choice");
let watched, events, seen;

function colour(fraction) {
  const at = Math.max(0, Math.min(0.999, fraction)) * (COLOURS.length - 1), below = Math.floor(at);
  return [...COLOURS[below].map((part, index) => part + (COLOURS[below + 1][index] - part) * (at - below)), 255];
}

function addLine({ first, count, values }, isSpectrum) {
  if (!seen) {
    seen = { lines: 0, levels: [...values], scatter: 0, next: first };
    canvas.height = values.length;
  }
  const weight = 1 / Math.min(++seen.lines, 300);
  const excess = values.map((value, index) => (value - seen.levels[index]) / (Math.abs(seen.levels[index]) || 1));
  seen.scatter += weight * (excess.map(Math.abs).sort((a, b) => a - b)[values.length >> 1] - seen.scatter);
  const column = context.createImageData(1, values.length);
  const { order, sideband } = isSpectrum ? watched.labels()?.band ?? { order: "fft" } : { order: "rising" };
  const isFalling = order === "falling" || (order !== "rising" && sideband === "lower");
  values.forEach((value, index) => {
    const place = (index + (order === "fft" ? values.length >> 1 : 0)) % values.length;
    const row = isFalling ? place : values.length - 1 - place;
    const score = excess[index] / (seen.scatter || 1);
    column.data.set(colour(0.14 + Math.asinh(score / 4) / 3.2), 4 * row);
    seen.levels[index] += weight * (value - seen.levels[index]) * (score > 8 ? 0.1 : 1);
  });
  // What the viewer had to skip shows as a blank.
  const step = first === seen.next ? 1 : 4;
  context.globalCompositeOperation = "copy";
  context.drawImage(canvas, -step, 0);
  context.putImageData(column, canvas.width - 1, 0);
  seen.next = first + count;
  $("#caption").textContent = `${moment(seen.next)}, ${span(count)} to a column`;
}

/** When an output begins: in UTC if the program says when it started, and otherwise by its number. */
function moment(token) {
  const { start, interval } = watched.labels() ?? {};
  if (!start) return `output ${token.toLocaleString("en")}`;
  return `${new Date(Date.parse(start) + 1000 * token * interval).toISOString().slice(0, -1).replace("T", " ")} UTC`;
}

function span(count) {
  const interval = watched.labels()?.interval;
  return interval ? `${Number((1000 * count * interval).toPrecision(3))} ms` : counted(count, "output");
}

/** The marks of the vertical axis from the top down, and their unit. */
function scale({ name, len }) {
  const band = watched.labels()?.band;
  if (name !== "channel") return [[len - 1, 0], name];
  if (!band) return [["+½", "0", "−½"], "cycles a sample"];
  // An FFT has one more channel on one side of the middle.
  const skew = ["fft", "shifted"].includes(band.order) && len % 2 === 0 ? (band.sideband === "lower" ? 0.5 : -0.5) : 0;
  const megahertz = part => (band.middle + (part * len + skew) * band.channel_width) / 1e6;
  const digits = Math.max(0, 2 - Math.floor(Math.log10(megahertz(1) - megahertz(0))));
  return [[0.5, 0.25, 0, -0.25, -0.5].map(part => megahertz(part).toFixed(digits) + (part ? "" : " MHz")), "MHz"];
}

function watch() {
  events?.close();
  seen = undefined;
  context.clearRect(0, 0, canvas.width, canvas.height);
  $("#caption").textContent = watched ? "waiting for output" : "";
  if (!watched?.average) return;
  const { output, ...indices } = Object.fromEntries(new FormData(form));
  const last = watched.stream().axes.at(-1) ?? { len: 1 }, isSpectrum = last.name === "channel";
  const [marks, unit] = scale(last);
  $("#scale").replaceChildren(...marks.map(mark => html("span", { title: unit }, mark)));
  const query = new URLSearchParams({ ...indices, average: watched.average });
  events = new EventSource(address(`outputs/${encodeURIComponent(output)}/waterfall?${query}`));
  events.onmessage = ({ data }) => addLine(JSON.parse(data), isSpectrum);
  events.onerror = () => events.readyState === EventSource.CLOSED && ($("#caption").textContent = "not to be had; trying again");
}

function offerIndices() {
  const fields = watched.stream().axes.slice(0, -1).map(({ name, len }) =>
    html("label", {}, name, html("input", { name, type: "number", min: 0, max: len - 1, value: 0, required: "" })));
  form.replaceChildren(form.firstChild, ...fields);
}

export function showWaterfall(program, run, history) {
  if (watched?.run !== (program && run.id)) {
    const stream = () => program.streams[program.outputs[form.firstChild.selectedIndex].stream];
    const labels = () => program.outputs[form.firstChild.selectedIndex].labels;
    watched = program && { run: run.id, stream, labels, average: 0 };
    form.replaceChildren();
    watch();
    if (!watched) return;
    form.append(html("select", { name: "output", "aria-label": "output" }, ...program.outputs.map(it => html("option", {}, it.name))));
    offerIndices();
  }
  if (!watched) return;
  // A viewer costs the nodes a little, so a page that nobody can see has none.
  if (document.hidden) return events?.close();
  // A new scale clears the picture, so neither a stall nor the burst after it may cause one.
  const rates = history.map(it => it.output_rate || it.ingest_rate).filter(Boolean).slice(-60).sort((a, b) => a - b);
  if (!rates.length) return;
  const pace = positionsPerSecond(program, rates[rates.length >> 1]) * watched.stream().tokens_per_position;
  const average = Math.max(1, Math.round(pace / LINES_A_SECOND));
  if (average > 3 * watched.average || 3 * average < watched.average || events.readyState === EventSource.CLOSED) {
    watched.average = average;
    if (form.checkValidity()) watch();
  }
}

form.onsubmit = event => event.preventDefault();
form.onchange = ({ target }) => {
  if (target === form.firstChild) offerIndices();
  if (form.reportValidity()) watch();
};
