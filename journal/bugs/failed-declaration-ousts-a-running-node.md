# A `declare-lost` that had failed still counted towards a rescue, and acknowledged rows were lost

**Status:** Fixed

**Found by:** the consensus fix tester. The rescue from one disk caused it, and no release had it.

**How it showed:** After a power failure, `declare-lost 2` was sent by mistake and failed. Within a minute `declare-lost 3` was sent, rightly. Node 1 went on alone without rows that 2 and 3 had acknowledged, and node 2 was shut out for good, even if it had come up meanwhile.

**Cause:** Each node kept every unrecorded declaration for a minute, to shorten doubts. The rescue read the same list.

**Fix:** The rescue has a list of its own (`Roster::given_up`, from `replica::Forfeits`). Partitions and result groups go only by what the catalog has recorded. The catalog's group goes by one open request that names all the disks (`declare-lost 2 3`). That word is repeated while the request lasts, and lapses within a second of its end or of its client hanging up, as its proposal soon does. In both cases a member is given up only after 3 s of silence, and any message from it starts that time again.

**Test:** `test_separate_declarations_do_not_add_up_to_a_rescue`, `test_a_declaration_is_refused_whole_if_it_names_a_node_that_runs_or_is_unknown` and `Survivors.DoNotGoOnPastAMemberThatTheyHear`. No test covers the client that hangs up.

**Cost:** A rescue starts 3 s later for the catalog, and 3 s after that for the other groups. `POST /v1/nodes/{id}/lost` takes an optional body. An unrecorded declaration still shortens doubts for a minute, as in the last release.
