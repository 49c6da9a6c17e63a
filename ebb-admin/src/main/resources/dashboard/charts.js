import { createElement, createHeadline, createSvg } from "./dom.js";
import { formatCompact, formatCount, formatPercent, formatTime } from "./format.js";

const WIDTH = 420;
const HEIGHT = 130;
const PLOT = { left: 38, top: 8, bottom: HEIGHT - 20 };

export function createInputPanel({ status, history }) {
  return [
    createHeadline(formatCount(status.input_rate), "records/s"),
    createCaption(`${formatCount(status.throttled_batches)} batches throttled`),
    createChart("Input rate", history, "input_rate"),
  ];
}

export function createLatencyPanel({ status, history, latency_limit_ms: limitMs }) {
  const isOverLimit = (sample) => sample.latency_p99_ms > limitMs;
  const measured = history.filter((sample) => sample.latency_p99_ms != null);
  const compliance = 1 - sumSeconds(measured.filter(isOverLimit)) / (sumSeconds(measured) || 1);
  return [
    status.latency_p99_ms == null
      ? createHeadline("–", "no outputs")
      : createHeadline(formatCount(status.latency_p99_ms), "ms", isOverLimit(status) ? "bad" : ""),
    createCaption(`within the limit for ${formatPercent(compliance)} of this time`),
    createChart("p99 latency", measured, "latency_p99_ms", {
      value: limitMs,
      label: `limit, ${limitMs} ms`,
    }),
  ];
}

export function createCostPanel({ status, history }) {
  const peakCount = Math.max(status.workers, ...history.map((sample) => sample.peak_workers));
  const workerSeconds = history.reduce((sum, sample) => sum + sample.workers * sample.seconds, 0);
  const share = workerSeconds / (peakCount * sumSeconds(history)) || 1;
  return [
    createHeadline(formatCount(status.workers), status.fixed_worker_count ? "fixed" : "allocated"),
    createCaption(
      `${(workerSeconds / 3600).toFixed(2)} worker-hours, ${formatPercent(share)} of static provisioning`,
    ),
    createChart("Workers", history, "workers", { value: peakCount, label: `static, ${peakCount}` }),
  ];
}

const sumSeconds = (samples) => samples.reduce((sum, sample) => sum + sample.seconds, 0);
const createCaption = (text) => createElement("p", { class: "muted" }, text);

/** Plots one field of the samples over time, with an optional horizontal reference line. */
function createChart(title, samples, field, reference) {
  const attributes = { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img" };
  const chart = createSvg("svg", { ...attributes, "aria-label": title });
  if (samples.length < 2) {
    return chart;
  }
  const [startMs, endMs] = [samples[0].time_ms, samples.at(-1).time_ms];
  const values = samples.map((sample) => sample[field]);
  const maxValue = roundUpAxis(Math.max(2, ...values, 1.15 * (reference?.value ?? 0)));
  const toX = (timeMs) => PLOT.left + ((WIDTH - PLOT.left) * (timeMs - startMs)) / (endMs - startMs);
  const toY = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / maxValue;
  const points = samples.map((sample) => `${toX(sample.time_ms)},${toY(sample[field])}`).join(" ");
  for (const value of [0, maxValue / 2, maxValue]) {
    chart.append(
      createRule("grid", toY(value)),
      createLabel(formatCompact(value), PLOT.left - 6, toY(value) + 4, "end"),
    );
  }
  chart.append(
    createSvg("polygon", { class: "area", points: `${PLOT.left},${toY(0)} ${points} ${WIDTH},${toY(0)}` }),
    createSvg("polyline", { class: "line", points }),
    createLabel(formatTime(startMs), PLOT.left, HEIGHT - 4, "start"),
    createLabel(formatTime(endMs), WIDTH, HEIGHT - 4, "end"),
  );
  if (reference) {
    const y = toY(reference.value);
    chart.append(createRule("reference", y), createLabel(reference.label, WIDTH, y - 4, "end", "reference-label"));
  }
  return chart;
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
