# A follower whose record a rescue had lost kept deleted rows

**Status:** Fixed. A rescue closes each table to its sources, whatever records and rows are left. `test_a_rescue_that_loses_a_topics_record_and_all_rows_stops_it` passes. The rest of this page is as of 305858cc.

**Found by:** the connectors' tester.

**How it showed:** It copied a PostgreSQL table again without emptying its own, which then had 228 rows for 150.

**Cause:** A source without a record counted as new.

**Fix:** In a cluster that has been rescued, such a source stops if the table may have rows, until `--copy-again` or `--skip-lost` is given.
A topic stops only if it has dropped messages, [also by compaction](rescue-and-a-compacted-topic.md), since the rows that the rescue lost would then stay missing in silence.

**Test:** `test_a_source_whose_record_a_rescue_has_lost_is_not_taken_for_new`, `test_a_topic_whose_record_a_rescue_has_lost_is_not_taken_for_new`. Both imitate the loss of the record.

**Cost:** A source that is really new needs that flag once, unless its token may read the table and finds it empty. The user drops the lost source's slot.

**Still open:** A table that has lost all its rows with a topic's record is followed as a new one, from the oldest message. The rows of expired messages are then missing without a stop.
`test_a_rescue_that_loses_a_topics_record_and_all_rows_stops_it` shows that with a real loss, and is expected to fail.

**Why no fix tells it from plain use:** The surviving node may have stopped before the follower first ran. Its disk is then the same as if the table had never been followed, wherever in the cluster
a follower leaves its trace. A stop for each empty table would refuse every new table of a cluster that was once rescued. A count of rescues in the table's entry of the catalog would spare those made later,
but would still refuse a table made before the rescue and first followed after it. Neither was built.
