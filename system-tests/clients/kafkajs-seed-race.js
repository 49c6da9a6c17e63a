// Usage: BOOTSTRAP TOPIC OTHER_TOPIC FIRST_VALUE SECOND_VALUE. Between the two values, the connection to the seed broker
// closes during a metadata refresh, so KafkaJS overwrites the id of broker 1. Prints the result of each step's send().
const net = require('node:net');
const { Kafka, Partitioners, logLevel } = require('kafkajs');

const [bootstrap, topic, otherTopic, firstValue, secondValue] = process.argv.slice(2);
const retry = { retries: 1000, maxRetryTime: 500 };
let interceptor = null;

// KafkaJS shuffles its brokers, and takes the first: with these numbers, the lowest id or the next one.
const selectFirstBroker = () => (Math.random = () => 0.999);
const selectSecondBroker = () => (Math.random = () => 0);

function createSocket({ host, port, onConnect }) {
  const socket = net.connect({ host, port }, () => {
    const write = socket.write.bind(socket);
    socket.write = (request) => {
      const callback = interceptor ?? (() => write(request));
      interceptor = null;
      callback({ socket, request });
    };
    onConnect();
  });
  return socket;
}

/** Resolves to the next request and its socket, and does not transmit it. */
const interceptRequest = () => new Promise((resolve) => (interceptor = resolve));

const createClient = (seed) =>
  new Kafka({ brokers: [seed], retry, socketFactory: createSocket, logLevel: logLevel.NOTHING });

async function sendValues() {
  const admin = createClient(bootstrap).admin();
  await admin.connect();
  const [, seed] = (await admin.describeCluster()).brokers.sort((left, right) => left.nodeId - right.nodeId);
  const producer = createClient(`${seed.host}:${seed.port}`).producer({
    idempotent: true,
    createPartitioner: Partitioners.DefaultPartitioner,
    retry,
    metadataMaxAge: -1, // Each send refreshes the metadata.
  });
  const sendMessages = (topic, ...values) =>
    producer.send({ topic, messages: values.map((value) => ({ key: 'key', value })) }).then(
      () => 'acknowledged',
      (error) => error.type ?? error.message,
    );
  selectSecondBroker();
  await producer.connect();
  console.log('first', await sendMessages(topic, firstValue));

  const emptySends = [sendMessages(topic)];
  const seedRefresh = await interceptRequest();
  selectFirstBroker();
  emptySends.push(sendMessages(otherTopic));
  const leaderRefresh = await interceptRequest();
  await new Promise((resolve) => seedRefresh.socket.end().on('close', resolve));
  leaderRefresh.socket.write(leaderRefresh.request);
  console.log('empty', ...(await Promise.all(emptySends)));

  console.log('second', await sendMessages(topic, secondValue));
}

sendValues().then(
  () => process.exit(0),
  (error) => {
    console.error(error);
    process.exit(1);
  },
);
