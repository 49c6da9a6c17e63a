import { createCaption, createElement, createSvg } from "./dom.js";
import { formatBytes, formatCompact, formatTotal, getChainColor } from "./format.js";

const GAP = { x: 78, y: 12 };

/** In pixels. `footer` is the height without stages, and `margins` the width beside a stage's name. */
const BOX = { minWidth: 236, maxWidth: 420, footer: 99, lineHeight: 20, margins: 80, edgeY: 20 };

const textMeter = Object.assign(new OffscreenCanvas(1, 1).getContext("2d"), { font: "600 13px system-ui, sans-serif" });

/** A stage and its output topic may have the same name, and then have one row. */
const listStages = (chain) => [...new Set(chain.stage_names)];

/** Returns the width of all boxes, and a function that counts the lines of a stage's name. */
function measureBoxes(chains) {
  const measureName = (name) => textMeter.measureText(name).width + 2;
  const nameWidth = Math.max(0, ...chains.flatMap((chain) => chain.stage_names.map(measureName)));
  const width = Math.ceil(Math.min(BOX.maxWidth, Math.max(BOX.minWidth, nameWidth + BOX.margins)));
  // A wrapped line may leave the width of one character unused.
  const countLines = (name) => (measureName(name) <= width - BOX.margins ? 1 : Math.ceil(measureName(name) / (width - BOX.margins - 14)));
  return { width, countLines };
}

export function createPipelineGraph({ status, chains }) {
  const positions = computePositions(chains);
  const width = Math.max(...positions.map((box) => box.x + box.width)) + 2;
  const height = Math.max(...positions.map((box) => box.y + box.height)) + 2;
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
  const { width, countLines } = measureBoxes(chains);
  const freeYs = chains.map(() => 2);
  return chains.map((chain, index) => {
    const column = columns[index];
    const endColumn = Math.max(column + 1, ...chain.edges.map((edge) => columns[edge.target_chain]));
    const y = Math.max(...freeYs.slice(column, endColumn));
    const height = BOX.footer + BOX.lineHeight * listStages(chain).reduce((sum, name) => sum + countLines(name), 0);
    freeYs.fill(y + 2 * BOX.edgeY, column, endColumn);
    freeYs[column] = y + height + GAP.y;
    return { x: 2 + column * (width + GAP.x), y, width, height };
  });
}

/** Runs straight until the gap before `target`, and curves there. An edge to the next column attaches lower. */
function createEdge(status, source, target, rate, maxRate) {
  const [startX, curveX, middleX] = [source.x + source.width, target.x - GAP.x, target.x - GAP.x / 2];
  const skipsColumn = curveX > startX;
  const targetY = target.y + (skipsColumn ? BOX.edgeY : 3.5 * BOX.edgeY);
  const sourceY = skipsColumn
    ? source.y + BOX.edgeY
    : Math.min(Math.max(targetY, source.y + 2 * BOX.edgeY), source.y + source.height - BOX.edgeY / 2);
  const path = `M${startX},${sourceY} H${curveX} C${middleX},${sourceY} ${middleX},${targetY} ${target.x},${targetY}`;
  const label = {
    x: skipsColumn ? (startX + curveX) / 2 : middleX,
    y: (skipsColumn ? sourceY : (sourceY + targetY) / 2) - 8,
    "text-anchor": "middle",
  };
  return [
    createSvg("path", { class: "edge", d: path, "stroke-width": 1.5 + (6 * rate) / maxRate }),
    createSvg("text", label, `${formatTotal(status, rate, formatCompact)}/s`),
  ];
}

/** The bar compares the stage's time with that of the pipeline's costliest stage. */
function createStageRow(stages, chain, name) {
  const cores = stages.find((each) => each.chain === chain.stage_names[0] && each.stage === name)?.cores ?? 0;
  const share = cores / Math.max(0.01, ...stages.map((stage) => stage.cores));
  return createElement(
    "p",
    { class: "stage", style: { "--share": `${100 * share}%` } },
    createElement("span", {}, name),
    createElement("span", { class: "count", title: "cores" }, cores.toFixed(2)),
  );
}

function createChainBox(status, chain, index, { x, y, width, height }) {
  const isBackpressured = chain.backpressured_tasks > 0;
  const style = {
    "--color": getChainColor(index),
    left: `${x}px`,
    top: `${y}px`,
    width: `${width}px`,
    height: `${height}px`,
  };
  return createElement(
    "div",
    { class: isBackpressured ? "chain backpressured" : "chain", style },
    createElement("div", { class: "stages" }, listStages(chain).map((name) => createStageRow(status.diagnosis.stages, chain, name))),
    createElement("p", {}, `${formatTotal(status, chain.processed_rate)} records/s`),
    createCaption(`${formatTotal(status, chain.execution_load, (load) => load.toFixed(2))} cores, ${chain.task_count} tasks`),
    createCaption(`${formatTotal(status, chain.state_bytes, formatBytes)}, backlog ${formatTotal(status, chain.backlog_records, formatCompact)}`),
    isBackpressured
      ? createElement("p", { class: "warning" }, `backpressure on ${chain.backpressured_tasks} tasks`)
      : createElement("p", { class: "muted" }, status.is_ready ? "no backpressure" : "incomplete data"),
  );
}
