import { createDefinitions, createElement } from "./dom.js";
import { formatCount } from "./format.js";

const createRows = (rows) => [rows.length > 0 ? createDefinitions(rows) : createElement("p", { class: "muted" }, "none")];

export function createOutputList({ status }) {
  return createRows(
    Object.entries(status.outputs).map(([topic, { rate, records }]) => [
      topic,
      `${formatCount(rate)} records/s, ${formatCount(records)} in all`,
    ]),
  );
}

export function createSourceList({ status }) {
  return createRows([
    ...status.sources.map((source) => [
      `${source.name} → ${source.topic}`,
      `${source.state}, ${formatCount(source.lag_records)} records behind`,
    ]),
    ...Object.entries(status.watermarks_ms).map(([stage, timeMs]) => [stage, new Date(timeMs).toLocaleString("en-GB")]),
  ]);
}

export function createCounterList({ counters }) {
  return createRows(counters.map(({ stage, name, value }) => [`${stage}: ${name}`, formatCount(value)]));
}
