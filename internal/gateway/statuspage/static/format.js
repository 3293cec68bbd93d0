// Formats values as text.

const SIZE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB"];
const SMALL_NUMBER_FORMAT = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const LARGE_NUMBER_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

/**
 * @param {number} value NaN stands for an unknown value.
 * @returns {string}
 */
export function formatNumber(value) {
  if (Number.isNaN(value)) return "–";
  return (value < 100 ? SMALL_NUMBER_FORMAT : LARGE_NUMBER_FORMAT).format(value);
}

/**
 * @param {number} byteCount
 * @returns {string}
 */
export function formatSize(byteCount) {
  const exponent = Math.min(Math.floor(Math.log2(byteCount || 1) / 10), SIZE_UNITS.length - 1);
  return `${formatNumber(byteCount / 1024 ** exponent)} ${SIZE_UNITS[exponent]}`;
}

/**
 * @param {string | null} time
 * @returns {string}
 */
export function formatTime(time) {
  return time ? new Date(time).toLocaleString() : "never";
}

/**
 * @param {string} character
 * @returns {string}
 */
export function formatCodePoint(character) {
  return `U+${character.codePointAt(0)?.toString(16).toUpperCase().padStart(4, "0")}`;
}
