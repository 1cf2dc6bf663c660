# A later `--timezone` made every text of a time in a key a bad record

**Status:** Fixed.

**Found by:** a tester of the fixes.

**How it showed:** After a restart with a zone, the delete of a stored `2026-01-05T10:00:00+01:00` was "not written like the earlier ones".

**Cause:** [A key's spelling](two-texts-become-one-key.md) had either a fixed offset or the zone's, though a text can have both. So keys that all end in `Z` also failed in London's summer.

**Fix:** The proof keeps the rules that all keys have followed, and one must remain. A later zone becomes a rule if all the source's keys follow it.

**Test:** `test_a_later_zone_leaves_texts_of_times_their_rows`, `KeySpellings.OneOffsetPassesThoughTheZoneHasItOnlyInWinter`.

**Cost:** Such a source is read once when it gains a zone. The proof has two more fields.
