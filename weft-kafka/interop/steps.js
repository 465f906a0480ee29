// @ts-check
// Performs the steps of programs.py with kafkajs. Usage: steps.js SERVERS NAME
const fs = require('fs');
const { setTimeout: sleep } = require('timers/promises');
const { Kafka, logLevel } = require('kafkajs');

const PATIENCE_MS = 30_000;
const PARTITIONS = 3;
const [servers, name] = process.argv.slice(2);
const kafka = new Kafka({ brokers: servers.split(','), logLevel: logLevel.NOTHING });

/** @type {{consumer: import('kafkajs').Consumer, share: number}[]} */
const members = [];
/** @type {import('kafkajs').Producer} */
let producer;
/** @type {import('kafkajs').Transaction} */
let transaction;

async function settle() {
  const deadline = Date.now() + PATIENCE_MS;
  while (members.some(({ share }) => share === 0) || members.reduce((sum, { share }) => sum + share, 0) !== PARTITIONS) {
    if (Date.now() > deadline) throw new Error('the members have not shared the partitions');
    await sleep(20);
  }
}

/** @type {Record<string, (...words: string[]) => Promise<unknown>>} */
const steps = {
  open: () => {
    producer = kafka.producer({ transactionalId: name, idempotent: true, maxInFlightRequests: 1 });
    return producer.connect();
  },
  begin: async () => (transaction = await producer.transaction()),
  commit: () => transaction.commit(),
  abort: () => transaction.abort(),
  send: (partition, ...values) =>
    transaction.send({
      topic: `${name}-out`,
      messages: values.map((value) => ({ value, partition: partition === 'any' ? undefined : Number(partition) })),
    }),
  flush: async () => {},
  pause: (ms) => sleep(Number(ms)),
  offset: (group, partition, offset) =>
    transaction.sendOffsets({
      consumerGroupId: `${name}-${group}`,
      topics: [{ topic: `${name}-in`, partitions: [{ partition: Number(partition), offset }] }],
    }),
  join: async () => {
    const consumer = kafka.consumer({ groupId: `${name}-members`, heartbeatInterval: 100, maxWaitTimeInMs: 100 });
    const member = { consumer, share: 0 };
    members.push(member);
    consumer.on(consumer.events.GROUP_JOIN, ({ payload }) => {
      member.share = Object.values(payload.memberAssignment).flat().length;
    });
    await consumer.connect();
    await consumer.subscribe({ topic: `${name}-in` });
    await consumer.run({ autoCommit: false, eachMessage: async () => {} });
    await settle();
  },
  leave: async () => {
    await members.pop()?.consumer.disconnect();
    await settle();
  },
};

/**
 * A Kafka broker refuses offsets while it writes the last transaction's markers, and kafkajs does not try again. Weft has no such error.
 * @param {string} verb
 * @param {string[]} words
 * @returns {Promise<unknown>}
 */
function perform(verb, words) {
  return steps[verb](...words).catch(async (failure) => {
    if (verb !== 'offset' || failure.type !== 'CONCURRENT_TRANSACTIONS') throw failure;
    await sleep(20);
    return perform(verb, words);
  });
}

async function main() {
  for (const line of fs.readFileSync(0, 'utf8').trim().split('\n')) {
    const [verb, ...words] = line.split(' ');
    await perform(verb, words);
    console.log('done');
  }
}

main()
  .catch((failure) => console.log(failure.type ?? failure.message))
  .finally(() => process.stdout.write('', () => process.exit(0)));
