# QuickFIX's session acceptance cases

QuickFIX defines 59 scripted cases for a FIX 4.4 acceptor. Each was read and compared with the code; the scripts were not run, because they
expect an application that echoes orders. The tests here are the project's own.

## What changed

| Cases | Was | Now |
|---|---|---|
| `2m`, `10_MsgSeqNumGreater`, `RejectResentMessage` | A message behind a gap was dropped, and a TestRequest there answered out of order | They are queued |
| `ReverseRoute`, `ReverseRouteWithEmptyRoutingTags` | A reject had no routing fields, so a hub could not deliver it | They are reversed |
| `AlreadyLoggedOn` | A second Logon made the exchange send a TestRequest on the first connection at once | Only after 0.4 s of silence |
| `8_OnlyAdminMessages` | A ResendRequest with a used number got a Logout | It is answered. Any other such message still gets a Logout |

A queue conflicts with the 5 ms limit, since closing a gap takes a round trip to the member.

| An order that has expired in the queue | Verdict |
|---|---|
| Counts as new when the gap closes | It could trade after a wait of any length, with a false QueuedMicros |
| Gets busy | A distant member would lose every order behind a gap, which the first release executed when it was resent |
| Is dropped | An engine that fills only the gap would wait for its next heartbeat |
| Waits 100 ms for its resent copy, and then gets busy | Chosen |

A stored message cannot grow, so a reject's route shares the 160 bytes of its text.

## What differs on purpose

| Cases | Difference | Reason |
|---|---|---|
| All with an order | The reply is an ExecutionReport. OrderQty and a listed Symbol are required, and a ClOrdID works once | The application is an exchange |
| All | A Logon needs a password. Texts and TestReqIDs differ, a Logout has a Text, and a Reject always has RefTagID | The specification leaves these open |
| `19a` | A repeated order with PossResend gets a status report instead of silence | Every request is answered, as in FIX's order state matrices |
| `21` | A SecurityDefinition gets a BusinessMessageReject | It is not supported. An empty group in an order is accepted |
| `2m`, second half | After a BodyLength that is too long, the next message is still read, and shows a gap | QuickFIX's parser loses that message; the specification says to continue with the next valid one |
| `6`, last step | Heartbeats continue while a TestRequest is unanswered, and a Logout precedes the disconnection | The member's engine may still be reading, and its log then has the cause |
| `2f`, `2i`, `2k`, `2o` | The exchange closes after its Logout, without waiting for the member's | Cancel on disconnect must start. The unread Logout is a gap of one at the next Logon |
| `2i`, `2k`, `2o` | A new connection does not restart at 1 | Numbers last for the trading day; the scripts assume a reset at each disconnection |
