# One array_agg took its coordinator past its memory

**Status:** Fixed

**Found by:** the tester of limits, at 13bb2623.

**How it showed:** A list of 20 million digits killed nodes of 1 GiB. It now peaks at 207 MiB.

**Cause:** Each reader of an array made a vector of 40 bytes an element, which nothing counted.

**Fix:** `ElementReader` walks the text. A function that would copy or lengthen its argument takes no more than 16 KiB, as its result could not be kept anyway.

**Test:** `test_long_lists_stay_within_the_memory`.

**Cost:** `replace`, `translate` and `regexp_replace` refuse a longer list, even if they would shrink it to 4,096 bytes.
