# A read of rows can lose every race for a place, and is told that there is no leader

**Status:** Fixed.

**Found by:** `test_steady_reads_starve_no_read_with_a_high_limit[10000]`, which failed now and then on a busy machine.

**How it showed:** Among 64 steady readers of one key, a read got `503 no_leader` after its 5 s from a healthy cluster.

**Cause:** A leader has sixteen places, and turned further reads away. Each came again after 25 ms, so a free place went to whoever asked next.

**Fix:** Reads wait in a `ReadLine`, first come, first served. A node sends at most sixteen small and two large reads of a partition at a time. The
leader lines up those of several nodes for half a second, and then turns them away as before. It cannot hold them for long, since an asker takes two
seconds of silence for a lost request. A read that has waited for three quarters of its time gets `503 overloaded`.

**Test:** `RowReads.ThoseThatWaitAreServedInTurn` failed on all eight seeds without the fix. The test that found it is unchanged.
`RowReads.ALeaderServesTwoLargeOnesAtATime` now sends its third large read through another node, as that would no longer reach the leader.

**What failed:** At first, reads that waited for a partition without a leader got `overloaded`, and those that a leader kept turning away got `no_leader`.
Now a read gets `no_leader` only if no leader answered its line while it waited, or its own last try. `RowReads.ALineThatStandsStillSaysThatNoLeaderAnswered` and
`RowReads.OneThatTheLeaderKeepsTurningAwaySaysOverloaded` failed before that.

**Cost:** Not timed.
