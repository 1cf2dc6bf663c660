# The Kafka follower stores a `1.234` that comes before any decimal comma with a decimal point

**Status:** Open.

**Found by:** the author of the fixes to followed values.

**How it showed:** Without `--decimal-mark`, the text `1.234` is stored as 1.234. A later `12,50` stops the follower, but the earlier row stays.

**Cause:** [Only a decimal comma raises the doubt](a-topic-stores-a-doubtful-number.md), and a topic cannot be read to its end first.

**Fix:** None was tried. `--decimal-mark` from the start avoids it.

**Test:** `test_a_number_before_the_first_decimal_comma_is_not_misread`, which is expected to fail.
