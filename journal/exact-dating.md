# Dating an order's wait

## Questions for small machines

One machine has no jitter and no tunnel that preempts the event loops. 14 four-core machines are the fewest that run half the surge as before.

1. Did the orders that are refused there for a wait in a socket really wait? Kernel receive timestamps bound each wait from below.
2. How much of the charged wait is time off the CPU, and how often does a hypervisor's pause appear as CPU time?
3. Which causes of refusals remain, beside c99d415 and d7052dd?

A second series asks whether sampling the sockets' readiness during long iterations helps there, and how the changed product compares with the two releases.
