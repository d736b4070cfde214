// The sites: a ring with the round trips between them, and a table of what their clients see.

import { byId, fill, html, svg, table } from "./dom.js";
import { brief, count, latency, rate, sum } from "./format.js";
import { protocolColour, protocols } from "./palette.js";

const map = byId("map");
const radius = 17;
const mostLabelled = 6; // with more sites, only neighbours on the ring have room for a label

const trips = new Map(); // the last known, so that the ring keeps its order while a site is down
const pair = (a, b) => `${a.name} ${b.name}`;
const tripNow = (a, b) => Math.min(a.rtt_ms[b.name] ?? Infinity, b.rtt_ms[a.name] ?? Infinity);

// ring orders the sites so that each is followed by the nearest of the rest.
function ring(sites) {
  const [ordered, rest] = [sites.slice(0, 1), sites.slice(1)];
  while (rest.length > 0) {
    // Jitter must not reorder two sites that are about equally far.
    const distance = (site) => Math.round((trips.get(pair(ordered.at(-1), site)) ?? 1e6) / 10);
    const nearest = rest.reduce((a, b) => (distance(b) < distance(a) ? b : a));
    ordered.push(...rest.splice(rest.indexOf(nearest), 1));
  }
  return ordered;
}

function health({ nodes, heard, serving }) {
  if (heard === 0) return { tone: "bad", text: "unreachable" };
  if (serving === 0) return { tone: "bad", text: "refusing" };
  return { tone: serving < nodes ? "warn" : "good", text: `${serving} of ${nodes} up` };
}

function link(a, b, labelled) {
  const trip = tripNow(a.site, b.site);
  const known = Number.isFinite(trip);
  const middle = { x: (a.x + b.x) / 2, y: (a.y + b.y) / 2 + 4, "text-anchor": "middle" };
  return {
    line: svg("line", { class: known ? "link" : "link broken", x1: a.x, y1: a.y, x2: b.x, y2: b.y },
      svg("title", {}, `${a.site.name} to ${b.site.name}: ${known ? `${latency(trip)} ms` : "not heard"}`)),
    label: known && labelled && svg("text", { class: "trip", ...middle }, count(trip)),
  };
}

function disc({ site, x, y, side }) {
  const led = sum(Object.values(site.leads));
  const { tone } = health(site);
  let offset = 0;
  const shares = protocols.filter((protocol) => site.leads[protocol]).map((protocol) => {
    const groups = site.leads[protocol];
    offset += groups;
    return svg("circle", {
      class: "share", r: radius, stroke: protocolColour(protocol), transform: "rotate(-90)", pathLength: led,
      "stroke-dasharray": `${groups} ${led - groups}`, "stroke-dashoffset": groups - offset,
    });
  });
  const beside = { x: side * (radius + 9), y: 4, "text-anchor": side > 0 ? "start" : "end" };
  const above = { y: y < map.clientHeight / 2 + 1 ? -radius - 8 : radius + 16, "text-anchor": "middle" };
  return svg("g", { transform: `translate(${x} ${y})` },
    svg("circle", { class: `site ${tone}`, r: radius }),
    shares,
    svg("text", { class: "name", y: 4, "text-anchor": "middle" }, site.heard > 0 && brief(led)),
    svg("text", { class: `name ${tone}`, ...(side ? beside : above) }, site.name));
}

function drawMap(sites) {
  for (const a of sites) {
    for (const b of sites.filter((other) => Number.isFinite(tripNow(a, other)))) {
      trips.set(pair(a, b), Math.min(tripNow(a, b), trips.get(pair(a, b)) ?? Infinity));
    }
  }
  const [width, height, n] = [map.clientWidth, map.clientHeight, sites.length];
  const angles = sites.map((_, i) => (2 * Math.PI * i) / n + (n === 2 ? Math.PI / 2 : 0));
  const [top, bottom] = [radius + 24, height - radius - (n % 2 ? 10 : 24)];
  const depth = 1 - Math.min(...angles.map(Math.cos));
  const places = ring(sites).map((site, i) => ({
    site,
    x: width / 2 + Math.min(width / 2 - 88, 180) * Math.sin(angles[i]),
    y: n > 2 ? top + ((bottom - top) * (1 - Math.cos(angles[i]))) / depth : height / 2,
    side: Math.sign(Math.round(100 * Math.sin(angles[i]))),
  }));
  const links = places.flatMap((a, i) => places.slice(0, i).map((b, j) => {
    return link(a, b, n <= mostLabelled || i - j === 1 || i - j === n - 1);
  }));
  fill(map, links.map((l) => l.line), links.map((l) => l.label), places.map(disc));
}

export function drawSites({ sites }) {
  drawMap(sites);
  const columns = [
    ["clients in", "wide"], ["nodes"], ["requests/s", "number"], ["mean", "number"], ["p99", "number"],
  ];
  fill(byId("sites"), table(columns, sites.map((site) => {
    const { tone, text } = health(site);
    const failing = site.failed > 0 && html("span", { class: "bad" }, ` +${rate(site.failed)} failed`);
    const requests = site.heard > 0 ? [rate(site.rate), failing] : "–";
    return [site.name, html("span", { class: tone }, text), requests, latency(site.mean_ms), latency(site.p99_ms)];
  })));
}
