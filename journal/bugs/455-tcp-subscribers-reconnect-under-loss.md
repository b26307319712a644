# Bug 455: packet loss makes TCP subscribers reconnect

Status: open.

**Symptom.** A subscriber that chooses TCP, has over 100 books or is behind a firewall that blocks UDP leaves its relay when 30% of the packets are lost. On a congested network the reconnections add to the loss.

**Cause.** It cannot tell TCP's retransmission delays from a dead relay. This is the part of [bug 18](018-reconnections-under-loss.md) that datagrams leave; that file has the attempts.

**Test.** `DelayedUpdatesTest.shouldNotReconnectOverTcpBecauseOfPacketLossAlone` is an expected failure.
