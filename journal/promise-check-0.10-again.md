# The promises, checked again for 0.10.0

A model that had written none of the code recorded what clients sent and got while real processes failed, and judged that record with a checker that shares no code with `tools/faultrun`.
It made ten runs at b09cdee4, and another had made nine at 2a03e4fb. **No confirmed write was lost, and no judged answer was wrong.** At 2a03e4fb some refusals came late, and some writes were refused beside a cut link.

| Run at b09cdee4 | Faults | Answers about the ledger | Checks | Flags |
|---|--:|--:|--:|--:|
| An archive, then four restores through a kill: a backup, and two times and the latest state into 5 partitions from 12 | 42 | 4,559 | 120,780 | 0 |
| A standby with faults of its own, then its promotion (two runs) | 97 | 10,714 | 269,817 | 0 |
| Rescues | 9 | 2,735 | 93,832 | 0 |
| Eight full disks, and kills | 17 | 3,932 | 122,212 | 0 |
| Five replicas on seven nodes, with every clock 500 days behind | 1 | 7,219 | 212,522 | 2 |
| Five replicas, with faults of many nodes but not of clocks | 5 | 2,677 | 83,416 | 0 |
| Only swaps and changes of columns | 72 | 153 | 59,658 | 0 |
| 19 losses of power, among other faults | 64 | 3,188 | 101,031 | 0 |
| Every type and measure, racing writes, and deadlines | 11 | 1,640 | 72,454 | 0 |
| **All ten** | 318 | 36,817 | 1,135,722 | 2 |
| **The nine at 2a03e4fb,** four of them on over 60 nodes with dropped packets | 179 | 38,189 | 1,040,470 | 11 |

Of these 75,006 answers, 6,614 had too many possible values to be judged. The faults caused 4,836 elections. The checker caught 4,969 of 4,972 doctored answers, of 44 kinds.
Directed checks add to both commits. At 2a03e4fb, eleven runs also compared 39,128 sliding windows and tops with DuckDB or with calls by keys, and all were right. Two more ended early, when a load and a deploy of their script were refused.

## The verdict on both commits

The ids are those of the outside list of promises, which was made for 0.9.0. "Held" means in these records.

| Verdict | Promises |
|---|---|
| Broken at 2a03e4fb | **E2,** an answer by the deadline: 6 of 2,517 timed requests came more than 0.7 s late, by up to 1.3 s in the five that were printed. A busy machine may explain that. All 2,110 were on time at b09cdee4 |
| Broken at 2a03e4fb | **V3,** service beside one cut link: on over 60 nodes, a write to all partitions got `503` in 5 of 18 checks, and in none of 12 without a cut. A busy machine is suspected, but not shown to be the cause. At b09cdee4 it held on seven nodes, and was not tried on many |
| Held | D1,6-10; F1-4; O1-6; K1-8,10-11; S2-4; W1-13,15-16; T1-2; C1-7,9-10; X1,3-7,10-11; R1-2,4-5,7; B1-5; E1; V1-2,4-5,7-8,12; M1; P1; FN3-5,7-9; SL1-3,6-7,10-11; RK1-7,9,11; WN1-3; CA1; IX1-3; RF1-3; Q1,6-7,11,13-16; LD2,7-8,12-13,19-20; VD1-5; FO1-2; FD1-2; EX1-2,4; AV1-2,5; PT1-6; RP1-3; SB6,8; RD1-2,4; SW1-5; CL1-4; PW1-5; SY1,4,6; LN1-2 |
| Not checked | D2-5,11-12; S1,5; W14,17; T3; C8,11; X2,8-9,12-14; R3,6,8-10; B6; V6,9-11; M2-5; P2-6; FN1-2,6,10-15; AG1-4; SL4-5,8-9,12-15; RK8,10; CA2-3; IX4-5; RF4; Q2-5,8-10,12,17; LD1,3-6,9,14-18; FO3-8; PG1-7; KF1-5; FD3-4; EX3,5-7; AV3-4,6-11; PT7-8; RP4; UP1-11; SB1-3,5,7; RD3,5-7; OV1-10; PK1-4; SW6; MI1-3; RS1-2; CL5-7; PW6-7; SY2-3,5; AD1-3 |

That is 2 broken, 178 held and 172 not checked. The faults of D2-5 and S1 did occur, and their answers were judged under D1, F1 and K1.
These held only at 2a03e4fb, and were not checked again: O5-6; K11; S4; W12,15; C6,10; X4-7,10-11; R7; V7; SL3,6,10; SB6,8; RD4.

Three promises count as held in spite of flags:

- **V1,** the two flags above. With every clock behind, `status` rightly warned that the time of expiry was ahead of them, and the checker waited for a clean status before it would set them right. That took the whole run. The checker is not mended, and the second run with five replicas left this fault out.
- **V12 and LN1** failed in directed checks at 2a03e4fb, and the check of D8 crashed. Their script was later revised, and all three passed at b09cdee4. No second model compared the two forms. The check of LN1 now stops a host for less time than it lets it run.

## Weak spots

- The runs lasted minutes, on one overloaded machine, with small limits and tables. At b09cdee4 the data lay in memory, and a loss of power was imitated by dropping unsynced bytes.
- Five replicas met only six faults. There were two promotions, both beside a running primary, and so none after a death or across a cut.
- No rescue lost a write, or had loads or followers beside it. No archive met a purge.
- There was no PostgreSQL server, Kafka, Delta table or S3, and no mix of releases under faults.
- Several held promises rest on fewer than five checks: D7-8,10; W15; X7,10-11; R7; V12; SL6,10; AV5; RD1; LN2.
- The three doctored answers that passed had been moved 10 s back in time. The two at b09cdee4 came from a run's first moments, where that need not make them false, and their runs exit with 1 for it. The third was not examined. The checks of swaps and columns are never doctored.
- The [known issues](../docs/known-issues.md) break some held promises, such as M1, E1 and SY4, in cases that these runs lack.
