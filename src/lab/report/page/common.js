// The page's data, and helpers. Text enters the page only as text nodes and canvas text.
"use strict";

const {runs, warnings} = JSON.parse(document.getElementById("data").textContent);
// The Okabe-Ito palette, which color-blind readers can tell apart.
const RUN_COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#333333"];
// The same hues for text, with a contrast of at least 4.5:1 on white.
const RUN_TEXT_COLORS = ["#0072b2", "#b85100", "#007d5b", "#a84a7e", "#946600", "#1679b1", "#333333"];
const INCIDENT_COLORS = {failure: "#d1125f", repair: "#0a7d44", change: "#55616e",
                         unplanned_pause: "#9c5e00"};
const CLASS_COLORS = {control: "#cc79a7", training: "#009e73", default: "#333333", bulk: "#e69f00"};
// More incidents than this would hide a chart, so they get short marks.
const MAX_INCIDENT_LINE_COUNT = 24;
// In pixels: the heat map's names, and so the load chart's axis, whose times line up with it.
const LABEL_WIDTH = 132;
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

function getRunTextColor(run) {
  return RUN_TEXT_COLORS[runs.indexOf(run) % RUN_TEXT_COLORS.length];
}

function formatTime(seconds) {
  const [scale, unit] = seconds >= 1 || seconds === 0 ? [1, "s"] :
                        seconds >= 1e-4 ? [1e3, "ms"] : [1e6, "\u00b5s"];
  return `${Number((seconds * scale).toPrecision(3))} ${unit}`;
}

function formatInstant(seconds) {
  return `${seconds.toFixed(longestDuration < 0.1 ? 6 : 3)} s`;
}

function formatSize(bytes) {
  const exponent = Math.min(Math.floor(Math.log10(bytes) / 3), 3);
  return `${Number((bytes / 1000 ** exponent).toPrecision(3))} ${["B", "KB", "MB", "GB"][exponent]}`;
}

function formatCount(count) {
  return count.toLocaleString("en");
}

// Returns a new element of the section `id` for one run, under the run's name.
function addRunPanel(id, run) {
  const panel = addElement(document.getElementById(id), "div");
  if (runs.length > 1) addElement(panel, "h3", run.label).style.color = getRunTextColor(run);
  return panel;
}

// Adds a button that calls `setExpanded` with true and false in turn.
function addExpandButton(parent, count, setExpanded) {
  const label = `Show all ${formatCount(count)}`;
  const button = addElement(parent, "button", label);
  button.onclick = () => {
    const isExpanded = button.textContent === label;
    button.textContent = isExpanded ? "Show fewer" : label;
    setExpanded(isExpanded);
  };
}

// Hides the elements after the first `shownCount` behind a button in `parent`. Returns a function to
// call after `elements` has been reordered.
function collapseElements(parent, elements, shownCount) {
  let isExpanded = false;
  const update = () => elements.forEach((element, index) => {
    element.hidden = !isExpanded && index >= shownCount;
  });
  update();
  if (elements.length > shownCount) {
    addExpandButton(parent, elements.length, (value) => { isExpanded = value; update(); });
  }
  return update;
}

// Shows the lines that `describe` returns for the pointer's event over `element`.
function addTooltip(element, describe) {
  const tooltip = document.getElementById("tooltip");
  element.onmouseleave = () => { tooltip.hidden = true; };
  element.onmousemove = (event) => {
    const lines = describe(event);
    tooltip.textContent = lines.join("\n");
    tooltip.hidden = lines.length === 0;
    const left = Math.min(event.clientX + 12, innerWidth - tooltip.offsetWidth - 20);
    Object.assign(tooltip.style, {left: `${Math.max(left, 0)}px`, top: `${event.clientY + 14}px`});
  };
}

// Unplanned pauses after the traffic lie beyond the time axis.
function listChartIncidents(run) {
  return run.incidents.filter((incident) => incident.at_s <= run.duration_s);
}

// Returns a line for each of the first incidents within `margin` seconds of `time`.
function describeIncidents(run, time, margin) {
  return run.incidents.filter((incident) => Math.abs(incident.at_s - time) < margin).slice(0, 8)
      .map((incident) => `${formatTime(incident.at_s)}: ${incident.action}`);
}
