# A writer removed the blocks that a late head then named

**Status:** Fixed.

**Found by:** the tester of the fixes to rescues and archives. 7e0213d8 caused it, and no release has it.

**How it showed:** The head that ends a purge hung for a minute, and later puts failed. Once that head had arrived, nothing could be restored.

**Cause:** A writer that followed one of its own term removed whole eras that no head named, before it had stored a head. But its predecessor's put was still under way.

**Fix:** It does so only if every writer since the last stored head has ended on a full disk, which is a certain refusal, and the one case that needs the room first.

**Test:** `test_a_whole_era_stays_while_a_head_that_names_it_may_arrive`.

**Cost:** If another error comes before the full disk, the era stays until one head fits.
