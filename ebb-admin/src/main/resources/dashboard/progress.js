import { createDefinitions, createElement } from "./dom.js";
import { formatCount, formatTotal } from "./format.js";

const createRows = (status, rows) => [
  rows.length > 0 ? createDefinitions(rows) : createElement("p", { class: "muted" }, status.is_ready ? "none" : "no data"),
];

export function createOutputList({ status }) {
  return createRows(
    status,
    Object.entries(status.outputs).map(([topic, { rate, records }]) => [
      topic,
      `${formatTotal(status, rate)} records/s, ${formatTotal(status, records)} in all`,
    ]),
  );
}

function describeConnector({ state, lag_records: lagRecords, error }) {
  if (error) {
    return createElement("span", { class: state === "retrying" ? "warning" : "bad" }, `${state}: ${error}`);
  }
  return state === "running" ? `running, ${formatCount(lagRecords)} records behind` : state;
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
