# One drain of all the catalog's replicas lost every .wasm

**Status:** Fixed.

**Found by:** the `promises` and `control` testers, at b4b186c.

**How it showed:** After `drain 1 2 3` onto new machines, status said that all was well, but every backup and rollback failed with
`no_artifact`.

**Cause:** New keepers never asked draining nodes for files, and a node was removed as soon as no group named it.

**Fix:** A keeper asks the catalog's earlier holders, then every draining and active node, then removed ones, and tries again
every two seconds. Keepers and draining nodes read each listed file through and report what they lack. A node is removed only when
each file that it may hold is on a majority of the keepers, so a file that is lost everywhere blocks no running node's drain. A
deploy is refused if the keepers changed after it stored its files.

**Test:** `test_a_backup_can_be_made_after_one_drain_of_all_the_first_nodes`, `Departures.*`,
`LateChanges.ADeployWhoseFilesAreOnFormerKeepersIsRefused`.

**Cost:** A keeper reads all listed files once at its start (not measured). A silent draining node stays `draining` while a file
is missing, until it is declared lost.
