// The dead letters by stage and error. The counts include the resolved ones, so only an example shows that a group
// has pending ones. Examples need the right to consume, so they have a request of their own.

import { createCaption, createElement, createHeadline } from "./dom.js";
import { formatCount, formatTime, formatTotal } from "./format.js";
import { fetchJson } from "./http.js";

const MAX_GROUP_COUNT = 8;
const EXAMPLE_LIFETIME_MS = 4000;
const HTTP_FORBIDDEN = 403;

/** The latest response, and the groups that were listed at its request. */
let lookup = { examples: [], groups: [], isAtEnd: false };
let nextLookupMs = 0;

const isSameGroup = (first, second) => first.stage === second.stage && first.error === second.error;

const findExample = (group) => lookup.examples.find((example) => isSameGroup(example, group));
const isResolved = (group) =>
  lookup.isAtEnd && !findExample(group) && lookup.groups.some((known) => isSameGroup(known, group) && known.count === group.count);

export function createDeadLetterPanel({ status, chains }) {
  const total = chains.reduce((sum, chain) => sum + chain.dead_letter_count, 0);
  const allGroups = status.diagnosis.dead_letter_groups;
  const groups = allGroups.toSorted((first, second) => isResolved(first) - isResolved(second)).slice(0, MAX_GROUP_COUNT);
  const otherCount = total - groups.reduce((sum, group) => sum + group.count, 0);
  const isDone = lookup.examples.length === 0 && allGroups.length > 0 && allGroups.every(isResolved);
  refreshExamples(allGroups);
  return [
    createHeadline(formatTotal(status, total), "written to the topic dead-letters", total > 0 && !isDone && !lookup.isForbidden ? "bad" : ""),
    ...groups.map(createGroup),
    otherCount > 0 && createCaption(`${formatCount(otherCount)} in no group above; 'ebb dead-letters' lists all`),
  ];
}

/** Starts a request if one is due. The next refresh of the page shows its result. */
async function refreshExamples(groups) {
  if (groups.length === 0 || lookup.isForbidden || Date.now() < nextLookupMs) {
    return;
  }
  nextLookupMs = Infinity;
  try {
    const page = await fetchJson("dead-letter-examples");
    lookup = { examples: page.examples, groups, isAtEnd: page.at_end };
  } catch (failure) {
    lookup = { ...lookup, problem: failure.message, isForbidden: failure.statusCode === HTTP_FORBIDDEN };
  }
  nextLookupMs = lookup.isAtEnd || groups.every(findExample) ? Date.now() + EXAMPLE_LIFETIME_MS : 0;
}

function describeMissingExample(group) {
  if (isResolved(group)) {
    return "none is pending";
  }
  return lookup.problem ? `no example: ${lookup.problem}` : "looking for a pending one";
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
    example ? describeExample(example) : createCaption(describeMissingExample(group)),
    example && createElement("code", { class: "command" }, `${group.replay_command} --url=${location.origin}`),
  );
}

function describeExample({ time_ms: timeMs, message, frame, key, record }) {
  return [
    createElement("p", {}, `${formatTime(timeMs)} ${message}`),
    frame && createCaption(frame),
    createElement("p", { class: "muted" }, key && `key ${key}, `, "record ", createElement("code", {}, record)),
  ];
}
