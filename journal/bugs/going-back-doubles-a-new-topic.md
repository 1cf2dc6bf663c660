# Going back before `upgrade finish` doubles the rows of a source that the new follower began

**Status:** Fixed

**Found by:** the connectors tester.

**How it showed:** A topic was begun at level 1, and nodes and follower then went back to 0.7.0. With Debezium's count of time in the key and `--timezone=Europe/Berlin`,
an update added a second row. In a table without a key, `--end` and a new reading after the next upgrade stored twice what 0.7.0 had read.

**Cause:** A new source got the new readings at any level. 0.7.0 ignores the record's options, reads such a count in UTC, and makes other digests. Nothing noted that it had run.

**Fix:** At level 1, a new source stops at a key or version that 0.7.0 reads otherwise, and goes on after the finish. That covers PostgreSQL's large floats in a numeric key too.
Its record has the generation of the last new follower. Under another generation it becomes an old feed, whose reading anew into a table without a key is refused.

**Test:** `tests/upgrades/test_feeds_going_back.py`.

**Cost:** Such a source waits for the finish. A new follower that is killed between taking over such a record and noting its generation also makes the feed an old one, which moves no stored key.

**What failed:** Making every source of level 1 an old feed was rejected unbuilt. It would ignore `--timezone` in keys for good, and refuse a new reading, also for those who never go back.
