# `--end` said that the rows stay, and a first copy then replaced them

**Status:** Fixed in 0.10.0.

**Found by:** the tester of connectors.

**How it showed:** A table with loaded rows got its first `--copy-again` of a topic, and `--end` meanwhile. The copy was swapped in.

**Cause:** Only the end of a mirror voids its source's stage, and that was sent only if the table was a mirror already.

**Fix:** It is sent whenever a feed is forgotten beside a stage.

**Test:** `test_the_end_voids_a_first_copy`.

**What is left:** By reading, a second follower with `--keep-rows` does not void that copy.
