// A line plot of the last two minutes.

/** @typedef {{label: string, className: string}} Series */

const WINDOW_SECONDS = 120;
const [LEFT, RIGHT, TOP, BOTTOM] = [44, 366, 12, 150];
const GRID_STEP_COUNT = 4;
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @type {(tag: string, attributes: Record<string, string | number>, text?: string) => SVGElement} */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  return shape;
}

/** @type {(maximum: number) => number} */
function chooseGridStep(maximum) {
  const minimumStep = maximum / GRID_STEP_COUNT;
  const magnitude = 10 ** Math.floor(Math.log10(minimumStep));
  return magnitude * ([1, 2, 2.5, 5].find((factor) => factor * magnitude >= minimumStep) ?? 10);
}

export class Plot {
  /** @type {{timeMs: number, values: number[]}[]} */
  #samples = [];
  #svg = createShape("svg", { viewBox: "0 0 380 172", role: "img" });
  #legend = Object.assign(document.createElement("div"), { className: "legend" });

  /** @param {HTMLElement} figure @param {Series[]} series */
  constructor(figure, series) {
    this.figure = figure;
    this.series = series;
    figure.append(this.#svg, this.#legend);
  }

  /** @param {number} timeMs @param {number[]} values One per series; NaN leaves a gap. */
  addSample(timeMs, values) {
    this.#samples = [...this.#samples.filter((sample) => sample.timeMs >= timeMs - WINDOW_SECONDS * 1000), { timeMs, values }];
    this.#svg.replaceChildren(...this.#createShapes(timeMs));
    this.#legend.replaceChildren(...this.series.map(({ label, className }, index) => {
      const textContent = `${label} ${Number.isFinite(values[index]) ? compactFormat.format(values[index]) : "–"}`;
      return Object.assign(document.createElement("span"), { className, textContent });
    }));
    this.figure.hidden &&= !values.some(Number.isFinite);
  }

  /** @param {number} nowMs @returns {Generator<SVGElement>} */
  *#createShapes(nowMs) {
    const step = chooseGridStep(Math.max(1, ...this.#samples.flatMap((sample) => sample.values).filter(Number.isFinite)));
    const getX = (/** @type {number} */ ageSeconds) => RIGHT - ((RIGHT - LEFT) * ageSeconds) / WINDOW_SECONDS;
    const getY = (/** @type {number} */ value) => BOTTOM - ((BOTTOM - TOP) * value) / (step * GRID_STEP_COUNT);
    for (let index = 0; index <= GRID_STEP_COUNT; index++) {
      const y = getY(index * step);
      const ageSeconds = (index * WINDOW_SECONDS) / GRID_STEP_COUNT;
      yield createShape("line", { x1: LEFT, x2: RIGHT, y1: y, y2: y });
      yield createShape("text", { x: LEFT - 6, y: y + 4, "text-anchor": "end" }, compactFormat.format(index * step));
      yield createShape("text", { x: getX(ageSeconds), y: BOTTOM + 16, "text-anchor": "middle" }, ageSeconds ? `−${ageSeconds} s` : "now");
    }
    for (const [index, { className }] of this.series.entries()) {
      const commands = this.#samples.map(({ timeMs, values }, sampleIndex) => {
        if (!Number.isFinite(values[index])) return "";
        const isConnected = Number.isFinite(this.#samples[sampleIndex - 1]?.values[index]);
        return `${isConnected ? "L" : "M"}${getX((nowMs - timeMs) / 1000)},${getY(values[index])}`;
      });
      yield createShape("path", { class: className, d: commands.join("") });
    }
  }
}
