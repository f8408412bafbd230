// Draws the report from the page's JSON. Text enters the page only as text nodes and canvas text.
"use strict";

const runs = JSON.parse(document.getElementById("data").textContent);
// The Okabe-Ito palette, which color-blind readers can tell apart.
const RUN_COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#333333"];
// Red begins at 90%, where the balance promise calls a link hot.
const HEAT_STOPS = [[0, 247, 250, 253], [50, 116, 173, 209], [75, 254, 224, 144],
                    [90, 240, 110, 60], [100, 150, 0, 35]];
const REPAIR_ACTIONS = ["restart", "wipe", "resume", "heal"];
const AXIS_WIDTH = 64;
// All runs share one time axis, so that they compare at a glance.
const longestDuration = Math.max(...runs.map((run) => run.duration_s));

function addElement(parent, tag, text = "", className = "") {
  const element = document.createElement(tag);
  Object.assign(element, {textContent: text, className});
  return parent.appendChild(element);
}

function getRunColor(run) {
  return RUN_COLORS[runs.indexOf(run) % RUN_COLORS.length];
}

function getHeatColor(percentage) {
  const upper = Math.max(1, HEAT_STOPS.findIndex((stop) => stop[0] >= percentage));
  const [from, to] = [HEAT_STOPS[upper - 1], HEAT_STOPS[upper]];
  const share = (percentage - from[0]) / (to[0] - from[0]);
  return [1, 2, 3].map((channel) => from[channel] + share * (to[channel] - from[channel]));
}

function formatTime(seconds) {
  const [scale, unit] = seconds >= 1 || seconds === 0 ? [1, "s"] : [1e3, "ms"];
  return `${Number((seconds * scale).toPrecision(3))} ${unit}`;
}

function toPoints(pairs) {
  return pairs.map(([x, y]) => ({x, y}));
}

// Fills a table that has one column for each run.
function fillTable(id, labels, fillCell) {
  const table = document.getElementById(id);
  const header = addElement(table, "tr");
  addElement(header, "th");
  for (const run of runs) addElement(header, "th", run.label).style.color = getRunColor(run);
  for (const label of labels) {
    const row = addElement(table, "tr");
    addElement(row, "th", label);
    for (const run of runs) fillCell(addElement(row, "td"), run, label);
  }
}

function drawTables() {
  const labels = Object.keys(runs[0].figures)
      .filter((label) => runs.some((run) => run.figures[label] !== "-"));
  fillTable("figures", labels, (cell, run, label) => { cell.textContent = run.figures[label]; });
  fillTable("promises", Object.keys(runs[0].promises), (cell, run, name) => {
    const {outcome, detail} = run.promises[name];
    addElement(cell, "span", outcome.replace("_", " "), outcome).title = detail;
  });
  for (const run of runs) {
    const details = addElement(document.getElementById("details"), "details");
    details.open = runs.length <= 3 || run === runs.find((other) => other.notes.length > 0);
    addElement(details, "summary", `Details of ${run.label}`);
    const list = addElement(details, "ul");
    for (const [name, {detail}] of Object.entries(run.promises)) {
      addElement(list, "li", `${name}: ${detail}`);
    }
    for (const note of run.notes) addElement(list, "li", note, "note");
  }
}

function addChart(panel, className, datasets, options, plugins = []) {
  const canvas = addElement(addElement(panel, "div", "", className), "canvas");
  const defaults = {animation: false, maintainAspectRatio: false, showLine: true};
  return new Chart(canvas, {type: "scatter", data: {datasets}, plugins,
                            options: {...defaults, ...options}});
}

function drawDistribution(name) {
  const flowCount = Math.max(...runs.map((run) => run.distributions[name].flow_count));
  if (flowCount === 0) return;
  const panel = addElement(document.getElementById("distributions"), "div");
  addElement(panel, "h3", `${name} (${flowCount.toLocaleString("en")})`);
  const datasets = runs.map((run) => {
    const data = toPoints(run.distributions[name].points);
    if (data.length > 0) data.unshift({x: data[0].x, y: 0});
    const color = getRunColor(run);
    // Curves often coincide, so each is thinner than the one beneath it.
    const borderWidth = 1.5 + Math.min(0.8 * runs.indexOf(run), 2.5);
    return {label: run.label, data, borderColor: color, backgroundColor: color, borderWidth};
  });
  const times = datasets.flatMap((dataset) => dataset.data.map((point) => point.x));
  const isWide = Math.max(...times) > 20 * Math.min(...times);
  const formatTick = (value) =>
    isWide && !/^[13]e/.test(value.toExponential(0)) ? null : formatTime(value);
  const formatPoint = ({dataset, raw}) =>
    `${dataset.label}: ${Number(raw.y.toFixed(3))}% within ${formatTime(raw.x)}`;
  addChart(panel, "distribution", datasets, {
    interaction: {mode: "nearest", intersect: false},
    plugins: {tooltip: {callbacks: {label: formatPoint}}},
    scales: {
      x: {type: isWide ? "logarithmic" : "linear", beginAtZero: !isWide,
          ticks: {callback: formatTick, maxRotation: 0, maxTicksLimit: isWide ? 100 : 6}},
      y: {min: 0, max: 100, ticks: {callback: (value) => `${value}%`}},
    },
  });
}

// Returns a plugin that draws the run's faults on a chart's time axis.
function makeFaultPlugin(run) {
  const drawFaults = ({ctx, chartArea, scales}) => {
    ctx.save();
    // Many faults get short marks, so that they do not hide the chart.
    const isDense = run.faults.length > 24;
    ctx.setLineDash(isDense ? [] : [4, 3]);
    for (const fault of run.faults) {
      const x = scales.x.getPixelForValue(fault.at_s);
      ctx.strokeStyle = REPAIR_ACTIONS.includes(fault.action) ? "#0b8a4b" : "#d1125f";
      ctx.beginPath();
      ctx.moveTo(x, isDense ? chartArea.bottom - 8 : chartArea.top);
      ctx.lineTo(x, chartArea.bottom);
      ctx.stroke();
    }
    ctx.restore();
  };
  return {id: "faults", afterDatasetsDraw: drawFaults};
}

// Returns a canvas with one pixel for each cell of `rows`.
function drawCells(canvas, rows) {
  Object.assign(canvas, {width: rows[0].length, height: rows.length});
  const image = new ImageData(canvas.width, canvas.height);
  rows.flat().forEach((value, index) => image.data.set([...getHeatColor(value), 255], 4 * index));
  canvas.getContext("2d").putImageData(image, 0, 0);
  return canvas;
}

function makeHeatMapPlugin(map, cells) {
  const image = drawCells(document.createElement("canvas"), cells);
  const drawHeatMap = ({ctx, chartArea, scales}) => {
    const width = scales.x.getPixelForValue(image.width * map.column_s) - chartArea.left;
    ctx.save();
    Object.assign(ctx, {imageSmoothingEnabled: false, textAlign: "right", textBaseline: "middle",
                        font: `11px ${Chart.defaults.font.family}`, fillStyle: "#55616e"});
    ctx.drawImage(image, chartArea.left, chartArea.top, width, chartArea.height);
    const tiers = map.rows.map((row) => row.tier);
    for (const tier of new Set(tiers)) {
      const top = scales.y.getPixelForValue(tiers.indexOf(tier));
      const bottom = scales.y.getPixelForValue(tiers.lastIndexOf(tier) + 1);
      ctx.fillRect(chartArea.left - 6, top, width + 6, 1);
      tier.split(" ").forEach((word, line) => ctx.fillText(
          word, chartArea.left - 4, (top + bottom) / 2 + 13 * (line - 1), AXIS_WIDTH - 4));
    }
    ctx.restore();
  };
  return {id: "heatMap", beforeDatasetsDraw: drawHeatMap};
}

// Shows the faults near the pointer, and the lines that `describe` returns for its position.
function addTooltip(chart, run, describe) {
  const tooltip = document.getElementById("tooltip");
  chart.canvas.onmouseleave = () => { tooltip.hidden = true; };
  chart.canvas.onmousemove = (event) => {
    const {x, y} = chart.scales;
    const lines = run.faults
        .filter((fault) => Math.abs(x.getPixelForValue(fault.at_s) - event.offsetX) < 4)
        .slice(0, 8)
        .map((fault) => `${formatTime(fault.at_s)}: ${fault.action} ${fault.target} ${fault.value}`);
    lines.unshift(...describe(x.getValueForPixel(event.offsetX), y.getValueForPixel(event.offsetY)));
    tooltip.textContent = lines.join("\n");
    tooltip.hidden = lines.length === 0;
    tooltip.style.left = `${Math.min(event.clientX + 12, innerWidth - tooltip.offsetWidth - 20)}px`;
    tooltip.style.top = `${event.clientY + 14}px`;
  };
}

function drawTimeline(run) {
  const panel = addElement(document.getElementById("timelines"), "div");
  const omitted = run.fault_count > run.faults.length ?
      ` (the first ${run.faults.length} of ${run.fault_count} faults)` : "";
  addElement(panel, "h3", run.label + omitted).style.color = getRunColor(run);
  const makeOptions = (y, hasLegend) => ({
    layout: {autoPadding: false},
    plugins: {legend: {display: hasLegend, align: "end"}, tooltip: {enabled: false}},
    scales: {
      x: {min: 0, max: longestDuration, afterFit: (axis) => { axis.paddingRight = 16; },
          ticks: {callback: formatTime, maxRotation: 0, includeBounds: false, maxTicksLimit: 8}},
      y: {...y, afterFit: (axis) => { axis.width = AXIS_WIDTH; }},
    },
  });

  const peak = Math.max(...runs.flatMap((other) => [...other.offered, ...other.received])
      .map((point) => point[1]), 0);
  const curves = [["received", getRunColor(run)], ["offered", "#a9b3bd"]].map(([label, color]) =>
    ({label, data: toPoints(run[label]), borderColor: color, backgroundColor: color}));
  const loadAxis = {min: 0, suggestedMax: peak, title: {display: true, text: "Mbit/s"}};
  const loadChart = addChart(panel, "load", curves, makeOptions(loadAxis, true),
                             [makeFaultPlugin(run)]);
  addTooltip(loadChart, run, () => []);

  const map = run.heat_map;
  const cells = map.rows.map((row) => [...atob(row.cells)].map((cell) => cell.charCodeAt(0)));
  if (!cells[0]?.length) return;
  const rowAxis = {min: 0, max: cells.length, reverse: true, ticks: {display: false},
                   grid: {display: false}};
  const heatChart = addChart(panel, "heat-map", [], makeOptions(rowAxis, false),
                             [makeHeatMapPlugin(map, cells), makeFaultPlugin(run)]);
  addTooltip(heatChart, run, (time, position) => {
    const row = Math.floor(position);
    const value = cells[row]?.[Math.floor(time / map.column_s)];
    return value === undefined ? [] : [map.rows[row].label, `${value}% at ${formatTime(time)}`];
  });
}

function describeRun(run) {
  return `${run.switch_count} switches, ${run.host_count} hosts, probe period ` +
      `${formatTime(run.probe_period_s)}, ${run.simulated ? "simulated" : "real processes"}`;
}

Object.assign(Chart.defaults.elements.point, {radius: 0, hoverRadius: 3});
Object.assign(Chart.defaults.plugins.legend.labels, {boxWidth: 14, boxHeight: 2});
Chart.defaults.elements.line.borderWidth = 2;
document.getElementById("subtitle").textContent = [...new Set(runs.map(describeRun))].join("; ");
drawCells(document.querySelector("#scale canvas"), [[...Array(101).keys()]]);
drawTables();
Object.keys(runs[0].distributions).forEach(drawDistribution);
runs.forEach(drawTimeline);
