# `drain 010` drains node 8, a refused `drain` drains, and exit statuses mislead

**Status:** Fixed

**Found by:** the `loading` tester and the `usage` tester, at b4b186c

**How it showed:** Also, `table rows` and `start-node` exited with 0 after failing, and wrong usage with 1.

**Cause:** CLI11 reads octal, each node was a change of its own, and the outcomes were not checked.

**Fix:** Numbers are decimal. `drain` checks its whole list first; a change of the cluster between that check and the requests can still
refuse a later node, and the command then has named those that drain. The others check their outcomes.

**Test:** `tests/loading/test_misreadings.py`, `test_a_drain_takes_its_numbers_as_decimal_and_all_or_none`, `test_wrong_usage_exits_with_2`,
`test_rows_that_one_answer_cannot_hold_are_an_error` and `test_start_node_fails_if_the_node_cannot_open_its_folder`

**Cost:** `start-node` waits until the node listens, for up to 15 s.
