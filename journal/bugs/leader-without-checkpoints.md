# A leader that could make no checkpoint kept leading, and slowed all writes

**Status:** Fixed.

**Found by:** the reviewer of the core's fixes.

**How it showed:** One of three nodes could create no file in one partition's folder. After about 400 MB, writes of 1 MB fell from 45 a second to 1. After a minute, `status` named only the sound partitions. Nothing is lost.

**Cause:** A failed checkpoint was tried again for ever, and had no bearing on who leads.

**Fix:** After three failures of one group in a row, the node hands over all its groups, as they share its log and memory, until that group has a checkpoint. Each failure still pauses all its checkpoints for a second, so its replicas may lag, and only its log names the cause.

**Test:** `test_a_leader_that_can_make_no_checkpoint_gives_way`, which fails against 0.7.0.

**Cost:** The other nodes lead more groups meanwhile.
