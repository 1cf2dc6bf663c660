# A restored cluster took its original's slot in PostgreSQL

**Status:** Fixed in 0.10.0 while the original's follower runs, and open otherwise.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** By reading: both ended each other's connections, dropped each other's slots, and copied for ever.

**Cause:** The slot's name is in the record, which a restore copies.

**Fix:** A connection bears its cluster's mark. A cluster that has not begun the feed refuses to run or end it while another's is connected.

**Test:** `test_a_drill_leaves_a_running_original_its_slot`. `test_it_leaves_a_stopped_one_its_slot_too` is expected to fail.

**What failed:** With the cluster's id in the slot's name, every real restore would copy anew, and leave a slot that fills the source's disk.
