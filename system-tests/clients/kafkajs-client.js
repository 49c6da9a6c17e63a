// Usage: produce BOOTSTRAP TOPIC, or consume BOOTSTRAP TOPIC GROUP. The producer sends each input line,
// "key<tab>value<tab>key<tab>value...", in one call, and prints it once it is acknowledged.
// An empty key is sent as null. It has the settings that docs/reference/clients.md recommends.
const readline = require('node:readline');
const { Kafka, Partitioners } = require('kafkajs');

const [mode, bootstrap, topic, groupId] = process.argv.slice(2);
const retry = { retries: 1000, initialRetryTime: 20, maxRetryTime: 500 };
const kafka = new Kafka({ brokers: bootstrap.split(','), retry, logCreator: () => printLogEntry });

function printLogEntry({ log }) {
  console.error(log.message, log.error ?? '');
}

async function produceLines() {
  const producer = kafka.producer({
    idempotent: true,
    createPartitioner: Partitioners.DefaultPartitioner,
    retry,
  });
  await producer.connect();
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const pairs = line.matchAll(/([^\t]*)\t([^\t]+)\t?/g);
    const messages = Array.from(pairs, ([, key, value]) => ({ key: key || null, value }));
    await producer.send({ topic, messages });
    console.log(line);
  }
  await producer.disconnect();
}

async function printRecords() {
  const consumer = kafka.consumer({ groupId, maxWaitTimeInMs: 500, retry: { ...retry, retries: 10 } });
  process.once('SIGTERM', () => consumer.disconnect().then(() => process.exit(0)));
  await consumer.connect();
  await consumer.subscribe({ topics: [topic], fromBeginning: true });
  await consumer.run({ eachMessage: async ({ message }) => console.log(message.value.toString()) });
}

(mode === 'produce' ? produceLines() : printRecords()).catch((error) => {
  console.error(error);
  process.exit(1);
});
