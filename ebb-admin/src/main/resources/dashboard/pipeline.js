import { createElement, createSvg } from "./dom.js";
import { formatBytes, formatCompact, formatTotal, getChainColor } from "./format.js";

const BOX = { width: 268, height: 112 };
const GAP = { x: 94, y: 10 };

export function createPipelineGraph({ status, chains }) {
  const positions = computePositions(chains);
  const width = Math.max(...positions.map(({ x }) => x)) + BOX.width + 2;
  const height = Math.max(...positions.map(({ y }) => y)) + BOX.height + 2;
  const maxRate = Math.max(1, ...chains.flatMap((chain) => chain.edges.map((edge) => edge.rate)));
  const edges = chains.flatMap((chain, index) =>
    chain.edges.flatMap((edge) =>
      createEdge(status, positions[index], positions[edge.target_chain], edge.rate, maxRate),
    ),
  );
  return [
    createElement(
      "div",
      { class: "graph", style: { width: `${width}px`, height: `${height}px` } },
      createSvg("svg", { width, height }, edges),
      chains.map((chain, index) => createChainBox(status, chain, index, positions[index])),
    ),
  ];
}

/**
 * Puts each chain one column after its deepest predecessor. An edge that skips a column keeps its
 * row there free, so that it does not pass behind a box.
 */
function computePositions(chains) {
  const columns = [];
  const computeColumn = (target) =>
    (columns[target] ??= Math.max(
      ...chains.map((chain, index) => (chain.edges.some((edge) => edge.target_chain === target) ? computeColumn(index) + 1 : 0)),
    ));
  chains.forEach((_, index) => computeColumn(index));
  const usedCells = new Set();
  return chains.map((chain, index) => {
    const column = columns[index];
    let row = 0;
    while (usedCells.has(`${column},${row}`)) {
      row++;
    }
    const endColumn = Math.max(column + 1, ...chain.edges.map((edge) => columns[edge.target_chain]));
    for (let used = column; used < endColumn; used++) {
      usedCells.add(`${used},${row}`);
    }
    return { x: 2 + column * (BOX.width + GAP.x), y: 2 + row * (BOX.height + GAP.y) };
  });
}

/** Runs straight until the gap before `target`, and curves there. */
function createEdge(status, source, target, rate, maxRate) {
  const [sourceY, targetY] = [source.y + BOX.height / 2, target.y + BOX.height / 2];
  const middleX = target.x - GAP.x / 2;
  const path = `M${source.x + BOX.width},${sourceY} H${target.x - GAP.x}
    C${middleX},${sourceY} ${middleX},${targetY} ${target.x},${targetY}`;
  const label =
    sourceY === targetY
      ? { x: middleX, y: sourceY - 10, "text-anchor": "middle" }
      : { x: middleX - 10, y: (sourceY + targetY) / 2 + 4, "text-anchor": "end" };
  return [
    createSvg("path", { class: "edge", d: path, "stroke-width": 1.5 + (6 * rate) / maxRate }),
    createSvg("text", label, `${formatTotal(status, rate, formatCompact)}/s`),
  ];
}

function createChainBox(status, chain, index, { x, y }) {
  const stages = chain.stage_names.join(" › ");
  const isBackpressured = chain.backpressured_tasks > 0;
  const style = {
    "--color": getChainColor(index),
    left: `${x}px`,
    top: `${y}px`,
    width: `${BOX.width}px`,
    height: `${BOX.height}px`,
  };
  return createElement(
    "div",
    { class: isBackpressured ? "chain backpressured" : "chain", style, title: stages },
    createElement("p", { class: "stages" }, stages),
    createElement("p", {}, `${formatTotal(status, chain.processed_rate)} records/s, ${formatTotal(status, chain.execution_load, (load) => load.toFixed(2))} cores`),
    createElement(
      "p",
      { class: "muted" },
      `${chain.task_count} tasks, ${formatTotal(status, chain.state_bytes, formatBytes)}, backlog ${formatTotal(status, chain.backlog_records)}`,
    ),
    isBackpressured
      ? createElement("p", { class: "warning" }, `backpressure on ${chain.backpressured_tasks} tasks`)
      : createElement("p", { class: "muted" }, status.is_ready ? "no backpressure" : "incomplete data"),
  );
}
