# Bug 64: A gateway that missed a new day or password ends sessions

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** The library terminated at the first gateway of its list while the second was trading.

**Cause.** A gateway rejected from its own files, and the library took one gateway's word as final.

**Fix.** A gateway that is cut off from every partition closes with a reason that is not final, which also helps older libraries. The
library tries every gateway before it gives up on a password.

**Test.** `GatewayIsolationTest.shouldLeaveTheRefusalOfATradingDayToAGatewayThatReachesAPrimary`,
`shouldNotRefuseAPasswordFinallyWhileCutOff`, `shouldTryTheNextGatewayWhenOneLacksTheNewPassword`.

**Cost.** A wrong password is reported after one attempt per gateway.
