# Bug 1120: a frozen publisher stops MoldUDP64 and `ItchClient` for seconds

Status: fixed.

**Found by.** A review.

**Symptom.** A channel sent no message for 2.5 s, while its heartbeats suggested a quiet market. `ItchClient` waited 3 s.

**Cause.** A publisher's heartbeats were up to a second apart, the longest that SoupBinTCP allows.

**Fix.** They are 100 to 200 ms apart. A channel tries the next publisher after 0.5 s, and `ItchClient` after 0.6 s. Both keep the silent connection until another login is accepted: closing it at each short pause could lose the end of a session that no publisher serves after `next-day`. With real processes, the longest gap of a channel was then 0.48 s.

**Test.** `MoldChannelTest.shouldSendWithinASecondAfterItsPublisherFreezes`, `shouldKeepItsConnectionWhileAllPublishersArePaused` and `ItchClientFailoverTest`.

**Cost.** Ten packets a second to each idle reader. With the publishers of an earlier release, an idle `ItchClient` reports silences and changes its publisher.
