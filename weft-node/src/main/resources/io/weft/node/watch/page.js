// Fetches the overview every second and draws it. Whatever comes from the cluster enters the page as text nodes only.
import {age, onChosen, openGroup, openTopic} from './detail.js';

const PERIOD_MS = 1000;
const TIMEOUT_MS = 8000;
const SPAN_MS = 60_000;
const MOST_SLOW_LINES = 6;
const NONE = '–';

const find = (selector) => document.querySelector(selector);
const sum = (values) => values.reduce((a, b) => a + b, 0);
const digits = new Intl.NumberFormat('en', {maximumSignificantDigits: 3});

function scaled(value, units) {
  const step = value < 999.5 ? 0 : Math.min(units.length - 1, Math.floor(Math.log10(value / 0.9995) / 3));
  return digits.format(value / 1000 ** step) + units[step];
}
const count = (value) => scaled(value, ['', 'k', 'M', 'G']);
const bytes = (value) => scaled(value, [' B', ' kB', ' MB', ' GB', ' TB', ' PB']);
const time = (ms) => scaled(ms, [' ms', ' s']);

const CHARTS = [
  {id: 'messages', format: count, least: 10, series: {ordered: 'a second'}},
  {id: 'bytes', format: bytes, least: 1000, series: {bytesIn: 'in/s', bytesOut: 'out/s'}},
  {id: 'waits', format: time, least: 1, series: {store: 'to store', order: 'to order'}},
];
const COLOURS = ['first', 'second'];

function html(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function svg(tag, attributes, ...children) {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

/** The 99th percentile of cumulative bucket counts, interpolated within its bucket. Undefined if nothing was timed. */
function p99(counts, bounds) {
  const rank = 0.99 * counts.at(-1);
  if (!(rank > 0)) return undefined;
  const bucket = counts.findIndex((within) => within >= rank);
  if (bucket === bounds.length) return bounds.at(-1);
  const [from, below] = bucket === 0 ? [0, 0] : [bounds[bucket - 1], counts[bucket - 1]];
  return from + (bounds[bucket] - from) * (rank - below) / (counts[bucket] - below);
}

/** The rates between two overviews. A node that restarted in between is left out, since its counts began again. */
function rates(before, now) {
  const seconds = (now.sample.atMs - before.sample.atMs) / 1000;
  const incarnation = (overview, id) => overview.status.nodes.find((node) => node.id === id)?.incarnation;
  const pairs = now.sample.nodes
      .map((vitals) => [before.sample.nodes.find((old) => old.node === vitals.node), vitals])
      .filter(([old, vitals]) => old && incarnation(before, old.node) === incarnation(now, vitals.node));
  const growth = (read) => sum(pairs.map(([old, vitals]) => Math.max(0, read(vitals) - read(old))));
  const wait = (stage) => p99([...now.bucketsMs, Infinity].map((_, i) => growth((v) => v[stage][i])), now.bucketsMs);
  const led = before.status.end >= 0 && now.status.end >= 0;
  return {
    atMs: performance.now(),
    ordered: led ? Math.max(0, now.status.end - before.status.end) / seconds : undefined,
    bytesIn: growth((v) => v.bytesIn) / seconds,
    bytesOut: growth((v) => v.bytesOut) / seconds,
    store: wait('storeWaits'),
    order: wait('orderWaits'),
    byNode: new Map(pairs.map(([old, vitals]) => [vitals.node, (vitals.messages - old.messages) / seconds])),
  };
}

/** A round number at or above a value, whose half is round too. */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * power >= value);
}

function drawChart({id, format, least, series}, points) {
  const keys = Object.keys(series);
  find(`#${id} .legend`).replaceChildren(...keys.map((key, i) => {
    const value = points.at(-1)?.[key];
    return html('span', 'quiet', html('b', COLOURS[i], value === undefined ? NONE : format(value)), series[key]);
  }));

  const picture = find(`#${id} svg`);
  const [left, right, top, bottom] = [54, picture.clientWidth - 2, 8, picture.clientHeight - 20];
  const most = roundUp(Math.max(least, ...points.flatMap((point) => keys.map((key) => point[key] ?? 0))));
  const x = (point) => right - (right - left) * (points.at(-1).atMs - point.atMs) / SPAN_MS;
  const y = (value) => bottom - (bottom - top) * value / most;
  const grid = [0, most / 2, most].flatMap((value) => [
    svg('line', {x1: left, x2: right, y1: y(value), y2: y(value)}),
    svg('text', {x: left - 8, y: y(value) + 4, 'text-anchor': 'end'}, format(value)),
  ]);
  const traces = keys.flatMap((key, i) => runs(points, key).map((run) => {
    const path = run.map((point) => `${x(point)},${y(point[key])}`).join(' ');
    return svg('g', {class: COLOURS[i]},
        svg('polygon', {class: 'area', points: `${x(run[0])},${bottom} ${path} ${x(run.at(-1))},${bottom}`}),
        svg('polyline', {class: 'trace', points: path}));
  }));
  picture.replaceChildren(...grid, ...traces,
      svg('text', {x: left, y: bottom + 16}, `${SPAN_MS / 1000} s ago`),
      svg('text', {x: right, y: bottom + 16, 'text-anchor': 'end'}, 'now'));
}

/** The stretches of points that have a value, so that a gap is drawn as a gap. */
function runs(points, key) {
  const all = [[]];
  points.forEach((point) => point[key] === undefined ? all.push([]) : all.at(-1).push(point));
  return all.filter((run) => run.length > 0);
}

function fillTable(id, rows) {
  const columns = find(`#${id} thead tr`).cells;
  const body = find(`#${id} tbody`);
  // Rows stay, so that a redraw takes neither the focus nor a click.
  while (body.rows.length > rows.length) body.deleteRow(-1);
  rows.forEach((row, at) => {
    const shown = body.rows[at] ?? body.insertRow();
    row.forEach((cell, i) => Object.assign(shown.cells[i] ?? shown.insertCell(), {className: columns[i].className}).replaceChildren(cell));
    if (body.parentElement.classList.contains('choices')) shown.tabIndex = 0;
  });
}

function nodeRow(node, {status, sample, summary}, rate) {
  const vitals = sample.nodes.find((some) => some.node === node.id);
  const broker = vitals && node.roles.includes('broker');
  const slow = status.slowStages.filter((some) => some.node === node.id).map((some) => some.stage).sort();
  const [tone, state] = !node.up ? ['bad', 'down']
    : summary.unfit.includes(node.id) ? ['bad', 'disk failed or being checked']
    : summary.barred.includes(node.id) ? ['bad', 'cannot store']
    : summary.failedDisks.some(disk => disk.node === node.id) ? ['bad', 'a disk has failed']
    : slow.length > 0 ? ['warn', `slow: ${slow.join(', ')}`]
    : node.draining ? ['warn', 'draining'] : ['good', 'up'];
  const vote = status.absentVoters.includes(node.id) ? 'absent voter' : 'voter';
  return [
    node.id, html('span', `badge ${tone}`, state), node.address, node.roles.join(', '),
    node.id === status.rootLeader ? 'leader' : node.voter ? vote : NONE,
    status.shards.filter((shard) => shard.node === node.id).length,
    broker && rate !== undefined ? `${count(rate)}/s` : NONE,
    broker ? `${Math.round(100 * vitals.ringUse)}%` : NONE,
    vitals ? bytes(vitals.diskFreeBytes) : NONE,
  ];
}

function showState(tone, state, notice) {
  Object.assign(find('#state'), {className: `badge ${tone}`, textContent: state});
  Object.assign(find('#notice'), {className: tone, hidden: !notice, textContent: notice ?? ''});
  find('main').classList.toggle('stale', state === 'no answer');
}

/** The slowest stages, in an order that stays while their times change. */
function slowness({slowStages}) {
  const lines = slowStages.slice(0, MOST_SLOW_LINES)
      .map((slow) => `Node ${slow.node} is slow in the stage ${slow.stage}: ${slow.detail}.`).sort();
  return [...lines, ...slowStages.length > lines.length ? ['The table of nodes has more.'] : []].join('\n');
}

function lateness(groups) {
  const late = groups.filter((group) => group.why);
  const lines = late.slice(0, MOST_SLOW_LINES).map((group) => `Group ${group.name} ${group.why}.`);
  return [...lines, ...late.length > lines.length ? ['The table of groups has more.'] : []].join('\n');
}

function draw(overview, points) {
  const {status, summary: {healthy, survives}, groups} = overview;
  const up = status.nodes.filter((node) => node.up).length;
  const short = status.underReplicatedSegments;
  if (!status.ready) showState('bad', 'waiting', `The cluster waits for ${status.waitingFor}.`);
  else if (survives === null) showState('warn', 'degraded', "The state of the brokers' disks is not known.");
  else if (status.slowStages.length > 0) showState('warn', survives < status.faults ? 'degraded' : 'slow', slowness(status));
  else if (status.warnings.length > 0) showState('warn', 'degraded', `Node ${status.warnings[0].node}: ${status.warnings[0].detail}.`);
  else if (!healthy) showState('warn', 'degraded');
  else showState('good', 'healthy');

  const log = status.end < 0 ? '' : ` · ${(status.end - status.start - (status.holes?.positions ?? 0)).toLocaleString('en')} messages kept`;
  const weak = survives !== null && survives < status.faults ? `, but it survives only ${survives} now` : '';
  const lag = status.pairing?.behindMs >= 0 ? `, with the standby ${(status.pairing.behindMs / 1000).toFixed(1)} s behind` : '';
  const pair = status.pairing ? ` · ${status.pairing.role.toLowerCase()}${lag}` : '';
  find('#cluster').textContent = `f = ${status.faults}${weak}${log}${pair} · seen from node ${overview.servedBy} of ${status.clusterId}`;
  find('#nodes-note').textContent =
      `${up} of ${status.nodes.length} up` + (short > 0 ? ` · segments short of copies: ${short}` : '') +
      (status.segmentsInTooFewRacks > 0 ? ` · segments in too few racks: ${status.segmentsInTooFewRacks}` : '');
  find('#groups-note').textContent = groups.length > 0 ? 'lag and lost count their own messages' : 'none to show';
  const late = groups.filter((group) => group.why).length;
  Object.assign(find('#late'), {hidden: late === 0, textContent: `${late} ${late === 1 ? 'group is' : 'groups are'} behind`});
  Object.assign(find('#lateness'), {hidden: late === 0, textContent: lateness(groups)});
  CHARTS.forEach((chart) => drawChart(chart, points));
  fillTable('nodes', status.nodes.map((node) => nodeRow(node, overview, points.at(-1)?.byNode.get(node.id))));
  fillTable('shards', status.shards.map((shard) =>
    [shard.id, `${shard.firstBucket}–${shard.endBucket - 1}`, shard.node || NONE, shard.standby || NONE]));
  fillTable('groups', groups.map((group) => [
    group.name, group.topics.join(', ') || (group.mode === 'offsets' ? '–' : 'all'), group.mode, group.members,
    group.lag?.toLocaleString('en') ?? NONE, group.lost?.toLocaleString('en') ?? NONE,
    group.behindMs === null ? NONE : age(group.behindMs),
  ]));
}

function topicRows(totals, earlier) {
  const seconds = earlier?.atMs > 0 ? (totals.atMs - earlier.atMs) / 1000 : 0;
  const before = new Map(Object.entries(earlier?.topics ?? {}));
  return Object.entries(totals.topics).map(([topic, total]) => [
    topic, seconds > 0 ? count(Math.max(0, total.messages - (before.get(topic) ?? total).messages) / seconds) : NONE,
    (total.exact ? '' : 'at least ') + total.messages.toLocaleString('en'),
  ]);
}

async function fetchOverview() {
  // The page's own URL may hold a sign-in, which fetch refuses.
  const url = new URL('overview', location.origin + location.pathname);
  const response = await fetch(url, {signal: AbortSignal.timeout(TIMEOUT_MS)});
  if (!response.ok) throw new Error((await response.text()).trim());
  const overview = await response.json();
  if (!overview.status) throw new Error('it is starting, or is busy');
  return overview;
}

let points = [];
let previous;
onChosen('groups', (name) => openGroup(name, previous?.groups.find((group) => group.name === name)));
onChosen('topics', openTopic);
for (;;) {
  const pause = new Promise((resume) => setTimeout(resume, PERIOD_MS));
  try {
    const overview = await fetchOverview();
    if (previous?.sample.nodes.length > 0 && overview.sample.atMs > previous.sample.atMs) {
      points = [...points, rates(previous, overview)].filter((point) => point.atMs > performance.now() - SPAN_MS);
    }
    fillTable('topics', topicRows(overview.totals, previous?.totals));
    previous = overview;
    draw(overview, points);
  } catch (failure) {
    previous = undefined;
    points = [...points.slice(-SPAN_MS / PERIOD_MS), {atMs: performance.now(), byNode: new Map()}];
    showState('bad', 'no answer', `This node does not answer: ${failure.message}. Any other node serves this page too.`);
  }
  await pause;
}
