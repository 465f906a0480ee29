// The dialog for one group or topic. Messages come from the HTTP API, under the watcher's own rights, and enter it as text nodes only.
const TIMEOUT_MS = 8000;
const PAGE_MESSAGES = 20;
const SHOWN_CHARS = 500;
const NONE = '–';

/**
 * @typedef {{position: number, topic: string, timestamp: number, key?: ?string, value?: ?string, key_base64?: string, value_base64?: string}} Message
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

/** The answer's JSON lines. @param {string} path @param {Record<string, string>} query */
async function fetchLines(path, query) {
  // The page's own URL may hold a sign-in, which fetch refuses.
  const url = new URL(`${path}?${new URLSearchParams(query)}`, location.origin + location.pathname);
  const response = await fetch(url, {signal: AbortSignal.timeout(TIMEOUT_MS)});
  const text = (await response.text()).trim();
  if (!response.ok) throw new Error(text.startsWith('{') ? JSON.parse(text).message : text);
  return text ? text.split('\n').map((line) => JSON.parse(line)) : [];
}

/** @param {string|null|undefined} text @param {string|undefined} base64 */
function shown(text, base64) {
  const whole = base64 === undefined ? text ?? NONE : `base64: ${base64}`;
  return whole.length > SHOWN_CHARS ? `${whole.slice(0, SHOWN_CHARS)}…` : whole;
}

/** @param {Message[]} messages */
const messageTable = (messages) => table(['Position', 'Topic', 'Timestamp', 'Key', 'Value'], messages.map((message) => [
  message.position, message.topic, new Date(message.timestamp).toJSON() ?? message.timestamp,
  shown(message.key, message.key_base64), shown(message.value, message.value_base64),
]));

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
    const [{members, skipped}] = await fetchLines('group', {name});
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
    later(async () => {
      const found = await fetchLines('v1/messages', {from: `kept:${oldest}`, count: '1', terse: 'true'});
      if (found[0]?.position !== oldest) throw new Error('you may not read it, or it has been deleted');
      return [messageTable(found)];
    }),
  ]);
}

/** @param {string} topic @param {string} from a position, or where the last page ended */
export function openTopic(topic, from = 'start') {
  const position = Object.assign(document.createElement('input'), {type: 'number', min: '0', required: true, ariaLabel: 'Position', placeholder: 'Position'});
  const jump = element('form', element('span', position, ' ', element('button', 'Go')));
  jump.addEventListener('submit', (event) => {
    event.preventDefault();
    openTopic(topic, `kept:${position.value}`);
  });
  show(`Topic ${topic}`, [jump, later(async () => {
    const lines = await fetchLines('v1/messages', {topic, from, count: String(PAGE_MESSAGES), bookmark: 'true', terse: 'true'});
    const messages = lines.filter((line) => 'position' in line);
    const next = Object.assign(element('button', messages.length < PAGE_MESSAGES ? 'Look for more' : 'Next'), {id: 'next'});
    next.addEventListener('click', () => openTopic(topic, lines.at(-1).from));
    return [messages.length > 0 ? messageTable(messages) : element('p', 'There is no further message.'), next];
  })]);
}
