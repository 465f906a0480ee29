// clients/check runs these on a node with TLS. They reach it through a link of their own, on the next port.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import http from "node:http";
import net from "node:net";
import { afterEach, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Weft } from "weft-client";

/** @import { Loss, Member, MemberOptions, Message, ReaderOptions } from "weft-client" */

const { WEFT = "", WEFT_SERVER: server = "", WEFT_CA_FILE = "", WEFT_TOKEN_FILE = "" } = process.env;
const [host, port] = [server.split(":")[0], Number(server.split(":")[1])];
const [tls, token] = [{ ca: readFileSync(WEFT_CA_FILE) }, readFileSync(WEFT_TOKEN_FILE, "utf8")];

/** The link passes bytes on once `open` has resolved, and breaks a connection after `mostBytes` of answers. */
const link = { mostBytes: 0, breaks: 0, open: Promise.resolve(), server: net.createServer() };
link.server.on("connection", (client) => {
  const node = net.connect(port, host);
  /** @type {(source: net.Socket, sink: net.Socket, left: number) => Promise<void>} */
  const copy = async (source, sink, left) => {
    for await (const data of source) {
      await link.open;
      sink.write(data.subarray(0, left));
      left -= data.length;
      if (left <= 0) return void link.breaks++;
    }
  };
  for (const socket of [client, node]) socket.on("error", () => {}).unref();
  const end = () => [client.end(), node.end()];
  Promise.race([copy(client, node, Number.MAX_SAFE_INTEGER), copy(node, client, link.mostBytes)]).then(end, end);
});
await once(link.server.listen(port + 1, host).unref(), "listening");

let weft = new Weft();
let topic = "";
/** @type {Member[]} */
const members = [];
beforeEach((context) => {
  link.mostBytes = Number.MAX_SAFE_INTEGER;
  weft = new Weft({ servers: [`${host}:${port + 1}`, `${host}:${port + 2}`], tls, token });
  topic = context.name.replaceAll(" ", "_");
});
afterEach(async () => {
  for (const member of members.splice(0)) await member.close();
  weft.close();
});

/** @param {string[]} words */
const command = async (...words) => (await promisify(execFile)(WEFT, words)).stdout;

/** @param {Message[]} messages */
const positionsOf = (messages) => messages.map((message) => message.position);

/** @param {Member} member @returns {Promise<Message>} */
const next = async (member) => (await member[Symbol.asyncIterator]().next()).value;

/** @param {() => unknown} holds */
async function until(holds) {
  for (let left = 6000; !holds(); await sleep(10)) assert.ok(left-- > 0, `never: ${holds}`);
}

/** @param {number} count */
async function fill(count) {
  const publisher = await weft.publisher();
  return Promise.all(Array.from({ length: count }, (_, key) => publisher.publish({ topic, key: `${key}`, value: "" })));
}

/** @param {ReaderOptions} options */
async function read(options = {}) {
  const messages = [];
  for await (const message of await weft.reader({ topics: [topic], ...options })) messages.push(message);
  return messages;
}

/** @param {Partial<MemberOptions>} options */
async function join(options = {}) {
  const member = await weft.member({ group: `組 /${topic}`, topics: [topic], ...options });
  members.push(member);
  return member;
}

/** Returns the positions that it has seen so far. @param {Member} member */
function work(member) {
  /** @type {number[]} */
  const seen = [];
  void (async () => {
    for await (const message of member) {
      seen.push(message.position);
      await sleep(1);
      member.commit(message);
    }
  })();
  return seen;
}

test("any bytes and any script come back", async () => {
  const values = [null, Buffer.alloc(0), Buffer.alloc(1 << 20), randomBytes(1 << 20), 'a\r\n"注文"\u2028🚚'];
  const publisher = await weft.publisher({ name: "名 /?#%" });
  for (const value of values) await publisher.send({ topic, value });
  const key = Buffer.from([0xff, 0x26, 0x2b]);
  await publisher.send({ topic, key, value: null, headers: { ключ: key, b: null }, timestamp: 7 });
  await publisher.close();
  const expected = [...values, null].map((value) => value && Buffer.from(value));
  assert.deepEqual(
    (await read()).map((message) => message.value),
    expected,
  );
  const [last] = await read({ key });
  assert.deepEqual([last.key, last.headers, last.timestamp], [key, Object.entries({ ключ: key, b: null }), 7]);
});

test("a bad message is refused alone", async () => {
  const publisher = await weft.publisher({ name: topic });
  await publisher.send({ topic, value: "a" });
  /** @type {any[]} */
  const bad = [{ topic: "a b" }, { value: "é".repeat(524289) }, { value: "\ud800" }, { value: 7 }, { timestamp: 1.5 }];
  for (const fields of [...bad, { headers: [[null, "a"]] }])
    await assert.rejects(publisher.send({ topic, value: "x", ...fields }), /TypeError|RangeError/);
  await publisher.publish({ topic, value: "b" });
  assert.deepEqual(
    (await read()).map((message) => `${message.value}`),
    ["a", "b"],
  );
});

test("a name fences its earlier publisher", async () => {
  const earlier = await weft.publisher({ name: topic });
  await earlier.publish({ topic, value: "a" });
  assert.equal((await weft.publisher({ name: topic })).count, 1);
  await earlier.send({ topic, value: "b" });
  await assert.rejects(earlier.close(), { code: "fenced", certain: false });
});

test("a refused batch stops the publisher without a gap", async () => {
  const token = await command("tokens", "create", "limited", "--publish", topic);
  const limited = new Weft({ servers: server, tls, token });
  const publisher = await limited.publisher({ name: topic });
  await publisher.publish({ topic, value: "a" });
  await Promise.all(["other", topic, topic].map((topic) => publisher.send({ topic, value: "x".repeat(300_000) })));
  await assert.rejects(publisher.flush(), { code: "denied", certain: true });
  limited.close();
  assert.equal((await read()).length, 1);
});

test("errors of setup are named", async () => {
  const cases = {
    unauthenticated: new Weft({ servers: server, tls, token: "wrong" }),
    untrusted: new Weft({ servers: server, token }),
    invalid: new Weft({ servers: server }),
    unreachable: new Weft({ servers: `${host}:${port + 2}`, timeoutMs: 200 }),
  };
  for (const [code, client] of Object.entries(cases)) {
    await assert.rejects(client.publisher({ name: "never" }), { code, certain: true });
    client.close();
  }
  assert.throws(() => new Weft({ servers: `http://${server}`, token }), TypeError);
});

test("lost answers and cut streams repeat nothing", async () => {
  link.mostBytes = 6000;
  const positions = [];
  for (const name of [undefined, topic]) {
    const [before, publisher] = [link.breaks, await weft.publisher({ name })];
    for (let i = 0; i < 100; i++) positions.push(await publisher.publish({ topic, value: "x".repeat(200) }));
    assert.ok(link.breaks > before);
  }
  const before = link.breaks;
  link.mostBytes = 25_000;
  assert.deepEqual(positionsOf(await read()), positions);
  assert.ok(link.breaks > before);
});

test("send waits while the buffer is full", async () => {
  const publisher = await weft.publisher({ name: topic, bufferBytes: 10_000 });
  let open = () => {};
  link.open = new Promise((resolve) => {
    open = resolve;
  });
  await publisher.send({ topic, value: "x".repeat(6000) });
  assert.equal(await Promise.race([publisher.send({ topic, value: "y".repeat(6000) }), sleep(300, "waits")]), "waits");
  open();
  await publisher.close();
  assert.equal((await read()).length, 2);
});

test("a reader goes on from a bookmark in its history", async () => {
  const positions = await fill(3);
  const reader = await weft.reader({ topics: [topic], follow: true });
  for await (const _ of reader) break;
  assert.deepEqual(positionsOf(await read({ start: reader.bookmark, history: reader.history })), positions.slice(1));
});

test("keys move to a new member with no repeat", async () => {
  const positions = await fill(3000);
  /** @type {number[]} */
  const revoked = [];
  const first = work(await join({ shared: true, onRevoked: (slots) => revoked.push(...slots) }));
  await until(() => first.length);
  const newcomer = await join({ shared: true });
  const second = work(newcomer);
  await until(() => first.length + second.length >= positions.length && newcomer.slots.size);
  assert.deepEqual(
    [...first, ...second].sort((a, b) => a - b),
    positions,
  );
  assert.deepEqual([revoked.length, newcomer.slots], [128, new Set(revoked)]);
});

test("a member may commit in bulk", async () => {
  const [positions, member] = [await fill(300), await join()];
  for (const bulk of [positions.slice(0, 200), positions.slice(200)]) {
    const messages = await Promise.all(bulk.map(() => next(member)));
    assert.deepEqual(positionsOf(messages), bulk);
    member.commit(messages[bulk.length - 1]);
  }
  await member.flush();
});

test("a standby gets what was not committed", async () => {
  const positions = await fill(3);
  const [active, standby] = [await join({ countDeliveries: true }), await join({ countDeliveries: true })];
  active.commit(await next(active));
  await active.flush();
  await next(active);
  await active.close();
  const again = await next(standby);
  assert.deepEqual([again.position, again.earlierDeliveries], [positions[1], 1]);
});

test("an evicted member is told", async () => {
  const positions = await fill(100);
  /** @type {number[]} */
  const lost = [];
  const hung = await join({ name: "hung", onLost: (slots) => lost.push(...slots) });
  const message = await next(hung);
  const seen = work(await join());
  await command("groups", "evict", `組 /${topic}`, "hung");
  await until(() => seen.length === 100);
  hung.commit(message);
  await assert.rejects(hung.flush(), { code: "fenced" });
  work(hung);
  await until(() => lost.length);
  assert.deepEqual([seen, lost.length], [positions, 256]);
});

test("messages of lost keys are not handed out", async () => {
  const line = (position = 0, slot = 0) => ({ position, slot, topic, headers: [], timestamp: 0 });
  const lines = [line(0, 0), line(1, 1), line(2, 0), { notice: "lost", slots: [0] }, line(3, 1)];
  const body = lines.map((each, index) => `${JSON.stringify({ ...each, receipt: `${index}` })}\n`).join("");
  const node = http.createServer((_, answer) => answer.setHeader("Weft-History", "a-0").write(body));
  node.listen(port + 2, host);
  const client = new Weft({ servers: `${host}:${port + 2}` });
  try {
    const member = await client.member({ group: "g" });
    assert.deepEqual(positionsOf([await next(member), await next(member)]), [1, 3]);
  } finally {
    client.close();
    node.close();
  }
});

test("publishers and members keep to their history", async () => {
  let history = "a-0";
  const node = http.createServer((request, answer) => {
    const required = new URL(request.url ?? "", "http://node").searchParams.get("history") ?? history;
    const line = { position: 0, topic: "t", headers: [], timestamp: 0, receipt: "r" };
    answer.writeHead(required === history ? 200 : 412, { "Weft-History": history, "Content-Type": "application/json" });
    answer.end(`${JSON.stringify(required === history ? line : { error: "other_history", message: "" })}\n`);
  });
  node.listen(port + 2, host);
  const client = new Weft({ servers: `${host}:${port + 2}` });
  try {
    const [publisher, member] = [await client.publisher(), await client.member({ group: "g" })];
    await publisher.publish({ topic: "t", value: "a" });
    history = "a-1";
    await assert.rejects(publisher.publish({ topic: "t", value: "b" }), { code: "other_history" });
    const readOn = async () => {
      for (let left = 10; left > 0; left--) await next(member);
    };
    await assert.rejects(readOn, { code: "other_history" });
  } finally {
    client.close();
    node.close();
  }
});

test("a proxy's error is never certain", async () => {
  const cases = [
    { status: 504, error: "Gateway Timeout", code: "unreachable" },
    { status: 503, error: "unavailable", code: "unreachable" },
    { status: 400, error: "full", code: "invalid" },
  ];
  for (const { status, error, code } of cases) {
    const proxy = http.createServer((_, answer) => {
      answer.writeHead(status, { "Content-Type": "application/json" }).end(JSON.stringify({ error, message: error }));
    });
    await once(proxy.listen(port + 2, host), "listening");
    const client = new Weft({ servers: `${host}:${port + 2}`, timeoutMs: 200 });
    try {
      await assert.rejects((await client.publisher()).publish({ topic: "t", value: "a" }), { code, certain: false });
    } finally {
      client.close();
      await once(proxy.close(), "close");
    }
  }
});

test("an untrusted node leads to the next", async () => {
  const misnamed = net.createServer((client) => link.server.emit("connection", client));
  await once(misnamed.listen(port + 1, "127.0.0.77").unref(), "listening");
  /** @param {string[]} servers */
  const open = async (...servers) => {
    const client = new Weft({ servers, tls, token });
    await client.reader({ topics: [topic] }).finally(() => client.close());
  };
  for (let left = 12; left > 0; left--) await open(`127.0.0.77:${port + 1}`, server);
  await assert.rejects(open(`127.0.0.77:${port + 1}`), { code: "untrusted" });
  misnamed.close();
});

test("a failure is not blamed on trust that was not asked for", async () => {
  const unverified = { ca: [], rejectUnauthorized: false };
  const client = new Weft({ servers: `${host}:${port + 1}`, tls: unverified, token });
  try {
    await assert.rejects(client.reader({ start: "nonsense" }), { code: "invalid" });
  } finally {
    client.close();
  }
});

test("a read to the end asks for more than a page, and keeps a long bookmark", async () => {
  const bookmark = `7.${"A".repeat(20_000)}`;
  let count = 0;
  const node = http.createServer((request, answer) => {
    count = Number(new URL(request.url ?? "", "http://node").searchParams.get("count"));
    answer
      .writeHead(200, { "Weft-Bookmark": bookmark, "Weft-History": "a-0" })
      .end(`${JSON.stringify({ from: bookmark })}\n`);
  });
  await once(node.listen(port + 2, host), "listening");
  const client = new Weft({ servers: `${host}:${port + 2}`, timeoutMs: 1000 });
  try {
    assert.equal((await client.reader()).bookmark, bookmark);
    assert.ok(count > 2 ** 50);
  } finally {
    client.close();
    node.close();
  }
});

const LINE = { slot: 0, topic: "t", headers: [], timestamp: 0 };
const HEAD = { "Weft-History": "a-0", "Weft-Bookmark": "0" };

/** @param {object[]} lines */
const textOf = (...lines) =>
  lines.map((line) => `${JSON.stringify({ receipt: JSON.stringify(line), ...line })}\n`).join("");

/** Runs a test against a node that is only a script. @param {http.RequestListener} serve @param {(client: Weft) => Promise<void>} use */
async function scripted(serve, use, timeoutMs = 60_000) {
  const node = http.createServer(serve);
  await once(node.listen(port + 2, host), "listening");
  const client = new Weft({ servers: [`${host}:${port + 2}`, `${host}:${port + 2}`], timeoutMs });
  try {
    await use(client);
  } finally {
    client.close();
    node.closeAllConnections();
    await once(node.close(), "close");
  }
}

test("a reader passes a node that names no history, or is silent", async () => {
  for (const first of [{ "Weft-Bookmark": "0" }, undefined]) {
    let requests = 0;
    await scripted(
      (_, answer) => {
        const head = requests++ === 0 ? first : HEAD;
        if (head) answer.writeHead(200, head).end(textOf({ from: "0" }));
      },
      async (client) => assert.equal((await client.reader()).history, "a-0"),
      20_000,
    );
  }
});

test("a member that is out of touch hands nothing out", async () => {
  let goOn = () => {};
  await scripted(
    (request, answer) => {
      if (request.method === "POST") return void answer.end("{}");
      answer.writeHead(200, HEAD).write(textOf({ ...LINE, position: 0 }, { ...LINE, position: 1 }));
      goOn = () => answer.write(textOf({ notice: "lost", slots: [0] }, { ...LINE, position: 2 }));
    },
    async (client) => {
      const member = await client.member({ group: "g", sessionTimeoutMs: 500 });
      await next(member);
      await sleep(2600);
      setTimeout(goOn, 200);
      assert.equal((await next(member)).position, 2);
    },
  );
});

test("revoked slots with work in hand are lost with the stream", async () => {
  const lines = [
    { notice: "assigned", slots: [0, 1] },
    { ...LINE, position: 0 },
    { notice: "revoked", slots: [0] },
  ];
  /** @type {number[]} */
  const lost = [];
  let end = () => {};
  await scripted(
    (request, answer) => {
      if (request.method === "POST") return void answer.end("{}");
      answer.writeHead(200, HEAD).write(textOf(...lines));
      end = () => answer.end();
    },
    async (client) => {
      const member = await client.member({
        group: "g",
        onRevoked: () => end(),
        onLost: (slots) => lost.push(...slots),
      });
      await next(member);
      await next(member);
      assert.deepEqual(lost.sort(), [0, 1]);
    },
  );
});

test("after a refusal the oldest batch goes alone", async () => {
  /** @type {number[]} */
  const sequences = [];
  await scripted(
    async (request, answer) => {
      const sequence = new URL(request.url ?? "", "http://node").searchParams.get("sequence");
      await once(request.resume(), "end");
      if (sequence === null) return void answer.end(JSON.stringify({ session: "s", count: 0 }));
      sequences.push(Number(sequence));
      const isStored = sequences.filter((each) => each === 0).length > 3;
      answer.writeHead(isStored ? 200 : 503).end(JSON.stringify({ position: Number(sequence) }));
    },
    async (client) => {
      const publisher = await client.publisher({ name: "p" });
      for (let left = 8; left > 0; left--) await publisher.send({ topic: "t", value: "x".repeat(200_000) });
      await publisher.close();
      assert.ok(sequences.lastIndexOf(0) <= 4, `${sequences}`);
    },
  );
});

test("an evicted member that drops its work joins again", async () => {
  const positions = await fill(1);
  const member = await join({ name: "bulk" });
  await next(member);
  await command("groups", "evict", `組 /${topic}`, "bulk");
  assert.deepEqual(
    positionsOf([await Promise.race([next(member), sleep(30_000, Object(), { ref: false })])]),
    positions,
  );
});

test("a blocked loop is no timeout", async () => {
  const client = new Weft({ servers: server, tls, token, timeoutMs: 1000 });
  try {
    const ack = await (await client.publisher()).send({ topic, value: "a" });
    await new Promise(setImmediate);
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1500);
    await ack.position();
  } finally {
    client.close();
  }
});

test("deleted messages are an error unless accepted", async () => {
  const positions = await fill(10);
  const member = await join();
  member.commit(await next(member));
  await member.close();
  await command("admin", "trim", `${positions[5]}`);
  await assert.rejects(read({ start: positions[1] }), { code: "trimmed" });
  await assert.rejects(next(await join()), { code: "trimmed" });
  /** @type {number[]} */
  const bounds = [];
  const onLoss = (/** @type {Loss} */ loss) => bounds.push(loss.start, loss.end);
  assert.deepEqual(positionsOf(await read({ start: positions[1], onLoss })), positions.slice(5));
  assert.equal((await next(await join({ onLoss }))).position, positions[5]);
  assert.deepEqual(bounds, [positions[1], positions[5], positions[1], positions[5]]);
});
