# Bug 785: a relay keeps returning to the parent that it left for lag

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** The link from a relay's planned publisher carried half of the changes. The relay left and returned about ten times in 45 s, and its books were up to 7.3 s late.

**Cause.** It tried its planned parent every 2 s, and judged it by the handshake and by the parent's own lag. Neither shows a link that is slow only under load.

**Fix.** The connector [keeps what it has measured](../feed-catch-up.md): a server that was fresh while its books arrived late is not chosen for balance again, only when the present one fails or lags.

**Test.** `ParentSelectorTest.shouldNotReturnOverASlowLinkUntilTheOtherParentFails`.

**Cost.** Children can stay unevenly spread after such a link has recovered, until a restart or the next day.
