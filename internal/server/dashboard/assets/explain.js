// Why one group has its plan: the page's twin of `shapeshift explain`.

import { call } from "./api.js";
import { byId, empty, faint, fill, html, swatch, table } from "./dom.js";
import { clock, count, latency, parsePlan, rate } from "./format.js";
import { describeSpan } from "./keys.js";
import { protocolColour } from "./palette.js";

const panel = byId("explain");
let asking; // the key whose answer is awaited

const sentence = (text) => `${text.charAt(0).toUpperCase()}${text.slice(1)}.`;

function options({ options, plan }) {
  const longest = Math.max(...options.map((option) => option.predicted_ms));
  const quickestFirst = options.toSorted((a, b) => a.predicted_ms - b.predicted_ms);
  return html("div", { class: "options" }, quickestFirst.map((option) => {
    const tone = option.plan === plan ? "" : "faint";
    const style = {
      width: `${(100 * option.predicted_ms) / longest}%`,
      background: protocolColour(parsePlan(option.plan).protocol),
      opacity: option.plan === plan ? 1 : 0.5,
    };
    return [
      html("span", { class: tone, title: option.plan }, option.allowed ? option.plan : html("s", {}, option.plan)),
      html("div", { class: "bar", style }),
      html("span", { class: `number ${tone}` }, `${latency(option.predicted_ms)} ms`),
    ];
  }));
}

function traffic({ sites }) {
  const columns = [
    ["from", "wide"],
    ["reads/s", "number"], ["ms (model)", "number"],
    ["writes/s", "number"], ["ms (model)", "number"],
  ];
  // With traffic, a latency of zero is one too short to measure.
  const known = (ms) => latency(ms || Number.MIN_VALUE);
  const cells = (perSecond, measured, predicted) =>
    perSecond >= 0.05 ? [rate(perSecond), [known(measured), faint(` (${known(predicted)})`)]] : [faint("0"), ""];
  return table(columns, sites.map((s) => [
    s.site,
    ...cells(s.reads_per_s, s.measured_read_ms, s.predicted_read_ms),
    ...cells(s.writes_per_s, s.measured_write_ms, s.predicted_write_ms),
  ]));
}

function lastSwitch(s) {
  const result = s.measured_after_ms > 0 && s.measured_before_ms > 0 &&
    ` Its mean latency went from ${latency(s.measured_before_ms)} to ${latency(s.measured_after_ms)} ms.`;
  const text = `At ${clock(s.time)} it switched from ${s.from} in ${count(s.took_ms)} ms, because ${s.reason}.`;
  return html("p", {}, text, result);
}

function pledges({ ahead_ms: ahead, reaches_ms: reaches = {} }) {
  const each = Object.entries(reaches).map(([site, ms]) => `${site} ${count(ms)} ms`);
  return html("p", {}, faint("pledged, stamping "), `${count(ahead)} ms ahead`, faint(" · reaches "), each.join(", ") || "none");
}

function describe(explanation) {
  const { group, decision, last_switch: last } = explanation;
  const some = (sites) => (sites.length === group.replicas.length ? "all" : sites.join(", ") || "none");
  return [
    html("div", {},
      html("h3", {}, swatch(protocolColour(group.protocol)),
        group.down ? `${group.protocol}, down` : `${group.protocol}, led from ${group.leader}`, faint(`group ${group.id}`)),
      html("code", {}, describeSpan(group.start, group.end)),
      html("p", {}, faint("voters "), some(group.voters), faint(" · readers "), some(group.readers)),
      Boolean(group.pledges) && pledges(group.pledges)),
    decision !== "" && html("p", {}, sentence(decision)),
    explanation.options.length > 0 && [options(explanation), traffic(explanation)],
    last?.took_ms > 0 && lastSwitch(last),
  ];
}

export async function explain(key) {
  if (asking === key) return;
  asking = key;
  const content = await call(`explain?key=${encodeURIComponent(key)}`).then(
    ({ answer }) => describe(answer),
    (error) => empty(`Cannot explain that key: ${error.message}.`));
  if (asking === key) {
    asking = undefined;
    fill(panel, content);
  }
}
