# Deferred writes

**Problem.** In the full surge, one serial disk took 402 MB/s, of which the journals were 104. The output logs (186) and the ITCH files (40) can be derived again, but [each sync waited behind them](disk-bottleneck.md), and a long peak [ran into the disk's throttling](disk-throttling.md).

**Decision.** A surge keeps both in memory, within a budget, and writes them slowly afterwards.
