-- Everyday PostgreSQL. One statement ends at a blank line.
-- Numbers as text
SELECT n, to_char(n, '999,990.00') a, to_char(n, 'FM999,999.99') b, to_char(n, '$9999') c, to_char(n, 'FM0000.0%') d, to_char(n, '9G999D9') e,
  to_char(n, 'FM990.909') g, to_char(n, '90,999') h, to_char(n, 'FM999') i
FROM (VALUES (0), (0.5), (-0.5), (-0.001), (7), (-12.345), (999.996), (1000), (-1234.5), (123456.789), (12345678), (NULL)) v (n)

SELECT to_char(sum(amount), 'FM$999,999,990.00') a, to_char(avg(qty), '9999990.0') b, to_char(min(score), '990.00000') c FROM payments WHERE id IN (1, 2)

-- Times
SELECT id, ts::time, ts::time BETWEEN '01:00' AND '09:30' a, extract(hour FROM ts::time) b, ts::time::text c, ts::timestamp(0) d,
  ts::timestamptz(1) e FROM payments WHERE id < 5

SELECT min(ts::time), max(cast(ts AT TIME ZONE 'Asia/Kolkata' AS time)), count(DISTINCT ts::time) FROM payments WHERE ts::time > time '0:00:01' AND id < 5

SELECT ts - make_interval(days => qty, hours => 2) a, ts + make_interval(0, 1) b, ts + qty * interval '1 month' c, ts - interval '1 year' * id d,
  ts + make_interval(months => qty) e, ts + interval '1 month - 1 day' f, ts + interval '2 days 01:30' g FROM payments WHERE id IN (1, 2, 4)

SELECT date '2026-01-31' + g * interval '1 month' a, make_timestamp(2026, 3, g, g, 30, 1.5) b, make_timestamptz(2026, 7, 1, g, 0, 0) c
FROM generate_series(1, 3) g

SELECT to_date('01/12/2026', 'DD/MM/YYYY') a, to_date('3.1.2026', 'MM.DD.YYYY') b, to_date('202602', 'YYYYMM') c,
  to_timestamp('31-01-2026 7:05', 'DD-MM-YYYY HH24:MI') d

SELECT date 'today' = current_date a, date 'tomorrow' - date 'yesterday' b, count(*) FROM payments WHERE ts < 'now' AND id IN (1, 5)

-- Strings
SELECT id, initcap(merchant || ' von D''ARC 2nd'), ascii(merchant), chr(64 + id::int), overlay(merchant PLACING '**' FROM 2 FOR 3) a,
  overlay(merchant PLACING 'x' FROM 1) b, substring(merchant FROM '[a-k]+') c, substring(merchant FROM '(z)?o') d, regexp_match(merchant, '(.)(z)?(y*)$') e,
  regexp_match(merchant, 'K.', 'i') f FROM payments WHERE id IN (1, 2, 5)

SELECT id, merchant SIMILAR TO '(ki|ba)%' a, merchant NOT SIMILAR TO '_[a.%]k%' b, merchant SIMILAR TO 'k.osk' c, merchant || '%' SIMILAR TO 'k%\%' d FROM payments

SELECT id, p, merchant LIKE p a, merchant ILIKE upper(p) b, merchant || '%' LIKE p c
FROM payments, (VALUES ('k%'), ('%k_r%'), ('kiosk\%'), (''), ('%\_%'), (NULL)) v (p) WHERE id <> 4

-- Numbers
SELECT id, num_nonnulls(merchant, ok, score), num_nulls(ok), width_bucket(amount, ARRAY[0, 1.5, 100]), qty BETWEEN SYMMETRIC 5 AND -2 a,
  qty NOT BETWEEN SYMMETRIC 0 AND 1 b FROM payments

SELECT id, round((2 * 6371 * asin(sqrt(sin(radians(qty) / 2) ^ 2 + cos(radians(48.1)) * cos(radians(id)) * 0.1)))::numeric, 6) km,
  round((degrees(atan2(id, 2)) + atan(id) + tan(id) + acos(0.5))::numeric, 9) a FROM payments WHERE id < 3

SELECT regr_count(amount, score), round(regr_r2(amount, id)::numeric, 9) a, regr_r2(1, id) b, regr_r2(id, 1) c FROM payments WHERE id < 6

SELECT ok, percentile_disc(ARRAY[0.25, 1]) WITHIN GROUP (ORDER BY qty) a, percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY amount) FILTER (WHERE id = 1) b
FROM payments GROUP BY 1

-- Arrays
SELECT a[2:3] b, a[:2] c, a[4:] d, a[3:2] e, a[0:99] f, a @> ARRAY[2, 1] g, a <@ ARRAY[1, 2] h, a && ARRAY[5, 77] i, a @> '{}' j
FROM (SELECT array_agg(id::int ORDER BY id) a FROM payments WHERE id < 6) v

SELECT ok FROM payments GROUP BY 1 HAVING array_agg(DISTINCT merchant) @> ARRAY['kiosk']

-- Rows and groups
SELECT id FROM payments ORDER BY id FETCH FIRST ROW ONLY

SELECT id FROM payments WHERE ok IS NOT NULL ORDER BY ok DESC FETCH FIRST 1 ROW WITH TIES

SELECT merchant, count(*) n FROM payments GROUP BY 1 ORDER BY n FETCH FIRST 2 ROWS WITH TIES

SELECT count(DISTINCT (merchant, ok)) a, count(DISTINCT (ok, qty > 0)) FILTER (WHERE id > 1) b FROM payments

SELECT p.id, p.merchant, length(p.merchant), count(q.*) FROM payments p LEFT JOIN payments q ON q.merchant = p.merchant AND q.id > p.id GROUP BY p.id ORDER BY p.ts

SELECT id FROM payments p WHERE EXISTS (SELECT FROM payments q WHERE q.merchant = p.merchant AND q.id <> p.id)

-- Recursion
WITH RECURSIVE days (d) AS (SELECT date '2026-02-27' UNION ALL SELECT d + 1 FROM days WHERE d < '2026-07-10')
SELECT d, count(id) FROM days LEFT JOIN payments ON ts::date = d GROUP BY d

WITH RECURSIVE ring AS (SELECT id, merchant, ok FROM payments WHERE id = 2
  UNION SELECT p.id, p.merchant, p.ok FROM ring r JOIN payments p ON p.merchant = r.merchant OR p.ok = r.ok OR p.id = r.id % 4 + 1)
SELECT * FROM ring

WITH RECURSIVE small AS (SELECT * FROM payments WHERE id < 5), both_ways AS (SELECT 1 n UNION SELECT 1),
  chain AS (SELECT id, id::text path, ARRAY[id] seen, 1 depth FROM small, both_ways WHERE id = n
    UNION ALL SELECT s.id, path || '>' || s.id, seen || s.id, depth + 1 FROM chain c JOIN small s ON s.id > c.id WHERE s.id <> ALL (seen))
SELECT path, depth, (SELECT count(*) FROM chain) total FROM chain WHERE depth > 1

WITH RECURSIVE balance (n, owed) AS (SELECT 0, 1000::numeric(12, 2)
  UNION ALL SELECT n + 1, (owed * 1.015 - (SELECT count(*) FROM payments WHERE id < n ORDER BY 1 LIMIT 1))::numeric(12, 2) FROM balance WHERE n < 12)
SELECT * FROM balance

SELECT id, (WITH RECURSIVE up (n) AS (SELECT id UNION ALL SELECT n + id FROM up WHERE n < 7) SELECT sum(n) FROM up) FROM payments WHERE id < 6

SELECT id, (WITH own AS (SELECT q.id FROM payments q WHERE q.merchant = p.merchant) SELECT max(id) FROM own) FROM payments p WHERE id < 6
