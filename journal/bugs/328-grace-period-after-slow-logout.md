# Bug 328: FIX cancel on disconnect starts 2 s late after a Logout behind unread reports

Status: fixed.

**Found by.** A test of a Logout behind 40,000 unread reports.

**Symptom.** A grace period of 100 ms ended 2,101 ms after the Logout.

**Cause.** The period started when the connection closed, which waits up to 2 s for its unread messages.

**Fix.** It starts at the Logout, whichever side sends that. A failover before the connection closes starts it again, as for a connected member.

**Test.** `CancelOnDisconnectTest.shouldStartTheGracePeriodAtALogoutWhoseReplyWaitsBehindUnreadReports`. `LogoutBacklogTest` shows that no report is lost
if the connection closes before the reply. That cannot overtake the reports, whose sequence numbers precede it.

**Cost.** None.
