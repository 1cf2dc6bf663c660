# Some dozens of busy partitions cost a host all its kept windows, twice a minute

**Status:** Fixed. It was in no release.

**Found by:** a reviewer, by reading.

**How it showed:** With 96 partitions that all took writes, the trails passed their share of the memory. Every 30 s all trails and windows were then dropped.

**Cause:** Each trail had a 128th of the share, and could take four times that.

**Fix:** The trails divide their share by their number. One that is full forgets its oldest rows, in chunks that suit its size, where it used to forget all. If they still do not fit, the least lately used go first.

**Test:** `KeptWindows.ManyBusyTrailsShareTheirMemoryAndCostNoWindow`.

**Cost:** With over 32 partitions a trail reaches less far back. None has less than 64 KiB, so beyond some hundred busy partitions a host can still lose its wide windows.

**What failed:** A smaller bound alone. A chunk of 2,048 rows then passed it, and the trail forgot the very changes that it had just taken in.
