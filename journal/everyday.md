# Defaults, and the operations around calls

We reread each caveat in the docs, and timed everything that users run at two sizes (`bench/everyday`, `bench/full-size`).

## Defaults that could do harm

| Default | Harm | Now |
|---|---|---|
| A restore brought back the backup's tokens | those revoked since worked again | it drops them unless asked. Results and keys belong to the principal, so a new token finds them |
| `load` sent a key only with `replace` | a late copy of a resent piece brought back rows that had been deleted meanwhile | every piece has a key. Keys lie in blocks, so they take no memory |
| One attempt of a command got its whole patience | a stopped node still takes connections, so `load` waited a minute there and failed | a 2 s probe before a node's first request, and 35 s for an attempt |
| Caches had fixed sizes, and the sample configuration asked for 4 GiB | more than a small node has | they follow the machine or control group |
| Only the root control group's CPU quota was read | a systemd unit's was missed | every ancestor's, in both versions |
| The compiler may take 4 GiB beside the node | the kernel ends the largest process, and systemd then the unit | the compiler asks to go first. In a group of 100 MiB the deploy failed and the node lived |

## The worst gap was `tallyhost test`

Nothing grew faster than its input. A load seemed to, at 17 times the CPU for ten times the rows in one run, but that ratio was 8 in the
next, the profile is flat, and one of 396 M rows kept its rate to the end.

Each `test` took 12.4 s for `sensors`, even to try another request on the same source. It now keeps builds under a hash of the
preprocessed source, and a repeat takes 0.19 s. Hashing the folder would be quicker, but misses a header outside it.

A changed source still waits. Reading headers is 44% of compiling the template and 24% of the risk service. We did not precompile them:
that puts them before a macro that the user defines first, and changes its meaning without a word.

## A full-size node

The first measurement shrank the windows to a hundredth, which gave the right rows a call, but left late rows a hundred
windows late and the writes at the whole cluster's rate. `--slice` slows the ledger's clock instead.

With a fixed 512 MiB for bodies in flight, 24 parallel bodies of 600,000 rows took a node of 1 GiB to 806 MiB with an empty row cache. That
limit now shrinks with the memory too.

## Run for the first time

- **CI on two cores:** 04f1846 passed in 1,827 s, with a warm compiler cache and other work on those cores. Without the caches,
  building all targets took 1,727 CPU-seconds more, and clang-tidy 1,044 for the largest 118 of 438 files.
- **`./dev install` through `sudo`:** passed for a plain user in a new Debian 12 root.
- **The systemd unit:** in an emulated Debian 12 machine it formed a cluster, compiled a deploy, and answered after a restart and a `SIGKILL`.
- **The alert rules:** Prometheus 2.42 fired 11 of the 12 on a real cluster, with waits cut to 3 s and four thresholds moved; `TallyhostNodeNotReady`
  was not provoked. Calls that no coordinator took were counted under no service, so their alert named none; that is fixed.
- **An upgrade from 04f1846:** one new node among old ones is refused, and both sides log why. After all were stopped and replaced, under writes, stored results,
  write keys and services of the old SDK gave the same answers. The old program then stops on the new log, and harms nothing.
