# Bug 1141: A new member gets a FIX session whose account was lost

Status: fixed.

**Found by.** Independent model-run testing of [bug 965](965-new-member-gets-a-lost-session.md)'s fix.

**Symptom.** A promotion kept a FIX shard's entries, but lost the partitions' and the `add-member` before them. The next new member got the same session number, read the other member's reports, and had new ClOrdIDs refused as duplicates.
A FIX drop copy that had read the lost session got no further report that day, and kept its void fills.

**Cause.** `add-member` knew only the partitions' sessions. A shard found an account's state by its number alone.

**Fix.** After a loss, `add-member` numbers above the FIX gateways' sessions too. If none of a shard answers, or the number is set by hand, the shard refuses the Logon of an account whose member or kind is not the session's, and copies no
report through another member's session. Replacing the state instead was rejected, because drop copies refer to its stored messages.

A gateway now compares a FIX drop copy's position in a removed stream too, as for [bug 747](747-restore-locks-out-a-drop-copy.md), and sends a notice if reports are void. The shard numbers it past them, and cancels their fills as for any recovery.

**Wrong guess.** The first fix left that stream out of the login. The drop copy went on, but kept the void fills.

**Test.** `LostAccountTest`.

**Cost.** None on the order path. The lost session's later reports, such as the cancels of its surviving orders, reach no drop copy until it has an account again.
