# A function that joins by another column than the partition key is published

**Status:** A limit, which stays. Detection was tried and withdrawn, and no exact rule can exist.

**Found by:** a tester of the known issues, at 3032c238.

**How it showed:** A table is partitioned by card. A `key` function marks the shops that have a payment of 777, and counts the payments at marked shops.
Its author expects the payments of all cards there, and gets those of the card that paid 777. A `partition` function gets those of that card's partition.

**Cause:** The function is given one key's rows, and the answer is exactly what its code says for them.

**Why it has no fix:** The same code, byte for byte, is the right program for "payments at shops where the same card has paid 777". Any rule that refuses the first author, or gives
them another answer, does the same to the second. For a `partition` function, the result may depend on which keys share a partition by its contract, and whether it does is a property of arbitrary code.

**What failed:** [Trials on made-up rows](../join-trial.md) missed 82 of 226 wrong calls and refused 382 of 2,336 right ones. A refinement published other wrong answers.
`tallyhost test` shows the mistake if its rows have two cards at one shop. Two rounds give the meant answer: the first lists the shops, and the second filters by them.

**Test:** `test_a_join_by_another_column_is_right_or_refused[many_cards]`, expected to fail.
