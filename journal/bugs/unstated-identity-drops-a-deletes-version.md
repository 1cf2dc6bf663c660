# Under an unstated identity, a repeated delete of Debezium erases a newer row

**Status:** Fixed. A table has [one order](../one-order-for-a-topic.md), so a delete without a trusted version stops the follower. `test_a_repeated_delete_spares_a_newer_row_under_an_unstated_identity` passes. The rest of this page is as of 305858cc.

**Found by:** the author of another fix, who ran an earlier tester's script again.

**How it showed:** The source has `REPLICA IDENTITY FULL`, and a new follower lacks `--replica-identity=full`. A delete that was repeated by itself erased the row that had been made since. A replay of the whole log in its order ends right.

**Cause:** [No version of an old row is trusted](debezium-filler-is-taken-for-a-version.md) without that option. 0.7.0 trusted all but zero, and so missed ordinary deletes under the default identity, which was worse.

**What failed:** A stop at every delete whose version is not zero, as for [a source of 0.7.0](old-feed-drops-the-versions-of-deletes.md), passed the test below. But it stopped plain sources under Debezium's defaults,
where the version is a time or has the default 1, and failed `test_a_filler_is_no_version_of_a_delete`. Both tests end with the same two events, so no rule can serve both.

**Test:** `test_a_repeated_delete_spares_a_newer_row_under_an_unstated_identity`, which is expected to fail.
