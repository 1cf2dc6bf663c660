# Marks that are wrong only on rare rows

These checks [are deleted](adding-up.md). b837c4a is the last release that had them.

`additive` is the developer's word that what a row adds depends on no other row. Slices are exact only if that is true. The first audits tried it on
samples, which [missed rare rows](bugs/wrong-mark-on-rare-rows.md).

## The rule

The check of a whole window gives a partition's rows to one instance, to eight in turn, and to one twice over. It holds no rows, so it works at any size. If the
function cannot hold them, it goes through them in stretches.

**An order takes a shortcut only if such a check vouches for it. Otherwise it runs plainly, and leaves a check behind.** No call waits for a check, unless its plain
run has passed a cap that the shortcut keeps. The manual of 0.6.0 said what a check vouches for: at first only itself, and
after an allowance of 64 checks or 33 million rows anything of a like size. A *member* is one column of one tally of the partial, and a result that adds to a member
which no checked row has added to is never used. Habits are checked where their slices are made ahead, so a deploy or a hand-over finds them proved.

Proof of a wrong mark goes two ways. The host refuses every order that is not marked plain, so the coordinator starts the plan again and no other host's shortcut enters the
answer. And the host proposes it to the catalog until it is there, under the module's digest, from where every coordinator marks the stage's jobs plain.

## What is left

All of these can give wrong answers until a check beside the orders meets them.

- Rare rows that are written after the check, and misbehave in a member which ordinary rows add to as well. So do those to which only the whole window reacts, while every slice stays blank.
- Such rows under a filter, in a window or in a partition that is first asked for after the allowance is used up.
- Rows that misbehave only together, and are in different stretches of a partition that is too large for one.
- `combine` alone is still tried only on samples.

## Why no rule ends it

The right answer is what the function gives when one instance takes exactly the window's rows. A rule can learn about that by running the function, by reading it, or by restricting it.

**Running it.** Take any right function, and any runs that a host makes in place of the plain run of a window. A second function does the same, but adds one more if its rows were exactly those of that window. The two agree
on every run that was made, so the host answers both alike, and one answer is wrong. This holds for checks of every slice, of every write, of finer pieces and of wider windows. Ordinary slips come close to that. A count of the accounts with exactly three
disputes can be 0 for each day and 0 for the month, and 1 for the three days that are asked for next. A write can also change that for every window that holds the new row.

**Reading it.** Whether a program's result depends on an earlier row cannot be decided in general, so an analysis has to refuse whatever it cannot prove. In compiled code, a tally, a scratch vector and a set of seen accounts are all
stores to one memory that later rows read. An analysis that passed the first two would be a verifier of the SDK's hash tables. Watching the heap at run time is simpler, but it takes the slices from right functions that keep a buffer or a
memo, and it misses a previous row that is kept in a local variable.

**Restricting it.** Giving each row its own instance makes any function additive, but it is then another function: a count of accounts with three disputes is always 0. An interface without state would work for new services only.

So the one rule that is always right is to ignore the mark. A developer can do so by writing `combine` in its place.

## What ignoring the mark costs

The risk service was deployed on one node of 0.4.0 as it is, and again with `combine` for `additive`. Both were asked about all 36 million rows of 12 partitions, with a start that moved by a second, and gave the same answers.
These are the workers' milliseconds for a call, as means of 50 and 4 calls on a busy machine.

| Route | With the mark | Without | Times as much |
|---|---|---|---|
| `summary` | 0.083 | 72 | 860 |
| `top-merchants` | 0.14 | 152 | 1,050 |

The cost grows with the window. A host's share of a year is 133 million rows, and before slices one core held [8 calls/s there, against 2,000](earlier-runs.md#long-windows). So ignoring the mark would refuse nearly all calls
of right services over long windows, in order to protect wrong ones. It was not done.

`top-accounts` gained nothing from slices on that table, where 12 partitions hold the accounts that the benchmark spreads over 1,200, and took seconds of the workers' time with the mark. Its first check took 36 s, against 1.6 s for `summary` and 2.1 s for `top-merchants`.

## What was weighed and not done

- **Holding a shortcut's answer until its check had ended,** as 0.3.0 did. [Right marks then missed deadlines](bugs/right-marks-wait-for-whole-checks.md).
- **No allowance.** Fifty questions about a year would cost a host five times the 20 s that their slices take, after each deploy and restart, and a stage whose every call has a new
  threshold would never leave the plain run.
- **A proof that ends with any write.** Under steady writes no order would be proved.
- **Plain runs for as long as any member is untried.** A right stage that counts something rare, which some host has never seen, would never get slices there.
- **A function for one row, with no state.** That makes the mark true by construction, and is the real cure. It is a new interface, and no deployed service has it.
