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
 * Runs work, and shows in the section whatever stopped it.
 * @param {string} section
 * @param {() => Promise<void>} work
 */
export async function attempt(section, work) {
  let problem = "";
  try {
    await work();
  } catch (error) {
    problem = error instanceof Error ? error.message : String(error);
  }
  byId(section).querySelector(".problem")?.replaceChildren(problem);
}
