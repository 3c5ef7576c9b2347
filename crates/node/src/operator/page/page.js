// Renders /status once a second. All values enter the document as text nodes, never as markup.
// Every judgment is the node's; this file only presents it.
"use strict";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
const STATUS_VERSION = 2;
const RATE_SECONDS = 10;
const MAX_LISTED_PARTIES = 8;
const VERDICTS = {
  healthy: { style: "good", title: "Healthy" },
  degraded: { style: "warning", title: "Degraded" },
  at_risk: { style: "critical", title: "Safety at risk" },
  not_serving: { style: "critical", title: "This node is not serving" },
  stopped: { style: "critical", title: "Payments have stopped" },
};
// Mildest first.
const STATE_STYLES = {
  timely: "good",
  starting: "",
  unknown: "",
  suspended: "",
  link_fault: "warning",
  misconfigured: "warning",
  lagging: "warning",
  bulk_down: "critical",
  abstaining: "warning",
  storage_fault: "critical",
  clock_offset: "warning",
  late: "critical",
  stalling: "critical",
  not_voting: "critical",
  down: "critical",
  byzantine: "critical",
};
const MEMBER_COLUMNS = [
  { heading: "Validator", getKey: (member) => member.name, createContent: createName },
  { heading: "State", getKey: (member) => Object.keys(STATE_STYLES).indexOf(member.state), createContent: createState },
  { heading: "Worst delay against Δ", getKey: (member) => member.worst_delay_us, createContent: createDelay },
  defineNumberColumn("Silence", (member) => member.recent_gap_ms || null, formatDuration),
  {
    ...defineNumberColumn("Clock", (member) => member.clock_offset_ms, formatOffset),
    getKey: (member) => Math.abs(member.clock_offset_ms),
  },
  defineNumberColumn("Bulk round trip", (member) => member.bulk_round_trip_us, formatMicroseconds),
  defineNumberColumn("Unordered for", (member) => member.ordering_wait_ms || null, formatDuration),
  defineNumberColumn("Lane lag", (member) => member.lane_lag, formatCount),
];

const sortOrder = { columnIndex: 1, isDescending: true };
let lastReport = null;
let lastUpdateTime = null;

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// Changes only the nodes that differ, so that a selection of unchanged text survives. An element with a
// `data-key` keeps its identity when others are inserted before it.
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const remaining = [...parent.childNodes].slice(index);
    const matchIndex = remaining.findIndex((node) => node.nodeName === child.nodeName && node.dataset?.key === child.dataset?.key);
    if (matchIndex < 0) return parent.insertBefore(child, remaining[0] ?? null);
    remaining.slice(0, matchIndex).forEach((node) => node.remove());
    const match = remaining[matchIndex];
    if (child instanceof Text) {
      if (match.data !== child.data) match.data = child.data;
    } else {
      [match.className, match.style.cssText] = [child.className, child.style.cssText];
      updateChildren(match, [...child.childNodes]);
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function setContent(id, ...children) {
  updateChildren(document.getElementById(id), [...createElement("div", "", ...children).childNodes]);
}

function setKey(key, element) {
  element.dataset.key = key;
  return element;
}

// Shows the parts of `text` between backticks as code.
function createRichText(text) {
  return text.split("`").map((part, index) => (index % 2 ? createElement("code", "", part) : part));
}

function formatCount(count) {
  return count.toLocaleString("en-US");
}

function formatMicroseconds(microseconds) {
  if (microseconds === null) return "–";
  return microseconds < 2e6 ? `${(microseconds / 1000).toFixed(1)}\u00a0ms` : formatDuration(microseconds / 1000);
}

function formatDuration(milliseconds) {
  if (milliseconds < 2000) return `${milliseconds} ms`;
  return milliseconds < 120000 ? `${(milliseconds / 1000).toFixed(1)} s` : `${Math.floor(milliseconds / 60000)} min`;
}

function formatOffset(milliseconds) {
  return `${milliseconds < 0 ? "−" : "+"}${formatDuration(Math.abs(milliseconds))}`;
}

function formatTime(unixTimeMs) {
  return new Date(unixTimeMs).toISOString().replace("T", " ").slice(0, -1);
}

function defineNumberColumn(heading, getKey, formatValue) {
  const createContent = (member) => [getKey(member) === null ? "–" : formatValue(getKey(member))];
  return { heading, getKey, createContent };
}

function getOwnName(report) {
  return report.membership?.name ?? `Follower at ${location.host}`;
}

function createTrack(delayUs, report) {
  const ratio = delayUs / (1000 * report.delta_ms);
  const bar = createElement("div", ratio > 1 ? "critical" : ratio > 0.75 ? "warning" : "good");
  bar.style.width = `${Math.min(100, 50 * ratio)}%`;
  return createElement("div", "track", bar);
}

function createName(member, report) {
  const suffix = member === report.members[report.own_index] ? " (this node)" : "";
  return [createElement("div", "name", member.name + suffix)];
}

function createState(member) {
  const label = createElement("span", STATE_STYLES[member.state], member.state.replace("_", " "));
  return [label, createElement("div", "error", member.last_error ?? "")];
}

function createDelay({ worst_delay_us: delayUs }, report) {
  return delayUs === null ? ["–"] : [formatMicroseconds(delayUs), createTrack(delayUs, report)];
}

function renderVerdict({ style, title }) {
  document.getElementById("verdict").className = style;
  setContent("verdict", title);
  document.title = `${title} · ${lastReport ? getOwnName(lastReport) : location.host} · Vatrena`;
}

function renderFindings(report) {
  const createParty = ({ name, detail }) => setKey(name, createElement("li", "", createElement("b", "", name), detail && `: ${detail}`));
  const createParties = (parties) => {
    const omitted = parties.slice(MAX_LISTED_PARTIES).map(({ name }) => name);
    const rest = omitted.length ? [createElement("li", "", `and ${omitted.length} more: ${omitted.join(", ")}`)] : [];
    return createElement("ul", "", ...parties.slice(0, MAX_LISTED_PARTIES).map(createParty), ...rest);
  };
  // A finding about payments repeats the parties and the action of its cause, which then needs no entry.
  const isRepeated = (finding, index) =>
    report.findings.slice(0, index).some(({ message }) => message.endsWith(finding.message));
  const createItem = ({ code, impact, message, parties, action }) =>
    createElement(
      "li",
      VERDICTS[impact].style,
      createElement("strong", "", message),
      " ",
      createElement("code", "", code),
      createParties(parties),
      createElement("p", "", createElement("b", "", "Action: "), ...createRichText(action)),
    );
  const findings = report.findings.filter((finding, index) => !isRepeated(finding, index));
  setContent("findings", ...findings.map((finding) => setKey(finding.code, createItem(finding))));
}

function renderSafety(report) {
  document.getElementById("safety").hidden = !report.tolerance;
  if (!report.tolerance) return;
  const { summary, breakdown, down_count, untimely_count, byzantine_count, unknown_count, spare_count } = report.tolerance;
  const counts = { critical: byzantine_count + down_count, warning: untimely_count, unknown: unknown_count, free: spare_count };
  setContent("faults", summary);
  setContent("fault-detail", breakdown);
  setContent("fault-meter", ...Object.entries(counts).flatMap(([style, length]) => Array.from({ length }, () => createElement("div", style))));

  const { worst_delay_us: delayUs, quorum_delay_us: quorumDelayUs } = report.tolerance;
  const slowest = report.members.find((member) => member.worst_delay_us === delayUs);
  setContent("margin", delayUs === null ? "–" : `${formatMicroseconds(delayUs)}, from ${slowest.name}`);
  setContent("margin-meter", createTrack(delayUs, report));
  const running = report.members.filter((member) => member.state !== "down" && member.worst_delay_us !== null);
  const [next] = running.sort((left, right) => right.worst_delay_us - left.worst_delay_us);
  const nextText = next && next !== slowest ? ` · ${formatMicroseconds(next.worst_delay_us)} from ${next.name}, the slowest that is up` : "";
  setContent("margin-detail", `Δ = ${report.delta_ms} ms · ${formatMicroseconds(quorumDelayUs)} within the fastest quorum${nextText}`);
}

function renderFigures(report) {
  const standing = report.membership?.standing ?? "active";
  const phase = report.control?.phase.replace("_", " ") ?? (standing === "active" ? "following" : standing);
  setContent("identity", getOwnName(report));
  setContent("network", `${report.network_name} · release ${report.protocol.release} · protocol ${report.protocol.version} · epoch ${report.epoch} · ${phase} · chain ${report.chain_id.slice(0, 16)}`);
  setContent("height", formatCount(report.finalized.height));
  setContent("height-detail", `Settled to ${formatCount(report.certified_height)}`);
  setContent("finality", report.has_finalized ? `${(report.finality_age_ms / 1000).toFixed(1)} s ago` : "None since start");
  const finalityUs = report.control?.finality.history.at(-1)?.max_us;
  setContent("finality-detail", finalityUs === undefined ? "" : `Finalized in ${formatMicroseconds(finalityUs)}`);
  // A follower knows only the view of its newest block.
  const isLeaderKnown = report.leader !== null;
  const view = `View ${report.view}${report.control ? "" : ", of the last block"} · quorum ${report.quorum} of ${report.members.length}`;
  const leader = report.members[report.leader];
  setContent("leader", !isLeaderKnown ? "Unknown" : leader.state === "down" ? `None (${leader.name} is down)` : leader.name);
  setContent("leader-detail", isLeaderKnown ? view : "");
  const recentRates = report.throughput_history.slice(-RATE_SECONDS);
  const meanRate = recentRates.reduce((sum, rate) => sum + rate, 0) / RATE_SECONDS;
  const peak = Math.max(0, ...report.throughput_history);
  setContent("throughput", formatCount(meanRate < 10 ? meanRate : Math.round(meanRate)));
  setContent("throughput-detail", `Mean of ${RATE_SECONDS} s, with rejected ones. Chart: 1 min, 0 to ${formatCount(peak)}`);
  const createBar = (rate) => {
    const bar = createElement("div", "");
    bar.style.height = `${(100 * rate) / Math.max(1, peak)}%`;
    return bar;
  };
  setContent("history", ...report.throughput_history.map(createBar));
}

function getColumnClass(columnIndex) {
  return columnIndex < 2 ? "" : "number";
}

function renderMemberHeadings() {
  const createHeading = ({ heading }, columnIndex) => {
    const button = createElement("button", "", heading);
    button.onclick = () => {
      sortOrder.isDescending = sortOrder.columnIndex === columnIndex ? !sortOrder.isDescending : columnIndex > 0;
      sortOrder.columnIndex = columnIndex;
      if (lastReport) renderMembers(lastReport);
    };
    return createElement("th", getColumnClass(columnIndex), button);
  };
  setContent("member-headings", ...MEMBER_COLUMNS.map(createHeading));
}

function renderMembers(report) {
  const { columnIndex, isDescending } = sortOrder;
  for (const heading of document.getElementById("member-headings").cells) {
    heading.ariaSort = heading.cellIndex !== columnIndex ? null : isDescending ? "descending" : "ascending";
  }
  const { getKey } = MEMBER_COLUMNS[columnIndex];
  const compareKeys = (left, right) =>
    typeof left === "string" ? left.localeCompare(right, "en", { numeric: true }) : (left ?? -1) - (right ?? -1);
  // Faulty validators in one state are listed slowest first. The others, and those that are down, keep their order between refreshes.
  const getFaultUs = (member) => (["timely", "down"].includes(member.state) ? 0 : member.worst_delay_us);
  const members = report.members.toSorted(
    (left, right) => (isDescending ? -1 : 1) * compareKeys(getKey(left), getKey(right)) || getFaultUs(right) - getFaultUs(left),
  );
  const createRow = (member) => {
    const createCell = ({ createContent }, index) => createElement("td", getColumnClass(index), ...createContent(member, report));
    return setKey(member.name, createElement("tr", "", ...MEMBER_COLUMNS.map(createCell)));
  };
  const createSuspendedRow = (name) => {
    const contents = [createName({ name }, report), createState({ state: "suspended" })];
    const cells = MEMBER_COLUMNS.map((_, index) => createElement("td", getColumnClass(index), ...(contents[index] ?? ["–"])));
    return setKey(name, createElement("tr", "", ...cells));
  };
  setContent("members", ...members.map(createRow), ...report.suspended_members.map(createSuspendedRow));
}

function createUpstreamRow({ name, address, is_connected, last_error }) {
  const label = is_connected ? createElement("span", "good", "connected") : createElement("span", "critical", "down");
  return createElement(
    "tr",
    "",
    createElement("td", "", createElement("div", "name", name)),
    createElement("td", "", label, createElement("div", "error", last_error ?? "")),
    createElement("td", "", address),
  );
}

function createBlockRow(block) {
  return createElement(
    "tr",
    "",
    createElement("td", "", formatCount(block.height)),
    createElement("td", "hash", block.hash.slice(0, 32)),
    createElement("td", "", formatTime(block.timestamp_ms)),
    createElement("td", "number", formatCount(block.view)),
    createElement("td", "number", formatCount(block.batch_count)),
  );
}

// Under load a block leaves the table within a second. So this table, and nothing else, waits while a hash is being copied.
function renderBlocks(report) {
  const [table, selection] = [document.getElementById("blocks"), document.getSelection()];
  const isHeld = !selection.isCollapsed && table.contains(selection.anchorNode) && table.contains(selection.focusNode);
  setContent("blocks-heading", isHeld ? "Recent blocks, not updated while selected" : "Recent blocks");
  if (!isHeld) setContent("blocks", ...report.recent_blocks.map(createBlockRow));
}

function renderResources({ api, queues, disk_available_bytes, disk_total_bytes, uptime_ms }) {
  const listCounts = (entries) =>
    entries.filter(([, count]) => count > 0).map(([name, count]) => `${name} ${formatCount(count)}`).join(", ") || "none";
  const formatGibibytes = (bytes) => `${(bytes / 2 ** 30).toFixed(1)} GiB`;
  const entries = {
    "Running for": formatDuration(uptime_ms),
    "Data disk": `${formatGibibytes(disk_available_bytes)} free of ${formatGibibytes(disk_total_bytes)}`,
    "Client connections": `${formatCount(api.connection_count)} of ${formatCount(api.connection_limit)}`,
    "Submitted payments": formatCount(api.submitted_count),
    "Refused payments": listCounts(Object.entries(api.refusal_counts)),
    "Dropped queue items": listCounts(queues.map(({ name, dropped_count }) => [name, dropped_count])),
  };
  const createEntry = ([term, text]) => [createElement("dt", "", term), createElement("dd", "", text)];
  setContent("resources", ...Object.entries(entries).flatMap(createEntry));
}

function renderReport(report) {
  renderVerdict(VERDICTS[report.verdict]);
  renderFindings(report);
  renderSafety(report);
  renderFigures(report);
  renderMembers(report);
  renderResources(report);
  document.getElementById("member-section").hidden = !report.control;
  document.getElementById("upstream-section").hidden = report.upstreams.length === 0;
  setContent("upstreams", ...report.upstreams.map(createUpstreamRow));
  renderBlocks(report);
}

// Returns the report, or a sentence that says why there is none.
async function fetchReport() {
  try {
    const response = await fetch("status", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) return `The request for the status failed with HTTP ${response.status}. Check the node, and any proxy in front of it.`;
    const report = await response.json();
    return report.version === STATUS_VERSION ? report : "The node runs another version now. Reload this page.";
  } catch {
    return "The node does not answer. Check that it runs, and that this device can reach it.";
  }
}

async function refreshPage() {
  const result = await fetchReport();
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
  const isStale = typeof result === "string";
  document.body.classList.toggle("stale", isStale);
  if (isStale) {
    renderVerdict({ style: "critical", title: "No status" });
    const age = lastReport ? ` The data below is ${formatDuration(Date.now() - lastUpdateTime)} old.` : "";
    setContent("failure", result + age);
    return;
  }
  [lastReport, lastUpdateTime] = [result, Date.now()];
  setContent("failure");
  renderReport(result);
  setContent("updated", `Updated ${formatTime(lastUpdateTime).slice(0, 19)} UTC`);
}

renderMemberHeadings();
refreshPage();
