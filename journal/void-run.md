# A run on 25 hosts with 26 wrong sums

While the `history` mix was first measured on 25 one-core hosts, before 50e48d5, one run's checker reported 26 wrong sums. The run was declared void, and its record was not kept.

A second driver had been started against the same cluster. It replayed replacements of rows while the first was making its untimed calls, which the first one's oracle did not know of.
The times and row counts of the examples that were printed matched that.

The `known` tester tried both ways at b4b186c. With one driver, two runs had no wrong answer in 8,684 exact checks. With a second driver begun during the first one's untimed calls, 4,859 answers
were reported wrong in the same way. So the second driver explains such a report. Without the record it cannot be shown that it explains all 26.
