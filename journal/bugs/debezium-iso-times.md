# Debezium's ISO times were taken for UTC, and its dates refused

**Status:** Fixed in 0.10.0.

**Found by:** the reviewer of what the code assumes of other programs.

**How it showed:** With `isostring`, 22:00 in New York was stored as 22:00Z, and `2026-01-15Z` stopped the follower.

**Cause:** Only numbers were interpreted by the schema.

**Fix:** The Z of an `IsoTimestamp` or a date is dropped. A feed of an earlier release keeps UTC in keys and versions, and wherever it has no zone. The manual advises the schema, and the setting that keeps nulls.

**Test:** `test_iso_times_without_a_zone_are_local`.
