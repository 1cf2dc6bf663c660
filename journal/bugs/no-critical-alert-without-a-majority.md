# With most nodes down, no critical alert fired

**Status:** Fixed

**Found by:** the operator tester, before the release of 0.8.0.

**How it showed:** With two of three nodes stopped, `TallyhostNoLeader` was pending for 40 s and then dropped. Only the warning `TallyhostNodeDown` fired, and it said to start the running node too.

**Cause:** The survivor [refuses a principal's scrapes](revoked-token-reads-the-status.md) once its lease of 45 s ends. The rule waits for 60 s, and every critical rule rested on the nodes' own series.

**Fix:** The critical rule `TallyhostNoMajority` fires when at least half of a job's scrapes fail. While more succeed, the other rules have their series.

**Test:** `test_a_critical_alert_needs_no_series_of_a_node` only reads the rules, as the tests have no Prometheus. The tester's script checked the fix with a real one.

**Cost:** The alert also fires if Prometheus has a wrong token or cannot reach the nodes.
