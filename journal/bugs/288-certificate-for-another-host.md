# Bug 288: `publish-config` accepts a certificate for another host

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** From the next day, clients refused every node. Even with a valid certificate, `wex cluster status` showed all nodes as down
until their restart.

**Cause.** Nodes only loaded the files. The status command used TLS before the nodes did.

**Fix.** When a TLS table changes, each running node performs a handshake with itself in memory, as a client of its host. The status command
tries plain HTTP if HTTPS fails for another cause than the certificate. `next-day` does not check the names in a file that was replaced in
place: such a certificate stops no node, and must not keep the market closed.

**Test.** `MaintenanceGuardsIT.shouldPublishOnlyACertificateThatNamesEveryHost`.

**Cost.** With `[tls.http]`, the status of an unresponsive node takes 4 s instead of 2, and a status can come from an unauthenticated reply.
