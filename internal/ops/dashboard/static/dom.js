// Everything reaches the page as text nodes, never as markup, so that keys stay text.

/** @param {string} id */
export function byId(id) {
  const found = document.getElementById(id);
  if (!found) throw new Error(`the page has no element ${id}`);
  return found;
}

/** @typedef {string | Node} Content */

/**
 * @param {string} tag
 * @param {Content | Content[]} content
 * @param {string} [className]
 */
export function element(tag, content, className = "") {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...[content].flat());
  return made;
}

/**
 * Makes a row of a table. Each cell gets its column's title, which a narrow screen shows beside it.
 * @param {string} id The table's body.
 * @param {HTMLElement[]} cells
 */
export function row(id, ...cells) {
  const titles = byId(id).closest("table")?.querySelectorAll("th") ?? [];
  for (const [i, cell] of cells.entries()) {
    if (cell.classList.contains("remark")) cell.setAttribute("colspan", String(titles.length - i));
    else cell.dataset.title = titles[i].textContent ?? "";
  }
  return element("tr", cells);
}

/**
 * A cell that takes the rest of its row.
 * @param {string} text
 * @param {string} className
 */
export const remark = (text, className) => element("td", text, `remark ${className}`);

/** @param {Record<string, Content | Content[]>} named */
export const facts = (named) => Object.entries(named).flatMap(([name, value]) => [element("dt", name), element("dd", value)]);

/**
 * Gives an element new content. Only what differs is touched, which keeps the selection and the focus.
 * @param {Node} shown
 * @param {Node} wanted
 */
function patch(shown, wanted) {
  const [old, fresh] = [[...shown.childNodes], [...wanted.childNodes]];
  for (const extra of old.slice(fresh.length)) extra.remove();
  for (const [i, node] of fresh.entries()) {
    if (!old[i]) shown.appendChild(node);
    else if (old[i].cloneNode().isEqualNode(node.cloneNode())) patch(old[i], node);
    else if (old[i] instanceof Text && node instanceof Text) old[i].nodeValue = node.data;
    else old[i].replaceWith(node);
  }
}

/**
 * @param {string} id
 * @param {Content | Content[]} content
 * @param {boolean} [bad]
 */
export function show(id, content, bad) {
  patch(byId(id), element("div", content === "" ? [] : content));
  if (bad !== undefined) byId(id).classList.toggle("bad", bad);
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
    if (this.problem) patch(this.problem, element("p", problem));
  }
}

/** @param {unknown} error */
export const messageOf = (error) => (error instanceof Error ? error.message : String(error));
