// The map of nodes: cards for a few, and a cell each for a thousand. Trouble has a colour and a letter,
// and is also listed by cause.

import { $, bytes, counted, html, order, percent, pill } from "./common.js";

const [MOST_CARDS, MOST_NAMED] = [24, 6];

// Worst first.
const CONDITIONS = [
  ["down", "bad", "×"], ["silent", "bad", "?"],
  ["slow disk", "warn", "D"], ["slow link", "warn", "L"], ["slow processor", "warn", "P"],
  ["joining", "blue", "+"], ["catching up", "blue", "+"], ["draining", "violet", "–"], ["drained", "violet", "–"],
].map(([name, tone, letter]) => ({ name, tone, letter }));
const WELL = { name: "up", tone: "good", letter: "" };

function condition(node) {
  const name = node.state !== "up" ? node.state : node.blame ? `slow ${node.blame}` : node.catching_up && "catching up";
  return CONDITIONS.find(it => it.name === name) ?? WELL;
}

const seconds = ({ secs, nanos }) => secs + nanos / 1e9;
const speed = node => (node.speed === null ? "" : `${node.speed.toFixed(2)}×`);
const collator = new Intl.Collator("en", { numeric: true });

let known = new Map(), chosen, mayControl;

// The fraction of its cores that worked since we last looked.
function busy(node) {
  const before = known.get(node.name);
  if (!before || node.state === "down") return 0;
  const [worked, passed] = ["busy", "clock"].map(key => seconds(node.usage[key]) - seconds(before.usage[key]));
  return passed > 0 ? Math.min(1, Math.max(0, (worked / passed / node.cores + before.busy) / 2)) : before.busy;
}

function describe(node) {
  const figures = node.state === "down" ? [] : [
    ...(node.speed === null ? [] : [`speed ${speed(node)}`]), `${percent(node.busy)} busy`, `${percent(node.share)} of input`,
    `${counted(node.usage.queue, "task")} queued`, `${bytes(node.stored_bytes)} stored`,
  ];
  return [`${node.name} on ${node.host}`, node.condition.name, ...figures].join(" · ");
}

function showChosen() {
  const [node, button] = [known.get(chosen), $("#node button")];
  const hint = known.size > MOST_CARDS ? "Brighter is busier." : "The bar shows how busy it is, and a median node has speed 1.";
  $("#node span").textContent = node ? describe(node) : `${hint} Choose a node to see more.`;
  for (const cell of $("#map").children) cell.ariaPressed = cell.value === chosen;
  const action = { up: "drain", draining: "undrain", drained: "undrain" }[node?.state];
  button.hidden = !(mayControl && action);
  button.textContent = action === "drain" ? "Drain" : "Put back";
  button.onclick = () =>
    order(button, `nodes/${encodeURIComponent(chosen)}/${action}`, action === "drain" && `Move all work and copies off ${chosen}?`);
}

function showTroubles(nodes) {
  const lines = CONDITIONS.flatMap(it => {
    const some = nodes.filter(node => node.condition === it).sort((a, b) => a.speed - b.speed);
    const names = some.slice(0, MOST_NAMED).map(node => (it.letter === "P" ? `${node.name} at ${speed(node)}` : node.name));
    const rest = some.length > MOST_NAMED ? ` and ${some.length - MOST_NAMED} more` : "";
    return some.length ? [html("li", {}, pill(it.tone, `${it.letter} ${it.name}`), names.join(", ") + rest)] : [];
  });
  $("#troubles").replaceChildren(...lines);
}

export function showNodes(reported, control) {
  const nodes = reported.map(node => ({ ...node, busy: busy(node), condition: condition(node) }));
  // By host, so that a sick rack shows as a patch.
  nodes.sort((a, b) => collator.compare(a.host, b.host) || collator.compare(a.name, b.name));
  [known, mayControl] = [new Map(nodes.map(node => [node.name, node])), control];

  const [map, areCards] = [$("#map"), nodes.length <= MOST_CARDS];
  const side = Math.max(10, Math.min(36, Math.floor(Math.sqrt((map.clientWidth * 230) / nodes.length)) - 2));
  map.className = areCards ? "cards" : "";
  map.style.setProperty("--cell", `${areCards ? 138 : side}px`);
  // Cells are kept, so that focus and tooltips last.
  while (map.children.length > nodes.length) map.lastChild.remove();
  nodes.forEach((node, index) => {
    const cell = map.children[index] ?? map.appendChild(html("button"));
    const summary = node.condition === WELL ? [speed(node), `${percent(node.share)} of input`].filter(Boolean).join(" · ") : node.condition.name;
    const textContent = areCards ? `${node.name}\n${summary}` : node.condition.letter;
    Object.assign(cell, { textContent, className: node.condition.tone, value: node.name, title: describe(node) });
    cell.style.setProperty("--busy", node.busy.toFixed(2));
  });
  $("#census").textContent = `${nodes.filter(node => node.state === "up").length} of ${nodes.length} up`;
  showTroubles(nodes);
  showChosen();
}

$("#map").onclick = ({ target }) => {
  chosen = target.value === chosen ? undefined : target.value;
  showChosen();
};
