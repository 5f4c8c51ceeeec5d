// Formats quantities for display.

function formatScaled(value, units) {
  const index = Math.max(0, Math.min(units.length - 1, Math.floor(Math.log10(value) / 3)));
  const scaled = value / 1000 ** index;
  return `${scaled.toFixed(index > 0 && scaled < 10 ? 1 : 0)} ${units[index]}`;
}

export const formatBytes = (sizeBytes) => formatScaled(sizeBytes, ["B", "kB", "MB", "GB", "TB", "PB"]);

export const formatBacklogSize = ({ size_bytes, is_size_estimate }) =>
  `${is_size_estimate ? "≈ " : ""}${formatBytes(size_bytes)}`;

export const formatRate = (bytesPerSecond) =>
  formatScaled(8 * bytesPerSecond, ["b/s", "kb/s", "Mb/s", "Gb/s"]);

export const formatTime = (unixTime) => new Date(1000 * unixTime).toISOString().slice(11, 19);

export const formatInteger = (value) => value.toLocaleString("en-US");

export function formatCount(count, singular, plural = `${singular}s`) {
  return `${formatInteger(count)} ${count === 1 ? singular : plural}`;
}

export function formatDuration(seconds) {
  if (seconds < 10) return `${Number(seconds.toFixed(1))} s`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  if (seconds < 3600) return `${Math.round(seconds / 60)} min`;
  const hours = seconds / 3600;
  return `${hours < 10 ? hours.toFixed(1) : formatInteger(Math.round(hours))} h`;
}

/** A site that holds every file that has arrived has a partial copy, and no missing one. */
export const getCopyState = ({ copies, partial_copies }, site) =>
  partial_copies.includes(site) ? "partial" : copies[site];
