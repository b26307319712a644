# Who may write to an archive

**Problem.** A data directory reaches its archive through a symbolic link. `cp -a` copies the link, so trading on a copy of a cluster overwrote the
original's archived segments. The copy has the same cluster ID and trading day, so identity cannot tell them apart.

| Option | Why not, or why |
|---|---|
| Refuse to replace a file | The copy can archive a segment first. Both would also read each other's later segments as their own journal |
| Refuse to start | A restore from a backup is a copy too, and must work |
| The first to start claims an archive without an owner | A rehearsal of the upgrade on a copy would take the original's archive |
| **A new archive for any directory that is not the recorded owner** | Hard links make a false alarm cheap, so the test can be strict: path and inode |

The new archive takes only the segments that the data directory had already given away: those that it lacks, below its last one.
A clone of a whole virtual machine has the same path and inode. For that case, nothing in an archive is replaced or deleted, only renamed.
