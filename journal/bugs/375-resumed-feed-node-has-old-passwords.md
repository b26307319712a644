# Bug 375: a resumed publisher or relay authenticates with old passwords

Status: fixed.

**Found by.** The search for siblings of [bug 340](340-paused-gateway-refuses-new-password.md).

**Symptom.** After a pause that covered `rotate-credential`, the node accepted the old password until its next poll of the configuration. For that time it also lacked the new one,
whose refusal an ITCH or WebSocket client may take as final.

**Cause.** That of bug 367, whose fix covered only gateways.

**Fix.** Publishers and relays also wait for that poll after a pause of at least 1 s. One that is cut off from the replicas still uses its old files.

**Test.** `PausedGatewayIT`, for the old password on the binary feed. All of a node's ports get their accounts from the same call.

**Cost.** Such a pause of a feed lasts one poll longer, and 0.5 s longer if the polled replicas do not answer.
