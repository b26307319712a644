# Bug 298: A FIX backup that cannot connect to the primary keeps accepting members

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** After a one-way cut, QuickFIX/J returned to that backup every second, and never tried the other endpoints.

**Cause.** The backup judged the primary by the replication link, which the other end had opened.

**Fix.** With each proxy it tests the primary's FIX port. If that answers no probe on a new connection within 1 s, it closes its own until
it does, or until the primary changes. A first version required only the TCP handshake, which a middlebox can complete without passing data.
The primary also sends heartbeats to each proxy, which disconnects its member after 2 to 2.5 s of silence. Without that, QuickFIX/J waited for its
own timeouts, 26 s in all, and cancel on disconnect fired.

**Test.** `FixPortTest`.

**Cost.** One more short connection to the primary when a member connects to a backup, and four heartbeats a second on each proxied connection.
