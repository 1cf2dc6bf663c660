# The promises that 0.9.0 weakened

An outside list names 29 places where 0.9.0 promised less than 0.8.0 (305858cc). A model that had made none of those changes read each against the manual and the tests of 0.10.0.
Where the manual gave a trade without its reason, it now gives both. **Open** is neither restored nor a trade, and is a [known issue](../docs/known-issues.md).

| 0.8.0 promised | Now | Shown by |
|---|---|---|
| A call beyond the capacity is refused at once | Trade: at its deadline, so that retries gain nothing | [Overload](../docs/overload.md); `HeldRefusal.*` |
| Each route of a principal is admitted apart | Trade: shares go by principal, as a storm on many routes filled the hosts. A route that hangs is apart again | [Overload](../docs/overload.md#limits); `APrincipalsExpensiveCallsAreShedFirst` |
| Every change raises the version | Trade: a fill leaves the next version to the source, and a replacement must equal its source. An older fill is now stale | [Filling](../docs/http.md#filling-a-column); `test_a_fill_from_an_older_version_undoes_no_clearing` |
| A deleted row returns only with its file | **Restored** for copies that start by themselves. Trade: a replacement that you ask for equals its source | `test_erased_rows.py`; [Guarantees](../docs/guarantees.md#what-is-not-promised) |
| A repeat gets its first counts while the table stands | Trade: a new schema could read the body otherwise, a table's id ties a write to that table, and only counts move to other partitions | [Columns](../docs/columns.md), [HTTP](../docs/http.md#replacements-and-mirrors), [Backups](../docs/backups.md#another-number-of-partitions) |
| A small write takes about 60 ms | Trade: 250 ms from 64 hosts on, which saves the hosts messages. 0.9.0 had 200. One with a short deadline now leaves at once | [Waves](../docs/overload.md#waves); `AWriteWithAShortDeadlineWaitsForNoWave` |
| Calls go on during any followed transaction | Trade: `503` during a large one, as they counted a part of it | `test_no_read_sees_half_of_a_transaction_that_outgrows_a_batch` |
| A moved row is never under both keys | Trade: two partitions have no common instant. It could always be missed | `test_rows_that_trade_partitions_leave_with_their_transaction` |
| A row whose update is rejected keeps its values | Trade: a mirror lacks it, as a new copy would | `test_a_reject_removes_its_row_only_from_a_mirror` |
| A followed table may have other writers | Trade: the next copy would erase their rows | `test_a_mirror_serves_deletes_and_no_other_writer` |
| `VACUUM FULL` and a new label need no copy | Trade: PostgreSQL logs no rows for DDL, and [guesses missed some](postgres-copies.md). **Restored:** a copy outlasts deletes by key. **Open:** purges, migrations and deletes without a key still cancel it | `test_a_replacement_outlasts_a_delete`, `test_a_copy_goes_on_after_a_migration` |
| Logs may rotate under one name, and one file is corrected in a step | Trade: a rotated log [cannot be told from a copy](a-name-is-one-file.md). `--replace` corrects in one step at any size | [Logs](../docs/following-folders.md#logs) |
| Single files of a Delta table load | Trade: a compaction moves loaded rows into new files | [Delta tables](../docs/loading-parquet.md#delta-tables) |
| Loads go on after a rescue | Trade: the rows may no longer match the records of files | `test_a_rescue_voids_a_stage_and_closes_the_tables` |
| Faults cause only `503`, `504` or silence | **Restored** for a forgotten swap. A forgotten drop gives `500`, as its rows are gone. **Open:** a partition that fails in a swap holds up the table | `test_a_swap_that_only_the_partitions_know_is_recalled` |
| Any token opens the status without a leader of the catalog | Trade: a node cannot then know whether it was revoked | [The monitoring token](../docs/access.md#the-monitoring-token) |
| A query is one snapshot of each partition, and is stored | **Restored,** the first. Trade: listed rows are stored only under a key, as a purge does not reach results | `test_a_statement_of_several_plans_balances`, `test_rows_are_stored_only_under_a_key` |
| Followers go on during an upgrade | **Restored** from 0.9.0, by the manual. No test runs a follower on the real 0.9.0. Trade: a release knows two levels, so skipping one takes a stop | [Upgrades](../docs/upgrades.md#during-an-upgrade) |
| Going back needs only the old bundle | **Restored,** as 0.9.0 knows `sums/` and the menu | `test_an_upgrade_under_load_can_be_taken_back_until_it_is_finished`, with the next level's patch |
| A service of an earlier SDK goes on | Trade: its wrong answers are compiled in. Paths take no free text, as proxies decode it, and `scanf` cut numbers | `test_a_service_of_an_old_folder_is_refused_until_it_is_built_again` |
| Slices take about the table's disk | Trade: three times, so that no start or failover makes them again | [Sums](../docs/sums.md#when-sums-are-made) |
| A year is cheap for any threshold | Trade: only once it repeats, since its sums cost more than one scan | `StoredSums.AQuestionGetsThemOnlyOnceItRepeats` |
| A purge removes the values that calls filtered by | **Restored:** a salt hides the value. A caller who sends it again stores it again | `AGuessOfAFiltersValueDoesNotGiveTheNameOfItsSums`, `APurgeTakesAFiltersValueOffAllDisks…` |
| `restore --to` is exact while most clocks are right | **Restored** without a leader of the catalog. Trade: a time that would be a guess is refused | `test_an_archive_that_begins_undated_refuses_its_first_times` |
| A lost cluster loses about the last second | Trade: a round a second, and then its writing. An adopted cluster's archive pauses, as it may be a copy | [Backups](../docs/backups.md#copies-of-a-cluster) |
| A missing block is noticed within a second for each partition | **Restored** in the manual. Each round lists one group's blocks | `Audit::list_latest`, by reading; `test_a_loss_raises_an_alert_and_brings_a_new_base` has no bound on time |
| Measured load chooses the leaders | Trade: [measuring took two minutes](lending.md), and lending takes a second. **Open:** hosts that outgrow their memory | [Who leads](../docs/internals/balancing.md#who-leads) |
| A host holds 6,100 to 9,000 calls/s | **Restored:** 12,000. **Open:** the peak on 300 machines, and calls that faults cost | [Performance](../docs/performance.md#one-host), [Scaling](../docs/scaling.md) |
| Five known bugs became "not promised" | Limits: a `key` function does what it says, a node cannot see a path before its proxy, partitions share no instant, a key's claim lives in one partition, and an old disk looks like a rebooted one | `test_a_join_by_another_column_is_right_or_refused`, `test_a_proxy_that_decodes_the_path_changes_no_answer`, `test_a_reboot_while_one_node_is_gone_needs_no_operator` |
