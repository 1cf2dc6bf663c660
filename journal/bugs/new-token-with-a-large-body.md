# A new token got a final `401` if its body was over 16 KiB

**Status:** Fixed.

**Found by:** the `promises`, `guards` and `control` testers, at b4b186c.

**How it showed:** A node that had been paused while a token was made refused 2,000 rows under it, and took one.

**Cause:** The check before a large body is read could not wait for the catalog.

**Fix:** It refreshes the copy before it refuses a token or a right, as the check of a small request does.

**Test:** `tests/operations/test_old_catalog.py`, the two tests with a large body.

**Cost:** A refusal of an unknown token takes one round trip to the catalog's leader.
