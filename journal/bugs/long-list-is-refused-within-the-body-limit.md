# A list after `IN` was refused long before the body was full

**Status:** Fixed.

**Found by:** the sql tester and the guards tester.

**How it showed:** 8,000 UUIDs in 312 KB got `422 plan_bytes`, and over 100,000 partition keys got `422 keys`.

**Cause:** A query's plan was held to the limits of a service's plan.

**Fix:** It also has room for all the values that `call_body_bytes` can spell.

**Test:** `test_a_list_may_fill_the_body` in `tests/query/test_long_statements.py`.

**Cost:** By default a query may send each host a plan of about 4 MiB.
