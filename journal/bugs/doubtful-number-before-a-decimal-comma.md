# The Kafka follower stores a `1.234` that comes before any decimal comma with a decimal point

**Status:** Fixed

**Found by:** the author of the fixes to followed values.

**How it showed:** Without `--decimal-mark`, the text `1.234` is stored as 1.234. A later `12,50` stops the follower, but the earlier row stays.

**Cause:** [Only a decimal comma raises the doubt](a-topic-stores-a-doubtful-number.md), and a topic cannot be read to its end first.

**Fix:** The first text like `1.234` stops the follower until `--decimal-mark` is given, which its record then keeps. A source that 0.7.0 began has stored such texts all along, and goes on until it meets a comma.

**Test:** `test_a_number_before_the_first_decimal_comma_is_not_misread`.

**Cost:** A new source that sends numbers of three decimals as texts needs the option once.
