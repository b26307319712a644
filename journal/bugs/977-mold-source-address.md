# Bug 977: MoldUDP64 does not send from the relay's address

Status: fixed.

**Found by.** A review against the specification.

**Symptom.** A relay at 127.0.0.2 sent live packets from 127.0.0.1. On a host with several interfaces, a multicast would leave through the default one.

**Cause.** The sockets were connected without being bound.

**Fix.** They are bound to the relay's host, from which Linux also takes a multicast's interface. A loopback host is bound only for loopback destinations. A multicast was [checked later](../leads-feeds.md).

**Test.** `NioDatagramSocketTest`.

**Cost.** None.
