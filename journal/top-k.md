# Exact top-K across partitions

## The problem

A merchant has rows in every partition, so no host can drop one. Sending whole tallies costs 5 to 23 MB a call (below), and the
cap at the coordinator is 16 MiB. Each extra round costs up to 30 ms on 300 hosts (given by the starting design), so rounds must be few too.

## The protocol

The starting design proposed TPUT. Its threshold comes from lower bounds, and with refunds a host's lower bound for an untold key is its most negative total. Summed over 300 hosts,
that says nothing. We did not build it. Ours uses no lower bounds: the bar is the K-th best *exact* total, and leaders are made exact by asking for them by name.

- Hosts tell about 4k + 40 keys unasked, and more when they are few. With 12 hosts the leaders are then told by everyone, and the call usually ends with no extra round.
- The threshold is 5/8 of the goal over the number of hosts, not the whole goal, which would leave nearly every told key a rival.
- Look-ups and disclosure share one question.
- A host that would have to tell far too much declines, so flat data costs one small round before the shuffle.

## Measurements

`top_k_bench shapes`: 3 million rows with log-normal amounts, five seeds each. KiB are means a call, and the coordinator's include its questions.

| Hosts | Merchants | Zipf | Refunds | k | Extra rounds | Whole tallies, KiB | Coordinator, KiB | Between hosts, KiB |
|---|---|---|---|---|---|---|---|---|
| 12 | 200,000 | 1.0 | 8% | 20 | 0 | 5,098 | 19 | |
| 12 | 200,000 | 1.0 | 8% | 1,000 | 1 | 5,098 | 403 | |
| 12 | 200,000 | 0.7 | 8% | 20 | 0 | 9,915 | 19 | |
| 12 | 1,000,000 | 1.0 | 40% | 20 | 0-1 | 7,257 | 19 | |
| 12 | 1,000,000 | flat | 40% | 20 | 2 | 20,739 | 463 | |
| 300 | 200,000 | 1.0 | 8% | 20 | 1 | 10,868 | 322 | |
| 300 | 200,000 | 1.0 | 8% | 1,000 | 1, then a shuffle | 10,868 | 2,999 | 10,936 |
| 300 | 200,000 | 0.7 | 8% | 20 | 1 | 19,724 | 1,703 | |
| 300 | 1,000,000 | 1.0 | 40% | 20 | 1-2 | 12,448 | 602 | |
| 300 | 1,000,000 | flat | 40% | 20 | 1, then a shuffle | 23,326 | 388 | 23,455 |

The benchmark's case moves 268 times fewer bytes than whole tallies on 12 hosts, and 34 times fewer on 300. Its 3 million rows are 46,875 KiB in the two columns read.

## What changed on the way

At first the threshold was half the goal, and a host that was over its share by any amount declined (8ad1bf0). With Zipf 0.7 on 300 hosts, three seeds in five then fell to a
shuffle, for a mean of 11,907 KiB between hosts. Now a host that is up to three times over tells its share, and only a majority of refusals starts a shuffle. None of the five shuffles.

A large k on many hosts is the weak case: the rounds cost 3 MB and still end in a shuffle.

A host keeps its tally even when it has told all of it. Otherwise a shuffle would need the coordinator's rows as one more source, in every slice's question.
