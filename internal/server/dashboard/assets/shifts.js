// The latest switches, summed up.

import { byId, empty, faint, fill, html, swatch, table } from "./dom.js";
import { clock, count, latency } from "./format.js";
import { describeSpan } from "./keys.js";
import { protocolColour } from "./palette.js";

const columns = [
  ["time"], ["groups", "number"], ["among", "wide"], ["to"], ["led from"],
  ["predicted, ms", "number"], ["measured, ms", "number"],
];

const change = (before, after) => (after ? [faint(`${latency(before)} → `), latency(after)] : faint("–"));

function row(shift) {
  const title = `Among ${describeSpan(shift.start, shift.end)}, from ${shift.from.join(", ")}.\n` +
    `The one with most to gain switched because ${shift.reason}.\n` +
    `The longest delay to a request was ${count(shift.delay_ms)} ms.`;
  return [
    faint(clock(shift.time)),
    count(shift.switches),
    html("code", { title }, describeSpan(shift.start, shift.end)),
    html("span", { title }, swatch(protocolColour(shift.protocol)), shift.protocol),
    html("span", { title: shift.leaders.join(", ") }, shift.leaders[0],
      shift.leaders.length > 1 && faint(` +${shift.leaders.length - 1}`)),
    change(shift.predicted_before_ms, shift.predicted_after_ms),
    shift.final ? change(shift.measured_before_ms, shift.measured_after_ms) : faint("measuring…"),
  ];
}

export function drawShifts({ shifts, recording }) {
  fill(byId("shifts"), shifts.length > 0
    ? table(columns, shifts.toReversed().map(row))
    : empty(`No group has switched since ${clock(recording)}.`));
}
