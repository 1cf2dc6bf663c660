# The log

The starting design gave the outline and its numbers: one log a node with group commit, and recycled segments because a
4 KiB write and `fdatasync` took 0.13 ms overwriting against 0.3 ms appending. These are the choices inside that.

**A batch is atomic, and a run never writes into an earlier run's segment.** The alternative was to go on after the last
good record. But a torn write can leave good records behind a bad one, and once the gap is overwritten with records of
the same size they come back to life. Truncating the tail prevents that and gives up the recycled space. With a new
salted segment for each run, no offset is ever written with two contents. The price is a small file for each restart.

**Segments are dropped through the log.** If files were simply deleted, a flipped bit in the last batch could take away
the records that had replaced a deleted segment. The log would then read well and match no state that the node was ever
in, which the rule for old disks does not cover. Each batch therefore names the oldest segment that it needs, and a
missing one is damage. It costs one more sync for each drop.

**The proof names two runs.** With the last run alone, a process that dies between its first sync and the update of the
proof leaves a log that ends in an unknown run, and a plain crash would put the node in doubt. Opening a whole log now
stores the new run beside the old. It also moves the proof to the end of the log, since the node may acknowledge a
replayed batch without syncing again.

**The tail is written again at open.** After a failed `fsync` Linux may keep the pages readable and mark them clean. A
restarted process would replay them, find nothing to sync, and build on bytes that the next power loss removes. The fake
disk behaves the same way, and `AFailedSyncHaltsAndWhatIsThenReplayedIsDurable` holds the case.

**The scrub drops a damaged segment and does not mend it.** A running node holds in memory all that the segment said, so
checkpoints replace it through the path that cuts the log anyway. Found only at the next start, the same damage makes the node a
new member, which copies every group. An entry that must be read back from the damaged part first still halts the node.

**Segments are not allocated whole.** Filling a 16 MiB segment with zeros would make the first syncs faster and cost every idle
node that space. Segments grow by appending until the first is dropped, and spares go a minute after the last drop.
[Later](small-writes.md), up to 256 KiB of zeros were put ahead of the end.
