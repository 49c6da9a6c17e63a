-- What the generated queries need beyond PostgreSQL's own functions. An error would abort a whole
-- query, so each function returns NULL where Ebb must omit the row.
CREATE TYPE pair AS (x bigint, y text);

CREATE FUNCTION fit_integer(value numeric, bit_count int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
  RETURN CASE WHEN trunc(value) >= -(2::numeric ^ (bit_count - 1))
    AND trunc(value) < 2::numeric ^ (bit_count - 1) THEN trunc(value) END;
END $$;

CREATE FUNCTION fit_decimal(value numeric, digit_count int, scale int) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN
  RETURN CASE WHEN abs(round(value, scale)) < 10::numeric ^ (digit_count - scale) THEN round(value, scale) END;
END $$;

-- Truncates far below any scale, so that the later rounding is that of the exact quotient.
CREATE FUNCTION divide_exactly(dividend numeric, divisor numeric) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN
  RETURN div(dividend * 1e40, nullif(divisor, 0)) * 1e-40;
END $$;

CREATE FUNCTION fit_double(value numeric) RETURNS float8 LANGUAGE plpgsql AS $$ BEGIN
  RETURN value::float8;
EXCEPTION WHEN numeric_value_out_of_range THEN RETURN CASE WHEN abs(value) < 1 THEN 0 END;
END $$;

CREATE FUNCTION apply_to_doubles(operator text, a float8, b float8) RETURNS float8 LANGUAGE plpgsql AS $$ BEGIN
  RETURN CASE operator WHEN '+' THEN a + b WHEN '-' THEN a - b WHEN '*' THEN a * b ELSE a / b END + 0;
EXCEPTION WHEN data_exception THEN RETURN CASE WHEN SQLERRM LIKE '%underflow%' THEN 0 END;
END $$;

-- PostgreSQL's own cast keeps only 15 digits.
CREATE FUNCTION to_exact_numeric(value float8) RETURNS numeric STRICT LANGUAGE plpgsql AS $$
DECLARE
  bits bigint := ('x' || encode(float8send(abs(value)), 'hex'))::bit(64)::bigint;
  exponent int := greatest(bits >> 52, 1) - 1075;
  mantissa numeric := (bits & ((1::bigint << 52) - 1)) + (least(bits >> 52, 1) << 52);
BEGIN
  RETURN sign(value)::int * mantissa * CASE WHEN exponent >= 0 THEN 2::numeric ^ exponent
    ELSE 5::numeric ^ -exponent * ('1e' || exponent)::numeric END;
END $$;

CREATE FUNCTION parse_number(value text) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN
  RETURN CASE WHEN value ~ '^ *[+-]?(\d+\.?\d*|\.\d+) *$' AND length(value) < 1000 THEN value::numeric END;
END $$;

CREATE FUNCTION parse_boolean(value text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
  RETURN CASE WHEN lower(btrim(value)) IN ('true', 't', 'yes', 'y', '1', 'false', 'f', 'no', 'n', '0')
    THEN value::boolean END;
END $$;

CREATE FUNCTION parse_timestamp(value text) RETURNS timestamp LANGUAGE plpgsql AS $$ BEGIN
  RETURN CASE WHEN value ~ '^\d{4}-\d\d?-\d\d?( \d\d:\d\d:\d\d(\.\d+)?)?$' THEN value::timestamp END;
EXCEPTION WHEN data_exception THEN RETURN NULL;
END $$;

CREATE FUNCTION fit_timestamp(value timestamp, digit_count int) RETURNS timestamp LANGUAGE plpgsql AS $$ BEGIN
  RETURN CASE WHEN value >= '0001-01-01' AND value < '10000-01-01'
    THEN value - mod(extract(microseconds FROM value), 10::numeric ^ (6 - digit_count)) * interval '1 us' END;
END $$;

-- Of a repeated hour, Flink takes the first occurrence, and PostgreSQL the second.
CREATE FUNCTION to_instant(value timestamp, zone text) RETURNS timestamp LANGUAGE plpgsql AS $$
DECLARE
  later timestamptz := value AT TIME ZONE zone;
BEGIN
  RETURN CASE WHEN (later - interval '1 h') AT TIME ZONE zone = value THEN later - interval '1 h'
    ELSE later END AT TIME ZONE 'UTC';
END $$;

CREATE FUNCTION to_local(value timestamp, zone text) RETURNS timestamp LANGUAGE plpgsql AS $$ BEGIN
  RETURN value AT TIME ZONE 'UTC' AT TIME ZONE zone;
END $$;

CREATE FUNCTION add_millis(value timestamp, millis numeric) RETURNS timestamp LANGUAGE plpgsql AS $$ BEGIN
  RETURN value + div(millis, 86400000) * interval '1 day' + mod(millis, 86400000) * interval '1 ms';
EXCEPTION WHEN data_exception THEN RETURN NULL;
END $$;

CREATE FUNCTION count_months(a timestamp, b timestamp) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE
  estimate int := (extract(year FROM b) - extract(year FROM a)) * 12 + extract(month FROM b) - extract(month FROM a);
BEGIN
  RETURN CASE WHEN b < a THEN -count_months(b, a)
    WHEN a + estimate * interval '1 month' > b THEN estimate - 1 ELSE estimate END;
END $$;

CREATE FUNCTION get_substring(value text, start numeric, length numeric) RETURNS text STRICT LANGUAGE plpgsql AS $$ BEGIN
  RETURN CASE WHEN length < 0 THEN NULL WHEN abs(start) > char_length(value) THEN ''
    ELSE left(CASE WHEN start < 0 THEN right(value, -start::int) ELSE substr(value, start::int) END,
      least(length, 1000000)::int) END;
END $$;

CREATE FUNCTION get_element(elements anyarray, index numeric) RETURNS anyelement LANGUAGE plpgsql AS $$ BEGIN
  RETURN elements[greatest(least(index, 1000000), 0)::int * (index IS NOT NULL)::int];
END $$;
