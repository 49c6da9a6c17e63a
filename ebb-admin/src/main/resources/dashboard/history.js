// The panels that show a period: a chosen day, or else the last 24 hours.

import { createChart } from "./charts.js";
import { createCaption, createDefinitions, createElement, createHeadline } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatPercent, formatTime, formatTotal } from "./format.js";
import { fetchJson } from "./http.js";

const HOUR_MS = 3_600_000;

const isLateWindow = (event) => event.kind === "late";

function createEmptyPeriod(startMs, endMs, reason) {
  return { start_ms: startMs, end_ms: endMs, samples: [], events: [], error: `No history: ${reason}` };
}

/** Returns the history of `day`, as YYYY-MM-DD in the browser's time zone, or of the last 24 hours if it is empty. */
export async function fetchPeriod(day) {
  // The rest of the dashboard must work while the object store is down.
  const fetchRange = (startMs, endMs) =>
    fetchJson(`history?start_ms=${startMs}&end_ms=${endMs}`).catch((failure) => createEmptyPeriod(startMs, endMs, failure.message));
  if (day) {
    const start = new Date(`${day}T00:00`);
    // Browsers read February 30 as March 2.
    if (!/^\d{4}-\d\d-\d\d$/.test(day) || start.getDate() !== Number(day.slice(-2))) {
      return createEmptyPeriod(Date.now() - 24 * HOUR_MS, Date.now(), `'${day}' is not a date in the form YYYY-MM-DD`);
    }
    return fetchRange(start.getTime(), new Date(start).setDate(start.getDate() + 1));
  }
  // The cluster's clock may be ahead of the browser's.
  const period = await fetchRange(Date.now() - 24 * HOUR_MS, Date.now() + HOUR_MS);
  const [first, last] = [period.samples[0], period.samples.at(-1)];
  if (!first) {
    return period;
  }
  const endMs = Math.max(last.time_ms, period.events.at(-1)?.time_ms ?? 0);
  return { ...period, start_ms: first.time_ms - 1000 * first.seconds, end_ms: endMs };
}

export function createInputPanel({ status, period }) {
  const { offered_rate: offeredRate, offered_rate_age_ms: ageMs } = status.diagnosis;
  const age = ageMs > 0 ? ` ${formatDuration(ageMs)} ago, and unknown since,` : "";
  return [
    createHeadline(formatTotal(status, status.diagnosis.admitted_rate), "records/s admitted now"),
    createCaption(
      `about ${formatCount(offeredRate)} offered (dashed)${age || ","} ${formatCount(status.throttled_batches)} batches throttled`,
    ),
    createChart({
      title: "Input rate",
      formatValue: (rate) => `${formatCount(rate)} records/s`,
      period,
      getValue: (sample) => (sample.input_records == null ? null : sample.input_records / sample.seconds),
      comparison: {
        label: "offered",
        getValue: (sample) => (sample.offered_records == null ? null : sample.offered_records / sample.seconds),
      },
      eventKinds: ["deploy", "election", "failure"],
    }),
  ];
}

export function createLatencyPanel({ status, period, latency_limit_ms: limitMs }) {
  const { delay_ms: delayMs, oldest_record: oldest } = status.diagnosis;
  const caption = oldest?.age_ms === delayMs ? "so far, for the oldest waiting record" : "p99 now, with the waits of clients";
  const lateCount = period.cost ? `late windows: ${formatCount(period.events.filter(isLateWindow).length)}` : "no data";
  return [
    delayMs == null
      ? createHeadline("–", status.is_ready ? "no outputs now" : "no data")
      : createHeadline(formatDuration(delayMs), caption, delayMs > limitMs ? "bad" : ""),
    createCaption(oldest ? `a record waits ${oldest.location}` : lateCount),
    createChart({
      title: "Latency",
      formatValue: formatDuration,
      isLogarithmic: true,
      period,
      getValue: (sample) => sample.latency_p99_ms,
      eventKinds: ["late", "deploy", "failure"],
      reference: { value: limitMs, label: `limit, ${limitMs} ms` },
    }),
  ];
}

export function createCoresPanel({ status, period }) {
  const { cost } = period;
  return [
    createHeadline(formatCount(status.workers), status.fixed_worker_count ? "workers now, fixed" : "workers now"),
    createCaption("the chart includes the coordinators"),
    createChart({
      title: "Cores",
      formatValue: (cores) => `${formatCount(cores)} cores`,
      period,
      getValue: (sample) => sample.cores,
      eventKinds: ["scaling", "failure"],
      reference: cost && { value: cost.static_cores, label: `static, ${formatCount(cost.static_cores)}` },
    }),
  ];
}

export function createCostPanel({ period: { cost, bill } }) {
  if (!cost) {
    return [createCaption("no data")];
  }
  const { object_reads: reads, object_writes: writes, object_deletes: deletes } = cost.usage;
  return [
    createHeadline(
      cost.core_hours.toFixed(2),
      `core-hours, ${formatPercent(cost.core_hours / cost.static_core_hours)} of static provisioning`,
    ),
    createDefinitions([
      ["Static provisioning", `${cost.static_core_hours.toFixed(2)} core-hours`],
      ["Object-store reads", formatCount(reads)],
      ["Object-store writes", formatCount(writes)],
      ["Object-store deletes", formatCount(deletes)],
      ["Between zones", formatBytes(cost.usage.cross_zone_bytes)],
      ["Bill", bill.total.toFixed(2)],
      ["Billed for cores", bill.cores.toFixed(2)],
      ["Billed between zones", bill.cross_zone_traffic.toFixed(2)],
      ["Billed for the store", (bill.object_reads + bill.object_writes).toFixed(2)],
      ["Recorded", `${cost.recorded_hours.toFixed(2)} hours`],
    ]),
  ];
}

export const createEventList = ({ period }) => listEvents(period, (event) => !isLateWindow(event));
export const createLateWindowList = ({ period }) => listEvents(period, isLateWindow);

/** A late window's description has its diagnosis, then its waits, stalls and advice after semicolons. */
function createEventRow(event) {
  const [summary, ...details] = isLateWindow(event) ? event.description.split(/; (?=waits|stalls|advice)/) : [event.description];
  return createElement(
    "p",
    {},
    createElement("span", { class: "muted" }, formatTime(event.time_ms)),
    createElement("span", { class: `badge ${event.kind}` }, event.kind),
    summary,
    details.map((detail) => createElement("small", {}, detail)),
  );
}

function listEvents(period, isListed) {
  const rows = period.events
    .filter(isListed)
    .reverse()
    .map(createEventRow);
  return rows.length > 0 ? rows : [createCaption(period.cost ? "none" : "no data")];
}
