// The programs that bench/clients runs. Its one argument is their settings, as JSON.

import { randomBytes } from "node:crypto";
import { existsSync, openSync, readFileSync, writeSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Weft } from "weft-client";

const given = JSON.parse(process.argv[2]);
const { topics, first } = given;
const weft = new Weft({ servers: given.servers, tls: given.ca && { ca: readFileSync(given.ca) }, token: given.token });
const filling = Buffer.alloc(given.size - 12, given.letters)
  .toString()
  .replaceAll("\ufffd", "");
const binary = given.letters ? undefined : randomBytes(given.size - 12);
const bytes = 12 + Buffer.byteLength(binary ?? filling);
const log = given.log && openSync(given.log, "a");
const entry = new BigInt64Array(2);
const now = () => Number(process.hrtime.bigint()) / 1e9;

/** @param {import("weft-client").Message} message */
function record({ position, value }) {
  const number = position - first;
  if (value?.length !== bytes || Number(value.toString("latin1", 0, 12)) !== number) {
    throw new Error(`${position} is out of place`);
  }
  if (log) {
    entry[0] = BigInt(number);
    entry[1] = process.hrtime.bigint();
    writeSync(log, entry);
  }
  return number;
}

async function publish() {
  const publisher = await weft.publisher({ name: topics[0] });
  const samples = [];
  let number = publisher.count;
  for (; number % given.sample || !existsSync(given.stop); number++) {
    const time = now();
    const due = given.rate ? given.began + number / given.rate : time;
    if (due > time) await sleep(1000 * (due - time));
    const digits = String(number).padStart(12, "0");
    const value = binary ? Buffer.concat([Buffer.from(digits), binary]) : digits + filling;
    const ack = await publisher.send({ topic: topics[number % 2], key: `k${(number >> 1) % given.keys}`, value });
    if (number % given.sample === 0) samples.push(confirm(ack, number, due));
  }
  await publisher.close();
  console.log(JSON.stringify({ count: number, waits: await Promise.all(samples) }));
}

/** @type {(ack: import("weft-client").Ack, number: number, sent: number) => Promise<number>} */
const confirm = async (ack, number, sent) => {
  if ((await ack.position()) !== first + number) throw new Error(`message ${number} got another position`);
  return now() - sent;
};

async function member() {
  const member = await weft.member({ group: topics[0], topics, shared: true, start: first });
  for await (const message of member) {
    record(message);
    member.commit(message);
  }
}

async function read() {
  let count = 0;
  for await (const message of await weft.reader({ topics, start: first, follow: Boolean(log) })) {
    if (record(message) !== count) throw new Error(`${message.position} came in place of ${count}`);
    count++;
  }
  console.log(JSON.stringify({ count }));
}

await (given.role === "publish" ? publish() : given.role === "member" ? member() : read());
weft.close();
