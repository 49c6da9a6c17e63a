import { createElement, replaceContent } from "./dom.js";
import { createDeadLetterPanel } from "./errors.js";
import { formatBytes, formatDuration, formatTotal } from "./format.js";
import {
  createCoresPanel,
  createCostPanel,
  createEventList,
  createInputPanel,
  createLatencyPanel,
  createLateWindowList,
  fetchPeriod,
} from "./history.js";
import { fetchJson } from "./http.js";
import { createHotKeyTable } from "./keys.js";
import { createNodeTable } from "./nodes.js";
import { createPipelineGraph } from "./pipeline.js";
import { updateProfileForm } from "./profile.js";
import { createCounterList, createOutputList, createSourceList } from "./progress.js";
import { createMigrationSummary, createPlanSummary } from "./summaries.js";

const REFRESH_INTERVAL_MS = 2000;
const HEALTH_CLASSES = { healthy: "good", stopped: "bad", failure: "bad", "sink blocked": "bad", "connector failed": "bad" };

/** The error of a stopped task has a stack, which `ebb status` prints whole. */
const removeEngineFrames = (text) => text.replace(/\n\s*at (dev\.ebb\.(api|cluster|runtime|worker)|java|jdk)\.[^\n]*?\)/g, "");

/** The function that creates each element's children from the overview, by the element's id. */
const PANELS = {
  "pipeline-name": (overview) => [overview.pipeline_name],
  leader: ({ status }) => [
    `${status.tasks.total} tasks, ${status.tasks.with_standby} with a standby · state ${formatTotal(status, status.state_bytes, formatBytes)} · node-${status.leader_id} leads`,
  ],
  waits: ({ status, period }) => [...status.waits, period.error].filter(Boolean).map((wait) => createElement("li", {}, removeEngineFrames(wait))),
  input: createInputPanel,
  latency: createLatencyPanel,
  cores: createCoresPanel,
  cost: createCostPanel,
  events: createEventList,
  "late-windows": createLateWindowList,
  pipeline: createPipelineGraph,
  outputs: createOutputList,
  sources: createSourceList,
  counters: createCounterList,
  nodes: createNodeTable,
  plan: createPlanSummary,
  migrations: createMigrationSummary,
  "hot-keys": createHotKeyTable,
  "dead-letters": createDeadLetterPanel,
};

const main = document.querySelector("main");
const errorNotice = document.getElementById("error");
const dayInput = document.getElementById("day");

let lastDataTimeMs = null;

const getSelectedDay = () => new URLSearchParams(location.hash.slice(1)).get("day") ?? "";

function showHealth(text, className, reason = "") {
  replaceContent(document.getElementById("health-reason"), [reason]);
  Object.assign(document.getElementById("health"), { textContent: text, className: `badge ${className}` });
}

function showOverview(overview) {
  for (const [id, createChildren] of Object.entries(PANELS)) {
    replaceContent(document.getElementById(id), createChildren(overview));
  }
  updateProfileForm(overview.status);
  const { state, reason } = overview.health;
  showHealth(state, HEALTH_CLASSES[state] ?? "warning", reason);
  document.title = `${overview.pipeline_name} · Ebb`;
  document.getElementById("waits").hidden = !document.getElementById("waits").hasChildNodes();
  main.hidden = false;
}

function describeLastData() {
  return lastDataTimeMs == null
    ? ""
    : ` The figures below are from ${new Date(lastDataTimeMs).toLocaleString("en-GB")}, ${formatDuration(Date.now() - lastDataTimeMs)} ago.`;
}

async function updatePage() {
  try {
    if (!document.hidden) {
      const day = getSelectedDay();
      const [overview, period] = await Promise.all([fetchJson("overview"), fetchPeriod(day)]);
      if (day !== getSelectedDay()) {
        return;
      }
      showOverview({ ...overview, period });
      lastDataTimeMs = Date.now();
      errorNotice.hidden = true;
    }
  } catch (failure) {
    showHealth("unavailable", "bad");
    replaceContent(errorNotice, [`No current data: ${failure.message}.${describeLastData()}`]);
    errorNotice.hidden = false;
  }
  main.classList.toggle("stale", !errorNotice.hidden);
}

async function updatePagePeriodically() {
  await updatePage();
  setTimeout(updatePagePeriodically, REFRESH_INTERVAL_MS);
}

dayInput.value = getSelectedDay();
dayInput.addEventListener("change", () => {
  location.hash = dayInput.value && `day=${dayInput.value}`;
});
addEventListener("hashchange", () => {
  // An assignment would interrupt the typing of a date.
  if (dayInput.value !== getSelectedDay()) {
    dayInput.value = getSelectedDay();
  }
  updatePage();
});
updatePagePeriodically();
