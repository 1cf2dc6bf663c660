# The Kafka follower stored `1.234` among decimal commas with a decimal point

**Status:** Fixed.

**Found by:** the connectors tester.

**How it showed:** `load` refused the same lines as ambiguous.

**Cause:** Nothing judged the decimal marks of a topic.

**Fix:** Without `--decimal-mark`, the first decimal comma stops the follower if a column could hold `1.234`. That needs no memory across restarts. A `1.234` before any comma still has a decimal point.

**Test:** `test_a_topic_with_decimal_commas_needs_the_option` in `tests/follow/test_followed_values.py`.

**Cost:** Such a topic now needs the option.
