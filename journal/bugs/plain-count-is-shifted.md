# A plain count in an envelope is shifted by the zone

**Status:** Fixed.

**Found by:** the reviewer of the second fixes.

**How it showed:** With `--epoch=ms --timezone=Europe/Berlin`, a bigint of Unix milliseconds was stored an hour early. No release did so.

**Cause:** Every count in an envelope was taken for a wall clock's, even if the schema called it a plain number.

**Fix:** A count without a logical type is a wall clock's only if the message has no schema. A tombstone goes by the schema of its key.

**Test:** `test_a_count_that_the_schema_calls_a_plain_number_is_an_instant` in `tests/follow/test_followed_values.py`.

**Cost:** None.
