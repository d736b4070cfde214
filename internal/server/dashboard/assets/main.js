// Keeps a copy of the node's overview up to date, and draws it.

import { call, sleep } from "./api.js";
import { baseline, drawDemo, refreshDemo, saving, wireDemo } from "./demo.js";
import { byId, fill, html } from "./dom.js";
import { explain } from "./explain.js";
import { clock, count, latency, plural, rate, sum } from "./format.js";
import { drawKeySpace, wireKeySpace } from "./keyspace.js";
import { drawModel } from "./model.js";
import { watchOutages } from "./outages.js";
import { drawShifts } from "./shifts.js";
import { drawSites } from "./sites.js";
import { sampleTop } from "./top.js";
import { drawLatency } from "./latency.js";

const maxFrames = 600;

let view = { frames: [] }; // the latest answer, but with all the frames, and stripes in each
let chosenKey; // until the visitor chooses, the busiest group is explained
let busiestKey = "";
let drawnUpTo = 0; // the time of the newest frame on the page

async function refresh() {
  const { answer, inDemo } = await call(`overview?after=${view.frames.at(-1)?.time ?? 0}`);
  if (view.frames.length > 0 && (answer.node !== view.node || answer.recording !== view.recording)) {
    view = { frames: [] };
    return refresh();
  }
  answer.frames.forEach((frame, i) => (frame.stripes ??= answer.frames[i - 1].stripes));
  view = { ...answer, frames: [...view.frames, ...answer.frames].slice(-maxFrames) };

  // It takes a clear lead to move the explanation, so that it stays long enough to be read.
  const followed = view.bands.find((band) => band.busiest === busiestKey);
  const top = view.bands.reduce((a, b) => (b.rate > a.rate ? b : a), view.bands[0]);
  if (top && !(2 * followed?.rate >= top.rate)) {
    busiestKey = top.busiest;
  }
  if (inDemo) await refreshDemo();
}

function drawFigures() {
  const now = view.frames.at(-1);
  const lastMinute = view.frames.filter((frame) => frame.time > now.time - 60_000);
  const switches = sum(lastMinute.map((frame) => frame.switches));
  const figure = (name, value, note, tone = "") =>
    html("div", {}, html("dt", {}, name), html("dd", {}, value, html("small", { class: tone }, note)));
  fill(byId("figures"),
    now.failed > 0
      ? figure("Requests", count(now.rate), `+${rate(now.failed)} failed`, "bad")
      : figure("Requests", count(now.rate), "a second"),
    figure("Mean latency", latency(now.mean_ms), "ms"),
    figure("99th percentile", latency(now.p99_ms), "ms"),
    baseline() ? figure(...saving(baseline())) : figure("Groups", count(sum(Object.values(view.protocols))), ""),
    figure("Switches", count(switches), "in the last minute"));
}

function drawSource() {
  const nodes = sum(view.sites.map((site) => site.nodes));
  const silent = nodes - sum(view.sites.map((site) => site.heard));
  fill(byId("source"),
    `${plural(nodes, "node")} in ${plural(view.sites.length, "site")}, `,
    `as seen from ${view.node} since ${clock(view.frames[0].time)}`,
    silent > 0 && html("span", { class: "warn" }, ` · the figures leave out ${plural(silent, "silent node")}`));
}

function draw() {
  drawnUpTo = view.frames.at(-1)?.time;
  if (view.frames.length === 0) {
    fill(byId("source"), "Asking the nodes…");
    return;
  }
  const key = chosenKey ?? busiestKey;
  drawSource();
  drawFigures();
  drawDemo(view);
  drawKeySpace(view, key);
  drawLatency(view, baseline());
  drawShifts(view);
  drawModel(view, key, choose);
  drawSites(view);
}

function choose(key) {
  chosenKey = byId("key").value = key;
  draw();
  explain(key);
}

function complain(error) {
  fill(byId("problem"), `This page is out of date: ${error.message}.`).hidden = false;
}

wireKeySpace(choose);
wireDemo(complain);
addEventListener("resize", draw);
byId("colouring").addEventListener("change", draw);
byId("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  choose(byId("key").value);
});

for (;;) {
  try {
    await refresh();
    byId("problem").hidden = true;
    // A hidden page still asks, so that the recording goes on.
    if (!document.hidden) {
      if (view.frames.at(-1)?.time !== drawnUpTo) draw();
      explain(chosenKey ?? busiestKey);
      watchOutages(view);
      sampleTop(sum(view.sites.map((site) => site.nodes)));
    }
  } catch (error) {
    complain(error);
  }
  await sleep(1000);
}
