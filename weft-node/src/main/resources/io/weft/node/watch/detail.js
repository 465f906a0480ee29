// The dialog for one group. Whatever comes from the cluster enters it as text nodes only.
const TIMEOUT_MS = 8000;
const NONE = '–';

/**
 * @typedef {{id: string, name: ?string, host: ?string, lastPollMs: ?number, slots: number, position: ?number}} Member
 * @typedef {{oldestUnread: ?number, behindMs: ?number, why: ?string}} GroupRow
 */

/** @param {number} ms */
export const age = (ms) => ms < 120e3 ? `${Math.floor(ms / 1000)} s` : ms < 7200e3 ? `${Math.floor(ms / 60e3)} min` : `${Math.floor(ms / 3600e3)} h`;

/** @param {string} id */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} tag @param {...(Node|string)} children */
function element(tag, ...children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

/** @param {string[]} heads @param {(string|number|null)[][]} rows */
const table = (heads, rows) => element('table',
    element('thead', element('tr', ...heads.map((head) => element('th', head)))),
    element('tbody', ...rows.map((row) => element('tr', ...row.map((cell) => element('td', String(cell ?? NONE)))))));

/** @param {string} path @param {Record<string, string>} query */
async function fetchJson(path, query) {
  // The page's own URL may hold a sign-in, which fetch refuses.
  const url = new URL(`${path}?${new URLSearchParams(query)}`, location.origin + location.pathname);
  const response = await fetch(url, {signal: AbortSignal.timeout(TIMEOUT_MS)});
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

/** A place that gets its content later, or else why there is none. @param {() => Promise<Node[]>} load */
function later(load) {
  const place = element('div', 'Loading…');
  load().then((nodes) => place.replaceChildren(...nodes), (failure) => place.replaceChildren(element('p', `Not shown: ${failure.message}`)));
  return place;
}

/** @param {string} title @param {Node[]} parts */
function show(title, parts) {
  byId('detail-title').textContent = title;
  byId('detail-body').replaceChildren(...parts);
  const dialog = /** @type {HTMLDialogElement} */ (byId('detail'));
  if (!dialog.open) dialog.showModal();
}

/** Passes on the first cell of a row that is clicked, or chosen with Enter. @param {string} id @param {(name: string) => void} open */
export function onChosen(id, open) {
  /** @param {Event} event */
  const choose = (event) => {
    const name = /** @type {Element} */ (event.target).closest('tbody tr')?.firstElementChild?.textContent;
    if (!name) return;
    event.preventDefault();
    open(name);
  };
  byId(id).addEventListener('click', choose);
  byId(id).addEventListener('keydown', (event) => event.key === 'Enter' && choose(event));
}

/** @param {string} name @param {GroupRow|undefined} row */
export function openGroup(name, row) {
  const members = later(async () => {
    const {members, skipped} = await fetchJson('group', {name});
    return [
      members.length === 0 ? element('p', 'It has no members.') : table(['Member', 'Name', 'Host', 'Last poll', 'Slots', 'Position'],
          members.map((/** @type {Member} */ one) =>
            [one.id, one.name, one.host, one.lastPollMs === null ? null : `${age(one.lastPollMs)} ago`, one.slots, one.position])),
      ...skipped.length > 0 ? [element('p', `It skips ${skipped.join(', ')}.`)] : [],
    ];
  });
  const oldest = row?.oldestUnread ?? null;
  show(`Group ${name}`, oldest === null ? [members] : [
    members,
    element('p', `Its oldest unread message is at ${oldest}, and ${age(row?.behindMs ?? 0)} old.${row?.why ? ` It ${row.why}.` : ''}`),
    element('p', 'To see it: ', element('code', `weft read --from ${oldest} --count 1 --format json`)),
  ]);
}
