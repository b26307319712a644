# Bug 963: a member that reads slowly through a backup gets only busy after three minutes

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A member read a backlog at 100 KB/s at a backup's endpoint. From 180 to 210 s on, none of its orders reached an idle exchange.

**Cause.** A proxy dates orders by a lower bound of the primary's clock, which falls by 200 ppm unless a probe is answered promptly. The replies shared the socket with the member's messages, so all were seconds late. After 150 s the bound was early by the whole deadline.

**Fix.** While a proxy pauses for its member, it samples the clock every 5 s on a connection of its own (`ClockRefresher`). Freezing the bound could have let an order trade after its deadline. Flow control between proxy and primary would have stalled a member's reports whenever the primary paused reading it.

**Test.** `ReaderProgressTest.shouldAcceptAnOrderAtABackupAfterMinutesOfSlowReading`.

**Cost.** One connection of 200 ms every 5 s for each slow proxied member.
