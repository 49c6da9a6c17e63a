// The dead letters by stage and error. Their examples need the right to consume, so they have a request of their own.

import { createCaption, createElement, createHeadline } from "./dom.js";
import { formatCount, formatTime, formatTotal } from "./format.js";
import { fetchJson } from "./http.js";

const MAX_GROUP_COUNT = 8;
const EXAMPLE_LIFETIME_MS = 60_000;
const HTTP_FORBIDDEN = 403;

/** The latest response, and the groups that were listed at its request. */
let lookup = { examples: [], groupNames: "", expiryMs: 0 };

const findExample = (group) => lookup.examples.find(({ stage, error }) => stage === group.stage && error === group.error);

export function createDeadLetterPanel({ status, chains }) {
  const total = chains.reduce((sum, chain) => sum + chain.dead_letter_count, 0);
  const groups = status.diagnosis.dead_letter_groups.slice(0, MAX_GROUP_COUNT);
  const otherCount = total - groups.reduce((sum, group) => sum + group.count, 0);
  refreshExamples(groups);
  return [
    createHeadline(formatTotal(status, total), "written to the topic dead-letters", total > 0 ? "bad" : ""),
    ...groups.map(createGroup),
    otherCount > 0 && createCaption(`${formatCount(otherCount)} in no group above; 'ebb dead-letters' lists all`),
  ];
}

/** Starts a request if one is due. The next refresh of the page shows its result. */
async function refreshExamples(groups) {
  const groupNames = JSON.stringify(groups.map(({ stage, error }) => [stage, error]).sort());
  if (groups.length === 0 || (groupNames === lookup.groupNames && Date.now() < lookup.expiryMs)) {
    return;
  }
  lookup = { ...lookup, groupNames, expiryMs: Date.now() + EXAMPLE_LIFETIME_MS };
  try {
    const page = await fetchJson("dead-letter-examples");
    lookup = { ...lookup, examples: page.examples, problem: page.at_end ? "retention has deleted them" : null };
    if (!page.at_end && !groups.every(findExample)) {
      lookup.expiryMs = 0;
    }
  } catch (failure) {
    lookup.problem = failure.message;
    if (failure.statusCode !== HTTP_FORBIDDEN) {
      lookup.expiryMs = 0;
    }
  }
}

function createGroup(group) {
  const example = findExample(group);
  return createElement(
    "div",
    { class: "error-group" },
    createElement(
      "p",
      { class: "summary" },
      createElement("span", {}, createElement("strong", {}, group.stage), ` ${group.error}`),
      createElement("span", { class: "count" }, formatCount(group.count)),
    ),
    example ? describeExample(example) : createCaption(lookup.problem ? `no example: ${lookup.problem}` : "looking for an example"),
    createElement("code", { class: "command" }, `${group.replay_command} --url=${location.origin}`),
  );
}

function describeExample({ time_ms: timeMs, message, frame, key, record }) {
  return [
    createElement("p", {}, `${formatTime(timeMs)} ${message}`),
    frame && createCaption(frame),
    createElement("p", { class: "muted" }, key && `key ${key}, `, "record ", createElement("code", {}, record)),
  ];
}
