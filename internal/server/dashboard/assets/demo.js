// The controls and the baseline of `shapeshift demo`, which serves them itself. A real node has no such calls.

import { call } from "./api.js";
import { byId, fill, html, svg } from "./dom.js";
import { latency } from "./format.js";
import { timeScale } from "./scales.js";

const [port, victim, cut, strip] = ["port", "victim", "cut", "phases"].map(byId);
let state;

export async function refreshDemo(change) {
  state = (await call("demo", change)).answer;
  const closedAnyway = state.phase === "port-closure" && !state.port_closed;
  fill(port, state.port_closed ? "Reopen the port" : "Close a port");
  fill(cut, state.cut ? "Heal" : "Cut off");
  port.classList.toggle("active", state.port_closed);
  cut.classList.toggle("active", state.cut !== "");
  port.disabled = closedAnyway;
  victim.disabled = state.cut !== "";
  byId("demo").hidden = false;
}

// periods returns the stretches of time in which a field of the marks had one value.
function periods(field, end) {
  const changes = state.marks.filter((mark, i) => mark[field] !== (state.marks[i - 1]?.[field] ?? ""));
  return changes.map((mark, i) => ({ name: mark[field], from: mark.time, to: changes[i + 1]?.time ?? end }));
}

// baseline returns the model's prediction for the best fixed protocol, if the demo has one.
export const baseline = () => state?.baseline;

// saving returns the name, value and note of the figure that compares the day so far with a baseline.
export function saving({ protocol, predicted_ms, measured_ms }) {
  const percent = Math.round(100 * (measured_ms / predicted_ms - 1));
  return [`Today, against fixed ${protocol}`, `${percent < 0 ? "−" : "+"}${Math.abs(percent)}%`,
    `${latency(measured_ms)} ms, not a predicted ${latency(predicted_ms)}`];
}

export function drawDemo(view) {
  if (!state) return;
  fill(byId("baseline"), `- - - predicted for ${baseline()?.protocol}, the best fixed protocol`).hidden = !baseline();
  if (victim.length !== view.sites.length) {
    fill(victim, view.sites.map((site) => html("option", {}, site.name)).reverse());
  }
  victim.value = state.cut || victim.value;

  const time = timeScale(view, strip.clientWidth);
  const x = (moment) => time.x(Math.min(Math.max(moment, time.start), time.end));
  const visible = (field) => periods(field, time.end)
    .filter((p) => p.name && p.to > time.start && p.from < time.end)
    .map((p) => ({ name: p.name, left: x(p.from), right: x(p.to) }));
  fill(strip,
    visible("phase").map(({ name, left, right }) => [
      svg("line", { class: "rule", x1: left, x2: left, y1: 3, y2: 20 }),
      right - left > 7 * name.length + 6 &&
        svg("text", { class: "phase", x: left + 6, y: 13 }, name.replace("-", " ")),
    ]),
    visible("cut").map(({ name, left, right }) =>
      svg("rect", { class: "failing", x: left, y: 17, width: right - left, height: 2 },
        svg("title", {}, `${name} cut off`))),
    svg("text", { x: time.right + 8, y: 13 }, "traffic now"));
}

export function wireDemo(onError) {
  port.addEventListener("click", () => refreshDemo({ port_closed: !state.port_closed }).catch(onError));
  cut.addEventListener("click", () => refreshDemo({ cut: state.cut ? "" : victim.value }).catch(onError));
}
