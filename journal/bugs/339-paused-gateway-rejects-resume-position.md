# Bug 339: A gateway that was paused during `add-member` terminates a drop copy

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** A drop copy resumed a new session's stream at the resumed gateway, got `INVALID_RESUME_POSITION`, and ended.

**Cause.** Since bug 64, a refusal by the configuration was final unless the gateway was cut off. But a gateway reaches a primary before its next poll of the configuration.

**Fix.** It holds the refusal of a password, day or resume position until a later poll has a quorum. The refusal is final only if that brings no change, within 1 s.

**Test.** `FinalRefusalTest` and `ConfigPollerTest.shouldAnswerARequestOnlyWithALaterPoll`.

**Cost.** Such a refusal takes one poll longer, and is never final while no partition has two replicas that answer. Refusals cause at most 50 polls a second.
