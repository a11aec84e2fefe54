import { byId } from "./dom.js";

const left = 64;
const top = 8;

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {string} [text]
 */
function shape(tag, attributes, text = "") {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, String(value));
  node.textContent = text;
  return node;
}

/**
 * The least round number that is at least n. Bytes are round in powers of 1024.
 * @param {number} n
 * @param {number} base
 */
function roundUp(n, base) {
  const unit = base ** Math.floor(Math.log(Math.max(n, 1)) / Math.log(base));
  const steps = base === 10 ? [1, 2, 3, 4, 6, 8, 10] : [1, 2, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128, 192, 256, 384, 512, 768];
  return unit * (steps.find((step) => unit * step >= n) ?? base);
}

/** One drawing of an SVG element. Across it, positions run from 0 to 1. */
export class Chart {
  /**
   * Clears the element and draws its scale.
   * @param {string} id
   * @param {{max: number, label: (value: number) => string, base?: number, foot?: number}} scale
   */
  constructor(id, { max, label, base = 10, foot = 6 }) {
    this.svg = byId(id);
    this.width = this.svg.clientWidth - left;
    this.floor = this.svg.clientHeight - foot;
    this.max = roundUp(max, base);
    this.svg.replaceChildren();
    for (const value of [0, this.max / 2, this.max]) {
      this.#rule(value, "grid");
      this.svg.append(shape("text", { x: left - 8, y: this.#y(value) + 4, "text-anchor": "end" }, label(value)));
    }
    this.chosen = shape("rect", { class: "chosen", y: top, height: this.floor - top, width: 0 });
    this.svg.append(this.chosen);
  }

  /** @param {number} position */
  #x = (position) => left + position * this.width;

  /** @param {number} value */
  #y = (value) => this.floor - (value / this.max) * (this.floor - top);

  /**
   * @param {number} value
   * @param {string} kind
   */
  #rule(value, kind) {
    this.svg.append(shape("line", { class: kind, x1: left, x2: this.#x(1), y1: this.#y(value), y2: this.#y(value) }));
  }

  /** @param {MouseEvent} event */
  positionOf(event) {
    return (event.clientX - this.svg.getBoundingClientRect().left - left) / this.width;
  }

  /**
   * Draws a labelled, dashed line.
   * @param {number} value
   * @param {"limit" | "mean"} kind
   * @param {string} text
   */
  mark(value, kind, text) {
    this.#rule(value, kind);
    this.svg.append(shape("text", { class: kind, x: this.#x(1), y: Math.max(10, this.#y(value) - 5), "text-anchor": "end" }, text));
  }

  /**
   * Writes a label under each end.
   * @param {string} first
   * @param {string} last
   */
  ends(first, last) {
    const y = this.floor + 15;
    this.svg.append(shape("text", { x: left, y }, first), shape("text", { x: this.#x(1), y, "text-anchor": "end" }, last));
  }

  /**
   * Draws a line, with a break at each point that has no value.
   * @param {{at: number, value?: number}[]} points
   */
  trace(points) {
    let segment = [];
    for (const { at, value } of points) {
      if (value === undefined) {
        this.#segment(segment);
        segment = [];
      } else {
        segment.push({ at, value });
      }
    }
    this.#segment(segment);
  }

  /** @param {{at: number, value: number}[]} points */
  #segment(points) {
    if (points.length === 0) return;
    // The first point is repeated so that a lone one shows, as a dot.
    const line = [points[0], ...points].map((p) => `${this.#x(p.at)},${this.#y(p.value)}`).join(" ");
    const under = `${this.#x(points[points.length - 1].at)},${this.floor} ${this.#x(points[0].at)},${this.floor}`;
    this.svg.append(shape("polygon", { class: "area", points: `${line} ${under}` }), shape("polyline", { class: "trace", points: line }));
  }

  /**
   * Draws any number of bars as one path.
   * @param {{from: number, to: number, value: number}[]} bars
   */
  bars(bars) {
    const outlines = bars.map(({ from, to, value }) => {
      const width = (to - from) * this.width;
      const drawn = width > 6 ? width - 1 : Math.max(width, 1);
      return `M${this.#x(from)},${this.floor}V${this.#y(value)}h${drawn}V${this.floor}z`;
    });
    this.chosen.before(shape("path", { class: "bars", d: outlines.join("") }));
  }

  /**
   * Draws a heat map, as one path for each of 16 shades.
   * @param {{from: number, to: number, value: number, strength: number}[]} cells Each reaches from its value up by height.
   * @param {number} height
   */
  cells(cells, height) {
    const shades = Array.from({ length: 16 }, () => "");
    for (const { from, to, value, strength } of cells.filter((cell) => cell.strength > 0)) {
      shades[Math.ceil(strength * shades.length) - 1] += `M${this.#x(from)},${this.#y(value)}V${this.#y(value + height)}H${this.#x(to)}V${this.#y(value)}z`;
    }
    this.chosen.before(...shades.map((d, i) => shape("path", { class: "cells", d, opacity: (i + 1) / shades.length })));
  }

  /**
   * Shades a stretch.
   * @param {number} from
   * @param {number} to
   */
  choose(from, to) {
    this.chosen.setAttribute("x", String(this.#x(from)));
    this.chosen.setAttribute("width", String((to - from) * this.width));
  }
}
