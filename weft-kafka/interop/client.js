// kafkajs with its default settings: `produce BROKERS TOPIC` sends lines, and `consume BROKERS TOPIC RESET` prints them.
const fs = require('fs');
const { Kafka, logLevel } = require('kafkajs');

const [mode, brokers, topic, reset] = process.argv.slice(2);
const kafka = new Kafka({ brokers: brokers.split(','), logLevel: logLevel.NOTHING });

async function produce() {
  const producer = kafka.producer();
  const lines = fs.readFileSync(0, 'utf8').trim().split('\n').map((line) => line.split(':'));
  await producer.connect();
  await producer.send({ topic, messages: lines.map(([key, value]) => ({ key, value })) });
  await producer.disconnect();
}

async function consume() {
  const consumer = kafka.consumer({ groupId: topic });
  process.on('SIGTERM', () => consumer.disconnect());
  await consumer.connect();
  await consumer.subscribe({ topic, fromBeginning: reset === 'earliest' });
  await consumer.run({
    eachMessage: async ({ partition, message }) => console.log(`${partition} ${message.offset} ${message.value}`),
  });
}

({ produce, consume })[mode]();
