# A connector's restart stops the follower of flattened rows

**Status:** Fixed

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** An update with a placeholder and its row's delete came twice. The follower stopped at every start, though the table was right.

**Cause:** Every patch without a row was taken for [a move](flattened-move-drops-its-row.md).

**Fix:** `MissingRows` keeps such keys until a delete or a whole row comes. The follower stops only if none has come when it has read what the topic had 2 s later, and the table is not current meanwhile. A new start reads on in the same way.

**Test:** `test_a_repeated_delete_explains_a_missing_row`.

**Cost:** The stop at a true move comes 2 s later. The note of level 2 has up to 8 hashes in place of a flag. A stop with more missing rows needs `--skip-lost`.
