// Spells numbers, times and plans.

export const count = (n) => Math.round(n).toLocaleString("en");
export const brief = (n) => n.toLocaleString("en", { notation: "compact" });
export const plural = (n, one, many = `${one}s`) => `${count(n)} ${n === 1 ? one : many}`;
export const rate = (n) => (n > 0 && n < 9.95 ? n.toFixed(1) : count(n));
export const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
export const clock = (time) => new Date(time).toLocaleTimeString("en-GB");

// latency gives milliseconds to the digits that matter. Zero means that there was nothing to measure.
export function latency(ms) {
  if (!ms) return "–";
  if (ms < 0.1) return "<0.1";
  return ms < 99.95 ? ms.toFixed(1) : count(ms);
}

// parsePlan reads a plan's description, such as subset@genoa+newark.
export function parsePlan(text) {
  const [protocol, sites = ""] = text.replace(/ \(pledged\)$/, "").split("@");
  const [leader, ...readers] = sites.split("+");
  return { protocol, leader, readers };
}
