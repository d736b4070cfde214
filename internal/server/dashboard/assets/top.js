// The keys, users and tags with the most requests: the page's twin of `shapeshift top`.

import { call, sleep } from "./api.js";
import { byId, empty, faint, fill, html, table } from "./dom.js";
import { brief, latency, plural, rate } from "./format.js";

const shown = 8;
const columns = [["", "wide"], ["requests/s", "number"], ["writes/s", "number"], ["bytes/s", "number"], ["ms", "number"]];
const suffixes = { from: "…", confined: "… (confined)" };

let top;
let sampling = false;

function draw() {
  if (!top) return;
  const rows = top[document.querySelector("#ranking :checked").value].slice(0, shown);
  const name = (row) => (row.name || row.extent ? html("code", { title: row.name }, row.name, suffixes[row.extent]) : faint("none"));
  fill(byId("top"),
    rows.length === 0 ? empty("No requests.") : table(columns, rows.map((row) => [
      name(row), rate(row.requests_per_s), rate(row.writes_per_s), brief(row.written_bytes_per_s), latency(row.mean_ms),
    ])),
    top.silent && html("p", { class: "warn" }, `This leaves out ${plural(top.silent.length, "silent node")}.`));
}

// sampleTop asks every node, so it pauses for longer in a large cluster.
export async function sampleTop(nodes) {
  if (sampling) return;
  sampling = true;
  try {
    top = (await call("top")).answer;
    draw();
  } catch (error) {
    top = undefined;
    fill(byId("top"), empty(`Cannot sample the requests: ${error.message}.`));
  }
  await sleep(Math.max(3000, 40 * nodes));
  sampling = false;
}

byId("ranking").addEventListener("change", draw);
