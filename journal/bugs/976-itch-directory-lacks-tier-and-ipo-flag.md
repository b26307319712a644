# Bug 976: ITCH's directory has no LULD tier and no IPO flag

Status: fixed.

**Found by.** A review against the specification.

**Symptom.** Both fields of `R` were blank, also for a new issue of tier 2.

**Cause.** The encoder wrote constants.

**Fix.** `R` has both as at the listing, in GLIMPSE too. A change of tier sends no second `R`, because a reader may start an empty book at each one.

**Test.** `ItchDayTest.shouldStateTheIpoFlagAndTheTierOfAListing`.

**Cost.** It applies from the first day that this release begins.
