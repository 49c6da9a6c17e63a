import { createElement, createTable } from "./dom.js";
import { formatPercent, formatTime } from "./format.js";
import { fetchJson } from "./http.js";

const DURATION_SECONDS = 10;
const REQUEST_TIMEOUT_MS = 45_000;
const MAX_METHOD_COUNT = 8;

const form = document.getElementById("profile-form");
const nodeSelect = document.getElementById("profile-node");
const stateText = document.getElementById("profile-state");

/** Offers the workers that have tasks. The choice stays, and is at first the busiest. */
export function updateProfileForm(status) {
  const workers = status.nodes.filter((node) => node.tasks > 0);
  const ids = workers.map((node) => String(node.id));
  if (ids.join() !== [...nodeSelect.options].map((option) => option.value).join()) {
    const busiest = workers.toSorted((first, second) => second.load - first.load)[0];
    const chosenId = ids.includes(nodeSelect.value) ? nodeSelect.value : busiest?.id;
    nodeSelect.replaceChildren(...ids.map((id) => createElement("option", { value: id }, `node-${id}`)));
    nodeSelect.value = chosenId;
  }
}

function showProfile(profile) {
  const createShareCell = (seconds) => createElement("td", {}, formatPercent(seconds / profile.pipeline_seconds));
  const rows = profile.methods
    .slice(0, MAX_METHOD_COUNT)
    .map((time) =>
      createElement(
        "tr",
        { class: "compact" },
        createElement("td", { class: "text" }, createElement("code", {}, time.method)),
        createShareCell(time.self_seconds),
        createShareCell(time.total_seconds),
      ),
    );
  const flameGraph = new DOMParser().parseFromString(profile.flame_graph, "image/svg+xml").documentElement;
  document.getElementById("profile").replaceChildren(...(rows.length > 0 ? [flameGraph, createTable(["Method", "Self", "Total"], rows)] : []));
  stateText.textContent =
    `node-${profile.node} at ${formatTime(Date.now())}: ${profile.pipeline_seconds.toFixed(2)} s in the pipeline's calls,` +
    ` ${profile.engine_seconds.toFixed(2)} s in the engine`;
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const button = form.querySelector("button");
  button.disabled = true;
  document.getElementById("profile").replaceChildren();
  stateText.textContent = `sampling node-${nodeSelect.value}…`;
  try {
    const options = { method: "POST", headers: { "Content-Type": "application/json" }, timeoutMs: REQUEST_TIMEOUT_MS };
    showProfile(await fetchJson(`profile?node=${nodeSelect.value}&seconds=${DURATION_SECONDS}`, options));
  } catch (failure) {
    stateText.textContent = `No profile: ${failure.message}`;
  }
  button.disabled = false;
});
