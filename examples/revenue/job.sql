CREATE TABLE customers (id BIGINT PRIMARY KEY NOT ENFORCED, country STRING)
WITH ('connector' = 'kafka', 'topic' = 'customers', 'format' = 'debezium-json');

CREATE TABLE orders (id BIGINT PRIMARY KEY NOT ENFORCED, customer_id BIGINT, amount DECIMAL(10, 2))
WITH ('connector' = 'kafka', 'topic' = 'orders', 'format' = 'debezium-json');

CREATE TABLE revenue (country STRING PRIMARY KEY NOT ENFORCED, order_count BIGINT, amount DECIMAL(38, 2))
WITH ('connector' = 'upsert-kafka', 'topic' = 'revenue', 'key.format' = 'json', 'value.format' = 'json');

INSERT INTO revenue
SELECT COALESCE(c.country, 'unknown'), COUNT(*), SUM(o.amount)
FROM orders AS o LEFT JOIN customers AS c ON o.customer_id = c.id
GROUP BY COALESCE(c.country, 'unknown');
