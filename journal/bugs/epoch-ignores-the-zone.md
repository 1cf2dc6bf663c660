# Debezium's times ignore `--timezone` in envelopes without a schema

**Status:** Fixed

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** With `--epoch=us --timezone=Europe/Berlin`, 10:00 was stored as 10:00 in UTC. With its schema it became 09:00.

**Cause:** Counts without a logical type were instants, as in a file.

**Fix:** In an envelope they are a wall clock's times, in the unit of `--epoch`. A plain row without a schema does not show that it is Debezium's, so its counts stay instants.

**Test:** `test_a_count_in_an_envelope_without_a_schema_is_a_wall_clock_time`.

**Cost:** A new source of that kind needs `--timezone`.
