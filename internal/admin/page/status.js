// Polls status.json and renders it. Text from the server is only inserted as text nodes.

import { Plot } from "./plot.js";

/**
 * @typedef {{call_count: number, upper_bounds?: number[], cumulative_counts?: number[]}} Histogram
 * @typedef {{bytes?: number, write_keys?: number, reads?: number}} Load
 * @typedef {Load & {begin_prefix: string, replicas: string[]}} HotRange
 * @typedef {Load & {name: string, zone: string, roles: string[], down?: boolean, draining?: boolean, voter: boolean,
 *   needs_reset: boolean, replica_count: number, lag_ms: number, disk_free_bytes: number}} StoreNode
 * @typedef {{healthy: boolean, problems: string[], failure_tolerance: number, leader: string, active_voter_count: number,
 *   target_voter_count: number, range_count: number, moving_range_count: number, throttle_reason?: string,
 *   nodes: StoreNode[], hot_ranges: HotRange[]}} Cluster
 * @typedef {{node: string, time_ms: number, reads: Histogram, writes: Histogram, cluster?: Cluster, cluster_error?: string}} Snapshot
 */

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 5000;
const LOAD_HEADINGS = ["Data", "Keys written/s", "Reads/s"];

const getElement = (/** @type {string} */ id) => /** @type {HTMLElement} */ (document.getElementById(id));

const callPlot = new Plot(getElement("calls"), [{ label: "reads", className: "reads" }, { label: "writes", className: "writes" }]);
const storagePlot = new Plot(getElement("storage"), [{ label: "reads", className: "reads" }, { label: "keys written", className: "writes" }]);
const latencyPlot = new Plot(getElement("latency"), [
  { label: "read p99", className: "reads" }, { label: "write p99", className: "writes" },
  { label: "read p50", className: "reads median" }, { label: "write p50", className: "writes median" },
]);

/** @type {(tag: string, className: string, ...children: (Node | string)[]) => HTMLElement} */
function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

/** @type {(byteCount: number) => string} */
function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}`;
}

/** @type {(load: Load) => string[]} */
function formatLoad({ bytes = 0, write_keys = 0, reads = 0 }) {
  return [formatBytes(bytes), write_keys.toLocaleString("en"), reads.toLocaleString("en")];
}

/** @type {(cellTag: string, texts: string[], numbers: string[], className?: string) => HTMLElement} */
function createRow(cellTag, texts, numbers, className = "") {
  return createElement("tr", className,
    ...texts.map((text) => createElement(cellTag, "", text)), ...numbers.map((text) => createElement(cellTag, "number", text)));
}

/** @type {(headingRow: HTMLElement, rowGroups: HTMLElement[][]) => HTMLElement} */
function createTable(headingRow, rowGroups) {
  return createElement("table", "", createElement("thead", "", headingRow), ...rowGroups.map((rows) => createElement("tbody", "", ...rows)));
}

/** @type {(node: StoreNode, leader: string) => string} */
function describeState(node, leader) {
  if (node.down) return "down";
  if (node.needs_reset) return "resetting";
  if (node.draining) return "draining";
  if (node.name === leader) return "up, leader";
  return node.voter ? "up, voter" : "up";
}

/** @type {(isHealthy: boolean, headline: string, details: string[]) => void} */
function renderHealth(isHealthy, headline, details) {
  getElement("health").replaceChildren(
    createElement("strong", isHealthy ? "healthy" : "unhealthy", headline), ...details.map((text) => createElement("p", "", text)));
}

/** @type {(cluster: Cluster) => void} */
function renderCluster(cluster) {
  const headline = `${cluster.healthy ? "Healthy" : "Not healthy"}. Further node failures tolerated: ${Math.max(cluster.failure_tolerance, 0)}`;
  renderHealth(cluster.healthy, headline, [
    ...cluster.problems.map((problem) => `• ${problem}`),
    `Leader ${cluster.leader} · ${cluster.active_voter_count} of ${cluster.target_voter_count} voters active · ` +
      `${cluster.range_count} ranges, ${cluster.moving_range_count} moving · Throttling: ${cluster.throttle_reason ?? "none"}`,
  ]);

  const zones = [...new Set(cluster.nodes.map((node) => node.zone))].sort();
  getElement("nodes").replaceChildren(createTable(
    createRow("th", ["Zone", "Node", "Roles", "State"], ["Replicas", "Lag", "Disk free", ...LOAD_HEADINGS]),
    zones.map((zone) => cluster.nodes.filter((node) => node.zone === zone).map((node, index) => createRow("td",
      [index ? "" : zone, node.name, node.roles.join(", "), describeState(node, cluster.leader)],
      [String(node.replica_count), `${node.lag_ms} ms`, formatBytes(node.disk_free_bytes), ...formatLoad(node)],
      node.down || node.needs_reset ? "unhealthy" : "")))));

  const rangeRows = cluster.hot_ranges.map((range) => createRow("td", [range.begin_prefix || "(first)", range.replicas.join(", ")], formatLoad(range)));
  getElement("ranges").replaceChildren(
    rangeRows.length ? createTable(createRow("th", ["Key prefix", "Replicas"], LOAD_HEADINGS), [rangeRows]) : "No range has traffic.");
}

/**
 * Interpolates a quantile, in milliseconds, of the calls between two histograms. It is NaN without calls.
 * @type {(quantile: number, previous: Histogram, current: Histogram) => number}
 */
function estimateQuantile(quantile, previous, { call_count, upper_bounds = [], cumulative_counts = [] }) {
  const rank = quantile * (call_count - previous.call_count);
  if (rank <= 0) return NaN;
  let [lowerBound, lowerCount] = [0, 0];
  for (const [index, bound] of upper_bounds.entries()) {
    const count = cumulative_counts[index] - (previous.cumulative_counts?.[index] ?? 0);
    if (count >= rank) return 1000 * (lowerBound + ((bound - lowerBound) * (rank - lowerCount)) / (count - lowerCount));
    [lowerBound, lowerCount] = [bound, count];
  }
  return 1000 * lowerBound;
}

/** @type {(previous: Snapshot, current: Snapshot) => void} */
function plotCalls(previous, current) {
  const kinds = /** @type {const} */ (["reads", "writes"]);
  const elapsedSeconds = (current.time_ms - previous.time_ms) / 1000;
  callPlot.addSample(current.time_ms, kinds.map((kind) => Math.max(current[kind].call_count - previous[kind].call_count, 0) / elapsedSeconds));
  latencyPlot.addSample(current.time_ms, [0.99, 0.5].flatMap((quantile) => kinds.map((kind) => estimateQuantile(quantile, previous[kind], current[kind]))));
}

/** @type {(snapshot: Snapshot) => void} */
function renderSnapshot({ node, time_ms, cluster, cluster_error }) {
  getElement("node").textContent = `seen from ${node} at ${new Date(time_ms).toLocaleTimeString()}`;
  if (cluster) {
    renderCluster(cluster);
    const fields = /** @type {const} */ (["reads", "write_keys"]);
    storagePlot.addSample(time_ms, fields.map((field) => cluster.nodes.reduce((sum, storeNode) => sum + (storeNode[field] ?? 0), 0)));
  } else if (cluster_error) {
    renderHealth(false, "The cluster is unavailable", [cluster_error]);
    storagePlot.addSample(time_ms, [NaN, NaN]);
  } else {
    renderHealth(true, "This API node is running", ["Use fdbcli for the status of FoundationDB."]);
  }
}

/** @type {(previous?: Snapshot) => Promise<void>} */
async function pollStatus(previous) {
  /** @type {Snapshot | undefined} */
  let current;
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(POLL_TIMEOUT_MS) });
    if (!response.ok) throw new Error(await response.text());
    current = /** @type {Snapshot} */ (await response.json());
    renderSnapshot(current);
    if (previous && current.reads.call_count + current.writes.call_count > 0) plotCalls(previous, current);
  } catch (error) {
    renderHealth(false, "This node does not answer", [String(error)]);
  }
  getElement("cluster").hidden = !current?.cluster;
  setTimeout(() => pollStatus(current), POLL_INTERVAL_MS);
}

pollStatus();
