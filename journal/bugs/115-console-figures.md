# Bug 115: the console counts members that have left, hides a lost feed and links to dead nodes

Status: fixed.

**Found by.** An independent tester, in a browser.

**Symptom.** "Member connections" kept FIX members after their logout. Without publishers, staleness read 11 to 19 ms and a book was
"Waiting for a relay". The connection warning linked to a dead node.

**Cause.** A FIX gateway's connection outlasts its member's. Staleness is sampled per update, and a lost partition has none. The links came
from the last samples before the disconnection.

**Fix.** The figure is native connections plus FIX sessions. Staleness reads `stale` while subscribers have stale books, and a missing book
names the partitions without a publisher. The browser links only to consoles whose icon it can load.

**Test.** `ConsoleFaultsIT`: `shouldCountOnlyTheFixMembersThatAreLoggedOn` and
`shouldShowAPartitionWithoutPublishersAndLinkOnlyToLiveConsoles`.

**Cost.** A new gauge, `wex_native_connections`. The page's content security policy allows the icons of up
to twelve other consoles.
