# Bug 203: A removed FIX session logs in as the new owner of its username

Status: fixed.

**Found by.** An independent tester of the clients.

**Symptom.** The former member's drop copy got another member's orders, and most orders got busy.

**Cause.** Sessions and links were matched to accounts by username.

**Fix.** The shard and the order gateway compare the session number, and a FIX link's password includes it.

**Test.** `DropCopyTest.shouldNotLetARemovedSessionLogInAsTheNewOwnerOfItsUsername`.

**Cost.** None.
