# A wrong join under a text argument is still published

**Status:** Fixed

**Found by:** the tester of the calls' mends, at 19dbda9. No fix caused it, but 07518f0 meant to end it, and [the trial's page](../join-trial.md) says that the arguments' strings are met.

**How it showed:** A stage joins payments with shops through a `std::set`, where `land == args.where`. If it counts them, it gets `wrong_join`. If it sums their amounts, it gets `200` and 70, where 1,000 is right.
The count is wrong too, 7 for 100, if the argument before the text is `limit = 100` and not 10.

**Cause:** There are two. The arguments' texts come first among the literals, and a row with literal number n has n in all its numbers, so the first text has only amounts of 0.
And `strings_of` cuts the encoded arguments at bytes below 32, so a number's last bytes become part of a required string that follows it: "dUtopia".

**Fix:** [The trial's values](../join-trial.md) now come from the arguments, which are decoded, and from the code. No text stands beside the zeros, and one from the arguments may have 256 bytes, so a UUID is met too.

**Test:** `test_a_wrong_join_under_a_text_argument_is_refused`, and `test_a_wrong_join_of_the_rows_that_its_arguments_name_is_refused` in `tests/joins/test_joins_of_rare_values.py`.

**Cost:** The trial runs on up to four sets of rows in place of one; [its page](../join-trial.md) has the cost.
