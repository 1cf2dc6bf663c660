# The join trial refuses a right join by `card << 32 | txn`

**Status:** Fixed

**Found by:** the author tester, at d0bcc98. The negative rows of 64c4e15 caused it: 0.4.0 answers these calls exactly.

**How it showed:** A stage joins payments and refunds by card and payment number, in a `std::unordered_map` whose key is `card << 32 | txn`. The card is the partition column, and no number is negative. Every call gets `500 wrong_join`, whose advice, to add the partition column to the key, has been followed.
A module that 0.4.0 built and answered is refused by the new nodes too, without a rebuild, so the upgrade takes such a route down. The changelog does not warn of it. With `+` for `|`, or with a `std::pair`, the call is answered. Two passes over one table with such a key are refused once they are built again.

**Cause:** Every trial now has a set of rows whose cells hold -1, whether or not the code or the arguments have a negative number. `card << 32 | -1` is -1 for every card, so made-up rows of different cards meet. No real row has such a number. Any packing by `|` has this, and `std::unordered_map` invites it, as it has no hash for a pair.

**Fix:** A join that shows on a set with negative numbers, or ones above 100,000, must show again when only one side has them. The other sides then hold the matching key in their place. Packed keys are equal only if both sides have such a number, while a wrong join with a condition on one side still finds its matches.

**Test:** `test_a_join_by_a_packed_key_is_answered` in `tests/joins/test_packed_keys.py`. The case `added` is its control.

**Cost:** A wrong join that needs such a number on both sides at once is missed, as in 0.4.0. The further runs are made only after a join has shown.
