# A write that spanned a drop and a create was half stored, and a repeated delete erased the new table's rows

**Status:** Fixed.

**Found by:** the `writes` and `storage` testers, at b4b186c.

**How it showed:** A write without a key got `200` for 60 rows, of which the new table had 22. A keyed delete that was retried after a drop
and a create applied again.

**Cause:** The write started again under the same random id, which partitions recalled from the old table. A key, in contrast, was scoped to
the table's id alone.

**Fix:** The random id is mixed with the table's. A keyed delete, replace or update is also claimed under the table's name, and its repeat
on a later table is `422 earlier_table`. A repeated insert stays a new request, since jobs that drop, create and seed rely on that, and it
erases nothing.

**Test:** `tests/writes/test_repeated_writes.py`, `test_a_repeat_spares_the_next_table_of_the_name`, and
`SpanningWrites.AWriteWithoutAKeyHasAnotherIdInTheNextTable`.

**Cost:** A keyed delete, replace or update commits one more small entry, beside its first claim, and needs that partition too. Not
measured.
