# The last openings of a commitment

**The problem.** A commitment's padding covers nine openings, and a proof that fails after its permit wastes one. Nine were enough for two
corrupt nodes among seven provers, and for nothing more. The easiest attack needed one node: in a triple it let each candidate's proof get its
permit and then fell silent. Each try opened the tape of the balances, so after seven the next full crew's result could never be proved.

| option | why not |
| --- | --- |
| more padding | an opening is 1% of every row, in every slot. Five makers can need ten triples for each of a tape's two proofs, and crashes have no bound |
| give the last opening only when all seven answer | the triple that gets it can still fall silent |
| resume a stalled proof, and choose triples so that one must be honest | five triples among seven makers, but ten among five |
| commit again under fresh padding | showing that it is the same words opens the old commitment, which can be spoilt too. Without that, the link between two slots is not sound against all seven |
| a proof by five or more, of which any three show columns | the queries must bind all 35 triples' responses, which costs five bits and a second verifier. Three crashes still waste it |
| **let any five finish the triple's own proof** | chosen |

None but the last was built. It came from asking what a prover still knows, after the permit, that nobody else does. Its columns and salts are
shares, so that is only its Merkle paths, and those can be told first. An inquiry already played a failed proof again up to the permit.
So salvage is one more announcement and one more round, and the verifier has not changed.

**What it costs.** Nothing while openings are plentiful, as jobs are guarded only when they would touch the reserve. But the reserve is taken from
triples: a candidate used to have up to seven tries on one state, and now has two to four. We chose to refuse slots, which spends nothing, over
settling results that cannot be proved.

**A test that showed too little.** The first test of a crash passed without reading the crashed node's disk, because the two `squanderer`s'
honest cores gave the inquiry their own records. They now keep them back.

**A hole in the first version,** found by reading it again. A link's transcript covers the opened words, but the queries follow from the members'
*shares*. Two liars in a triple could shift their shares and leave the words alone. The inquiry, which has the true shares, then drew other queries
on the same transcript: it would have opened columns that were never counted, and exposed the honest member. The queries are now in the transcript.

## Who may use the nine openings
**Column queries.** A commitment's random padding hides nine sets of column queries. No node answers one without the ledger's **permit**, which counts it.
A healthy tape uses up to three, and a job that fails after its permit wastes one. A three-node crew that wastes two is rested for 20 slots.

Each commitment reserves one set for each proof still to come, one for each node that has not joined it, and two for corrupt nodes. A job that draws on those is **guarded**: its members first store all that they have signed.
If it fails, any five nodes can **salvage** that very proof, with no further query. Only a lie can prevent that, and the liar is ejected. So every result is proved once five honest nodes are up together.

**Void tapes.** A tape whose making failed never enters the stock, so its seeds may be revealed to find the liar. No other seed is ever revealed, as that would strip the padding from live commitments.
