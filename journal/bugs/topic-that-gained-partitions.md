# The mirror of a topic that had gained partitions kept old values

**Status:** Fixed in 0.10.0.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** 10 of 20 rows had their old state.

**Cause:** Only the number of partitions was compared with an earlier start.

**Fix:** A first reading notes each row's partition, and stops at a second one. If it is resumed, it reads the earlier messages again for that.

**Test:** `test_a_row_in_two_partitions_stops_every_first_reading`, `RowLanes.*`.

**Cost:** Up to 20 MB. A resumed first reading of several partitions reads from the start.

**What is left:** Beyond 500,000 rows only a sample is watched. Later readings watch nothing, as a row may go on elsewhere once its earlier changes have been read. To tell the two apart after a stop, the note would need the positions at which the table was last current. `test_a_row_in_two_partitions_stops_a_later_reading` is expected to fail.
