# Floods and overload of a FIX shard

A session that floods its shard must cost only itself ([bug 21](bugs/021-flood-makes-others-busy.md)). Only a third of a request's work is done when it is read, and the rest
follows its save. So the gateway's time slice for reading does not bound an iteration, and `ReadQuota` converts the slice to bytes at the loop's recent time per byte.
