// The program's graph, with a box round each piece of the plan.

import { $, bytes, positionsPerSecond, svg } from "./common.js";

const TONES = ["good", "violet", "blue", "warn"];
const [HEIGHT, GAP, ROW_GAP, MARGIN, LABEL] = [44, 76, 14, 14, 20];

// Puts each box in the column after those that feed it, and returns the room taken. Only earlier boxes
// count, so a loop's way back is ignored.
function arrange(boxes, feeds) {
  const columns = [];
  boxes.forEach((box, index) => {
    box.column = Math.max(0, ...boxes.slice(0, index).filter(other => feeds(other, box)).map(other => other.column + 1));
    (columns[box.column] ??= []).push(box);
  });
  const heightOf = column => column.reduce((sum, box) => sum + box.height + ROW_GAP, -ROW_GAP);
  const height = Math.max(...columns.map(heightOf));
  let x = 0;
  for (const column of columns) {
    let y = (height - heightOf(column)) / 2;
    for (const box of column) [box.x, box.y, y] = [x, y, y + box.height + ROW_GAP];
    x += Math.max(...column.map(box => box.width)) + GAP;
  }
  return { width: x - GAP, height };
}

function lay(program) {
  const box = (kind, name, note, reads, writes) =>
    ({ kind, name, note, reads, writes, height: HEIGHT, width: Math.max(name.length * 7.5, note.length * 5.6) + 28 });
  const feeds = (from, to) => from.writes.some(stream => to.reads.includes(stream));
  const group = (boxes, more) => ({ boxes, reads: boxes.flatMap(it => it.reads), writes: boxes.flatMap(it => it.writes), ...more });
  const end = (it, reads, writes) => {
    const type = program.streams[it.stream].type.replace(/\w+=/g, "");
    const boxes = [box("end", it.name, type, reads, writes)];
    return group(boxes, arrange(boxes, feeds));
  };
  const pieces = program.pieces.map((piece, index) => {
    const boxes = piece.stages.map(stage => program.stages[stage]).map(({ name, tables, sequential, reads, writes }) =>
      box("stage", name, [...tables, ...(sequential ? ["sequential"] : [])].join(", "), reads, writes));
    const inner = arrange(boxes, feeds);
    // A long label goes on below the stages.
    const [, ...label] = piece.splitting.length * 6.2 > inner.width
      ? piece.splitting.match(/(.*?)(?: ((?:within|over|to|on) .*))?$/) : [0, piece.splitting];
    const lines = [label[0], ...(label[1]?.split(/(?<=teams,) /) ?? [])];
    const width = Math.max(inner.width, ...lines.map(line => line.length * 6.2)) + 2 * MARGIN;
    boxes.forEach(it => ([it.x, it.y] = [it.x + (width - inner.width) / 2, it.y + MARGIN + LABEL]));
    return group(boxes, { lines, tone: TONES[index % TONES.length], width, height: inner.height + 2 * (MARGIN + LABEL) });
  });
  const groups = [
    ...program.inputs.map(it => end(it, [], [it.stream])), ...pieces, ...program.outputs.map(it => end(it, [it.stream], [])),
  ];
  const size = arrange(groups, feeds);
  for (const it of groups) it.boxes.forEach(box => Object.assign(box, { group: it, x: box.x + it.x, y: box.y + it.y }));
  return { pieces, boxes: groups.flatMap(it => it.boxes), ...size };
}

function drawStream(from, to, stream, boxes) {
  const [x1, y1, x2, y2] = [from.x + from.width, from.y + HEIGHT / 2, to.x, to.y + HEIGHT / 2];
  // One that skips a column, or goes back, bows out below the boxes between.
  const isDetour = x2 < x1 || boxes.some(it => x1 < it.x && it.x + it.width < x2 && Math.abs(it.y - from.y) < HEIGHT / 2);
  const below = x2 < x1 ? Math.max(y1, y2) + HEIGHT / 2 + 5 : Math.max(y1 + HEIGHT / 2 + 14, y2);
  const d = isDetour
    ? `M${x1},${y1} C${x1 + 26},${y1} ${x1 + 26},${below} ${x1 + (x2 < x1 ? 0 : 52)},${below} H${x2 - (x2 < x1 ? 0 : 52)} C${x2 - 26},${below} ${x2 - 26},${y2} ${x2},${y2}`
    : `M${x1},${y1} C${x2 - GAP / 2},${y1} ${x2 - GAP / 2},${y2} ${x2},${y2}`;
  const crosses = from.group !== to.group;
  const x = crosses && !isDetour ? to.group.x - GAP / 2 : (x1 + x2) / 2;
  const y = isDetour ? below + 13 : y2 > y1 + 1 ? y2 + 16 : y2 - 8;
  const path = svg("path", { d, class: crosses ? "crossing" : "" });
  // Within a piece, the labels of a fan would lie on each other.
  if (!crosses && (isDetour || y1 !== y2)) return [path];
  return [path, svg("text", { class: "note", x, y, "data-stream": stream })];
}

function draw(program) {
  const { pieces, boxes, width, height } = lay(program);
  const frame = ({ x, y, width, height }, rx) => svg("rect", { x, y, width, height, rx });
  const text = (it, down, words, kind = "") => svg("text", { class: kind, x: it.x + it.width / 2, y: it.y + down }, words);
  const drawing = svg("svg", { viewBox: `-2 -2 ${width + 4} ${height + 4}`, role: "img" },
    ...pieces.map(it => svg("g", { class: `piece ${it.tone}` }, frame(it, 12),
      ...it.lines.map((line, index) => text(it, index ? it.height - 32 + 13 * index : 21, line)))),
    ...boxes.flatMap(to => to.reads.flatMap(stream =>
      boxes.filter(from => from.writes.includes(stream)).flatMap(from => drawStream(from, to, stream, boxes)))),
    ...boxes.map(it => svg("g", { class: it.kind },
      frame(it, it.kind === "end" ? HEIGHT / 2 : 8), text(it, it.note ? 19 : 26, it.name), text(it, 34, it.note, "note"))));
  Object.assign(drawing.style, { maxWidth: `${width * 1.1}px`, minWidth: `${width * 0.7}px` });
  return drawing;
}

let drawn = null;

export function showGraph(program, run) {
  if (program !== drawn) $("#graph").replaceChildren(program ? draw(program) : "There is no plan yet.");
  drawn = program;
  const pace = program ? positionsPerSecond(program, run.ingest_rate) : 0;
  $("#graph").className = pace ? "flowing" : "";
  for (const label of document.querySelectorAll("#graph [data-stream]")) {
    label.textContent = pace ? `${bytes(pace * program.streams[label.dataset.stream].bytes_per_position)}/s` : "";
  }
}
