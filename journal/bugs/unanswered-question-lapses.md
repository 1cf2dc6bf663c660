# A question that nobody answers lapses at the next rotation

**Status:** Fixed

**Found by:** the tester of the fixes of `load`

**How it showed:** A job was refused with a question. A day later the first log had been overwritten, and the same job lost the second log's opening with status 0.

**Cause:** The doubt rested on a file, and a refusal left nothing in the records.

**Fix:** The refusal marks the source's record with its number of rows. While it has so many, any other file that begins with them and is not proved to be its own is asked about. `--same-log` clears the mark.

**Test:** `test_a_question_outlasts_the_file_that_raised_it`.

**Cost:** A field of level 2 in the record, and one write by a refused load. A source that the refused command would have made or lengthened gets no mark, as those rows are not stored.
