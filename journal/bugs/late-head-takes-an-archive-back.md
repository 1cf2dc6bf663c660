# One late PUT took a stopped archive back

**Status:** Fixed.

**Found by:** the tester of the operator's tools.

**How it showed:** S3 broke the connection of one `PUT` of the head, and carried it out after `archive stop`. The restore succeeded, with none of the last 1,000 rows.

**Cause:** The writer replaced one object in every round, and the client repeated a failed request without telling it.

**Fix:** A name for which a request was repeated is never used again. The writer stores the head once more under the next number. Readers already take the latest of several heads, so the format is as it was.

**Test:** `test_a_late_head_does_not_take_a_stopped_archive_back`.

**Cost:** One more request after each repeated one.

**What failed:** The first fix counted only the client's own repeats, but libcurl also repeats a request whose kept connection breaks. A new name for every round, as proposed, was not built. It costs a removal a second, and a reader on a slow link would find each head gone that it had just listed.
