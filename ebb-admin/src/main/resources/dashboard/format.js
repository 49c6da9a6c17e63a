const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const CHAIN_COLORS = ["#7a5af0", "#e2557f", "#e08a1e", "#2fa35f", "#a9743f", "#b852c9", "#8a9a1c"];

export const formatCount = (value) => Math.round(value).toLocaleString("en");
export const formatCompact = (value) => COMPACT.format(value);
export const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
export const formatTime = (timeMs) => new Date(timeMs).toLocaleTimeString("en-GB");
export const getChainColor = (chain) => CHAIN_COLORS[chain % CHAIN_COLORS.length];

export function formatDuration(durationMs) {
  if (durationMs < 1000) {
    return `${Math.round(durationMs)} ms`;
  }
  return durationMs < 600_000 ? `${Number((durationMs / 1000).toFixed(1))} s` : `${formatCount(durationMs / 60_000)} min`;
}

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent < 3 ? 0 : 1)} ${units[exponent]}`;
}

/** Formats a sum over the tasks, some of which may not have reported. */
export function formatTotal(status, total, formatValue = formatCount) {
  if (status.is_ready) {
    return formatValue(total);
  }
  return total > 0 ? `≥ ${formatValue(total)}` : "–";
}
