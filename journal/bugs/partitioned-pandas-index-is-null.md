# pandas' index was loaded as nulls with `partition_cols`

**Status:** Fixed in 0.10.0.

**Found by:** the tester of the fixes of loads.

**How it showed:** The years of a frame were null, with status 0.

**Cause:** Each piece has the range of the whole frame, which fits none, and so was passed over.

**Fix:** No piece has the values, so a table with that column refuses it and names `index=True`.

**Test:** `test_a_piece_of_a_frame_lacks_its_index`.

**Cost:** None.
