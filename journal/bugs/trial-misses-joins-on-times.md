# A wrong join with an everyday condition on times is published

**Status:** Fixed

**Found by:** the author tester, at d0bcc98. It is new for the first three conditions below, which 0.4.0 refuses with `wrong_join`. 0.4.0 misses the fourth too.

**How it showed:** A stage pairs payments and refunds by their shop through a `std::map`, though both tables are partitioned by card. Without a condition, or with `refunded > paid`, it is refused. With one of these it gets `200`:

| A pair counts if | Answer | Truth |
|---|---|---|
| the refund comes within an hour after the payment | 8 | 100 |
| the payment is on a weekend | 18 | 200 |
| it is between 9:00 and 17:00 | 18 | 200 |
| it is after 22:00 | 12 | 200 |

In another module, "over 30 days later" was published too, where 0.4.0 refused it, and both releases missed "within a day, a week or a month after the shop's last payment". It is a matter of luck: 0.5.0 catches Fridays and 0.4.0 does not.
None of these needs a rare value or a code from a list, so the known issues do not cover them.

**Cause:** In the plain rows and those of constants, the two rows of a matching pair have the same time, which is in the first minutes or hours of a Monday, or one fixed time. Only the 32 random turns give pairs with times apart or elsewhere in the week, and few of them match.
In 0.4.0 their join cells were below 64, so half of them also met the many rows of the small constants. Now they hold `key(row)`, which starts above all small constants, so they meet only each other.

**Fix:** A stage that reads a time is tried on one more set of rows. They lie at every hour of the week and in every month, and their matches lie from a second to 194 days before or after them, each gap twice the last.

**Test:** `test_a_wrong_join_with_a_condition_on_times_is_refused` in `tests/joins/test_joins_on_times.py`. The cases `any`, `later` and `after_a_month` are its controls.

**Cost:** One more set of rows at each call of such a stage. A join that needs a narrower range of gaps, or a time together with a rare code, can still be missed.
