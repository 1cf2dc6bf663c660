# A follower dropped a tie, and only its log said so

**Status:** Fixed in 0.10.0.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** Of two changes with one version the second was lost, with no reject and no count.

**Cause:** Ties were only printed.

**Fix:** A tie is a bad record.

**Test:** `test_a_tie_is_a_bad_record`, for a topic and a folder.

**Cost:** Without `--rejects`, a follower now stops at a tie.

**What is left:** A reject has the tie's position but not its text, for ten of a batch, and a crash just then loses it. A folder's follower goes on after a restart.
