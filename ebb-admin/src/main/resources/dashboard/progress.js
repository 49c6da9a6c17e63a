import { createCaption, createDefinitions, createElement } from "./dom.js";
import { formatCount, formatTime, formatTotal } from "./format.js";
import { fetchJson } from "./http.js";

const ERROR_LIFETIME_MS = 10_000;
const HTTP_FORBIDDEN = 403;

/** The headers "error" of the outputs' latest records. They need the right to consume, so they have a request of their own. */
const errorList = createElement("div", {});
let nextErrorLookupMs = 0;

/** Fills `errorList`, if a request is due. */
async function refreshOutputErrors() {
  if (Date.now() < nextErrorLookupMs) {
    return;
  }
  nextErrorLookupMs = Infinity;
  try {
    const examples = await fetchJson("output-errors");
    errorList.replaceChildren(
      ...examples.map(({ topic, time_ms: timeMs, error }) => createCaption(`${topic}, ${formatTime(timeMs)}: ${error}`)),
    );
  } catch (failure) {
    if (failure.statusCode === HTTP_FORBIDDEN) {
      return;
    }
  }
  nextErrorLookupMs = Date.now() + ERROR_LIFETIME_MS;
}

const createRows = (status, rows) => [
  rows.length > 0 ? createDefinitions(rows) : createElement("p", { class: "muted" }, status.is_ready ? "none" : "no data"),
];

export function createOutputList({ status }) {
  refreshOutputErrors();
  return [
    ...createRows(
      status,
      Object.entries(status.outputs).map(([topic, { rate, records }]) => [
        topic,
        `${formatTotal(status, rate)} records/s, ${formatTotal(status, records)} in all`,
      ]),
    ),
    errorList,
  ];
}

function describeConnector({ state, lag_records: lagRecords, skipped_records: skippedRecords, error }) {
  if (error) {
    return createElement("span", { class: state === "retrying" ? "warning" : "bad" }, `${state}: ${error}`);
  }
  const progress = state === "running" ? `running, ${formatCount(lagRecords)} records behind` : state;
  return skippedRecords > 0 ? `${progress}, ${formatCount(skippedRecords)} skipped` : progress;
}

export function createSourceList({ status }) {
  return createRows(status, [
    ...status.connectors.map((connector) => [`${connector.name} (${connector.type}, ${connector.topic})`, describeConnector(connector)]),
    ...status.sources.map((source) => [
      `${source.name} → ${source.topic}`,
      `${source.state}, ${formatCount(source.lag_records)} records behind`,
    ]),
    ...Object.entries(status.watermarks_ms).map(([stage, timeMs]) => [stage, new Date(timeMs).toLocaleString("en-GB")]),
  ]);
}

export function createCounterList({ status, counters }) {
  return createRows(status, counters.map(({ stage, name, value }) => [`${stage}: ${name}`, formatCount(value)]));
}
