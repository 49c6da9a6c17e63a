import { createSvg } from "./dom.js";
import { formatCompact, formatCount, formatTime } from "./format.js";

const WIDTH = 420;
const HEIGHT = 150;
const PLOT = { left: 46, top: 28, bottom: HEIGHT - 20 };
const TICK_SECONDS = [5, 15, 30, 60, 120, 300, 900, 1800, 3600, 7200, 21600];
const MAX_TICK_COUNT = 6;

/**
 * Plots a series over a period, and marks events above it. `getValue` returns null where a sample has no data.
 * `comparison` is an optional dashed series, and `reference` an optional horizontal line.
 */
export function createChart({ title, formatValue, isLogarithmic, period, getValue, comparison, eventKinds, reference }) {
  const points = listPoints(period, getValue);
  const comparedPoints = comparison ? listPoints(period, comparison.getValue) : [];
  const maxValue = Math.max(2, 1.15 * (reference?.value ?? 0), ...[...points, ...comparedPoints].map((point) => point.value));
  const axis = isLogarithmic ? createLogarithmicAxis(maxValue, formatValue) : createLinearAxis(maxValue);
  const durationMs = Math.max(1, period.end_ms - period.start_ms);
  const scale = {
    toX: (timeMs) => PLOT.left + ((WIDTH - PLOT.left) * Math.max(0, timeMs - period.start_ms)) / durationMs,
    toY: (value) => PLOT.bottom - (PLOT.bottom - PLOT.top) * axis.toFraction(value),
  };
  const describePoint = ({ value, sample }) => {
    const compared = comparison?.getValue(sample);
    return formatValue(value) + (compared == null ? "" : `, ${formatCount(compared)} ${comparison.label}`);
  };
  return createSvg(
    "svg",
    { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title },
    createValueAxis(axis, scale),
    createTimeAxis(period, scale),
    splitAtGaps(comparedPoints).map((run) => createSvg("polyline", { class: "line compared", points: formatPoints(run, scale) })),
    splitAtGaps(points).flatMap((run) => createLine(run, scale)),
    points.length === 0 && createLabel("no data", (PLOT.left + WIDTH) / 2, PLOT.bottom - 20, "middle"),
    reference && createReference(reference, scale),
    points.map((point) => createHoverTarget(point, describePoint(point), scale)),
    period.events.filter((event) => eventKinds.includes(event.kind)).map((event) => createMarker(event, scale)),
  );
}

function listPoints(period, getValue) {
  return period.samples
    .map((sample) => ({ startMs: sample.time_ms - 1000 * sample.seconds, endMs: sample.time_ms, value: getValue(sample), sample }))
    .filter((point) => point.value != null);
}

function createLinearAxis(maxValue) {
  const end = roundUpAxis(maxValue);
  return { ticks: [0, end / 2, end], formatTick: formatCompact, toFraction: (value) => value / end };
}

/** Starts at 10, and ends at a power of ten, so that a spike leaves the other values readable. */
function createLogarithmicAxis(maxValue, formatTick) {
  const decadeCount = Math.max(1, Math.ceil(Math.log10(maxValue / 10)));
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, decade) => 10 ** (decade + 1)),
    formatTick,
    toFraction: (value) => Math.log10(Math.max(1, value / 10)) / decadeCount,
  };
}

function createValueAxis({ ticks, formatTick }, { toY }) {
  return ticks.flatMap((value) => [createRule("grid", toY(value)), createLabel(formatTick(value), PLOT.left - 6, toY(value) + 4, "end")]);
}

function createTimeAxis({ start_ms: startMs, end_ms: endMs }, { toX }) {
  const minStepSeconds = (endMs - startMs) / 1000 / MAX_TICK_COUNT;
  const stepMs = 1000 * (TICK_SECONDS.find((seconds) => seconds >= minStepSeconds) ?? TICK_SECONDS.at(-1));
  const midnightMs = new Date(startMs).setHours(0, 0, 0, 0);
  const elements = [];
  for (let timeMs = midnightMs + Math.ceil((startMs - midnightMs) / stepMs) * stepMs; timeMs < endMs; timeMs += stepMs) {
    const x = toX(timeMs);
    elements.push(
      createSvg("line", { class: "grid", x1: x, x2: x, y1: PLOT.top, y2: PLOT.bottom + 4 }),
      createLabel(formatTime(timeMs).slice(0, stepMs < 60_000 ? 8 : 5), x, HEIGHT - 4, "middle"),
    );
  }
  return elements;
}

/** Returns the runs of adjacent points, so that no line crosses a time without data. */
function splitAtGaps(points) {
  const runs = [];
  for (const point of points) {
    const previous = runs.at(-1)?.at(-1);
    if (!previous || point.startMs - previous.endMs > (point.endMs - point.startMs) / 2) {
      runs.push([]);
    }
    runs.at(-1).push(point);
  }
  return runs;
}

function formatPoints(run, { toX, toY }) {
  return `${toX(run[0].startMs)},${toY(run[0].value)} ${run.map((point) => `${toX(point.endMs)},${toY(point.value)}`).join(" ")}`;
}

function createLine(run, { toX, toY }) {
  const [startX, endX] = [toX(run[0].startMs), toX(run.at(-1).endMs)];
  const points = formatPoints(run, { toX, toY });
  return [
    createSvg("polygon", { class: "area", points: `${startX},${toY(0)} ${points} ${endX},${toY(0)}` }),
    createSvg("polyline", { class: "line", points }),
  ];
}

function createReference({ value, label }, { toY }) {
  return [createRule("reference", toY(value)), createLabel(label, WIDTH, toY(value) - 4, "end", "reference-label")];
}

/** The style sheet shows the value on hover, so it also survives a refresh. */
function createHoverTarget({ startMs, endMs, value }, description, { toX, toY }) {
  return createSvg(
    "g",
    { class: "point" },
    createSvg("rect", { x: toX(startMs), y: PLOT.top, width: toX(endMs) - toX(startMs), height: PLOT.bottom - PLOT.top }),
    createSvg("circle", { cx: toX(endMs), cy: toY(value), r: 3 }),
    createLabel(`${formatTime(endMs)} · ${description}`, WIDTH, 10, "end"),
  );
}

function createMarker(event, { toX }) {
  return createSvg(
    "path",
    { class: `marker ${event.kind}`, d: `M${toX(event.time_ms)},${PLOT.top - 2} l-4,-9 h8 z` },
    createSvg("title", {}, `${formatTime(event.time_ms)} ${event.description}`),
  );
}

/** Returns a round number of at least `value`, whose half is round too. */
function roundUpAxis(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 1.2, 1.6, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}

function createRule(className, y) {
  return createSvg("line", { class: className, x1: PLOT.left, x2: WIDTH, y1: y, y2: y });
}

function createLabel(text, x, y, anchor, className = "") {
  return createSvg("text", { class: className, x, y, "text-anchor": anchor }, text);
}
