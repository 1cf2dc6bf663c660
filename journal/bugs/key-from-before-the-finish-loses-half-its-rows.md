# A key from before `upgrade finish` loses some of its rows in a swap

**Status:** Fixed.

**Found by:** the tester of the fixes of swaps.

**How it showed:** A keyed insert got `503` at level 3. After the finish and a replacement, its repeat answered `inserted: 48`, and 12 to 18 rows were there.

**Cause:** A note names its table's generation only from level 4. One without it passed for a note of the present generation, so partitions that remembered their shares stored nothing.

**Fix:** In a table that has been swapped, such a write first asks its partitions. If none has its share, it claims a mark of this generation before it sends any. If only some have, it goes on if the mark is there, and otherwise gets `422 stored_in_part`. The mark is an ordinary claim, so this works at level 3.

**Test:** `tests/upgrades/test_keys_beside_a_swap.py`.

**Cost:** Until the finish, a keyed write to several partitions of a swapped table takes two more round trips, and stores nothing while one of them is down. A node of 0.9.0 leaves no mark, so a write that it stored in part in such a table is refused even without a further swap.

**What failed:** Only on paper: refusing every partial write would have broken ordinary retries during an upgrade, and storing it anew could apply a share twice in one generation.
