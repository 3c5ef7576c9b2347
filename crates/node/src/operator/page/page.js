// Renders /status once a second. All values enter the document as text nodes, never as markup.
"use strict";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
const RECENT_SECONDS = 10;
const VERDICTS = { healthy: "Healthy", warning: "Degraded", critical: "Not ready" };

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function setContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

function formatCount(count) {
  return count.toLocaleString("en-US");
}

function formatMicroseconds(microseconds) {
  return microseconds === null ? "–" : `${(microseconds / 1000).toFixed(1)} ms`;
}

function getRecentMaxUs(report, statistics) {
  const firstSecond = Math.floor(report.unix_time_ms / 1000) - RECENT_SECONDS;
  const seconds = (statistics?.history ?? []).filter((second) => second.unix_time_s >= firstSecond);
  return seconds.length === 0 ? null : Math.max(...seconds.map((second) => second.max_us));
}

function renderVerdict(severity, text) {
  document.getElementById("verdict").className = severity;
  setContent("verdict", text);
}

function renderFindings(report) {
  const severity = report.findings[0]?.severity ?? "healthy";
  renderVerdict(severity, VERDICTS[severity]);
  const createItem = ({ severity, message, validators }) =>
    createElement("li", severity, message, validators.length ? `: ${validators.join(", ")}.` : ".");
  setContent("findings", ...report.findings.map(createItem));
}

function renderFigures(report) {
  const ownName = report.members[report.own_index]?.name ?? "A follower";
  const phase = report.control?.phase.replace("_", " ") ?? "following";
  setContent("network", report.network_name);
  setContent("identity", `${ownName}, ${phase} · chain ${report.chain_id.slice(0, 16)}`);
  setContent("height", formatCount(report.finalized.height));
  setContent("height-detail", `Executed to ${formatCount(report.executed.height)}`);
  setContent("finality", formatMicroseconds(getRecentMaxUs(report, report.control?.finality)));
  setContent("leader", report.members[report.leader].name);
  setContent("leader-detail", `View ${report.view} · quorum ${report.quorum} of ${report.members.length}`);
  setContent("throughput", formatCount(report.throughput_history.at(-1) ?? 0));
  const peak = Math.max(1, ...report.throughput_history);
  const createBar = (rate) => {
    const bar = createElement("div", "");
    bar.style.height = `${(100 * rate) / peak}%`;
    return bar;
  };
  setContent("history", ...report.throughput_history.map(createBar));
}

// Returns the style and the label of a member's state.
function describeMember(report, member, link, isLate) {
  const isNamed = (code) =>
    report.findings.some((finding) => finding.code === code && finding.validators.includes(member.name));
  if (isNamed("equivocation")) return ["critical", "equivocated"];
  if (!link) return ["", report.control ? "this node" : "–"];
  if (!link.is_connected) return ["critical", "disconnected"];
  if (isLate) return ["critical", "late"];
  if (isNamed("validator_stall")) return ["critical", "stalling"];
  if (!member.is_bulk_connected) return ["warning", "no bulk link"];
  if (isNamed("slow_bulk")) return ["warning", "slow bulk link"];
  return ["healthy", "timely"];
}

function createMemberRow(report, member, index) {
  const link = index === report.own_index ? null : report.control?.links[index];
  const delayUs = getRecentMaxUs(report, link?.delay);
  const deltaRatio = delayUs / (1000 * report.delta_ms);
  const [style, label] = describeMember(report, member, link, deltaRatio > 1);
  const bar = createElement("div", deltaRatio > 1 ? "critical" : deltaRatio > 0.5 ? "warning" : "healthy");
  bar.style.width = `${Math.min(100, 50 * deltaRatio)}%`;
  const stateCell = createElement("td", style, label);
  stateCell.title = link?.last_error ?? "";
  const numbers = [
    link ? formatCount(link.delay.breach_count) : "–",
    formatMicroseconds(member.bulk_round_trip_us),
    formatCount(member.lane_finalized_height),
    formatCount(member.lane_lag),
  ];
  return createElement(
    "tr",
    "",
    createElement("td", "", member.name),
    stateCell,
    createElement("td", "", link ? createElement("div", "track", bar) : ""),
    ...[formatMicroseconds(delayUs), ...numbers].map((text) => createElement("td", "number", text)),
  );
}

function createBlockRow(block) {
  return createElement(
    "tr",
    "",
    createElement("td", "", formatCount(block.height)),
    createElement("td", "hash", block.hash.slice(0, 32)),
    createElement("td", "", new Date(block.timestamp_ms).toISOString().replace("T", " ").slice(0, -1)),
    createElement("td", "number", formatCount(block.view)),
    createElement("td", "number", formatCount(block.batch_count)),
  );
}

function renderReport(report) {
  renderFindings(report);
  renderFigures(report);
  setContent("delay-heading", `Control delay, worst of ${RECENT_SECONDS} s, against Δ = ${report.delta_ms} ms`);
  setContent("members", ...report.members.map((member, index) => createMemberRow(report, member, index)));
  setContent("blocks", ...report.recent_blocks.map(createBlockRow));
  const createItem = ({ validator, file_name }) =>
    createElement("li", "critical", `${report.members[validator]?.name}: data/evidence/${file_name}`);
  setContent("evidence", ...(report.evidence.length ? report.evidence.map(createItem) : [createElement("li", "", "None")]));
}

async function refreshPage() {
  try {
    const response = await fetch("status", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(await response.text());
    renderReport(await response.json());
    document.body.className = "";
  } catch (error) {
    document.body.className = "stale";
    renderVerdict("critical", `No status: ${error.message}`);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
