// Usage: BOOTSTRAP TOPIC VALUE... Sends each value under its first word, in one call. It discards the first
// response and prints "stored". KafkaJS retries after the next input line.
const { once } = require('node:events');
const { Kafka, KafkaJSConnectionError, Partitioners, logLevel } = require('kafkajs');
const Broker = require('kafkajs/src/broker');

const [bootstrap, topic, ...values] = process.argv.slice(2);
const retry = { retries: 1000, initialRetryTime: 20, maxRetryTime: 500 };
const { produce } = Broker.prototype;

Broker.prototype.produce = async function (request) {
  await produce.call(this, request);
  Broker.prototype.produce = produce;
  console.log('stored');
  await once(process.stdin, 'data');
  throw new KafkaJSConnectionError('the response was discarded');
};

async function sendValues() {
  const kafka = new Kafka({ brokers: [bootstrap], retry, logLevel: logLevel.NOTHING });
  const producer = kafka.producer({ idempotent: true, createPartitioner: Partitioners.DefaultPartitioner, retry });
  await producer.connect();
  await producer.send({ topic, messages: values.map((value) => ({ key: value.split(' ')[0], value })) });
  await producer.disconnect();
}

sendValues().catch((error) => {
  console.error(error);
  process.exit(1);
});
