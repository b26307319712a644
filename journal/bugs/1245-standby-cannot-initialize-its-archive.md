# Bug 1245: a standby cannot initialize its archive

Status: fixed.

**Found by.** A run of a lagging standby with archives at both sites.

**Symptom.** `wex admin init-archive --dir S` failed, so a standby with an `archive_root` kept every segment in its data directories until it was promoted.

**Cause.** Like every `wex admin` command, it required an active site, although it only marks a local volume.

**Fix.** It runs at any site.

**Test.** `StandbyIT.shouldTradeOnAtTheStandbyAfterTheFirstSiteIsKilledAndMakeThatTheStandby`.

**Cost.** None.
