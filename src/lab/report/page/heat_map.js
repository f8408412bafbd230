// The heat map: one block of named rows for each tier.

// Red begins at 90%, where the balance promise calls a link hot.
const HEAT_STOPS = [[0, 247, 250, 253], [50, 116, 173, 209], [75, 254, 224, 144],
                    [90, 240, 110, 60], [100, 150, 0, 35]];
// The value of a cell whose link is down, as in heat_map.h.
const DOWN_CELL = 255;
const DOWN_COLOR = [45, 50, 58];

function getHeatColor(percentage) {
  if (percentage === DOWN_CELL) return DOWN_COLOR;
  const upper = Math.max(1, HEAT_STOPS.findIndex((stop) => stop[0] >= percentage));
  const [from, to] = [HEAT_STOPS[upper - 1], HEAT_STOPS[upper]];
  const share = (percentage - from[0]) / (to[0] - from[0]);
  return [1, 2, 3].map((channel) => from[channel] + share * (to[channel] - from[channel]));
}

// Returns a canvas with one pixel for each cell of `rows`.
function drawCells(canvas, rows) {
  Object.assign(canvas, {width: rows[0].length, height: rows.length});
  const image = new ImageData(canvas.width, canvas.height);
  rows.flat().forEach((value, index) => image.data.set([...getHeatColor(value), 255], 4 * index));
  canvas.getContext("2d").putImageData(image, 0, 0);
  return canvas;
}

function computeMean(cells) {
  const upCells = cells.filter((cell) => cell !== DOWN_CELL);
  if (upCells.length === 0) return DOWN_CELL;
  return Math.round(upCells.reduce((sum, cell) => sum + cell) / upCells.length);
}

function decodeRow([label, text]) {
  const cells = [...atob(text)].map((cell) => cell.charCodeAt(0));
  return {label, cells};
}

function drawRows(block, run, tier, rows) {
  block.replaceChildren();
  const labels = addElement(block, "div", "", "labels");
  for (const {label} of rows) addElement(labels, "div", label).title = label;
  const plot = addElement(block, "div", "", "plot");
  const toWidth = (seconds) => `${100 * seconds / longestDuration}%`;
  const canvas = drawCells(addElement(plot, "canvas"), rows.map((row) => row.cells));
  canvas.style.width = toWidth(canvas.width * tier.column_s);
  const incidents = listChartIncidents(run);
  for (const incident of incidents.length > MAX_INCIDENT_LINE_COUNT ? [] : incidents) {
    Object.assign(addElement(plot, "i").style,
                  {left: toWidth(incident.at_s), borderColor: INCIDENT_COLORS[incident.kind]});
  }
  addTooltip(plot, (event) => {
    const box = plot.getBoundingClientRect();
    const time = (event.clientX - box.left) / box.width * longestDuration;
    const row = rows[Math.floor((event.clientY - box.top) / box.height * rows.length)];
    const cell = row?.cells[Math.floor(time / tier.column_s)];
    if (cell === undefined) return [];
    return [row.label, `${cell === DOWN_CELL ? "down" : `${cell}%`} at ${formatTime(time)}`,
            ...describeIncidents(run, time, 4 * longestDuration / box.width)];
  });
}

function drawTier(map, run, tier) {
  const rows = tier.rows.map(decodeRow);
  if (rows[0].cells.length === 0) return;
  const meanRow = {
    label: `mean of ${formatCount(rows.length)}`,
    cells: rows[0].cells.map((_, column) => computeMean(rows.map((row) => row.cells[column]))),
  };
  const heading = addElement(map, "h4", tier.name);
  const block = addElement(map, "div", "", "tier");
  const notableRows = tier.notable_rows.map((index) => rows[index]);
  const isShort = rows.length <= 1.5 * notableRows.length;
  const setExpanded = (isExpanded) =>
    drawRows(block, run, tier, [meanRow, ...(isExpanded ? rows : notableRows)]);
  setExpanded(isShort);
  if (!isShort) addExpandButton(heading, rows.length, setExpanded);
}

function drawHeatMap(panel, run) {
  const map = addElement(panel, "div", "", "heat-map");
  map.style.setProperty("--label-width", `${LABEL_WIDTH}px`);
  for (const tier of run.heat_map) drawTier(map, run, tier);
  const axis = addElement(map, "div", "", "axis");
  for (const share of [0, 0.5, 1]) addElement(axis, "span", formatTime(share * longestDuration));
}
