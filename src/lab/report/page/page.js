// Draws the page.

function describeRun({setup, simulated, model}) {
  return `${setup.Switches} switches, ${setup.Hosts} hosts, ` +
      (simulated ? `simulated, ${model} model` : "real processes");
}

Object.assign(Chart.defaults.elements.point, {radius: 0, hoverRadius: 3});
Object.assign(Chart.defaults.plugins.legend.labels, {boxWidth: 14, boxHeight: 2});
Chart.defaults.elements.line.borderWidth = 2;
document.getElementById("subtitle").textContent = [...new Set(runs.map(describeRun))].join("; ");
drawCells(document.querySelector("#scale canvas"), [[...Array(101).keys()]]);
drawWarnings();
drawComparisons();
Object.keys(runs[0].distributions).forEach(drawDistribution);
for (const id of ["distributions", "flows"]) {
  document.getElementById(id).parentElement.hidden = runs.every((run) => run.flow_count === 0);
}
for (const run of runs) {
  drawJobs(run);
  drawLargestFlows(run);
  drawVerdictDetails(run);
  drawFlows(run);
  drawIncidents(run);
}
// The panels' widths are final only once all of them exist.
runs.map((run) => addRunPanel("timelines", run)).forEach((panel, index) => {
  drawLoadChart(panel, runs[index]);
  drawHeatMap(panel, runs[index]);
});
