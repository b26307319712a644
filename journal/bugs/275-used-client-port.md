# Bug 275: `publish-config` accepts a client port that is in use

Status: fixed.

**Found by.** A review of the code.

**Symptom.** The command exited with 0, although the node could not open that port at its next start or trading day.

**Cause.** Nodes checked only the TLS files and their internal ports.

**Fix.** Each running node tries to bind the ports that it would newly open, for `publish-config` and again for `next-day`.

**Test.** `MaintenanceGuardsIT.shouldRefuseAClientPortThatAnotherProgramUses`.

**Cost.** A running node cannot be given a port that another node still has open.
