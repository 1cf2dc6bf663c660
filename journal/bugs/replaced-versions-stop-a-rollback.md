# Replaced versions stopped a rollback with a final refusal

**Status:** Fixed

**Found by:** the services tester.

**How it showed:** After three deploys of a large service within a minute, a rollback or a fourth deploy got `422 service_memory`, which blamed other services. There were none, and a minute later the same request worked.

**Cause:** A replaced version stays loaded while a call may need it, and counted like a live one. A rollback had the cap of a new service.

**Fix:** A rollback has the cap of a deployed service, as a restore has. What will fit once the versions that are not live have gone gets a `503` that says so, whichever node lacks the room. They are not unloaded early, since calls may still run on them.

**Test:** `test_replaced_versions_delay_a_deploy_and_do_not_stop_a_rollback` in `tests/overload/test_rebuild_on_a_full_node.py`.

**Cost:** Rollbacks can take the live services past a quarter of the memory, up to half. Such a deploy still waits for up to 70 s.
