import { createCaption, createElement, createTable } from "./dom.js";
import { formatCount, formatPercent } from "./format.js";

const KEYS_PER_CHAIN = 3;
const MIN_SHARE = 0.005;

export function createHotKeyTable({ status: { diagnosis } }) {
  const hotKeys = diagnosis.hot_keys.filter((key) => Math.max(key.record_share, key.time_share) >= MIN_SHARE);
  const rows = [...Map.groupBy(hotKeys, (key) => key.chain).values()].flatMap((keys) =>
    [...new Set([...selectHighest(keys, "cores"), ...selectHighest(keys, "rate")])].map(createKeyRow),
  );
  if (rows.length === 0) {
    return [createCaption("no key stands out in the samples")];
  }
  return [
    diagnosis.key_limit && createElement("p", { class: "notice" }, diagnosis.key_limit),
    createTable(["Chain", "Key", "Records", "Time", "Node"], rows),
  ];
}

const selectHighest = (keys, field) => keys.toSorted((first, second) => second[field] - first[field]).slice(0, KEYS_PER_CHAIN);

function createKeyRow(key, indexInChain) {
  const createShareCell = (share, detail) =>
    createElement("td", {}, formatPercent(share), createElement("span", { class: "muted" }, ` · ${detail}`));
  return createElement(
    "tr",
    { class: key.limits_rate ? "compact bad" : "compact" },
    createElement("td", { class: "name", title: key.chain }, indexInChain === 0 && key.chain),
    createElement(
      "td",
      { class: "key" },
      key.key == null ? createElement("span", { class: "muted" }, "needs the consume right") : createElement("code", {}, key.key),
    ),
    createShareCell(key.record_share, `${formatCount(key.rate)}/s`),
    createShareCell(key.time_share, `${key.cores.toFixed(2)} cores`),
    createElement("td", { title: key.task }, `node-${key.node}`),
  );
}
