# Families and change logs of slices were outside `memory`

**Status:** Fixed.

**Found by:** the `answers` and `stress` testers, at b4b186c.

**How it showed:** Thousands of long lists in filters took a node of 512 MiB to 1,025 MiB. The delete of 1.6 million wide rows took one of 1 GiB to 2,266 MiB.

**Cause:** Families were bounded by their number alone. A change log copied every removed row, and was cut to its bound only afterwards.

**Fix:** Families' arguments and filters are held to 16 MiB. A log copies at most 8 MiB between two trims, and notes only where the other changes fell.

**Test:** `Slices.AFloodOfChangesIsNotCopied`. `Families.WithLongListsAreForgottenBeforeTheyFillTheMemory`.

**Cost:** Slices under a flood of changes are made again and not patched. It was not measured.
