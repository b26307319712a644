# Logins and resends without state in the gateways

## The problem

Two promises could not be kept as they were worded.

- A gateway's `BUSY` said that no copy of the order would ever take effect. The gateway gives it because it cannot reach the journal in time, so a later
  login through another gateway could have the copy accepted (bugs [14](bugs/014-refused-id-on-new-connection.md), 62, 398). The library's own resend could also trade late (397).
- `LoginAccepted` said that the login's cancel on disconnect applied, also in a partition that was down (bugs [122](bugs/122-login-setting-misses-partition.md), 392, 399, 400).

The third release narrowed both gaps. Gateways journaled marks of their refusals, stored marks and logins in a file, and copied them to each other with estimated ages. That was replication without
consensus, and each fix of its ordering caused the next bug: 347, 379, 389, 392. The files of bugs 14 and 122 prove that no such scheme closes the gaps.

## The choice

Both promises now rest on what the member already knows.

- **A login names the highest order ID that its client has sent.** The partition raises the session's refused mark to it, so a resent enter or replace gets its first outcome, `DUPLICATE` or `BUSY`.
  Raising the ordinary mark instead would answer `DUPLICATE` to resent partial and mass cancels. The session status has both marks: by the lower one, a gateway can answer `BUSY` to a resend
  that it cannot forward, where the higher one would allow only `UNAVAILABLE`.
- **A login counts where it was confirmed.** `LoginAccepted` lists the other partitions, and each `StreamOpened` states the grace period. A closed login is dropped, or resent without effect if it is in the window.

The first rule had a cost that a test of the drain revealed: a planned disconnection turned the orders in flight into `BUSY`. A draining gateway now sends `StopSending`, and disconnects
once the member has echoed it, so it has read every order that the next login will name.

## Options that were not taken

| Option | Why not |
|---|---|
| Keep journaling marks, without the file and the copies | It protects only a client that omits the field and resends a refused ID, which the protocol has always forbidden, and only some of the time. It costs an input per session and refusal burst exactly when the partition is overloaded |
| Answer `UNAVAILABLE` at a gateway that is cut off | It guarded against later logins, for which a refusal no longer speaks. It needed a silence threshold and a special case for pauses |
| Postpone a new primary's cancels until a gateway arrives, so that a connected login can still avert them | It assumes that nothing trades without a gateway, which an auction that runs by the clock breaks. The member is told that the partition has not confirmed |
| Let the library answer its sent orders itself | Only the partition knows whether the first copy took effect |

A closed login that is already on its link cannot be withdrawn. So a login displaces a connected client only once its gateway has [repeated it](bugs/1066-delayed-login-ends-successor.md).

## Clients of earlier releases

Both rules need a client of protocol version 4, so they took from older programs what the third release had given them. These options were compared by reading; bug 14 has the measurements of the second.

| Option for a login without `highestSentOrderId` | Result |
|---|---|
| Always answer `UNAVAILABLE` instead of `BUSY` | True and prompt, but such a program never sees a busy reply again, and the released example does not retry the other |
| Hold each `BUSY` until its mark is saved | True, but late in every overload and impossible in an outage |
| Withhold `LoginAccepted` until all partitions have confirmed | True, but one partition's outage then blocks the session's cancels in all others |
| Forward marks and closed logins from the gateway's memory | Right unless that gateway fails or is cut off first. There is no file and no copy at a peer, whose ordering caused the earlier bugs |

The last was chosen first, and still applies to closed logins, so [bug 122](bugs/122-login-setting-misses-partition.md) is open for those clients. A closed login has no effect while another client is connected, so it cannot end a live successor.

For refusals, the first two are now combined: a `BUSY` waits for its mark, and becomes `UNAVAILABLE` after 30 ms or in an outage. Bug 14's prototype had made that look useless in an overload.
But the window has since kept the partition's queue short, and a mark bypasses it. One mark per session is in flight, and a gateway sends them at most once a millisecond. This is a simulated matcher at twice its capacity, with 200,000 orders:

| Sessions | Accepted, with `highestSentOrderId` | Without it | `UNAVAILABLE` |
|---|---|---|---|
| 4 | 116,477 | 115,972 | 0 |
| 50 | 113,882 | 111,564 | 0 |

It was not timed on real processes. Such a `BUSY` comes one or two saves later, and a program that retries only after `BUSY` gives up in an outage.
