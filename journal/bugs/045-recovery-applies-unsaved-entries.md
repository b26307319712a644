# Bug 45: a recovery applies a deposed primary's unsaved entries

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** Orders that had got `BUSY` traded, and the notice called void fills valid.

**Cause.** The recovery copied every intact entry of the chosen journal.

**Fix.** `RecoveryEvidence` keeps the entries up to the highest position that is shown as saved: by `saved-end`, a snapshot, a consumer, a
second journal of the same epoch, or an input after an epoch's first entry. If the journal was continued by a primary that lacked a seen
entry, records from after that point prove nothing, and `earlier-saved-end` has the last one before it. The cause in `halted.txt` counts as
a seen entry.

Without `saved-end`, a cut could give up a whole epoch. The intact journal is then kept, unless anything shows a later epoch.

**Test.** `RecoveryEvidenceTest`.

**Cost.** `saved-end` is written every 10 ms and synced twice a second. With one journal and no running consumer, a recovery can void saved
entries of the last 10 ms, or of half a second after a power loss. The notice names them.
