// Everything reaches the page as text nodes, never as markup, so that keys stay text.

/** @param {string} id */
export function byId(id) {
  const found = document.getElementById(id);
  if (!found) throw new Error(`the page has no element ${id}`);
  return found;
}

/**
 * @param {string} tag
 * @param {string} text
 * @param {string} [className]
 */
export function element(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

/** @param {HTMLElement[]} cells */
export function row(...cells) {
  const tr = document.createElement("tr");
  tr.append(...cells);
  return tr;
}

/**
 * A cell that takes the rest of its row.
 * @param {string} text
 * @param {string} className
 */
export function remark(text, className) {
  return Object.assign(element("td", text, className), { colSpan: 6 });
}

/**
 * @param {string} id
 * @param {string} text
 * @param {boolean} [bad]
 */
export function show(id, text, bad = false) {
  byId(id).textContent = text;
  byId(id).classList.toggle("bad", bad);
}

/**
 * A section that shows the answer to its latest request, or else why there is none.
 * @template Answer
 */
export class Panel {
  #latest = 0;

  /**
   * @param {string} id
   * @param {(answer: Answer) => void} draw
   * @param {() => void} erase
   */
  constructor(id, draw, erase) {
    this.problem = byId(id).querySelector(".problem");
    this.draw = draw;
    this.erase = erase;
  }

  /** @param {() => Promise<Answer>} request */
  async load(request) {
    const mine = ++this.#latest;
    try {
      const answer = await request();
      if (mine !== this.#latest) return;
      this.problem?.replaceChildren();
      this.draw(answer);
    } catch (error) {
      if (mine === this.#latest) this.clear(messageOf(error));
    }
  }

  /** Erases the answer shown, and discards those on their way. */
  clear(problem = "") {
    this.#latest++;
    this.erase();
    this.problem?.replaceChildren(problem);
  }
}

/** @param {unknown} error */
export const messageOf = (error) => (error instanceof Error ? error.message : String(error));
