# An order tracker that replays instead of undoing

The problem: 84 of the 121 lines of a small quoting program tracked orders and stored them, and it still ignored void fills. The options were compared by reading; none was timed.

| Question | Options | Choice |
|---|---|---|
| Void reports | An undo log, which grows with the day and must be stored too. Or discard the state and replay the day, which is slow but rare | The replay, once every request is answered, since closing the session would discard a cancel |
| The listener during that replay | Hide the reports that it has had, which can hide a second loss. Or call `onReset` and deliver all again | `onReset` |
| A restart | A store that must be right. Or a checkpoint that only shortens the replay | The checkpoint; a damaged one is ignored |
| The trading day | A new message. Or log in with day 0, and take the day from the rejection | The rejection, which every gateway already sends |

**What failed.** The first version assumed that a broken fill still counts toward a replace's total. The matcher subtracted it, so a replace for 100 shares opened 1,000. The first fix made the tracker subtract it too,
which left replaces in flight wrong. [Bug 460](bugs/460-replace-reopens-broken-shares.md) removed the cause in the matcher instead.

The example that uses it has under 50 lines.
