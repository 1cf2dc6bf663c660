# A module's own names reached the generated C

**Status:** Fixed

**Found by:** the `guards` tester, at b4b186c

**How it showed:** A `linking` section that called a global `memory` moved the runtime's control pointer, and ended the node.

**Cause:** wabt takes names from that section even when told to read none.

**Fix:** The module is translated without its custom sections, and the glue asserts the member's type. The native format is 2, and code of format 1 never runs: `deploy::Remakes` compiles the `.wasm` again, or has a peer do it, and keeps the outcome in `remade/`. The catalog goes on naming the earlier code, so no change of the catalog is needed at the upgrade.

**Test:** `CompileTest.NamesInACustomSectionChangeNothing`, `DeployTest.CodeOfAnotherReleaseIsMadeAgainByWhicheverNodeCan`, and `test_services_of_an_earlier_release_are_compiled_again_and_named` in `tests/sdk/test_service_checks.py`.

**Cost:** At its first start a node compiles each live service once, before it is ready. A service whose `.wasm` is lost, or a cluster without any toolchain, needs a new deploy; `status` says so.
