# One principal pushed out another's idempotency keys, and a retried drop erased a new table

**Status:** Fixed.

**Found by:** the `fences` tester, at b4b186c.

**How it showed:** 4,096 refused removals by a principal with one right took ten seconds. An admin's drop, repeated under its key,
then applied again.

**Cause:** All principals shared one list of keys.

**Fix:** A key gives way only to later keys of its own principal. Entries of earlier releases apply as before.

**Test:** `ChangeKeys.*`.

**Cost:** The catalog may hold 32,768 keys and 32 more for each principal, where it held 4,096.
