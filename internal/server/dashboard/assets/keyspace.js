// The key space over time. Keys run down and time across; beside it are the groups as they are now.

import { byId, faint, fill, html, pointIn, showTips, swatch } from "./dom.js";
import { clock, count, plural, sum } from "./format.js";
import { bytesOf, describeSpan, holding, sharedLength } from "./keys.js";
import { planColour, protocolColour, protocols, siteColour, themed, unknown } from "./palette.js";
import { timeScale } from "./scales.js";

const canvas = byId("keyspace");
const labelHeight = 15;
let shown; // what is on the canvas: { view, time, axis, chosen }

// snap keeps an edge between the screen's pixels, or a seam would show between two blocks.
const snap = (px) => Math.round(px * devicePixelRatio) / devicePixelRatio;

// keyAxis gives a height to every key at which anything has started. Half of the room is shared by
// how many keys a band holds, and half by those starts, so that a small hot range is still seen.
function keyAxis({ bands, frames }, height) {
  const stripes = [...new Set(frames.map((frame) => frame.stripes))].flat();
  const starts = [...new Set([...bands, ...stripes].map((item) => item.start))]
    .map((key) => ({ key, bytes: bytesOf(key) }))
    .sort((a, b) => (a.bytes < b.bytes ? -1 : 1));
  const rank = new Map(starts.map(({ key }, i) => [key, i]));
  const allKeys = sum(bands.map((band) => band.keys));
  const tops = new Map();
  let top = 0;
  bands.forEach((band, i) => {
    const inside = starts.slice(rank.get(band.start), rank.get(bands[i + 1]?.start));
    const byStarts = inside.length / starts.length;
    const room = (height * (byStarts + (allKeys ? band.keys / allKeys : byStarts))) / 2;
    inside.forEach(({ key }, j) => tops.set(key, top + (room * j) / inside.length));
    top += room;
  });
  const y = (item) => (item ? snap(tops.get(item.start)) : height);
  const indexAt = (items, py) => items.findLastIndex((item) => y(item) <= py);
  return { y, indexAt, starts };
}

// blocksOf joins each stripe with its like in the following frames, into one rectangle. Blocks of
// one plan that mostly abut share a patch, which needs only one label.
function blocksOf(frames, time, axis) {
  const blocks = [];
  let open = new Map();
  frames.forEach((frame, i) => {
    const continued = new Map();
    frame.stripes.forEach((stripe, j) => {
      const [top, bottom] = [axis.y(stripe), axis.y(frame.stripes[j + 1])];
      const plan = `${stripe.protocol} · ${stripe.leader}`;
      const id = `${top} ${bottom} ${plan}`;
      let block = open.get(id);
      if (!block) {
        const overlap = (b) => Math.min(b.bottom, bottom) - Math.max(b.top, top);
        const continues = (b) => b.plan === plan && 2 * overlap(b) > Math.max(b.bottom - b.top, bottom - top);
        const patch = [...open.values()].find(continues)?.patch ?? blocks.length;
        block = { ...stripe, plan, patch, top, bottom, left: snap(time.edge(i)) };
        blocks.push(block);
      }
      block.right = snap(time.x(frame.time));
      continued.set(id, block);
    });
    open = continued;
  });
  return blocks;
}

function drawBlocks(pen, blocks, colourOf) {
  for (const b of blocks) {
    pen.fillStyle = colourOf(b);
    pen.fillRect(b.left, b.top, b.right - b.left, b.bottom - b.top);
  }
  pen.font = `500 11px ${themed("sans")}`;
  pen.fillStyle = "rgb(8 12 18 / 0.78)";
  pen.textAlign = "center";
  const labelled = new Set();
  const tall = blocks.filter((b) => b.protocol && b.bottom - b.top >= labelHeight - 2);
  for (const b of tall.sort((p, q) => q.right - q.left - (p.right - p.left))) {
    const label = [b.plan, b.leader].find((text) => pen.measureText(text).width + 14 < b.right - b.left);
    if (label && !labelled.has(b.patch)) {
      labelled.add(b.patch);
      pen.fillText(label, (b.left + b.right) / 2, (b.top + b.bottom) / 2 + 0.5);
    }
  }
}

// drawKeys labels as many starts as fit, preferring those that differ soonest from the one before.
function drawKeys(pen, axis, time, height) {
  const novelty = ({ bytes }, i) => sharedLength(bytes, axis.starts[i - 1]?.bytes ?? "");
  const candidates = axis.starts
    .map((start, i) => ({ key: start.key, y: axis.y({ start: start.key }), shared: novelty(start, i) }))
    .filter(({ key }) => key !== "")
    .sort((a, b) => a.shared - b.shared);
  pen.font = `10px ${themed("mono")}`;
  pen.textAlign = "right";
  const room = Math.floor((time.left - 10) / pen.measureText("0").width);
  const taken = [];
  for (const { key, y } of candidates) {
    const at = Math.min(Math.max(y, 6), height - 6);
    if (taken.every((other) => Math.abs(other - at) >= labelHeight + 3)) {
      taken.push(at);
      pen.fillStyle = themed("faint");
      pen.fillText(key.length > room ? `${key.slice(0, room - 6)}…${key.slice(-5)}` : key, time.left - 9, at);
      pen.fillRect(time.left - 5, y, 4, 1);
    }
  }
}

function drawTraffic(pen, { view, time, axis, chosen }, width, colourOf) {
  const left = time.right + 8;
  const busiest = Math.max(1, ...view.bands.map((band) => band.rate));
  view.bands.forEach((band, i) => {
    const top = axis.y(band);
    const height = Math.max(axis.y(view.bands[i + 1]) - top, 1);
    pen.fillStyle = colourOf(band);
    pen.fillRect(left, top, 2 + ((width - left - 6) * band.rate) / busiest, height > 2 ? height - 1 : height);
  });
  if (chosen >= 0) {
    const top = axis.y(view.bands[chosen]);
    pen.strokeStyle = themed("mean");
    pen.strokeRect(left - 3.5, top + 0.5, width - left + 3, Math.max(axis.y(view.bands[chosen + 1]) - top - 2, 1));
  }
}

export function drawKeySpace(view, chosenKey) {
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.textBaseline = "middle";

  const sites = view.sites.map((site) => site.name);
  const byLeader = document.querySelector("#colouring :checked").value === "leader";
  const leaderColour = ({ leader }) => (leader ? siteColour(leader, sites) : unknown);
  const colourOf = byLeader ? leaderColour : (stripe) => planColour(stripe, sites);
  const [time, axis] = [timeScale(view, width), keyAxis(view, height)];
  shown = { view, time, axis, chosen: holding(view.bands, chosenKey) };

  pen.fillStyle = themed("page");
  pen.fillRect(time.left, 0, time.right - time.left, height);
  drawBlocks(pen, blocksOf(view.frames, time, axis), colourOf);
  drawKeys(pen, axis, time, height);
  drawTraffic(pen, shown, width, colourOf);

  const entry = (colour, name, groups) => html("li", {}, swatch(colour), name, faint(` ${count(groups)}`));
  fill(byId("legend"), byLeader
    ? view.sites.map((site) => entry(siteColour(site.name, sites), site.name, sum(Object.values(site.leads))))
    : protocols.map((protocol) => entry(protocolColour(protocol), protocol, view.protocols[protocol] ?? 0)));
}

function describe({ x, y }) {
  if (!shown) return null;
  const { view, time, axis } = shown;
  const frame = time.frameAt(x);
  const items = frame?.stripes ?? view.bands;
  const i = axis.indexAt(items, y);
  const item = items[i];
  if (!item || (!frame && x < time.right)) return null;
  return [
    item.protocol ? `${item.protocol}, led from ${item.leader}` : "No leader heard from",
    html("code", {}, describeSpan(item.start, items[i + 1]?.start)),
    faint(frame ? clock(frame.time) : `${plural(item.groups, "group")}, ${count(item.rate)} requests a second`),
  ];
}

// wireKeySpace has choose called with a key of each band that the visitor picks.
export function wireKeySpace(choose) {
  const chooseBand = (i) => shown.view.bands[i] && choose(shown.view.bands[i].busiest);
  showTips(canvas, describe);
  canvas.addEventListener("click", (event) => {
    if (shown) chooseBand(shown.axis.indexAt(shown.view.bands, pointIn(canvas, event).y));
  });
  canvas.addEventListener("keydown", (event) => {
    const step = { ArrowUp: -1, ArrowDown: 1 }[event.key];
    if (step && shown) {
      event.preventDefault();
      chooseBand(shown.chosen + step);
    }
  });
}
