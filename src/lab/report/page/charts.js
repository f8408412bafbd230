// The completion-time distributions and the load curves.

function toPoints(pairs) {
  return pairs.map(([x, y]) => ({x, y}));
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
  addElement(panel, "h3", `${name} (${formatCount(flowCount)})`);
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

// Returns a plugin that draws the run's incidents on a chart's time axis.
function makeIncidentPlugin(run) {
  const drawIncidents = ({ctx, chartArea, scales}) => {
    ctx.save();
    const incidents = listChartIncidents(run);
    const isDense = incidents.length > MAX_INCIDENT_LINE_COUNT;
    ctx.setLineDash(isDense ? [] : [4, 3]);
    for (const incident of incidents) {
      const x = scales.x.getPixelForValue(incident.at_s);
      ctx.strokeStyle = INCIDENT_COLORS[incident.kind];
      ctx.beginPath();
      ctx.moveTo(x, isDense ? chartArea.bottom - 8 : chartArea.top);
      ctx.lineTo(x, chartArea.bottom);
      ctx.stroke();
    }
    ctx.restore();
  };
  return {id: "incidents", afterDatasetsDraw: drawIncidents};
}

// Returns [label, points, color] for each. A flow file's only class would repeat "received".
function listLoadCurves(run) {
  const classes = Object.entries(run.class_loads)
      .map(([name, points]) => [name, points, CLASS_COLORS[name]]);
  if (run.flow_count === 0) return classes;
  return [...(classes.length > 1 ? classes : []),
          ["received", run.received, getRunColor(run)], ["offered", run.offered, "#a9b3bd"]];
}

function drawLoadChart(panel, run) {
  const peak = Math.max(...runs.flatMap(listLoadCurves).flatMap((curve) => curve[1])
      .map((point) => point[1]), 0);
  const curves = listLoadCurves(run).map(([label, points, color]) =>
    ({label, data: toPoints(points), stepped: true, borderColor: color, backgroundColor: color}));
  const chart = addChart(panel, "load", curves, {
    layout: {autoPadding: false},
    plugins: {legend: {align: "end"}, tooltip: {enabled: false}},
    scales: {
      x: {min: 0, max: longestDuration, afterFit: (axis) => { axis.paddingRight = 0; },
          ticks: {callback: formatTime, maxRotation: 0, includeBounds: false, maxTicksLimit: 8,
                  align: "inner", autoSkipPadding: 30}},
      y: {min: 0, suggestedMax: peak, title: {display: true, text: "All hosts, Mbit/s"},
          afterFit: (axis) => { axis.width = LABEL_WIDTH; }},
    },
  }, [makeIncidentPlugin(run)]);
  addTooltip(chart.canvas, (event) => describeIncidents(
      run, chart.scales.x.getValueForPixel(event.offsetX), 4 * longestDuration / chart.chartArea.width));
}
