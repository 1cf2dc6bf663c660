# Arrays of times ignored the zone and their casts

**Status:** Fixed

**Found by:** the SQL tester.

**How it showed:** A cast to `timestamptz[]` or `date[]` went by UTC, and a parameter of that type was compared as texts.

**Cause:** Arrays were converted by their text, without a zone, and a cast after `ANY` was dropped.

**Fix:** Elements are read like single values, by the zone's transitions, and declared types and casts apply to each.

**Test:** `tests/postgres/statements/times.test`, `tests/postgres/statements/parameters.test`.

**Cost:** Outside UTC, such casts of columns wait for level 4.
