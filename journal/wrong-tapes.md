# Checking a wrong tape message

**The problem.** The evidence is checked by playing all the makers again. That was done inside the block, by every validator and every follower,
nodes included. At full size a making by seven takes 1.9 s of one core to replay (`proof_costs`, one thread, one run on a busy machine). So each
conviction, and each false accusation, would have stopped the ledger and then every node for about two slots.

| option | why not |
| --- | --- |
| take three nodes' word, of which one is honest | nobody is to be slashed on other nodes' word, and three corrupt nodes could then take the other four's bonds |
| apply it a fixed number of blocks later, with the replay in a worker | whoever has not finished must still wait, and a follower that catches up replays them all |
| make the replay cheap, by checking one chunk | a chunk of a later round follows from all the opened words before it |
| **validators replay in a worker, and post findings** | chosen. Two of four that agree include an honest one |

Only the last was built. Followers now replay nothing. `quillmark verify` still does, so a false finding by two validators would show.

**Stalled makings** are replayed too, by their makers, since an accomplice's stall used to hide a lie (seed 15707). That is bounded at eight in six
tolerances. Makings that end because a node has gone are not, as that is what every honest pause looks like.
