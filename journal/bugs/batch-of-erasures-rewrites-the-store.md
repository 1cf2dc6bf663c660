# Each erased result rewrote a whole file of the store, and a batch held up checkpoints, writes and stops

**Status:** Fixed.

**Found by:** the `record` tester, at c1e4fcb.

**How it showed:** 200 erasures in a store of 61 MiB wrote 12 GiB. Meanwhile no partition got a checkpoint, so writes got `503 overloaded`, and
`SIGTERM` took 15 s.

**Cause:** Each mark forced a compaction of its file, inside its group's checkpoint. A node that stops waited for that job.

**Fix:** A node finishes the erasures of all groups in one batch, outside of checkpoints, and then rests four times as long as it worked. The
batch passes over each key whose files have no unmerged change from before it began. A node that stops ends the compaction, and its marks
stay for the next start.

**Test:** `RocksErasure.ABatchRewritesAFileOnce`, `RocksErasure.ANodeThatStopsRewritesNoFileAndSaysSo` and
`test_an_erased_result_leaves_the_files_unasked`.

**Cost:** Without a purge, an erased result stays in the files for 10 s or more, where it left with its group's next checkpoint. An idle node
looks for marks every 10 s (not measured).
