# A follower whose record a rescue had lost kept deleted rows

**Status:** Fixed in part: for PostgreSQL.

**Found by:** the connectors' tester.

**How it showed:** It copied a PostgreSQL table again without emptying its own, which then had 228 rows for 150.

**Cause:** A source without a record counted as new.

**Fix:** In a cluster that has been rescued, such a source stops if the table may have rows, until `--copy-again` or `--skip-lost` is given.

**Test:** `test_a_source_whose_record_a_rescue_has_lost_is_not_taken_for_new`.

**Cost:** A source that is really new needs that flag once, unless its token may read the table and finds it empty. The user drops the lost source's slot.

**What is left:** A topic without its record is read as new. If its early messages have expired, the rows that the rescue lost stay missing, and nothing says so. No fix has been tried.
`test_a_topic_whose_record_a_rescue_has_lost_is_not_taken_for_new` is expected to fail. Both tests imitate the loss of the record.
