// Polls status.json and lays it out. Text from the server is only inserted as text nodes.

import { Plot } from "./plot.js";

/**
 * @typedef {{message: string, action: string, warning?: boolean}} Problem
 * @typedef {{name: string, value: string}} Fact
 * @typedef {{title: string, headings: string[], text_column_count: number, rows: {cells: string[], has_problem: boolean}[]}} Section
 * @typedef {"reads" | "writes" | "other_calls" | "refused" | "failed" | `${"read" | "write"}_p${50 | 99}_seconds`} TrafficField
 * @typedef {Record<TrafficField, number | null>} Traffic
 * @typedef {{node?: string, healthy: boolean, headline: string, problems: Problem[], facts?: Fact[] | null,
 *   sections?: Section[], traffic?: Traffic | null}} Snapshot
 */

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 5000;
// A longer cell may wrap at any character.
const MAX_UNBROKEN_LENGTH = 24;
// A URL that is relative to the page would include its password, which fetch refuses.
const SNAPSHOT_URL = new URL("status.json", location.origin + location.pathname);

const getElement = (/** @type {string} */ id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {{id: string, scale: number, series: {field: TrafficField, label: string, className: string}[]}[]} */
const PLOT_DEFINITIONS = [
  { id: "calls", scale: 1, series: [
    { field: "reads", label: "reads", className: "reads" },
    { field: "writes", label: "writes", className: "writes" },
    { field: "other_calls", label: "other", className: "other" },
  ] },
  { id: "errors", scale: 1, series: [{ field: "refused", label: "throttled", className: "warning" }, { field: "failed", label: "failed", className: "unhealthy" }] },
  { id: "latency", scale: 1000, series: [
    { field: "read_p99_seconds", label: "read p99", className: "reads" },
    { field: "write_p99_seconds", label: "write p99", className: "writes" },
    { field: "read_p50_seconds", label: "read p50", className: "reads median" },
    { field: "write_p50_seconds", label: "write p50", className: "writes median" },
  ] },
];
const plots = PLOT_DEFINITIONS.map((definition) => ({ ...definition, plot: new Plot(getElement(definition.id), definition.series) }));

/** @type {(tag: string, className: string, ...children: (Node | string)[]) => HTMLElement} */
function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

/** @type {(section: Section) => HTMLElement[]} */
function createSection({ title, headings, text_column_count, rows }) {
  const createRow = (/** @type {string} */ cellTag, /** @type {string[]} */ cells, className = "") =>
    createElement("tr", className, ...cells.map((text, index) => {
      const cell = createElement(cellTag, index < text_column_count ? "text" : "number", text);
      cell.dataset.heading = headings[index]; // A narrow screen shows it in each cell.
      cell.classList.toggle("long", text.length > MAX_UNBROKEN_LENGTH);
      cell.classList.toggle("unknown", text === "-");
      return cell;
    }));
  const table = createElement("table", "",
    createElement("thead", "", createRow("th", headings)),
    createElement("tbody", "", ...rows.map((row) => createRow("td", row.cells, row.has_problem ? "unhealthy" : ""))));
  return [createElement("h2", "", title), createElement("div", "card", table)];
}

/** @type {(problem: Problem) => HTMLElement} */
function createProblem({ message, action, warning }) {
  const label = createElement("b", warning ? "warning" : "unhealthy", warning ? `Warning: ${message}` : message);
  const actionParts = action.split("`").map((text, index) => (index % 2 ? createElement("code", "", text) : text));
  return createElement("li", "", label, createElement("div", "", ...actionParts));
}

/**
 * Makes the children of parent equal to children. It keeps every node that it can,
 * because removing one ends a touch gesture or a text selection that began on it.
 * @type {(parent: Element, children: Node[]) => void}
 */
function updateChildren(parent, children) {
  for (const surplus of [...parent.childNodes].slice(children.length)) surplus.remove();
  for (const [index, child] of children.entries()) {
    const current = parent.childNodes[index];
    if (!current) {
      parent.append(child);
    } else if (current.nodeName !== child.nodeName) {
      current.replaceWith(child);
    } else if (current instanceof HTMLElement && child instanceof HTMLElement) {
      current.className = child.className;
      Object.assign(current.dataset, child.dataset);
      updateChildren(current, [...child.childNodes]);
    } else if (current.nodeValue !== child.nodeValue) {
      current.nodeValue = child.nodeValue;
    }
  }
}

/** @type {(snapshot: Snapshot) => void} */
function renderSnapshot({ node, healthy, headline, problems, facts, sections, traffic }) {
  const now = new Date();
  document.title = `Lamina: ${headline.split(".")[0]}`;
  if (node) getElement("node").textContent = `last seen from ${node} at ${now.toLocaleTimeString()}`;
  updateChildren(getElement("health"), [
    createElement("strong", healthy ? "healthy" : "unhealthy", headline),
    createElement("ul", "", ...problems.map(createProblem)),
    createElement("dl", "", ...(facts ?? []).flatMap(({ name, value }) => [createElement("dt", "", name), createElement("dd", "", value)])),
  ]);
  updateChildren(getElement("sections"), (sections ?? []).flatMap(createSection));
  // Without a current figure a plot gets a gap, so that its last value does not pass for one.
  for (const { plot, scale, series } of plots) {
    plot.addSample(now.getTime(), series.map(({ field }) => (traffic?.[field] ?? NaN) * scale));
  }
}

/** @type {(headline: string, message: string, action: string) => Snapshot} */
function describeFailure(headline, message, action) {
  return { healthy: false, headline, problems: [{ message, action }] };
}

/** @type {() => Promise<Snapshot>} */
async function fetchSnapshot() {
  try {
    const response = await fetch(SNAPSHOT_URL, { headers: { "X-Requested-With": "fetch" }, signal: AbortSignal.timeout(POLL_TIMEOUT_MS) });
    if (response.status === 401) {
      return describeFailure("The admin token was rejected.", "the node runs, but no longer accepts this token", "Reload the page, and enter a current token as the password.");
    }
    if (!response.ok) {
      return describeFailure(`The status is not available: HTTP ${response.status}.`, await response.text(), "Fix that cause, or open another node's page.");
    }
    return /** @type {Snapshot} */ (await response.json());
  } catch (error) {
    return describeFailure("This node does not answer.", `the state of the cluster is unknown (${error})`, "Open another node's page, or run `lamina status`.");
  }
}

for (;;) {
  renderSnapshot(await fetchSnapshot());
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
