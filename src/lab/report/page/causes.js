// Where the time of a flow or a job went.

// By the names of CauseKind in wait_locator.h.
const CAUSE_COLORS = {
  "its size": "#c9d1d9", "source's link": "#56b4e9", "paused port": "#3d8fb8",
  "ingress window": "#8a7fd1", "fabric link": "#e69f00", "no route": "#2d323a",
  "retransmission": "#8c510a", "resequencing": "#cc79a7", "destination's link": "#009e73",
  "batching": "#b5a642", "slow machine": "#d55e00", "fault": INCIDENT_COLORS.failure,
  "short waits": "#8d99a6", "between flows": "#e9edf1",
};
// A smaller part of the time is only in the bar.
const MIN_LISTED_SHARE = 0.03;

// Returns a bar with a segment for each part, and a line for each large one.
function createBreakdown({parts = [], detail = ""}) {
  if (parts.length === 0) return detail;
  const breakdown = document.createElement("div");
  const bar = addElement(breakdown, "div", "", "bar");
  const totalTime = parts.reduce((sum, part) => sum + part.time_s, 0);
  for (const part of parts) {
    const color = CAUSE_COLORS[part.cause];
    const segment = addElement(bar, "span");
    segment.title = `${part.cause}: ${formatTime(part.time_s)}`;
    Object.assign(segment.style, {width: `${100 * part.time_s / totalTime}%`, background: color});
    if (part.time_s < MIN_LISTED_SHARE * totalTime) continue;
    const line = addElement(breakdown, "div", "", "part");
    addElement(line, "i").style.background = color;
    addElement(line, "b", formatTime(part.time_s));
    line.append(part.cause === "its size" ? " its size" : ` ${part.cause}: ${part.detail}`);
  }
  return breakdown;
}

const CAUSE_COLUMNS = {
  "Cause": (record) => record.cause ?? "",
  "Where the time went": createBreakdown,
};
