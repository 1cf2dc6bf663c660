# A reject that was read twice held up the updates of a row that had come whole

**Status:** Fixed, and so are the limits below. [Only whole rows are stored](../one-order-for-a-topic.md), so a reject marks no key. See `test_a_reject_removes_its_row_only_from_a_mirror`. The rest of this page is as of 305858cc.

**Found by:** the tester of the Kafka fixes.

**How it showed:** Version 2 was bad and version 3 whole. After a repeat of both, or `--end`, every update with a placeholder was rejected.

**Cause:** The repeat marked the key again, and version 3 was stale against itself, so it did not end the mark.

**Fix:** A bad record whose version is at most the stored one sets no mark, since it would have changed nothing.

**Test:** `test_a_reject_that_is_read_twice_holds_up_no_later_update`.

**Cost:** With a `version_by`, such a bad record ends its batch and takes one read of a row.

**Limits:** The mark is still set if the version itself cannot be read, in a batch that is read again after a crash, and after a gap of compaction. The updates then go to the file of rejects.
