# Debezium's times without a zone were stored as UTC, in spite of `--timezone`

**Status:** Fixed.

**Found by:** the connectors tester.

**How it showed:** A `timestamp` of 22:00 in New York was stored as 22:00Z, and a date as its midnight in UTC. The PostgreSQL follower stored other instants for the same row.

**Cause:** `ConnectSchema::interpret` ended every time with `Z`.

**Fix:** It writes a wall-clock time or a bare date, and stops the follower if a zone is needed, also under `--rejects`. A feed that 0.7.0 began keeps UTC in keys and versions, since its stored rows have that.

**Test:** `test_a_count_of_debezium_is_a_wall_clock_time` in `tests/follow/test_followed_values.py`. No real Debezium ran.

**Cost:** A new feed with such times needs `--timezone`.
