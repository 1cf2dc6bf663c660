# Marks that are wrong only on rare rows

`additive` is the developer's word that what a row adds depends on no other row. Slices are exact only if that is true. The first audits tried it on
samples, which [missed rare rows](bugs/wrong-mark-on-rare-rows.md).

## What is checked now

A *member* is one column of one tally of the partial. It is *tried* once rows that added to it have passed a check. The check of a whole window gives a
partition's rows to one instance, to eight in turn, and to one twice over. It holds no rows, so it works at any size.

| When | Then |
|---|---|
| A shortcut's outcome adds to an untried member | It waits for a check of all its rows |
| A member is untried, and an outcome reuses partials under new arguments, or over more than twice the rows checked so far | The same. "Accounts with three disputes" is zero in every slice, so only the whole window shows it |
| Otherwise, at the first reuse and then at 1% of a core | One partition of the window is checked beside the orders |

Proof goes two ways. The host refuses every order that is not marked plain, so the coordinator starts the plan again and no other host's shortcut enters the
answer. And the host proposes it to the catalog until it is there, under the module's digest, from where every coordinator marks the stage's jobs plain.

## What is left

- Rare rows that misbehave in a member which ordinary rows add to as well. Answers can be wrong until a check beside the orders meets their partition.
- Rows, filters or windows that come later, to which only the whole window reacts while every slice stays blank. The same check finds them.
- Arguments beyond the first 64, and a partition whose check passes a cap on keys or memory or takes over ten seconds.
- `combine` alone is still tried only on samples.

No check short of the plain run ends this. For any set of runs that a host makes, there is a function that adds up on all of them and not on the window that is asked next:
let it add one more when it sees exactly that window's first and last row. Only running that window plainly tells the two apart, and that is the work that the mark exists to save.

## What was weighed and not done

- **Plain runs for as long as any member is untried.** That closes the second case. But a right stage that counts something rare, which some host has never seen, would never get
  slices there, and its long windows would miss every deadline.
- **Waiting for a whole check whatever the sample showed.** That narrows the first case to rows that come later, and costs every stage four scans on every host after each deploy and restart.
- **A function for one row, with no state.** That makes the mark true by construction, and is the real cure. It is a new interface, and no deployed service has it.
