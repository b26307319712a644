# Bug 1160: cancels wait for seconds at a gateway that is silent during a login or a drain

Status: fixed.

**Found by.** A review, confirmed in the simulator.

**Symptom.** A gateway died, and the standby connection led to a frozen one. A cancel waited 0.5 s for the idle timeout, although a third gateway was up. At a gateway that froze after `StopSending`, it waited 2.5 s.

**Cause.** The client library watched its gateway only for requests that it had sent, and it sends none until a login is accepted.

**Fix.** The watchdog runs while any request is unanswered, sent or held. A gateway that only waits for a partition answers the probe, and keeps the session.

**Test.** `StandbyConnectionTest.shouldLeaveAGatewayThatIsFrozenAtTheLogin` and `shouldLeaveAGatewayThatFreezesWhileItDrains`: under 100 ms.

**Cost.** A gateway that is silent for 80 ms during a login can cost the session another login.
