# Bug 832: the console misreports a promotion, a standby's book and a dead standby

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** In a promotion, each node "has ended its trading day". A standby's book read "Waiting for a relay" forever. The active site's
header was green without any standby.

**Cause.** One flag ends a node's run for a new day, a new role of its site and its removal, and had one text. The book ignored the site's
role. No metric of the active site described the other.

**Fix.** The stop's event names its cause, and a passive site's book says that it has none. Replicas already poll the other site each second,
and now report the answers as `wex_other_site_reachable_replicas`. The header is red if a partition has none. The console does not probe that
site itself, because only replicas and FIX gateways must be able to reach it.

**Test.** `StandbyConsoleIT`.

**Cost.** One gauge per replica.
