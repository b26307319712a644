# Bug 1130: moderate packet loss makes TCP subscribers reconnect

Status: fixed.

**Found by.** A benchmark, for [bug 455](455-tcp-subscribers-reconnect-under-loss.md).

**Symptom.** With 10% loss, 100 subscribers over TCP reconnected 27 times in 20 s, and their staleness p99 was 333 ms.

**Cause.** Linux retransmits after 200 ms and then doubles that, so two losses in a row looked like a dead relay.

**Fix.** A relay's sockets retransmit after 50 ms, without doubling while few packets are in flight. That left 2 and 7 reconnections, and a p99 of about 200 ms. [The journal](../catch-up-limits.md#fewer-silences-over-tcp) has the runs.

**Test.** `RetransmissionTunerTest` checks the options. The simulated network does not model them.

**Cost.** 12% more packets offered to a congested network. Kernels before Linux 6.15 keep the 200 ms, and gain nothing.
