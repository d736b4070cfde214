// Each busy group's predicted latency against its measured one. A perfect model puts all on the diagonal.

import { byId, fill, svg } from "./dom.js";
import { latency, sum } from "./format.js";
import { holding } from "./keys.js";
import { protocolColour } from "./palette.js";
import { latencyScale, tickLabel } from "./scales.js";

const chart = byId("model");

const isClose = (band) => Math.abs(band.predicted_ms - band.measured_ms) <= Math.max(0.15 * band.measured_ms, 2);

export function drawModel(view, chosenKey, choose) {
  const bands = view.bands.filter((band) => band.rate >= 1).sort((a, b) => b.rate - a.rate);
  const [left, right, top, bottom] = [44, chart.clientWidth - 8, 4, chart.clientHeight - 20];
  const latencies = bands.flatMap((band) => [band.predicted_ms, band.measured_ms]);
  const [x, y] = [latencyScale(latencies, left, right), latencyScale(latencies, bottom, top)];
  const chosen = view.bands[holding(view.bands, chosenKey)];

  const bubble = (band) => svg("circle", {
    class: band === chosen ? "bubble chosen" : "bubble",
    cx: x.at(band.predicted_ms),
    cy: y.at(band.measured_ms),
    r: 2 + 6 * Math.sqrt(band.rate / bands[0].rate),
    fill: protocolColour(band.protocol),
    stroke: protocolColour(band.protocol),
    on: { pointerdown: () => choose(band.busiest) },
  }, svg("title", {}, band.start,
    `\npredicted ${latency(band.predicted_ms)}`, `, measured ${latency(band.measured_ms)}`));

  fill(chart,
    x.ticks.map((ms) => [
      svg("line", { class: "grid", x1: x.at(ms), x2: x.at(ms), y1: top, y2: bottom }),
      svg("line", { class: "grid", x1: left, x2: right, y1: y.at(ms), y2: y.at(ms) }),
      svg("text", { x: x.at(ms), y: bottom + 16, "text-anchor": "middle" }, tickLabel(ms)),
      svg("text", { x: left - 7, y: y.at(ms) + 4, "text-anchor": "end" }, tickLabel(ms)),
    ]),
    svg("line", { class: "rule", x1: left, y1: bottom, x2: right, y2: top }),
    svg("text", { x: left + 7, y: top + 10 }, "↑ measured"),
    svg("text", { x: right, y: bottom - 7, "text-anchor": "end" }, "predicted →"),
    bands.map(bubble));

  const traffic = (some) => sum(some.map((band) => band.rate));
  const percent = Math.round((100 * traffic(bands.filter(isClose))) / traffic(bands));
  fill(byId("accuracy"), bands.length === 0
    ? "No group has traffic to measure."
    : `Within 15% or 2 ms for ${percent}% of the traffic`);
}
