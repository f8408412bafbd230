// The tables and lists.

// Adds rows to a table that has one column for each run.
function fillComparison(id, labels, fillCell) {
  const table = document.getElementById(id);
  if (table.rows.length === 0) {
    const header = addElement(table, "tr");
    addElement(header, "th");
    for (const run of runs) addElement(header, "th", run.label).style.color = getRunTextColor(run);
  }
  for (const label of labels) {
    const row = addElement(table, "tr");
    addElement(row, "th", label);
    for (const run of runs) fillCell(addElement(row, "td"), run, label);
  }
}

// `getValues` returns a run's values by label. A row that no run has a value for is left out.
function fillValues(id, getValues, isShown = () => true) {
  const formatValue = (run, label) => {
    const value = getValues(run)[label] ?? "-";
    const isFraction = typeof value === "number" && !Number.isInteger(value);
    return `${isFraction ? Number(value.toPrecision(4)) : value}`;
  };
  const labels = [...new Set(runs.flatMap((run) => Object.keys(getValues(run))))]
      .filter((label) => isShown(label) && runs.some((run) => formatValue(run, label) !== "-"));
  fillComparison(id, labels, (cell, run, label) => { cell.textContent = formatValue(run, label); });
}

function drawComparisons() {
  document.getElementById("overview").style.setProperty("--run-count", runs.length);
  fillValues("statistics", (run) => run.statistics);
  fillValues("summary", (run) => run.summary);
  fillValues("settings", (run) => run.settings);
  fillValues("setup", (run) => ({...run.setup, ...run.settings}), (label) =>
    label in runs[0].setup || label === "policy" ||
        runs.some((run) => run.changed_settings.includes(label)));
  fillComparison("promises", Object.keys(runs[0].promises), (cell, run, name) => {
    const {outcome, detail} = run.promises[name];
    addElement(cell, "span", outcome.replace("_", " "), outcome).title = detail;
  });
  fillValues("promises", (run) => run.coverage);
}

function drawWarnings() {
  const notes = runs.flatMap((run) =>
    run.notes.map((note) => runs.length > 1 ? `${run.label}: ${note}` : note));
  const list = document.getElementById("warnings");
  for (const text of [...warnings, ...notes]) addElement(list, "li", text);
}

function drawVerdictDetails(run) {
  const list = addElement(addRunPanel("verdicts", run), "ul");
  for (const [name, verdict] of Object.entries(run.promises)) {
    const item = addElement(list, "li");
    addElement(item, "b", name);
    item.append(`: ${verdict.detail}`);
    if (verdict.violation_count === 0) continue;
    const violations = addElement(item, "ol", "", "violations");
    const entries = verdict.violations.map((text) => addElement(violations, "li", text));
    collapseElements(item, entries, 10);
    const omittedCount = verdict.violation_count - entries.length;
    if (omittedCount > 0) {
      addElement(item, "p", `${formatCount(omittedCount)} more were counted, but not stored.`);
    }
  }
}

// Adds a table with a row for each record. `columns` maps each heading to a function that returns
// the cell's text or element for a record. `sortKeys` maps some headings to a function that returns
// a number; a button for each sorts the rows by it, highest first, as the first does at the start.
// Returns the rows.
function addRecords(parent, records, columns, shownCount, sortKeys = {}) {
  const controls = Object.keys(sortKeys).length > 0 && records.length > 1 ?
      addElement(parent, "div", "Sort by", "sort") : null;
  const table = addElement(parent, "table", "", "records");
  const header = addElement(table, "tr");
  for (const heading of Object.keys(columns)) addElement(header, "th", heading);
  const rowRecords = new Map(records.map((record) => {
    const row = addElement(table, "tr");
    for (const [heading, getContent] of Object.entries(columns)) {
      const cell = addElement(row, "td");
      cell.dataset.heading = heading;
      cell.append(getContent(record));
    }
    return [row, record];
  }));
  const rows = [...rowRecords.keys()];
  const updateHidden = collapseElements(parent, rows, shownCount);
  if (controls === null) return rows;
  for (const [heading, getKey] of Object.entries(sortKeys)) {
    const button = addElement(controls, "button", heading);
    button.onclick = () => {
      for (const other of controls.children) other.setAttribute("aria-pressed", other === button);
      rows.sort((left, right) => getKey(rowRecords.get(right)) - getKey(rowRecords.get(left)) || 0);
      table.append(...rows);
      updateHidden();
    };
  }
  controls.children[0].click();
  return rows;
}

function drawJobs(run) {
  if (run.jobs.length === 0) return;
  document.getElementById("jobs").parentElement.hidden = false;
  const panel = addRunPanel("jobs", run);
  if (run.jobs.length < run.setup.Jobs) {
    addElement(panel, "h4", `The ${formatCount(run.jobs.length)} longest or slowest; summary.json has all`);
  }
  const getTime = (job) => job.duration_s ?? Infinity;
  const getRatio = (job) => getTime(job) / job.lower_bound_s;
  addRecords(panel, run.jobs, {
    "Job": (job) => job.name,
    "Start": (job) => job.start_s === null ? "never" : formatInstant(job.start_s),
    "Time": (job) => job.duration_s === null ? `${job.completed} of ${job.flows} flows` :
                                               formatTime(job.duration_s),
    "Lower bound": (job) => job.lower_bound_s === null ? "-" : formatTime(job.lower_bound_s),
    "Time / bound": (job) => Number.isFinite(getRatio(job)) ? getRatio(job).toFixed(2) : "-",
    ...(run.jobs.some((job) => job.parts?.length > 0) && CAUSE_COLUMNS),
  }, 8, {"Time": getTime, "Time / bound": (job) => job.lower_bound_s > 0 ? getRatio(job) : 0});
}

function drawLargestFlows(run) {
  if (run.largest_flows.length === 0) return;
  document.getElementById("largest-flows").parentElement.hidden = false;
  addRecords(addRunPanel("largest-flows", run), run.largest_flows, {
    "Source": (flow) => flow.source,
    "Destination": (flow) => flow.destination,
    "Protocol": (flow) => flow.protocol,
    "Class": (flow) => flow.class,
    "Size": (flow) => formatSize(flow.estimated_bytes),
    "Samples": (flow) => formatCount(flow.samples),
    "First": (flow) => formatInstant(flow.first_s),
    "Last": (flow) => formatInstant(flow.last_s),
  }, 10);
}

function addFlows(panel, title, flows) {
  if (flows.length === 0) return;
  addElement(panel, "h4", title);
  const isCompleted = flows[0].fct_s !== null;
  addRecords(panel, flows, {
    "Flow": (flow) => flow.id,
    "Hosts": (flow) => `${flow.source} \u2192 ${flow.destination}`,
    ...(flows.some((flow) => flow.class !== "default") && {"Class": (flow) => flow.class}),
    "Size": (flow) => formatSize(flow.size_bytes),
    "Start": (flow) => flow.start_s === null ? "never" : formatInstant(flow.start_s),
    ...(isCompleted && {
      "Time": (flow) => formatTime(flow.fct_s),
      "Slowdown": (flow) => (flow.fct_s / flow.ideal_fct_s).toFixed(2),
    }),
    ...CAUSE_COLUMNS,
  }, runs.length > 1 ? 3 : 8);
}

function drawFlows(run) {
  const panel = addRunPanel("flows", run);
  const listedCount = run.incomplete_flows.length;
  const omission = run.incomplete_count > listedCount ?
      `; the first ${formatCount(listedCount)} are listed, and flows.csv has all` : "";
  addFlows(panel, `Incomplete (${formatCount(run.incomplete_count)}${omission})`,
           run.incomplete_flows);
  addFlows(panel, "Longest completion time", run.longest_flows);
  // Flows of one size have the same order in both lists.
  if (run.most_delayed_flows.some((flow, rank) => flow.id !== run.longest_flows[rank].id)) {
    addFlows(panel, "Highest slowdown", run.most_delayed_flows);
  }
}

function drawIncidents(run) {
  if (run.incidents.length === 0) return;
  document.getElementById("incidents").parentElement.hidden = false;
  const rows = addRecords(addRunPanel("incidents", run), run.incidents, {
    "Time": (incident) => formatInstant(incident.at_s),
    "Kind": (incident) => incident.kind.replace("_", " "),
    "Action": (incident) => incident.action,
    "Effect": (incident) => incident.effect,
  }, 20);
  rows.forEach((row, index) => {
    row.cells[1].style.color = INCIDENT_COLORS[run.incidents[index].kind];
  });
}
