# Bug 236: `cluster start --symbols` ignores changed collars

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** It exited with 0, and symbols traded without the file's collars.

**Cause.** Only symbols and prices were compared with the existing cluster.

**Fix.** Each collar that the file gives is compared too.

**Test.** `MaintenanceGuardsIT.shouldRefuseASymbolsOptionWithOtherCollars`.

**Cost.** None.
