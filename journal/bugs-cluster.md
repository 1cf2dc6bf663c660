# Bugs that tests found in the catalog and cluster

| Found by | Symptom | Cause | Fix, and its test |
|---|---|---|---|
| `Churn`, 10 of 1,800 seeds | After a disk was replaced or a node drained, a power loss left idle groups waiting for ever | The commit index is stored only with entries, so nobody knew that the voter's removal was committed | The leader logs one more entry. `AReplacedDiskIsNotAwaitedAfterAPowerLoss` |
| The simulator | Repairs never ended while a node was dead and the catalog changed twice a second | A silent node stretches a sweep to 500 ms, and any change within it voided all its answers | An answer counts unless its group's voters changed. `MovesGoOnThoughTheCatalogChangesDuringEverySweep` |
| Following the procedure for a full disk | A table could not be dropped, though that is the way to free space | Drops were refused with the writes | Drops and expiry may use the reserve. `test_a_full_cluster_refuses_writes_and_still_answers_calls` |
| A second process under a running node's id | It never stopped, and broke the first one's connections again and again | The check used `identify`, which reports nobody for such a peer | `find_twin`. `test_a_second_node_with_the_same_id_stops_and_does_no_harm` |
| Reopening 12 nodes | One node led 267 partitions and another none | Whoever started first won, and the others had to be steady before taking theirs back | Nodes that started together do not wait. `IsBalancedAtOnceWhenAllNodesStartTogether` |
| Growing to 24 nodes under load | `status` reported a critical fault now and then | It caught groups in the middle of a hand-over | It takes a second look after 100 ms |
| A rolling restart under load | About a second of refusals after each node came back: 83 of 7,494 calls missed | The shortcut for nodes that start together also applied to nodes restarted in turn, and they took their groups before they had applied them | Both conditions are checked. `NodesRestartedInTurnDoNotCountAsStartedTogether`, `WaitsUntilTheBacklogIsApplied` |
| The same, once that was fixed | 25 of 3,622 calls were late | A recovering node let connections in and left them waiting | It listens only once it has recovered. The next run missed 0 of 8,167 |
| Stopping a node for 150 ms in every 200 | It kept taking its leaderships back | In the simulator: it led the catalog, and its successor started with no list of slow nodes | The list is inherited, and round trips are judged apart from a node's own lag. `ANodeThatStuttersGivesItUpEvenIfItLeadsTheCatalog` |
| The `slow_node` scenario | A node that had been slow came back to 157 of 1,200 partitions | Before it took its own back it looked idle, and was given others | It takes no others until then. `ANodeThatHasYetToTakeItsPartitionsBackGetsNoOthers` |
