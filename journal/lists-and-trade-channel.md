# Lists for members and vendors, and a channel of every trade

The problem: a member could learn its open orders only by replaying its day, and a vendor had no list of symbols and no
way to recover every trade without the whole order-by-order feed. The options were compared by reading; none was timed.

| Question | Options | Choice |
|---|---|---|
| A native open-order list | Sequenced reports, which would be journaled and replayed for a query. Or unsequenced pages that the member requests one by one | Pages, each with the session's last report sequence, so that the client can order them with its reports |
| FIX order status and security lists | One batch, which delays the shard's other sessions. Or steps | Journaled steps, 5 ms apart, since FIX messages have sequence numbers and must survive a failover |
| Member-wide cancel | A new command. Or a flag on the mass cancel | The flag, with its own cancel reason |
| The symbol directory | Push it with every change. Or let the subscriber page through it | Pages of what is fixed for the day. Status and current bands stay in the books |
| Every trade | A new protocol. Or a second SoupBinTCP session, `TRADES`, with the ITCH log's storage and resumption | The session. It covers one history of one day |
| An ITCH client | Our own SoupBinTCP. Or Nassau's | Nassau's, which also checks the server against another implementation |
