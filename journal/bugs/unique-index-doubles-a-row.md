# A new unique index doubles a followed row

**Status:** Fixed.

**Found by:** a reviewer of earlier fixes.

**How it showed:** A row whose text `007` was stored as the key 7 stayed after an update had moved it.

**Cause:** Any unique index made [that spelling](two-texts-become-one-key.md) bad, and a row with a bad old key counts as never stored.

**Fix:** Only the oldest unique index within the key counts.

**Test:** `test_a_new_unique_index_doubles_no_row`.

**Cost:** None.
