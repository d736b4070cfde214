// The mean and p99 latency over time, with the switches and any failures marked beneath them.
// In the demo, a dashed line is the mean that the model predicts for the best fixed protocol.

import { byId, faint, fill, html, showTips, svg } from "./dom.js";
import { clock, count, latency, plural, rate } from "./format.js";
import { latencyScale, tickLabel, timeScale } from "./scales.js";

const chart = byId("latency");
const markHeight = 18;
let time; // the scale of what is shown

// stretchesOf splits the frames where there was no traffic, so that no line is drawn across.
function stretchesOf(frames) {
  const stretches = [];
  frames.forEach((frame, i) => {
    if (!frame.rate) return;
    if (!frames[i - 1]?.rate) stretches.push([]);
    stretches.at(-1).push(frame);
  });
  return stretches;
}

function lines(frames, y) {
  const points = (some, field) => some.map((f) => `${time.x(f.time).toFixed(1)},${y(f[field]).toFixed(1)}`);
  return stretchesOf(frames).map((stretch) => {
    const [mean, p99] = [points(stretch, "mean_ms"), points(stretch, "p99_ms")];
    return [
      svg("polygon", { class: "spread", points: [...mean, ...p99.toReversed()].join(" ") }),
      svg("polyline", { class: "series p99", points: p99.join(" ") }),
      svg("polyline", { class: "series mean", points: mean.join(" ") }),
    ];
  });
}

function baselineLine(series, y) {
  const points = series.map((p) => `${time.x(p.time).toFixed(1)},${y(p.mean_ms).toFixed(1)}`);
  return points.length > 0 && svg("polyline", { class: "series baseline", points: points.join(" ") });
}

function marks(frames, floor) {
  const most = Math.max(4, ...frames.map((frame) => frame.switches));
  return frames.map((frame, i) => {
    const [x, width] = [time.edge(i), time.x(frame.time) - time.edge(i)];
    const height = 2 + (markHeight - 4) * Math.sqrt(frame.switches / most);
    return [
      frame.switches > 0 &&
        svg("rect", { class: "switch", x, y: floor - height, width: Math.min(width, 2), height }),
      frame.failed > 0 && svg("rect", { class: "failing", x, y: floor + 1, width: width + 0.5, height: 2 }),
    ];
  });
}

function endLabels(frame, y) {
  const x = time.right + 8;
  const mean = y(frame.mean_ms) + 4;
  return frame.rate > 0 && [
    svg("text", { class: "p99", x, y: Math.min(y(frame.p99_ms) + 4, mean - 13) }, `p99 ${latency(frame.p99_ms)}`),
    svg("text", { class: "mean", x, y: mean }, `mean ${latency(frame.mean_ms)}`),
  ];
}

export function drawLatency(view, baseline) {
  const { frames } = view;
  const floor = chart.clientHeight - 20;
  time = timeScale(view, chart.clientWidth);
  const predicted = baseline?.series.filter((p) => p.time >= time.start && p.time <= time.end) ?? [];
  const shown = [...frames.flatMap((f) => [f.mean_ms, f.p99_ms]), ...predicted.map((p) => p.mean_ms)];
  const latencies = latencyScale(shown, floor - markHeight - 4, 0);
  const across = (y) => svg("line", { class: "grid", x1: time.left, x2: time.right, y1: y, y2: y });
  const aside = (y, text) => svg("text", { x: time.left - 9, y: y + 4, "text-anchor": "end" }, text);
  fill(chart,
    latencies.ticks.map((ms) => [across(latencies.at(ms)), aside(latencies.at(ms), tickLabel(ms))]),
    across(floor),
    aside(floor - 6, "switches"),
    time.ticks.map((t) => svg("text", { x: time.x(t), y: floor + 17, "text-anchor": "middle" }, clock(t))),
    marks(frames, floor),
    lines(frames, latencies.at),
    baselineLine(predicted, latencies.at),
    endLabels(frames.at(-1), latencies.at));
}

showTips(chart, ({ x }) => {
  const frame = time?.frameAt(x);
  return frame && [
    `mean ${latency(frame.mean_ms)} ms, p99 ${latency(frame.p99_ms)} ms`,
    frame.switches > 0 && plural(frame.switches, "switch", "switches"),
    frame.failed > 0 && html("span", { class: "bad" }, `${rate(frame.failed)} failed a second`),
    faint(`${clock(frame.time)}, ${count(frame.rate)} requests a second`),
  ];
});
