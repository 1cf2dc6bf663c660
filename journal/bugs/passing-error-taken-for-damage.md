# A passing failure to open or read a block was taken for damage, and the partition never returned

**Status:** Fixed.

**Found by:** the `storage` and `stress` testers, at b4b186c.

**How it showed:** Two seconds without file descriptors marked all replicas of a partition as damaged, and it stayed down until a restart.
The log halted its node for the same reason.

**Cause:** Three parts each decided in their own way whether an error passes, and a damaged replica never looked at its own files again.

**Fix:** `classify()` is the one place that decides. A shortage of room, descriptors or memory is waited out. Other errors get three more
tries. A replica whose files were only unreadable checks them against their checksums, after 3 s and then less often, and goes on from them
if they are whole.

**Test:** `test_a_partition_whose_replicas_all_could_not_read_for_a_while_comes_back` and `test_the_log_waits_for_a_descriptor`.

**Cost:** A read that gets `EIO` holds its thread for up to half a second. Nothing yet sizes the clients' share of descriptors by what the
rest of the node needs.
