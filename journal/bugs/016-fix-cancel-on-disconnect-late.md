# Bug 16: Cancel on disconnect is late while a FIX shard is down

Status: fixed.

**Found by.** A review of the documented limits against the brief.

**Symptom.** The orders were canceled up to 8 s after the grace period.

**Cause.** The partitions see only that the native login has ended, and added 5 s to the period.

**Fix.** The login has the member's own period. A partition's primary applies it once two of the shard's replication ports refuse
connections, since no quorum runs then. A port counts only if it has accepted before, which rules out a standing firewall rule. Otherwise
the period is at least 5 s: a silent shard looks the same as a connected member whose link is leaving a silent order gateway, which takes
over 2 s, and the guarantees forbid canceling that member's orders. That is within the bound of fbfc45e.

**Test.** `CancelOnDisconnectTest` in `wex-fix`. Its case of a primary without backups required at least 5 s, and now requires 2.5 to 5.5 s.

**Cost.** Partitions' primaries connect to the FIX gateways' replication ports. If a firewall starts to reject them, a short period can end
while the login is moving.
