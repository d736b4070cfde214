// Names the groups that are down, are waiting or lack a copy, and why.

import { call } from "./api.js";
import { byId, fill, html } from "./dom.js";

const askEvery = 3000; // listing the groups in an outage calls every node
const mostShown = 6;

let troubled = false;
let asking = false;
let askedAt = 0;

// watchOutages lists the groups only while some node says that it has a replica waiting or a copy missing, or some keys
// have no leader. It does not wait for the answer, which may take seconds.
export function watchOutages(view) {
  troubled = view.waiting > 0 || view.missing_copies > 0 || view.bands.some((band) => band.leader === "");
  if (!troubled) draw([]);
  if (!troubled || asking || Date.now() - askedAt < askEvery) return;
  asking = true;
  call("groups?system=true")
    .then(({ answer }) => draw(troubled ? answer : []))
    .catch(() => {}) // the page already says when its node does not answer
    .finally(() => ([asking, askedAt] = [false, Date.now()]));
}

function draw(groups) {
  const causes = Map.groupBy(groups.flatMap(troubles), (trouble) => trouble.message);
  fill(byId("outages"), [...causes].map(([message, alike]) => describe(alike[0].label, message, alike.map((trouble) => trouble.group))))
    .hidden = causes.size === 0;
}

// troubles leaves out the copies that are being sent, which need no attention.
function troubles(group) {
  if (group.waiting) return [{ group, label: group.down ? "Down: " : "Waiting: ", message: group.waiting.message }];
  return (group.missing_copies ?? [])
    .filter((copy) => copy.reason !== "copying")
    .map((copy) => ({ group, label: "A copy is missing: ", message: copy.message }));
}

function describe(label, message, groups) {
  const more = groups.length - mostShown;
  const down = groups[0].down;
  return html("div", {},
    html("p", { class: down ? "bad" : "warn" }, html("strong", {}, label), message),
    html("ul", {},
      groups.slice(0, mostShown).map((group) => html("li", {}, name(group))),
      more > 0 && html("li", {}, `and ${more} more; `, html("code", {}, "shapeshift groups"), " lists them")));
}

function name(group) {
  const old = group.outgoing_voter_nodes ? `, together with the outgoing ${group.outgoing_voter_nodes.join(", ")}` : "";
  const voters = group.voter_nodes.length > 0 && `, whose voters are ${group.voter_nodes.join(", ")}${old}`;
  if (group.system) return ["the system group", voters];
  const bound = (key, none) => (key === "" ? none : html("code", {}, key));
  return [`group ${group.id}, from `, bound(group.start, "the first key"), " to ", bound(group.end, "the last"), voters];
}
