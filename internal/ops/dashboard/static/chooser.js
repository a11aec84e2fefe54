// Choosing some of a chart's bars, with the pointer or the keyboard.

import { byId } from "./dom.js";

/** @template {{from: number, to: number}} Bar */
export class Chooser {
  /** @type {Bar[]} */
  bars = [];
  /** @type {import("./chart.js").Chart | undefined} */
  chart;
  /** True while the pointer is held down, when the bars had better stay as they are. */
  dragging = false;
  /** The index of the bar at which the choice began, and of that at which it ends. -1 is none. */
  #first = -1;
  #last = -1;

  /**
   * @param {string} id
   * @param {{several: boolean, onChange: () => void, onOpen: (chosen: Bar[]) => void}} options
   */
  constructor(id, { several, onChange, onOpen }) {
    /** @type {(index: number, extend: boolean) => void} */
    const move = (index, extend) => {
      this.#last = index;
      if (!several || !extend || this.#first < 0) this.#first = index;
      onChange();
    };
    const open = () => {
      const chosen = this.chosen();
      this.dragging = false;
      if (chosen.length > 0) onOpen(chosen);
    };
    const leave = () => {
      this.dragging = false;
      move(-1, false);
    };
    const svg = byId(id);
    svg.addEventListener("pointerdown", (event) => {
      svg.setPointerCapture(event.pointerId);
      move(this.#under(event), false);
      this.dragging = true;
    });
    svg.addEventListener("pointermove", (event) => move(this.#under(event), this.dragging));
    svg.addEventListener("pointerup", open);
    for (const event of ["pointerleave", "blur"]) svg.addEventListener(event, leave);
    svg.addEventListener("keydown", (event) => {
      const end = this.bars.length - 1;
      /** @type {Record<string, number>} */
      const moves = { ArrowLeft: this.#last - 1, ArrowRight: this.#last + 1, PageUp: this.#last - 16, PageDown: this.#last + 16, Home: 0, End: end };
      if (event.altKey || !(event.key in moves || event.key === "Enter")) return;
      event.preventDefault();
      if (event.key === "Enter") open();
      else move(Math.max(0, Math.min(moves[event.key], end)), event.shiftKey);
    });
  }

  /** @param {PointerEvent} event */
  #under(event) {
    const position = Math.min(Math.max(this.chart?.positionOf(event) ?? 0, 0), 1);
    return this.bars.findLastIndex((bar) => bar.from <= position);
  }

  forget() {
    this.#first = this.#last = -1;
  }

  /** Returns the chosen bars, and shades them. */
  chosen() {
    const chosen = this.#last < 0 ? [] : this.bars.slice(Math.min(this.#first, this.#last), Math.max(this.#first, this.#last) + 1);
    this.chart?.choose(chosen[0]?.from ?? 0, chosen.at(-1)?.to ?? 0);
    return chosen;
  }
}
