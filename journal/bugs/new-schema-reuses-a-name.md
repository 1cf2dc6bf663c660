# A new schema gave a renamed column's former name to another, unasked

**Status:** Fixed in 0.10.0.

**Found by:** the tester of the fixes of followers.

**How it showed:** After `total` became `cents`, `load --replace --schema` added a new `total`. A writer that still sent `total` left `cents` null, and got `200`.

**Cause:** The [check for writers](an-old-writer-fills-a-reused-name.md) ran with those for sources, which a replacement skips.

**Fix:** A replacement gets `409 breaks_writer` if one of its new columns has a former name of another that it keeps. A mirror is exempt, as only its follower writes.

**Test:** `test_a_new_schema_gives_no_old_writer_another_column`.

**Cost:** Such a migration takes two steps: `table put --reuse-names`, and then the replacement.

**What failed:** On paper, to share the comparison of an alteration. That goes by ids, and a replacement gives a column of another type a new one.
