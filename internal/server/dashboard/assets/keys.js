// Keys arrive Go-quoted, without the quotes. They are shown that way, and ordered by their bytes.

const escapes = { a: "\x07", b: "\b", f: "\f", n: "\n", r: "\r", t: "\t", v: "\v" };
const special = /\\x(..)|\\u(.{4})|\\U(.{8})|\\(.)|[^\0-\x7f]+/gu;
const utf8 = (text) => String.fromCharCode(...new TextEncoder().encode(text));

// bytesOf returns a string with one character for each byte, so that < compares as the store does.
export function bytesOf(key) {
  return key.replace(special, (text, byte, short, long, letter) => {
    if (byte) return String.fromCharCode(parseInt(byte, 16));
    if (short ?? long) return utf8(String.fromCodePoint(parseInt(short ?? long, 16)));
    return letter ? (escapes[letter] ?? letter) : utf8(text);
  });
}

export function sharedLength(a, b) {
  let length = 0;
  while (length < a.length && a[length] === b[length]) length++;
  return length;
}

export const describeSpan = (start, end) => `${start || "(start)"} … ${end || "(end)"}`;

// holding returns the index of the item that holds a key, in a list of stripes or bands.
export function holding(items, key) {
  const bytes = bytesOf(key);
  return items.findLastIndex((item) => bytesOf(item.start) <= bytes);
}
