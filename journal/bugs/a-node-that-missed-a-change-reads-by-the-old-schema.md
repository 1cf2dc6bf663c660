# A node that has missed "allow nulls" stores an empty text for a null

**Status:** Fixed.

**Found by:** the checker of the record.

**How it showed:** A paused node took a CSV row after the change had got its `200`, and stored `''`. Such a node also took the values of a dropped column.

**Cause:** The partitions guarded only names and `version_by`.

**Fix:** A write names the version by which it was read, unless its node has confirmed that since the request came. A partition refuses it after any change of columns, and the node catches up and reads the body again. For a keyed write the claim decides, as its note fixes the reading of every repeat. A follower's batches name the version too.

**Test:** `tests/columns/test_schemas_at_random.py`.

**Cost:** A field of level 4. While a change is on its way to the partitions, each write of that table takes two more round trips, and a follower waits.

**What failed:** A floor after each change needs no level, but the stale node would still have left its reading in the key's note.
