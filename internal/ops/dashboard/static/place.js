// What the page is opened to: the zoom, a key and a store. It is kept after the # of the URL, so
// that it can be sent to someone, and Back undoes a step.

/** @typedef {"from" | "to" | "key" | "store"} Field */

const fields = () => new URLSearchParams(location.hash.slice(1));

/** @param {Field} field */
export const get = (field) => fields().get(field);

/**
 * @param {Partial<Record<Field, string | null>>} changes Null removes a field.
 * @param {object} [notes] Kept in the history, and not in the URL.
 */
export function go(changes, notes = {}) {
  const next = fields();
  for (const [field, value] of Object.entries(changes)) {
    if (value === null) next.delete(field);
    else next.set(field, value);
  }
  history.pushState({ ...history.state, ...notes }, "", next.size > 0 ? `#${next}` : location.pathname);
  dispatchEvent(new CustomEvent("popstate", { detail: changes }));
}

/**
 * Calls follow now, and whenever one of the fields changes or is asked for again.
 * @param {Field[]} watched
 * @param {(asked: boolean) => void} follow asked is false when the page opens or goes back.
 */
export function watch(watched, follow) {
  let last = JSON.stringify(watched.map(get));
  addEventListener("popstate", (event) => {
    const asked = event instanceof CustomEvent && watched.some((field) => field in event.detail);
    const now = JSON.stringify(watched.map(get));
    if (asked || now !== last) follow(asked);
    last = now;
  });
  follow(false);
}

/**
 * A link that sets one field.
 * @param {Field} field
 * @param {string} value
 * @param {string} text
 */
export function link(field, value, text) {
  const made = Object.assign(document.createElement("a"), { href: `#${new URLSearchParams({ [field]: value })}`, textContent: text, draggable: false });
  made.addEventListener("click", (event) => {
    if (event.ctrlKey || event.metaKey) return;
    event.preventDefault();
    go({ [field]: value });
  });
  return made;
}
