# Tests that failed now and then

Six tests of 0.9.0 failed at times, or had a cause that was only eased. Each ran again and again on the programs of 2a03e4fb or just before it, on 32 cores at a load of 50 to 300, with no cores of its own. No limit, seed or workload changed.

| Test | Cause | Removed by | Passed in a row |
|---|---|---|---|
| `RocksOnSmallDisk.C2_RoomComesBackWithLessFreeThanIsAlive` | Its set-up raced a flush, and [joined buffers did not fit](bugs/joined-buffers-never-give-room-back.md) | 69c51cfe | 50 of 50, as did the test of joined buffers |
| `test_u2_many_endless_loops_do_not_starve_another_service` | A looping route used up the admission's window | 0a738bfa | 50 of 50, in each of its three cases |
| `test_a_lone_call_with_many_windows_does_not_wait_for_itself` | [Its own reservation](bugs/scan-waits-for-its-own-call.md), and [a low priority](bugs/tests-of-windows-starve.md) | 99d1044c, 5d6cac19 | 50 of 50 |
| `test_the_promises_hold_while_nodes_fail` | Probably a wait for warm caches without a limit. That was never shown | e98e60b5 | **17 of 17,** all but one on a disk. A run takes three minutes |
| The differential test with `--seed 19 --tables 1` | [Its service copied a large answer too often](bugs/differential-service-outgrows-its-memory.md) | 9cdde119 | **4 of 4,** after 1 failure of 1 without the fix. A run takes three minutes |
| `sim_seeds` under the address sanitizer | [Seed 56 does too much work](bugs/seed-56-outlasts-its-limit.md) | **Not removed** | It failed 1 run of 1, and passed 2 of 2 with a tenth to spare once it was eased |
