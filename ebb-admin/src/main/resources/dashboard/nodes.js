import { createElement, createTable } from "./dom.js";
import { formatPercent, getChainColor } from "./format.js";

const COST_TERMS = [
  { key: "EXECUTION", label: "stages", color: "#1f6fd0" },
  { key: "LOCAL_HANDOFFS", label: "local handoffs", color: "#8dbdf4" },
  { key: "REMOTE_HANDOFFS", label: "remote handoffs", color: "#0e8a8a" },
  { key: "BYTES", label: "bytes", color: "#6fd3c7" },
  { key: "MESSAGES", label: "messages", color: "#43568c" },
  { key: "CLIENTS", label: "clients", color: "#d08bb4" },
  { key: "TASKS", label: "tasks", color: "#a58bd0" },
  { key: "BASE", label: "base", color: "#8c97a6" },
  { key: "OTHER", label: "unexplained", color: "#c9d0da" },
];
const STATE_CLASSES = { active: "good", draining: "warning", unreachable: "warning", fenced: "bad" };

export function createNodeTable({ status, tasks, chains }) {
  const headings = ["Node", "State", "Load by cost term", "", "Tasks"];
  return [
    createTable(headings, status.nodes.map((node) => createNodeRow(node, status.plan?.explanation, tasks))),
    createLegend([
      ...COST_TERMS.map(({ label, color }) => [createMark("swatch", color), label]),
      ["│ target"],
    ]),
    createLegend([
      ...chains.map((chain, index) => [createMark("task", getChainColor(index)), chain.stage_names[0]]),
      [createMark("task migrating", "currentColor"), "migrating"],
      [createMark("task recovering", "currentColor"), "recovering"],
      [createMark("task stopped", "currentColor"), "stopped"],
    ]),
  ];
}

function createNodeRow(node, explanation, tasks) {
  const worker = explanation?.workers.find((candidate) => candidate.node === node.id);
  const load = worker?.observed_load || node.load;
  const isWorker = node.roles.includes("worker");
  const role = node.is_leader ? "leader" : node.roles[0];
  const stateClass = STATE_CLASSES[node.state] ?? "muted";
  const taskMarks = tasks.filter((task) => task.node === node.id).map(createTaskMark);
  return createElement(
    "tr",
    {},
    createElement("td", { title: node.address }, `node-${node.id}`, createElement("small", {}, role)),
    createElement("td", {}, createElement("span", { class: `badge ${stateClass}` }, node.state)),
    createElement(
      "td",
      { class: "load" },
      isWorker && createLoadBar(load, worker?.observed_terms ?? {}, explanation?.target_load),
    ),
    createElement("td", { class: "number" }, isWorker && (load > 0 ? formatPercent(load) : "–")),
    createElement("td", { class: "placement" }, createElement("div", { class: "tasks" }, taskMarks)),
  );
}

/** The terms are fitted, so they are scaled down if their sum exceeds the measured load. */
function createLoadBar(load, terms, targetLoad) {
  const explainedLoad = Object.values(terms).reduce((sum, value) => sum + value, 0);
  const scale = explainedLoad > load ? load / explainedLoad : 1;
  const values = { ...terms, OTHER: Math.max(0, load - explainedLoad) };
  const segments = COST_TERMS.map(({ key, label, color }) => {
    const value = scale * (values[key] ?? 0);
    const style = { "--color": color, width: `${100 * value}%` };
    return createElement("span", { style, title: `${label}: ${formatPercent(value)}` });
  });
  const target = targetLoad && createElement("i", { class: "target", style: { left: `${100 * targetLoad}%` } });
  return createElement("div", { class: "bar" }, segments, target);
}

function createTaskMark(task) {
  const phase = task.target_node ? "migrating" : task.phase;
  const mark = createMark(`task ${phase}`, getChainColor(task.chain));
  mark.title = `${task.name}, ${phase}`;
  return mark;
}

function createMark(className, color) {
  return createElement("i", { class: className, style: { "--color": color } });
}

function createLegend(entries) {
  return createElement("div", { class: "legend" }, entries.map((entry) => createElement("span", {}, entry)));
}
