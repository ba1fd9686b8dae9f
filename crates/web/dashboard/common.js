// Asking the controller, making elements, and putting numbers in words.

export const $ = selector => document.querySelector(selector);

// A browser refuses to fetch from an address with a password in it, which a relative one would inherit.
export const address = path => new URL(`api/${path}`, location.origin + location.pathname);

export async function ask(path, options) {
  const response = await fetch(address(path), options);
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.error);
  return answer;
}

// The order names the run that is on the page, so it cannot act on one that began while the question was open.
export async function order(button, path, question) {
  const { run } = document.body.dataset;
  if (question && !confirm(question)) return;
  button.disabled = $("#refusal").hidden = true;
  try {
    await ask(path, { method: "POST", headers: run ? { "Retune-Run": run } : {} });
  } catch (error) {
    Object.assign($("#refusal"), { hidden: false, textContent: error.message });
  }
  button.disabled = false;
}

// Text is only ever appended as text, because names and reasons come from others.
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}
export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
export const pill = (tone, text) => html("span", { class: `pill ${tone}` }, text);

export function bytes(count) {
  const power = Math.max(0, Math.min(5, Math.floor(Math.log10(count / 0.9995) / 3)));
  const amount = power ? (count / 1000 ** power).toPrecision(3) : Math.round(count);
  return `${amount} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

export function duration(seconds) {
  if (seconds < 100) return `${+seconds.toFixed(1)} s`;
  return seconds < 6000 ? `${+(seconds / 60).toFixed(1)} min` : `${+(seconds / 3600).toFixed(1)} h`;
}

// Consumers report only so often, so a shorter delay cannot be told from none.
export const delay = seconds => (seconds < 0.1 ? "< 0.1 s" : duration(seconds));
export const percent = fraction => `${+(100 * fraction).toFixed(fraction < 0.01 ? 2 : 0)}%`;
export const counted = (count, thing) => `${count.toLocaleString("en")} ${thing}${count === 1 ? "" : "s"}`;

export function positionsPerSecond(program, rate) {
  return rate / program.inputs.reduce((sum, input) => sum + program.streams[input.stream].bytes_per_position, 0);
}

export const sourceName = ({ input, range, other_axes }) =>
  [input, range.join(".."), ...Object.entries(other_axes).map(([axis, ends]) => `${axis}=${ends.join("..")}`)].join(" ");
