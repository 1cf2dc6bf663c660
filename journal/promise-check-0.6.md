# The promises, before and after the last fixes of 0.6.0

The ids are those of [the check of 0.3.0](promise-check-0.3.md). "Held" means only that these checks saw no violation. No record lost a confirmed row or had a wrong answer.

| Commit | By | Records | Flags |
|---|---|---|---|
| e905b70 | an author | 11, with 120,661 answers and 2.5 M checks | 44 for B2 and 2 for E2 in one; 2 for V1 in another |
| 96f660c | the record tester | 12, with about 79,700 answers. One had 50 nodes and 1,200 partitions, and no faults of links | Its two finds. It took three more for its checker's mistakes, and did not confirm the cause of two |
| 1b237c3, the last product code | an author, with the tester's checkers on new seeds | 7, with 53,968 answers, and the directed checks | 7 for B2 in one |

- The flags for B2 are keyed writes that ran again on a restored cluster. It had by then run for over 120 s with a `result_retention` of 60 s, so their keys had probably expired. That was read from the records, and not tested.
- Those for E2 are two `504`s that came 1.1 and 1.2 s late, at a load of about 70 on 32 cores. Their cause was not shown.
- Those for V1 are the warning of `status` after all clocks had been set back.
- The tester found that the checker's trap for a change of members no longer sprang, and mended it. Of an author's runs only the last has that mend, with 10 traps. Checks of earlier releases may have had the same gap.

The tester's faults included 28 rescues, 23 swaps of addresses, 10 restores, 22 traps, 45 kills, 24 isolations, 18 reboots, 17 pauses and 32 losses of unsynced bytes. An author's at e905b70 also had full disks, damaged files and TLS.
The last column names a known issue that breaks the promise, whether or not a record showed it. An author matched those to the ids.

| Id | The tester's verdict | Checks in its records | Directed | Broken by |
|---|---|---|---|---|
| D1 | held | 77117 | 0 | writes that are sent again after a restore |
| D2 | held | 0 | 0 |  |
| D3 | held | 0 | 0 | old copies of an only node or of a survivor |
| D4 | held | 0 | 0 |  |
| D5 | held | 0 | 0 | a lost disk that boots; a refused drain |
| F1 | held | 58470 | 0 | old copies of an only node or of a survivor |
| F2 | held | 43662 | 0 | old copies of an only node or of a survivor |
| F3 | held | 70431 | 0 | old copies of an only node or of a survivor |
| F4 | held | 52957 | 0 | a column that a rescue forgot |
| O1 | held | 14282 | 0 |  |
| O2 | held | 54121 | 0 |  |
| O3 | held | 1201 | 120 |  |
| O4 | held | 3678 | 0 |  |
| O5 | held | 0 | 183 |  |
| K1 | held | 58470 | 0 |  |
| K2 | held | 695105 | 0 |  |
| K3 | held | 115528 | 0 |  |
| K4 | held | 27262 | 0 | joins that the trial misses |
| K5 | held | 52239 | 0 | wrong `additive` marks |
| K6 | held | 5513 | 276 |  |
| K7 | held | 54572 | 0 |  |
| K8 | held | 7550 | 0 |  |
| K9 | held | 12 | 26 | wrong `additive` marks |
| K10 | held | 129 | 0 |  |
| S1 | held | 0 | 0 |  |
| S2 | held | 102 | 0 | bursts on a starved cluster |
| S3 | held | 27262 | 225 |  |
| S4 | held | 0 | 280 |  |
| S5 | not checked | 0 | 0 |  |
| W1 | held | 55481 | 0 |  |
| W2 | held | 24490 | 0 | keys of releases before 0.3.0 |
| W3 | held | 1012 | 0 |  |
| W4 | held | 80560 | 0 |  |
| W5 | held | 1757 | 0 |  |
| W6 | held | 96922 | 0 |  |
| W7 | held | 32210 | 0 |  |
| W8 | held | 1506 | 0 | a column that a rescue forgot |
| W9 | held | 81859 | 0 | writes that are sent again after a restore |
| W10 | held | 4946 | 0 |  |
| W11 | held | 0 | 180006 | files without a key |
| T1 | held | 238 | 0 |  |
| T2 | held | 842 | 0 | writes that are sent again after a restore |
| C1 | held | 54804 | 0 |  |
| C2 | held | 1850 | 0 |  |
| C3 | held | 105 | 0 |  |
| C4 | held | 1506 | 0 |  |
| C5 | held | 4051 | 0 | keys of releases before 0.3.0 |
| C6 | held | 0 | 29 |  |
| X1 | held | 20075 | 0 |  |
| X2 | held | 8 | 0 |  |
| X3 | held | 2736 | 0 |  |
| X4 | held | 0 | 132 |  |
| X5 | held | 0 | 58 |  |
| X6 | held | 0 | 8 |  |
| R1 | held | 21224 | 0 |  |
| R2 | held | 43 | 0 |  |
| R3 | held | 0 | 4 | a short disk |
| R4 | held | 188 | 0 |  |
| B1 | held | 2051 | 0 | writes that are sent again after a restore |
| B2 | held | 2437 | 0 | writes that are sent again after a restore |
| B3 | held | 28 | 0 |  |
| B4 | held | 8 | 47 |  |
| E1 | held | 209098 | 0 | final refusals of right files and services |
| E2 | held | 41495 | 30 |  |
| V1 | broken | 462 | 0 | one node gone and another rebooted |
| V2 | broken | 43 | 0 | one node gone and another rebooted |
| V3 | held | 9 | 0 |  |
| V4 | broken | 98 | 1 | a lost disk that boots; a refused drain |
| V5 | held | 887 | 0 |  |
| V6 | held | 16 | 0 |  |
| V7 | held | 0 | 48 |  |
| V8 | not checked | 0 | 0 |  |
| V9 | not checked | 0 | 0 | a catalog that an earlier release froze |
| M1 | held | 12 | 0 | many tables |
| M2 | held | 0 | 0 | fast clocks around a backup or restore |
| M3 | held | 0 | 16 |  |
| P1 | held | 18767 | 60 |  |
