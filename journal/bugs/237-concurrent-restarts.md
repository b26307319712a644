# Bug 237: two `restart` commands take two replicas of a set

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** The partition stopped for seconds.

**Cause.** Each command saw ready peers before either acted.

**Fix.** A command marks its nodes as leaving before it reads their peers, and backs off if one is marked. A node drains or restarts only
under an unexpired mark.

**Test.** `MaintenanceGuardsIT.shouldRestartTwoReplicasInTurnForConcurrentCommands`. It passed in its one run without the fix, because the
commands must overlap closely. `InterruptedCommandsIT.shouldNotRestartAReplicaWhileAnotherCommandIsAboutToRestartItsPeer` forces that order.

**Cost.** A killed command delays others by up to 15 s.
