-- Queries of the shape of Nexmark's, except for those with windows.
CREATE TABLE events (
  event_type INT,
  person ROW<id BIGINT, name VARCHAR, city VARCHAR, state VARCHAR, `dateTime` TIMESTAMP(3)>,
  auction ROW<id BIGINT, itemName VARCHAR, `dateTime` TIMESTAMP(3), expires TIMESTAMP(3), seller BIGINT, category BIGINT>,
  bid ROW<auction BIGINT, bidder BIGINT, price BIGINT, channel VARCHAR, url VARCHAR, `dateTime` TIMESTAMP(3)>,
  `dateTime` AS CASE WHEN event_type = 0 THEN person.`dateTime` WHEN event_type = 1 THEN auction.`dateTime` ELSE bid.`dateTime` END,
  WATERMARK FOR `dateTime` AS `dateTime` - INTERVAL '4' SECOND
) WITH ('connector' = 'kafka', 'topic' = 'events', 'format' = 'json');
CREATE VIEW person AS SELECT person.id, person.name, person.city, person.state, `dateTime` FROM events WHERE event_type = 0;
CREATE VIEW auction AS SELECT auction.id, auction.itemName, `dateTime`, auction.expires, auction.seller, auction.category FROM events WHERE event_type = 1;
CREATE VIEW bid AS SELECT bid.auction, bid.bidder, bid.price, bid.channel, bid.url, `dateTime` FROM events WHERE event_type = 2;

CREATE TABLE q1 (auction BIGINT, price DECIMAL(23, 3)) WITH ('connector' = 'kafka', 'topic' = 'q1', 'format' = 'json');
INSERT INTO q1 SELECT auction, 0.908 * price FROM bid WHERE MOD(auction, 123) = 0;

CREATE TABLE q3 (name VARCHAR, id BIGINT) WITH ('connector' = 'kafka', 'topic' = 'q3', 'format' = 'json');
INSERT INTO q3 SELECT P.name, A.id FROM auction AS A INNER JOIN person AS P on A.seller = P.id
WHERE A.category = 10 and (P.state = 'OR' OR P.state = 'ID');

CREATE TABLE q4 (id BIGINT PRIMARY KEY NOT ENFORCED, final BIGINT)
WITH ('connector' = 'upsert-kafka', 'topic' = 'q4', 'key.format' = 'json', 'value.format' = 'json');
INSERT INTO q4 SELECT Q.category, AVG(Q.final) FROM (
  SELECT MAX(B.price) AS final, A.category FROM auction A, bid B
  WHERE A.id = B.auction AND B.`dateTime` BETWEEN A.`dateTime` AND A.expires GROUP BY A.id, A.category
) Q GROUP BY Q.category;

CREATE TABLE q9 (id BIGINT PRIMARY KEY NOT ENFORCED, bidder BIGINT)
WITH ('connector' = 'upsert-kafka', 'topic' = 'q9', 'key.format' = 'json', 'value.format' = 'json');
INSERT INTO q9 SELECT id, bidder FROM (
  SELECT A.*, B.bidder, ROW_NUMBER() OVER (PARTITION BY A.id ORDER BY B.price DESC, B.`dateTime` ASC) AS rownum
  FROM auction A, bid B WHERE A.id = B.auction AND B.`dateTime` BETWEEN A.`dateTime` AND A.expires
) WHERE rownum <= 1;

CREATE TABLE q15 (`day` VARCHAR PRIMARY KEY NOT ENFORCED, low_bids BIGINT, bidders BIGINT)
WITH ('connector' = 'upsert-kafka', 'topic' = 'q15', 'key.format' = 'json', 'value.format' = 'json');
INSERT INTO q15 SELECT DATE_FORMAT(`dateTime`, 'yyyy-MM-dd') as `day`, count(*) filter (where price < 150), count(distinct bidder)
FROM bid GROUP BY DATE_FORMAT(`dateTime`, 'yyyy-MM-dd');

CREATE TABLE q19 (auction BIGINT, price BIGINT, n BIGINT, PRIMARY KEY (auction, n) NOT ENFORCED)
WITH ('connector' = 'upsert-kafka', 'topic' = 'q19', 'key.format' = 'json', 'value.format' = 'json');
INSERT INTO q19 SELECT auction, price, n FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY auction ORDER BY price DESC) AS n FROM bid) WHERE n <= 10;

CREATE TABLE q21 (channel_id VARCHAR, part VARCHAR) WITH ('connector' = 'kafka', 'topic' = 'q21', 'format' = 'json');
INSERT INTO q21 SELECT
  CASE WHEN lower(channel) = 'apple' THEN '0' ELSE REGEXP_EXTRACT(url, '(&|^)channel_id=([^&]*)', 2) END, SPLIT_INDEX(url, '/', 1)
FROM bid where REGEXP_EXTRACT(url, '(&|^)channel_id=([^&]*)', 2) is not null or lower(channel) in ('apple', 'google');

CREATE TABLE sellers (id BIGINT PRIMARY KEY NOT ENFORCED, tags ARRAY<STRING>)
WITH ('connector' = 'kafka', 'topic' = 'sellers', 'format' = 'debezium-json');
CREATE TABLE tags (tag STRING) WITH ('connector' = 'kafka', 'topic' = 'tags', 'format' = 'debezium-json');
INSERT INTO tags SELECT tag FROM sellers CROSS JOIN UNNEST(tags) AS t (tag) UNION SELECT state FROM person;
