# A promotion that proves what it keeps

## Problem

Bugs [702](bugs/702-promotion-trusts-emptied-replicas.md) to 706 and 708 to 710 had one cause. The command concluded from the answers it happened to get that nothing was lost, and each step changed something that a later one could not take back.
The simulator had run one promotion at a time, on intact disks and one day.

## Three phases

1. **Check.** Both sites answer, the new one is on the old one's day, can serve, and is current.
2. **Prepare.** Fence both sites, copy entries, judge the evidence, and write the fork to a file on each replica.
3. **Commit.** One ballot makes the site active, with its revision as the generation. A replica appends the fork of that generation when it starts.

The proof concerns the site that was active last, which in a switch back is the one being promoted. Two fenced sites looked alike, so `site.toml` now records the role before the fence. Comparing revisions instead would have rested on the hosts' clocks.

## Where the fork waits

| Option | Result |
|---|---|
| In the journal, as before | It blocks the entries that the old site supplies later, and makes the standby look more advanced in a switch back |
| Truncate it in the next attempt | Needs a record to tell it from the fork of a site that was active and never elected a primary. A losing command could truncate the winner's |
| In the configuration | A replica that lost its disk would append it at position 0 |
| **In a file named by its generation** | Journals hold only real entries, and a late request of a losing command is harmless. The code that skipped earlier forks, and the message about orders that they had canceled, are gone |

## Ordering the fence

| Option | Result |
|---|---|
| A term before the day in the ordinal | A fence would put an earlier day back. After the day, an overlapping `next-day` undoes it |
| A ballot, like any change | This was the plan. A command that is killed after the accept leaves a proposal, and the next unrelated command would finish it and stop the market. A token or a successor has no quorum to ask |
| **A state that only advances** | Nodes refuse or fence files that would undo it. It covers all three kinds of fence, and needs no quorum |

A complete change is stored by two replicas of every partition, and a fenced replica confirms none. So the newest files of two fenced replicas of one partition have them all.

## Overlapping promotions

Each command reserves a revision at its own site, then one at the other, and commits under the first. Of two commands in opposite directions, one reserves the other's site after that one has, which makes that commit fail,
or it finds the commit accepted and stops. A reservation writes nothing, so this adds four round trips and no sync.

An accepted commit that no replica has stored is dropped by the next attempt, unlike other proposals. Finishing it could replace a site that has traded since.
The other site cannot drop it: the command may only be paused, and a node stores a commit without a vote. So a switch back is refused until that promotion is repeated. One seed of `PromotionCampaignTest` expected otherwise, and the scenario now states this rule.

## The wait for the old site

Waiting only for replicas that had answered within 3 s would have kept the ten seconds of a promotion after a power cut. But a standby lags when its link is bad, and that is when a live site is silent for a few seconds.
So a silent replica gets the whole `--timeout`, and only a refused connection ends the wait.
