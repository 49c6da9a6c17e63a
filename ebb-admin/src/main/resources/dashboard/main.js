import { createElement } from "./dom.js";
import { formatBytes, formatTotal } from "./format.js";
import {
  createCoresPanel,
  createCostPanel,
  createEventList,
  createInputPanel,
  createLatencyPanel,
  createLateWindowList,
  fetchPeriod,
} from "./history.js";
import { createNodeTable } from "./nodes.js";
import { createPipelineGraph } from "./pipeline.js";
import { createCounterList, createOutputList, createSourceList } from "./progress.js";
import { createDeadLetterSummary, createMigrationSummary, createPlanSummary } from "./summaries.js";

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 8000;
const HEALTH_CLASSES = { healthy: "good", stopped: "bad", failure: "bad" };

/** The function that creates each element's children from the overview, by the element's id. */
const PANELS = {
  "pipeline-name": (overview) => [overview.pipeline_name],
  leader: ({ status }) => [
    `${status.tasks.total} tasks · state ${formatTotal(status, status.state_bytes, formatBytes)} · node-${status.leader_id} leads`,
  ],
  waits: ({ status, period }) => [...status.waits, period.error].filter(Boolean).map((wait) => createElement("li", {}, wait)),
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
  "dead-letters": createDeadLetterSummary,
};

const main = document.querySelector("main");
const errorNotice = document.getElementById("error");
const dayInput = document.getElementById("day");

const getSelectedDay = () => new URLSearchParams(location.hash.slice(1)).get("day") ?? "";

function showHealth(text, className, reason = "") {
  document.getElementById("health-reason").textContent = reason;
  Object.assign(document.getElementById("health"), { textContent: text, className: `badge ${className}` });
}

function showOverview(overview) {
  for (const [id, createChildren] of Object.entries(PANELS)) {
    document.getElementById(id).replaceChildren(...createChildren(overview));
  }
  const { state, reason } = overview.health;
  showHealth(state, HEALTH_CLASSES[state] ?? "warning", reason);
  document.title = `${overview.pipeline_name} · Ebb`;
  document.getElementById("waits").hidden = !document.getElementById("waits").hasChildNodes();
  main.hidden = false;
}

async function fetchJson(path) {
  // A relative URL would inherit any credentials in the page's URL, which fetch() refuses.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.error);
  }
  return body;
}

async function updatePage() {
  try {
    if (!document.hidden) {
      const day = getSelectedDay();
      const [overview, period] = await Promise.all([fetchJson("overview"), fetchPeriod(day, fetchJson)]);
      if (day !== getSelectedDay()) {
        return;
      }
      showOverview({ ...overview, period });
      errorNotice.hidden = true;
    }
  } catch (failure) {
    showHealth("unavailable", "bad");
    errorNotice.textContent = `No current data: ${failure.message}`;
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
