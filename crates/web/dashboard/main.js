// Asks how things stand once a second, and hands the answer to each panel.

import { showCandidates } from "./candidates.js";
import { $, ask, counted, delay, html, order, pill, sourceName } from "./common.js";
import { inputShortfall, showFigures } from "./figures.js";
import { gatewayTroubles, showGateways } from "./gateways.js";
import { showGraph } from "./graph.js";
import { showNodes } from "./nodes.js";
import { showStages } from "./stages.js";
import { showTimeline } from "./timeline.js";
import { showWaterfall } from "./waterfall.js";

const STATE_TONES = { running: "good", loading: "blue", halted: "bad" };
const MAX_NAMED = 8;

const AT_EASE = {
  idle: "No program is running. Start one with retune submit.",
  ended: "The stream has ended.",
};

function showWaiting(tone, lines) {
  $("#waiting").className = tone;
  $("#waiting").replaceChildren(...lines.map(line => html("li", {}, line)));
}

function showState(tone, state) {
  Object.assign($("#state"), { className: `pill ${tone}`, textContent: state });
  document.title = `${state} · retune`;
}

// What is down needs a person's attention, even while nothing waits for it.
function absences({ nodes, store_members, run }) {
  const line = (all, state, what) => {
    const names = all.filter(it => it.state === state).map(it => it.name);
    const listed = names.slice(0, MAX_NAMED).join(", ") + (names.length > MAX_NAMED ? ", …" : "");
    return names.length ? [`${counted(names.length, what)} ${state}: ${listed}`] : [];
  };
  const filled = (run?.sources ?? []).filter(it => it.absent).map(it => ({ name: sourceName(it), state: "filled with zeros" }));
  return [...line(filled, "filled with zeros", "source"), ...line(nodes, "down", "node"), ...line(nodes, "silent", "node"), ...line(store_members, "down", store_members[0]?.name.startsWith("/") ? "control store folder" : "etcd member")];
}

// Input that output is waiting for has its own line. Of what has been given up, the latest is enough.
function losses(run) {
  const describe = ({ nodes, input }) => {
    const stretch = it => `${sourceName(it)} in tokens ${it.tokens[0][0]}..${it.tokens.at(-1)[1]}`;
    const listed = input.slice(0, MAX_NAMED).map(stretch).join(", ") + (input.length > MAX_NAMED ? ", …" : "");
    return `lost with ${nodes.join(", ")}: ${listed || "the saved state"}`;
  };
  const kept = run?.missing && !run.missing.holds_up_output ? [`Input that was kept for dumps was ${describe(run.missing)}`] : [];
  return [...kept, ...(run?.losses ?? []).slice(-1).map(it => `The run has given up what was ${describe(it)}`)];
}

function showHeader(status, mayControl, shortfall) {
  const { run, state, waiting_for } = status;
  showState(STATE_TONES[state] ?? "", state);
  const facts = run ? [run.program.split("/").pop(), `epoch ${status.epoch}`, run.tuning ? "tuner on" : "tuner paused"] : [];
  if (run?.preparing) facts.push(`preparing epoch ${run.preparing}`);
  if (run?.on_probation) facts.push(`epoch ${run.on_probation} on probation`);
  if (run?.undone) facts.push(`epoch ${run.undone} undone`);
  $("#facts").textContent = [...facts, `led by ${status.controller}${status.confirmed ? "" : ", unconfirmed"}`].join("  ·  ");
  $("#right").textContent = mayControl ? "may control" : "watching only";
  $("#tune").hidden = $("#switch").hidden = !(mayControl && run);
  $("#tune").textContent = run?.tuning ? "Pause tuner" : "Release tuner";
  $("#tune").onclick = () => order($("#tune"), run.tuning ? "tune/pause" : "tune/release");
  $("#switch").onclick = () => order($("#switch"), "switch", "Move to the best plan that differs from this one?");
  const troubles = [...waiting_for.map(what => `Waiting for ${what}`), ...absences(status), ...losses(run), ...gatewayTroubles(run)];
  // A file may be fed at any rate, but digitisers send by the clock.
  if (shortfall && run.gateways.length) troubles.push(shortfall);
  if (troubles.length) showWaiting(state === "halted" ? "bad" : "warn", troubles);
  else if (shortfall) showWaiting("", [`Nothing is being waited for. ${shortfall}`]);
  else showWaiting(state === "running" ? "good" : "", [AT_EASE[state] ?? "On time. Nothing is being waited for."]);
}

function showClients(run) {
  const row = (state, name, note) => html("li", {}, html("span", {}, name), html("small", {}, note), state);
  const presence = it => (it.connected ? pill("good", "connected") : pill("warn", "away"));
  const subscriptions = (run?.subscriptions ?? []).map(it =>
    row(presence(it), `${it.output} to ${it.name}`, it.best_effort ? "best effort" : `${delay(it.delay_seconds)} behind`));
  const sources = (run?.sources ?? []).toSorted((a, b) => a.acknowledged - b.acknowledged || a.range[0] - b.range[0]).map(it =>
    row(it.absent ? pill("warn", "zeros") : it.end === null ? presence(it) : pill("", "closed"), sourceName(it), counted(it.acknowledged, "token")));
  $("#clients ul").replaceChildren(...subscriptions, ...sources);
}

let program, planned;

async function refresh() {
  const look = path => ask(path, { signal: AbortSignal.timeout(8000) });
  // Decisions cannot be had while the control store hangs, and the status then matters most.
  const looks = [look("session"), look("status"), look("why").catch(() => []), look("history")];
  const [session, status, why, history] = await Promise.all(looks);
  const plan = status.epoch ? `${status.run.id} ${status.epoch}` : undefined;
  if (plan !== planned) [program, planned] = [plan && (await look("program")), plan];
  document.body.dataset.run = status.run?.id ?? "";
  showHeader(status, session.right === "control", status.state === "running" && inputShortfall(program, history));
  showFigures(status, history);
  showGraph(program, status.run);
  showStages(status.run);
  showNodes(status.nodes, session.right === "control");
  showWaterfall(program, status.run, history);
  showCandidates(program, status);
  showGateways(status.run);
  showTimeline(why);
  showClients(status.run);
}

for (;;) {
  const second = new Promise(resolve => setTimeout(resolve, 1000));
  try {
    await refresh();
    document.body.className = "";
  } catch (error) {
    // Old figures must not pass for present ones.
    document.body.className = "stale";
    showState("bad", "out of touch");
    showWaiting("bad", [`What follows is out of date: ${error.message}`]);
  }
  await second;
}
