# Marks that are wrong only on rare rows

`additive` is the developer's word that what a row adds depends on no other row. Slices are exact only if that is true. The first audits tried it on
samples, which [missed rare rows](bugs/wrong-mark-on-rare-rows.md).

## The rule

The check of a whole window gives a partition's rows to one instance, to eight in turn, and to one twice over. It holds no rows, so it works at any size. If the
function cannot hold them, it goes through them in stretches.

**An order takes a shortcut only if such a check vouches for it. Otherwise it runs plainly, and leaves a check behind.** No call waits for a check, unless its plain
run has passed a cap that the shortcut keeps. [The manual](../docs/architecture.md#checks-of-whole-windows) says what a check vouches for: at first only itself, and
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

No check short of the plain run ends this. For any set of runs that a host makes, there is a function that adds up on all of them and not on the window that is asked next:
let it add one more when it sees exactly that window's first and last row. Only running that window plainly tells the two apart, and that is the work that the mark exists to save.

## What was weighed and not done

- **Holding a shortcut's answer until its check had ended,** as 0.3.0 did. [Right marks then missed deadlines](bugs/right-marks-wait-for-whole-checks.md).
- **No allowance.** Fifty questions about a year would cost a host five times the 20 s that their slices take, after each deploy and restart, and a stage whose every call has a new
  threshold would never leave the plain run.
- **A proof that ends with any write.** Under steady writes no order would be proved.
- **Plain runs for as long as any member is untried.** A right stage that counts something rare, which some host has never seen, would never get slices there.
- **A function for one row, with no state.** That makes the mark true by construction, and is the real cure. It is a new interface, and no deployed service has it.
