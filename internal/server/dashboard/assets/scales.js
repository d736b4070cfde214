// Maps times and latencies to pixels.

const shortestWindow = 30_000;
const tickSeconds = [10, 30, 60, 120, 300, 600, 1800, 3600, 7200];

// timeScale is shared by the charts that are stacked, so that one moment is at one x in all of them.
export function timeScale({ frames, interval_s }, width) {
  const [left, right] = width < 600 ? [60, Math.max(width - 60, 61)] : [140, width - 84];
  const end = frames.at(-1).time;
  const start = Math.min(frames[0].time - 1000 * interval_s, end - shortestWindow);
  const x = (time) => left + ((right - left) * (time - start)) / (end - start);
  const step = 1000 * (tickSeconds.find((s) => x(start + 1000 * s) - left > 90) ?? tickSeconds.at(-1));
  const ticks = [];
  for (let time = Math.ceil(start / step) * step; time <= end; time += step) {
    ticks.push(time);
  }
  // A frame covers the time since the one before it.
  const edge = (i) => x(i > 0 ? frames[i - 1].time : frames[0].time - 1000 * interval_s);
  const frameAt = (px) => (px >= edge(0) && px <= right ? frames.find((f) => x(f.time) >= px) : undefined);
  return { left, right, start, end, ticks, x, edge, frameAt };
}

// latencyScale is logarithmic, from one pixel to another, and spans whole powers of ten.
export function latencyScale(latencies, from, to) {
  const known = latencies.filter((ms) => ms > 0);
  const low = Math.max(Math.floor(Math.log10(Math.min(1, ...known))), -1);
  const high = Math.max(Math.log10(Math.max(100, ...known)) + 0.2, low + 1);
  const at = (ms) => from + ((to - from) * (Math.max(Math.log10(ms), low) - low)) / (high - low);
  const ticks = Array.from({ length: Math.floor(high) - low + 1 }, (_, i) => 10 ** (low + i));
  return { at, ticks };
}

export const tickLabel = (ms) => (ms < 1000 ? `${+ms.toPrecision(1)} ms` : `${ms / 1000} s`);
