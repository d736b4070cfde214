// A protocol has a hue, and the leader's site a shade of it. Or else each site has a hue of its own.

const hues = { rowaa: 190, subset: 268, quorum: 335, owner: 68 };

export const protocols = Object.keys(hues);
export const unknown = "#222a35";

export const protocolColour = (protocol) => (protocol in hues ? `oklch(0.72 0.105 ${hues[protocol]})` : unknown);

export const siteColour = (site, sites) => `oklch(0.7 0.095 ${25 + (360 * sites.indexOf(site)) / sites.length})`;

export function planColour({ protocol, leader }, sites) {
  if (!(protocol in hues)) return unknown;
  const shade = sites.length > 1 ? Math.max(sites.indexOf(leader), 0) / (sites.length - 1) - 0.5 : 0;
  return `oklch(${0.67 - 0.2 * shade} 0.09 ${hues[protocol] - 16 * shade})`;
}

export const themed = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
