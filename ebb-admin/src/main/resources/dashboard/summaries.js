import { createDefinitions, createElement, createHeadline } from "./dom.js";
import { formatCount, formatDuration, formatPercent } from "./format.js";

const MAX_LISTED_MIGRATIONS = 6;
const MIN_SHOWN_AGE_MS = 2000;

const describeAge = (ageMs) => (ageMs < MIN_SHOWN_AGE_MS ? "now" : `${formatDuration(ageMs)} ago`);

export function createPlanSummary({ status: { plan } }) {
  const explanation = plan?.explanation;
  return [
    createElement("p", {}, plan?.reason, plan && createElement("span", { class: "muted" }, ` · ${describeAge(plan.reason_age_ms)}`)),
    createDefinitions([
      ["Planned for", explanation?.planned_rate && `${formatCount(explanation.planned_rate)} records/s`],
      ["Bottleneck", explanation?.bottleneck],
      ["With one worker fewer", explanation?.load_with_one_fewer && `${formatPercent(explanation.load_with_one_fewer)} load`],
      ["Pattern repeats every", explanation?.pattern_period_seconds && `${formatCount(explanation.pattern_period_seconds)} s`],
      ["Flush interval", plan && `${formatCount(plan.flush_interval_ms)} ms`],
    ]),
  ];
}

export function createMigrationSummary({ status: { migrations }, tasks }) {
  const moves = tasks
    .filter((task) => task.target_node)
    .map((task) => [task.name, `node-${task.node} → node-${task.target_node}`]);
  const history = `${formatCount(migrations.completed)} completed, longest pause ${formatCount(migrations.max_pause_ms)} ms`;
  return [
    createHeadline(formatCount(migrations.in_progress), "in progress"),
    createElement("p", { class: "muted" }, history),
    createDefinitions(moves.slice(0, MAX_LISTED_MIGRATIONS)),
  ];
}
