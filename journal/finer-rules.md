# The finer rules, which the manual leaves to the code

**The problem.** The manual spelt out every threshold of the scheduler, and every corner of the client. A newcomer could not read those pages, and each change of a rule had to be made twice.

We thought of a second, longer manual beside the crates. It would have gone stale in the same way. The modules' own comments already give these rules, so they are the reference, and the manual keeps what a user or an operator meets.
Below is the connected account that was cut, with its reasons, as it stood at 946df58b. The last two sections are of 0a8a63e5. It is not kept up to date.

## The ledger
### A slot
| step | who | what the ledger checks |
| --- | --- | --- |
| packet | each trader and maker, to each node, with a MAC | |
| receipt | each node signs the Merkle root of what it got | |
| **seal** | a validator, from the receipts | their signatures and roots, and that the slot's packets are just those that three receipts list (of two, the lower hash). A maker's packet is a run of rows, and counts only if all are in. The references of the slot after next are announced, unless they have been: they wait for a seal only until it is half a slot late |
| **attempt** | the ledger | it names a crew, and assigns a tape that no other attempt will ever get. It hashes the packets and the sheet's commitments into the seed that checks makers' packets |
| **result** | the crew signs a claim | the slot's current attempt, the state before it, the slot's lottery, and the outcomes under the claimed root |
| **verdict** | the ledger | one for each slot, in slot order. A result's repeats the slot's references, and names the balances that had a transfer |
| **release** | any holders | the tape's 21 nonces, and only after the verdict. They unmask the outcomes, and the verdicts on withdrawals |
| **proof** | three nodes | that all three name the same hash, and that it starts from the commitment that its parent's proof left |

If five of the nodes in the seal reach each other, the crew is **full**, and all in the seal are in it. Its words are vouched for, so five votes make its result
final, and the proof follows. Otherwise it is a **triple**. Its three votes make only a candidate, and the
verdict comes with the proof, which its members hold back until the validators have the state.

**An attempt does not wait for the verdict before it.** Those without one form a **chain**, each starting from the last.
- A full crew's next run is opened as soon as its slot is sealed, while one other is still running. Its first three rounds read no balances, and go at once.
  A member that has finished the run before knows the only result that it can have, and goes straight on. Its vote waits until that result is recorded.
- A triple's next run is opened on a candidate's state, up to three candidates ahead, and only for the same triple. It does not run
  ahead while its attempts keep being cut off at their deadlines. If it has taken the first slot over with less than one and a half times its usual
  time left, the whole chain hangs on that proof. Until that slot has its verdict no background job is opened, and no run whose slot has more time than that.
- Verdicts stay in slot order, and a proof is announced only with its verdict. If an attempt fails, all after it are abandoned:
  their tapes are spent, their nonces never come out, and their transfers wait again. Each can still be reported spoilt, and looked into.

A slot in which fewer traders than the floor take part serves no order. If transfers are waiting, or a handover, it is run with no packets, and its verdict says so. Otherwise it is refused.
The custodian may change the floor, from `floor_notice_slots` after the bulletin that announces it.

A slot is refused if fewer than three nodes answer, if no usable tape or sheet
is left, if no crew can take it, as no three can prove with the stock or their work has lately failed (it waits half its deadline if nodes that are not yet present are heard), if more than 30 results lack proofs or nonces, after six attempts, or at its deadline. An attempt is not started with less time left
than the middle one of the last three took and an eighth more (full crews and triples apart, and never over three quarters of the deadline). Until it is timed, a triple is given a run and one and a half proofs. So a venue that has fallen
behind drops slots and catches up, and one slow run costs no slot but its own. A run that has taken twice that long is given up
before its deadline, if the next slot would otherwise have too little time.

**Outages.** While the nodes are down and the validators run, each slot is sealed with what receipts there are, and refused. When the ledger itself
has been down, the next slot to be sealed is past its deadline. The ledger then **skips** every slot that has closed: one bulletin refuses them all,
unsealed, and sheets are made for the slots ahead. So the work of resuming does not grow with the outage.

### Scheduling
Nothing in this section costs a bond, and no secret or answer depends on it. It is there so that **while five honest nodes reach each other
and the ledger in good time, no slot is refused, whatever the other two do.** A run needs only five, so all that two can do is to starve
the venue of preprocessing or of proofs, which need every member of their crews.

**Links.** Nodes send each other ten heartbeats a slot, and each receipt lists the peers that were heard in the last eight. A link is up only
if both ends say so, so a corrupt node can cut only its own. Every crew that needs all its members is a clique. One seal brings all seven
lists at once, so a split of the network is seen whole, and the triple that takes over lies on one side.

A member of an attempt does not wait for that. If it hears too few of its crew to finish, not counting those that have lost their seats or missed a seal, it says at once whom it **hears**, which cuts its other links until the next seal. In a full crew's run three silent heartbeats are enough. The attempt ends when too few are
left that reach each other, and goes first to a triple of which all three hear fewer than five. Two corrupt nodes gain nothing by it, as five honest ones keep their links. An honest node that is silent for 300 ms while two others are away costs a tape.

**One allowance for each job.** A member may wait for the others for two slots in all in a full crew's run, for one each in a triple's run and its proof, and for three in the background. Its own
work is not counted. It then says who took a third of that time, and the other members say the same. Once all but one have, or a slot after the first was done, the job is **overdue**. Where traders wait for a triple, two members are enough only if both blame the third alone. Otherwise the third has a quarter of a slot to speak. A background job
may still deliver, since a full wire looks just like a slow member, but while it is open its crew is treated as if it had failed. A job fails when

1. too few members are left that have not restarted, lost their seats, or been cut off from each other;
2. a member of a whole crew finds it spoilt or cannot do it; or, two thirds of an allowance after the first was done, too few report the same;
3. traders wait for it, and its slot is out of time, or it is a triple's and overdue, and the attempt has had its usual time (half as much again, and three slots at least, if that triple has stalled before), or all but four of a full crew have spent the allowance;
4. nobody waits for it, and it is three allowances old;
5. it has no permit yet, its crew has meanwhile failed another job, and there is another crew to name; or
6. it has had its permit for a slot, and a proof that traders wait for is waiting for its turn.

An inquiry ends only by the fourth. It names everybody, so that nodes that come back can join it, and is tried 32 times. So a liar gains
nothing by giving up on it. Up to 16 jobs wait for one on each node's word, so false alarms use up only their raiser's. Any other run of a triple that
fails waits too, since a liar can stall before anybody sees its lie: as many as the stock holds and eight, within 64 MB. Those are tried twice, when the stock is full again. They wait ten minutes at most, and a tolerance for each job that waits. So does a sheet that was spoilt among fewer than seven, until a node is there that was not among its makers, and 16 on each node's word. The least tried goes first.
Once all that wait take 128 MB, no other run that only stalled does, and a spoilt run or proof only on the word of a node that has none waiting. While all failed jobs take that much, a checkpoint forgets those that await nothing and are over a slot old.

**Disputes.** This is dispute control (Beerliová-Trubíniová and Hirt, 2006). A failure leaves a **dispute**, a set of nodes of which one is
at fault: a member that went away, the ends of a cut link, or else the whole crew. So does an overdue job that ends for any other reason. It also leaves **suspicions**: where one member waited
for another that was not itself waiting for a third, on their link, and on the other alone if it waited for nobody, or is late towards a single member for the second triple running. A crew's are added up, each in inverse proportion to its age. Two corrupt nodes can make honest ones suspect, so suspicion only orders the search.

- Preprocessing goes to the largest crew that holds no dispute, and after two failures to crews of five. One of those 21 is honest, so at most 22 crews fail. If the trouble recurs, and the stock is full, each of the other two is tried with the five, so that one bad node keeps no sound one out.
- A triple is the one that is honest for the most pairs that would explain the disputes. At most four fail. Among equals, proofs go round, three seats a slot. For a slot's run more than two nodes must be at fault, so there suspicion comes first, and the triple that ran the last slot goes on until it fails.
- A mark is heeded for 4 slots, twice as long each time that it recurs, up to 20, and is forgotten after 600. While the stock is short, or more than
  four results lack proofs, all that is remembered is heeded. So it is in choosing among crews of five, as a second chance is worth its risk only for a larger crew. If every crew holds a dispute, the one whose latest is oldest is tried.
- A crew that traders waited for in vain leaves a **stall**: on the triple, or on every five of a full crew. A slot goes to a full crew only if five of it hold none, or no triple can take it. A stall ends when the slots that it held up are past their deadlines, and a tape has then been made.

**The least stock.** A bad crew is given work for the allowance, the honest work, and a slot in which a member may keep back its report: 5 slots, if a
making takes one. So the stock against two nodes that adapt is 22 × 5 + 2 = **112** slots, and the default is 120. The search is not repeated before
the stock is made up, if five nodes can make 1.25 tapes a slot. Four bad triples leave about 20 results unproved, of the 30 allowed. Nodes that are only
late are found at the first try, and 12 slots outlast them. With slots under half a second, allowances are those of half-second slots, and the stock must be larger in proportion.

### Stock
The venue opens when the genesis file's opening level of tapes and sheets is made. After that each seal opens the making
of one tape and one sheet, so every healthy slot has the same four jobs. The opening stock is made eight of each kind at a time, and fewer above 4,000 traders. A sheet is for the first slot that lacks one, unless makings have become too slow for that slot: it is then for one that they can be in time for. An attempt gets one of the tapes that cover the fewest accounts: the oldest of those that the most answering
nodes have committed to. Nodes that missed a making
join it in the background: first what a proof is waiting for, then the tape of the balances, then the rest in the order of its use. A sheet that failed joins have left no opening to spare is made again, and the new one serves if it is ready before its slot is sealed. Three nodes can use only what all of them
have committed to, so `status` counts only what the worst three of those who answer can use, and a slot that they cannot run is refused for that reason.

**Recovery yields to runs** (`scheduling/background.rs`). Each slot opens one making of each kind, for all epochs together, while fewer than 16 are under way. Every fourth opens two, while fewer than six are. Whatever else a fault has cost passes through a **window**: only while
fewer than four makings and joins are under way, the scarcer kind first. So it goes as fast as the machines finish it, and builds no queue. A full stock also has one join outside the window.
There are two joins at most, and one that a proof is waiting for does not yield. Only for the first three quarters of a full stock are there up to eight, or a third of the stock if that is less, while runs take under half a slot, no join is two slots old, and none has lately failed.

| when | stock kept | tapes made up, and joins | final results in proof |
| --- | --- | --- | --- |
| a sealed slot is waiting for another | half, unless a stall waits for a tape | none | 3; 6 if over 10 lack proofs. Beside a triple's chain 1, and none while a slot has no attempt |
| over 10 results lack proofs | all | none | 6 |
| otherwise | all | through the window | 6 |

A triple is **late** if it began a slot of its chain with under one and a half times its usual time left. While a full crew waits for such a chain, nothing is opened in the background but a tape or sheet that the next five slots lack.
And beside any such chain, a search for a liar waits until the failure is nine slots old.

If jobs run out of time while slots are being refused, the window is two, and a slot's own makings wait until fewer than two of their kind are under way. So machines that cannot make a tape a slot still serve some slots.
They serve about half of what they could, as the full rate is tried again whenever no job has lately run out of time: from the ledger, slow machines look just like a slow crew.

**Openings.** A commitment's padding covers 9 openings. No node opens columns without a **permit**, which the ledger
gives once for a job, when the whole crew asks on one transcript, and counts against every commitment that the job
opens. The making is one, a slot's proof one, and the next slot's link one. A job that fails after its permit wastes one.
A triple whose proofs have done so twice since the last result **rests** for 20 slots, and again after each further one. So it leaves some for other triples, or for when its trouble is over.
After a rest, and while there are not five nodes, the permit for its first slot waits until it has proved a later one. Only the first opens the tape of the balances, so a triple that is still in trouble wastes nothing of that.
Such a slot is not begun without time for both, and a triple that is too slow to do both within a deadline is not asked to.
Nor is such a triple given the proof of the last result, if that would take the last opening to spare, until no three have stock to trade with.

Each commitment keeps a **reserve**: one opening for each proof still to come, one for each member that has not joined it, and two
for corrupt nodes. Ordinary jobs may use only the two to four that are over. After that a proof or join is **guarded**:
- Before it asks for the permit, each member announces its Merkle paths, and puts all that the crew has signed on its disk. A prover also sends that to the other four nodes, who keep it too.
- If it then fails, an inquiry **salvages** it. Any five nodes play it again, open the same columns, and so finish that very proof,
  with no further opening. This is tried until it works. Salvages take turns, and the search for a liar goes on beside them.
- Only a wrong share or a wrong commitment can prevent that. The inquiry convicts either, and the member is ejected.

So crashes waste none of the reserve, and two corrupt nodes waste two. Every result is proved once five honest nodes are up together.
A triple's candidate cannot wait for that, so it never touches a reserve. A healthy venue guards nothing, even with two nodes down.

**Void tapes.** A making of a tape that fails is void, and its seeds may be revealed. Nodes replay it at once if a member reports it spoilt. A zero where none may be
counts as spoilt, since a liar can feign it. So they do if a member gave up on it for any other reason, as a stall
can hide an accomplice's lie, but only eight in six tolerances. The rest wait for a tolerance, and until runs keep up and the stock is three quarters full. All are forgotten after six, and the rest also when their epoch stops serving. Such a tape has never been in the stock, and never will be.
Nothing else is ever void: the seeds of a sheet, a join or a proof would strip the
padding from live commitments.

### Keys and epochs
1. **Appointment.** Once an epoch has served `rotation_slots`, a day by default, or after an operator is ejected or replaced, the ledger starts two new ones, one after the other
   (why). The custodian may start such a pair at any time, and may give seats to new operators, who sign for it. So must three operators who hold the balances, are not out, and stay. An epoch that is stuck is got past by starting another.
   The ledger does that itself if one is not ready twelve tolerances, and 10 ms for each trader, after five have posted. Each further try has twice as long.
2. **Dealing.** Each member posts a fresh key. Dealing starts when all have, or a tolerance after five have, and is only to members that have posted. A dealing must have a part for all who had when its turn began. For each pair the five holders take turns. A turn ends on a
   complaint, which anyone can check, or after a tolerance. A key is settled when three holders accept it, and its other recipients have too or have had a tolerance.
3. **Asking.** A member that was left out or cheated, or has lost its disk, signs a request, and the other holders encrypt to it the keys that they have in common. It checks each against the public key on the
   ledger. They answer only for epochs that are in use, and with what they have even while they lack others themselves.
   In case it is down, they also post those keys on the ledger for each member that has not accepted all its dealings, under that one's spare key.
4. **Ready.** A node says so once it has its keys, has left the absent theirs, and has agreed keys with every account. When five have, and the rest who posted have too or have had a tolerance, the committee is announced.
   Its first slot is the first that has no sheet yet, and at least eight seconds away. So the stock turns over into the new keys at the usual pace.
5. **Handover.** Its first run reads the old epoch's masks. A seat's new operator asks for that seat's old keys as in step 3, so all seven seats can work on that run, its proof and any inquiry.
   They also do the proofs, joins and inquiries that the old committee has left, if that one has empty seats.

The state remembers the epochs in use, and the 32 before the latest. Evidence from an earlier one is stale.

### Accounts
The custodian's instructions are numbered without gaps. A new account takes part once the tape and the sheet of a slot
were both begun after its admission, as were the sheets of all later slots. Once an attempt has it, a tape that would leave it out is thrown away. Transfers wait in order, and each attempt takes the oldest that fit, at most one for
a balance. A deposit counts towards the venue's cap on its asset at once, and a withdrawal only when its verdict is out.

Each instruction has a **memo**, which no consent covers. It holds a random reference, which tells equal deposits apart, and the number of verdicts that the custodian has
written in its own books. The ledger forgets a verdict only once it is booked, no halt can go back to balances from before it, and 1,024 later ones are given.
So a custodian whose own tools book nothing makes the ledger's state grow by about 40 bytes a transfer, as does a result that is never proved.

Before it pays a withdrawal the custodian posts a **payment**, which names that instruction. The ledger takes one for each, also after a halt, and keeps the number of every withdrawal that has had none.

References may be posted up to 64 slots ahead, in any order. For each asset the latest slot's stands, for 30 slots. A slot's are announced
when the slot two before it is sealed, or as the venue opens, and nothing changes them after that.

### Bonds
| offence | shown by | costs |
| --- | --- | --- |
| wrong share | its header and five others' on one polynomial; or a response against its own column | all that is left |
| wrong tape | the same, in a making or join; or its header and a void tape's seeds | all that is left |
| wrong result | its claim, and four others' votes for another on the same attempt, in its crew or in an inquiry. Honest nodes never differ on one attempt | all that is left |
| equivocation | two receipts for a slot, two claims for an attempt, or two headers for a round | all that is left |
| false opening | its signed roots, of the wrong length; its signed columns, which do not parse or fit its roots; or its signed paths, and five nodes' shares of the true column. It is recorded as a wrong share or tape | all that is left |
| false proof | the bytes whose hash it signed, and the certified statement that they fail to prove | all that is left |
| silence | the ledger's own record | a tenth, and at most half while it keeps its seat |

Evidence that rests on five **witnesses** holds only if three are honest, and an identity key outlasts its seat. So the ledger takes a witness's word only
while it sits on the committee, or has posted a key for the epoch that the balances are under, or a later one. A seat's witness may be
any such operator of that seat, so newcomers can convict a liar that has been replaced. The accused must have signed with the key that it had in the epoch named.

Checking a void tape's evidence means replaying the making, which is far too slow for a block. So a node brings it in a signed **accusation**,
which waits in the state. Each validator replays it in the background, and posts a **finding**. The ledger acts when more validators agree
than can be corrupt. If the evidence was false, it takes no more from that node.

Only a lie or an equivocation **ejects**: the operator is named in no crew, and owes nothing. A replaced operator's bond stays
locked for 60 tolerances, counted in beats, after its epoch is out of use. Evidence that comes later is stale.

#### False proofs
The ledger checks no proof. It takes a proof's hash on its **signers'** word, and when a result is proved, the header names the hash of its whole
**statement**: the attempt, the result, and the roots, hash and signers of each proof that it stands on. So a false proof carries its own evidence, and can be brought at any time.

1. Anybody sends a validator that header's certificate, the statement and the proof's bytes: about 5.5 MB at 40,000 traders.
2. The validator checks the certificate and two hashes. Only then does it run the verifier, in the background, and once at most for each proof.
3. If the proof is false, its finding opens an accusation, which the others check as they do a wrong tape. A validator that upholds one which is dismissed can open no more.
4. The signers lose their bonds, and the venue **halts**. No job is opened and no instruction is taken. Slots are still sealed, so that each is refused as `Halted`. No silence is counted.
5. The ledger records the slot from which results are **void**: the first that stands on the proof, or an earlier one that was never proved or released. It goes back to the
   balances before that slot, and puts the transfers since back in the queue. An earlier false proof moves it back again.

Nodes keep the balances that the last `challenge_slots` proved results left, and the keys to them, for that many sealed slots: two minutes by default. Within that time
the last resort gives the final balances. A later accusation still halts the venue and takes the bonds, and the custodian's books say which of the oldest transfers it has voided.

A wrong fingerprint for the public party, which could turn a withdrawal's verdict, halts the venue too. It costs no bond: it does not show which of the tape's makers lied.

#### Silence
1. A node owes a **receipt** for each slot, and an **answer** to each call. A receipt pays for all slots up to its own, however late it comes.
2. A node is **silent** while it has a debt that is overdue. That costs a tenth of the bond, and another for each six minutes that it lasts.
   It is the same silence until a beat at which the node owes no receipt, so old receipts that trickle in cannot have one outage fined twice.
3. An away notice excuses all debts, and "I have none" excuses a call. A call also lapses when it falls due, unless the node has been in every seal since it was made.
   The slots in which those debts arose are **absences**. `status` shows those of the last 600 slots, and they cost nothing.
4. A node that has not given a demanded header in more than 300 of 600 slots must **rest**: stay out of the next seal, if the last had five others. To be in it all the same costs a tenth. Each slot of rest makes up for one.
5. Fines stop at half the bond, and never eject. An operator that is silent when it is replaced loses all the rest.

Age is counted in **beats**: seals with three or more receipts, at most one in each slot's length of ledger time. So nothing is counted while the ledger is down, or while fewer than three nodes are heard.
**A debt is overdue after five tolerances and two beats** (`silence_slots`: 52), by when it is over 50 seconds old. The ledger sees more than a node's own gap: TCP's back-off can double a delay, a start waits for the disk, and
a new link carries its first receipt after four trips, each of which may take a tolerance. Skipped slots may have cut such a call short, so after them the count of a gap starts again, unless it is overdue already.

**So a node that is away, or late, for less than the tolerance loses nothing, however often that comes,** but for one known limit. Whenever it is back it pays for all its receipts, with a late one or an away notice.
The other two fines need its receipt in a seal, and it signs that only after it has read the seal before. By then it has answered any call that is half a tolerance old, and knows whether it must rest.

No away notice is taken twice. Each has a date, and the ledger keeps a node's 16 latest and refuses any that is no later than all of them. The node's clock may be behind those, so each validator
that it calls shows it one of them, as does one that refuses a notice for its date. It checks its own signature, and dates the next one later. It heeds each validator once in half a tolerance. A late receipt counts whichever epoch it names, if the seat's holder signed it.

| call | made | paid by | "I have none" is |
| --- | --- | --- | --- |
| for a header | by a member that shows that the round exists, within three slots of the end of a whole job that failed or a full crew's run that succeeded. Not on a node that has since restarted, missed a seal, or said in a receipt that it hears fewer than four peers | the header, which is evidence if it is wrong, however late it comes | an absence |
| to account | by the ledger when a job fails, on the members in the last seal that had said nothing of it | any answer | free |
| for nonces | by the ledger, on their holders, when a result still lacks some after two more verdicts | their release, by any holder | an absence. A node that has lost its keys says this |

### Checkpoints
Every 30 slots or 2,048 blocks, in a block that no trader is waiting for if there is one, the header names the hash of the whole state.
A follower that is far behind starts from that. The state keeps a slot until it is proved and released, and for four
slots at least. A node may prune whatever the state does not refer to.

The state also has its **lineage**: hashes of the blocks that opened a job or changed the balances, all of the last 32 and ever fewer of the older ones. By that a node
that jumps tells the history it knew from another. The lineage also keeps the point at which each seat's receipt was last taken. So the node can tell, however long the other history is, if one seat that signed in the lost blocks has
not signed on that, if fewer than three nodes have worked on it, or if it was founded anew. It also keeps the last 256 runs of four or more slots without a result, and a history from backups has one in place of the lost slots.
And it keeps where each seat had last signed at its last 128 away notices, and their nonces, as a node signs on another history only in a new life. Otherwise it can until the other is some 16 times as long as what it left out.
Beyond that it has the validators' word: each keeps a fingerprint of every block that it has executed, outside the state, and objects to a node that shows it another.

## The client
### One slot

| when, from the close | client | relay |
| --- | --- | --- |
| 3/4 before it sends | drafts cover for every trader, and makes the pads. An order overwrites its cover when it comes | |
| 1/50 before it sends | **freezes** the slot: adds pads and tags, and builds every message. Until they have gone it reads nothing | |
| its lead | sends its packets and its position. A worker then writes its journal | sends what that position lacks. What it has sent once goes again only if the position stands still, or is 16 slots back |
| nine points, from -3/8 to -1/20 | | sends every node a batch, even an empty one |
| three receipts agree | checks them and its path: *placed* | sends them, with each trader's path |
| the seal is final | a maker checks the references of the slot after next | sends the other receipts, and more paths, only if tables differ. Makers get the certificate |
| three nodes vote alike | checks its path in the masked outcomes | sends each party's path, while consensus is still at work |
| the verdict is final | checks the certificate | sends it. A result's waits up to 50 ms, to go with the nonces |
| three nodes release | checks the nonces, unmasks: *settled* | sends the 21 nonces |
| the first -1/4 after the proof | checks its fingerprint: *proved* | sends the bulletin, and each party's fingerprint and path |

On a link with many accounts, receipts, certificates and nonces go once and are checked once. Each account has its own keys and
packets. Accounts on one page of a tree share that page's path. The second relay's copy of something already checked is not checked again.

In a healthy slot at 40,000 traders, a trader gets about 4.4 KB, or 380 MB a day. Each further table that it needs a path in adds 0.6 KB. It sends each relay 136 bytes for its seven packets, and its position.

### The standby relay
Packets go through both relays. A trader gets its slots from the first, and the second only offers each, a sixteenth of a slot after it has it (`standby.rs`). The client turns to both on its next beat
if the first is down, is false, lacks a slot that is offered, or gives too few receipts. That delays one slot by under 200 ms. Both then serve for four slots, or twice as long as last time after a relapse, and until the first keeps up.
Makers are always served by both, as is a client that is starting, behind or adrift.

### Evidence
Receipts are all that a client sees of a node's signature: results reach it under the validators' certificate. A relay accuses a node whose
receipt differs from the sealed one. If the relays keep quiet, the client does (`witness.rs`).

| in hand | what it does |
| --- | --- |
| two receipts of one node for one slot | sends the evidence to its relays at its next send point, and to the validators at its turn. Once for each node and epoch |
| a receipt that lists a packet of its own which the sealed slot lacks | sends it to the validators at its turn. They accuse the node if it gave them another. An honest node's, which was only late, changes nothing |

A client's **turn** comes once in a period: 4 slots in a small venue, and 500 for one account among 40,000. So about 80 clients call the
validators in a slot, however many hold something. A call lasts two slots, and is not tried again. A client that hears of the slashing first
sends nothing, and one that restarts forgets. If both relays hide the sealed receipt and show one that agrees with the sealed slot about the client's
packets, the client cannot tell, and has not been misled.

### Alarms
| `Trouble` | means |
| --- | --- |
| `ForeignPacket` | the slot holds a packet, order or cover, that this client did not make |
| `BeyondLimit` | a fill is outside its order's limit, or answers cover |
| `Garbled` | an outcome is not one that the market can give |

The slot is still reported, as the balances did move, but it ends in `Mismatch` and never in `Proved`. Three or more nodes are corrupt, or another
has the account's keys.

A client knows its packets without a record of each. The random salt in a packet's flag word is a keyed hash of the trader, the slot and the other two
words, under a key that only the journal holds. A forged order passes once in 2^18 tries, each of the others raises the alarm, and a journal from a backup does as well as the latest.
The flag has twelve more bits, which hold the order's `Label` under a mask from the account's keys. A client that reads an order back reports its label too.
A client that has lost its journal checks only the slots that it has sent since. One who steals the journal as well as the keys is noticed only by an order, in a slot that this life also sent for.
An earlier life may have sent for a life's first eight slots, so in those both hold only for orders, and once it is cleared.
Those eight are by its own clock, unless a certificate shows that this was slow before any seal has held its packet. The relays could be replaying an earlier life's past. So if a result has another's packet in place of its own by then, it calls the validators
once, at its next send point, for their latest certificates. A slot after the eight waits until that call ends, and is judged by the clock if none has answered.

### A wrong clock
The time in a certificate has passed, and so has all that the monotonic clock has counted since. That sum is the client's *reckoning*. The client is
*adrift* while its clock is ahead of that by more than the venue's deadline (but at least 2 s and a slot, and at most 10 s), or is two slots behind the ledger.
It then sends no packet and reserves no slot, says `Silent` in each slot, and goes on reporting verdicts. An order for such a slot is missed.
Once the clock is right it listens for a slot, and sends again, with or without a restart.

A clock that is fast by less has its orders held back, from about a slot on. Once it is right it has sent for a few slots too early, and the client sits those out. The reckoning runs on through an outage of the ledger for
half an hour. A client that starts during one, or has waited that long, is adrift until it ends.

When the ledger's time is set back, any later certificate says so. The client starts its reckoning afresh, and reports the new schedule as `Rescheduled`.

### Restarts
- **Pads.** The journal reserves the next two slots. One that the disk has not reserved in time carries cover, and its order is `Declined`.
  A client that starts listens for one slot. It then sends only for slots that are frozen after that wait, that close more than a slot after the
  ledger's latest time that it heard during it, and that its journal had not reserved. Never run two clients for one account.
- **Clearance.** All that rests on the disk or the clock, so a client that starts sends only random words, until a certified result holds some of its own. No replay can fake that. Orders and quotes go
  only in a slot that the ledger is known to have announced: the slot before last is sealed, as its verdict or the next one's receipts show, or a block is dated half a slot after its close. So the result shows
  how far an earlier life can have gone, and the client is *cleared* from the slot after. No two orders or quotes share a pad, whatever the disk, the relays and anybody's clock do.
  An order is thus held back when the ledger has stalled for about a slot and a half. Three receipts for its own words clear a trader sooner, but it sends no order before that result.
  Nor do they show where an earlier life's orders end. Only that result *bounds* those, or the seal of a slot that holds its words and is refused in the same block, as one below the floor is.
  A restart costs about five slots, and lasts until three nodes have signed for a trader's packet, or a result holds a maker's. `Config::has_no_secrets` does without this, for the simulator and rehearsals.
- **Orders.** An order that was in its slot is read back from the sealed packet, so even an empty disk loses no fill. The journal
  adds those that were sent and were missed or refused. An order that was queued and not yet sent is forgotten, and nothing happened.
- **Exactly once.** A client that keeps its own cursor writes it just after each report, so a crash in between repeats that report, and a crash of
  the embedder can lose it. An embedder that stores each `Settled` passes the next slot as `Config::resume`, and has neither gap.
- **Catching up** goes at up to 16 slots in each slot. Refusals that come while a result awaits its nonces are kept, up to 1,024, and follow it at once. One relay's word that a slot is gone is taken only if the other says the same,
  or has not supplied it in 60 slots.
- **Transactions.** `Submitted` means only that one has left. A relay holds 1,024 transactions. If a stall fills it, it lets go of the oldest
  of the signer that has most waiting, and says so with `Rejected`.
- **A relay** keeps nothing on disk. It keeps the last 300 slots that had packets, and when it starts it reads
  that many results back from the validators, so a restart is no gap to its clients. It passes packets on meanwhile.

## The simulator and the replay
### Writing a test
Each link has its own stream of delays and losses for each kind of message, begun afresh each second. So one more message shifts few other draws, but a change of timing can still give another run.
- Write the plan out, and show with `assert_arose` that its situation arose. `simulate SEED` prints a drawn plan.
- Try it with `REDRAW=1`, `REDRAW=2` and so on, which draw other delays for the same plan.
- An expected failure says which slots it may refuse and how many (`may_refuse`), so that nothing else hides behind it. If only some draws show the fault, it tries several.

### What is checked

| promise | how |
| --- | --- |
| one result a slot, seen once and in order | every client's reports against the ledger's verdicts |
| a placed order is answered exactly once, by the rules | the plain matcher runs every result again. Outcomes, makers' reports and the final hidden balances must be its own, for some keys and coins. Schedules with neither have one right answer |
| an answer comes within a bound | the deadline and two slots. If the ledger is down, or five nodes stop between a verdict and its release, the client must say by then that it does not know |
| no honest node is slashed | each slashing against what the plan made that node do |
| an honest node is heard in time, and silence is counted | each node's oldest debt outlasts the tolerance just if its gap does, so a run need not be long enough for a fine |
| an offender loses its bond, on evidence that anyone can check | each evidence file is verified from the genesis file. One false header is enough, if four of its crew, or all of a whole one, took part in that round and stayed well. A node that is down or cut off for twelve beats must be fined, not counting those in which it may be calling the validators again |
| a run that a node quits is an absence, and absences from over half of the window are fined if it does not rest | the runs that were finished without it, against the ledger's bulletins |
| no slot is refused needlessly | by what the plan struck, as `check.py` does. While nodes are struck, a stock under the least is an excuse too, for a slot that did lack a tape or sheet, or whose stock the three or four that are left cannot prove with. Machines that need over a slot for each run, by `Costs::least_run_ms`, may miss a deadline once that alone would end the slot's run within a slot of it, and no more often than the best scheduler would |
| trading resumes | within 30 s of the return of five nodes, the ledger and a relay, every sound client has a new result |
| silence costs only so much | a tenth for a gap, and for each six minutes of it, at most half, nothing with under three nodes heard, and never the seat |
| the venue recovers | every member is back in the crew, every result is proved, and every fingerprint checked |
| what must never be sent | every honest message: two statements in one place, two transcripts or attempts on a tape, an early lottery or nonce, a used tape's seeds |
| a shell reads what honest processes send | every message that passes between two honest processes, by its first bytes, its length and what the receiver calls the sender, against `protocol/src/admission.rs`. Archives, auditors and commands are not in these runs |
| orders do not show | `privacy.rs` compares the time, ends and size of every message, with orders and without, under the same faults |

`planted.rs` plants a bug for these checks to catch. `disks_stay_flat` weighs every disk in each of 130 slots.

### What the simulator does not show
- Consensus is a model: a leader, a quorum and the real view timeout. The real one has tests of its own in `crates/consensus`.
  So a corrupt validator here never signs two blocks.
- Work takes no time, or the fixed times of `Costs`. So nothing here measures speed, or how much a flood slows a real process. Memory is not measured.
- The market is tiny and the proofs are toys. Rounds of many chunks are tested in `crates/mpc`.
- A signature, reveal or dealing that has passed once in a run is not checked again. What several nodes work out from the same input is worked out once (`Memo` in `crates/mpc`).
- Adversaries pool what they overhear, and never their keys. What colluders can do with their keys is tested in
  `crates/mpc`, `crates/proof` and `crates/matching`.
- Sieges try a few tactics, and not the worst that two nodes could do. They give nodes that adapt a stock of 24, which is less than the worst case needs, and one siege of 3,120 outlasted it.

### On separate machines
`scripts/machines.py` repeats a run on any list of machines that have this repository and the built program at the same path:

    scripts/machines.py ssh --hosts 10.0.0.1,10.0.0.2,...,10.0.0.16 --dir /var/tmp/run --out results \
        --workload "--traders 40000 --rate 500 --reprice 1 --slots 200 --faults splits" --replay "--stock 60"

All that `ssh` does is to run `machines.py play --index I`, with the same options, on each machine, so anything else that runs a command everywhere will do
as well. The last machine gathers the parts, runs `audit`, `check.py` and `check_faults.py`, and leaves `verdict.txt` and the small tables in `--out`. Each leaves its logs there.
With 16 machines, the first seven are the nodes, then come four validators, two relays, two machines of traders, and one for the makers, the prices and the recorder. Fewer
machines double up, and further ones take traders.

- `machines.py local --hosts 127.0.0.1:7400,127.0.0.1:7500,127.0.0.1:7600 ...` tries it on one machine.
- A machine that lost power goes on when its command is run again.
- To judge faults that you made from outside, such as `tc netem` delays, run `machines.py judge --struck FROM,TO,lag:700,node2 ...` on the last machine, with their Unix times.

#### By hand
A replay is three steps, and plain `replay` does them all on loopback. The machines share no disk, and nothing tells them what to do:
each learns the slot clock from the ledger. After the last slot each asks the recorder's machine whether it may leave, and is let go once all clients
have finished and the recorder has every block and proof. That machine listens for this on the port after its servers'. Their clocks must agree, as waits are measured across them.

A hosts file has a line for each machine: its address, with a first port if not 7400, and its processes. A server takes three ports in
a row: its own, consensus's, and one on loopback for metrics. Accounts are split evenly over the `traders` and `makers` processes.

    10.0.0.1 node0
    ...
    10.0.0.7 node6
    10.0.0.8 validator0 validator1
    10.0.0.9 validator2 validator3
    10.0.0.10 relay0
    10.0.0.11 relay1
    10.0.0.12 traders0 traders1
    10.0.0.13 makers0 prices0 recorder0

1. `quillmark replay prepare W --hosts hosts --seed SEED --dir D` writes `D/<address>` for each machine. The same arguments give the same
   files, so either copy each folder over or run this on every machine. Whoever has the seed has every key.
2. `quillmark replay host D/<address>`, on each machine, in any order, runs its processes and its share of the faults, and leaves `D/<address>/part`.
3. `quillmark replay collect --record R <every part>` merges them. A node's part holds its keys and its last states, and any three will do. The recorder's holds the blocks,
   and is by far the largest.

A machine that lost power, or whose process stopped on a full disk, goes on when step 2 is run again. One that was replaced needs steps 1 and 2.

| on that machine | after a loss of power | if it is replaced |
| --- | --- | --- |
| a server | catches up, as any restarted server. `usage.csv` covers only the time since | the same |
| traders or makers | hear again the slots whose rows were not yet on disk, with the longer wait. Orders that they were not there to send are `missed` | hear every slot again, if the relays still have slot 0 (300 slots) |
| the recorder | goes on after its last whole block | reads every block again, if the validators still have the first (12 minutes) |

**Traders' machines that may be lost.** `check.py` wants an outcome for every order, and only a client can say what it saw, so a lost machine must be replaced while the run
lasts. Parts are written as the run goes. Copy each every few minutes, its `bookmark.*` first. Prepare the replacement, put the latest copy in place as its `part`, and run step 2.
Its clients hear again all from the bookmark on, if that is within the relays' 300 slots. Those rows have their true, longer waits, so `check.py` checks all fills and balances, and
reports that outcomes came late.

A machine that is down at the end gives up on the others after 90 slots, and leaves its part all the same. One that is replaced after the end has no part: leave it out.

## Users' and operators' pages
These were cut from the manual later, as they stood at 0f7c497d.

### Trading and the desk
- With `--json`, a command's error code is the daemon's, `usage` or `failed`. `quotes` gives the mean spread of the last five fills for each side and band.
- An order's slots are one, its retries, a spare, and up to 128 for other orders' turns. It goes again only once the ledger has certified that it did not fill.
- A backup gives its orders the endings that they had. Only the reason of one that never reached the market may differ.
- A packet holds only a short label of its order's id, which one id in 4,096 shares. That is why an unused id can get `id_in_use` after a restore.
- A replacement is held to the limits in the old order's place. Each slice is an order whose `parent` names its block or list.
- In `fills --csv`, an id that begins with `-` gets a `'`, for spreadsheets. Mark-outs come from `data/slots`, which grows by 137 bytes a slot.

### FIX
- Reports have the header's routing tags reversed. A resend's age comes from OrigSendingTime, and with PossResend from TransactTime. An unflagged resend after a restore is no new order if the first reached the market.
- A new session gets the fills that were found in the last week. After a restore, an engine that has reset also gets a News.
- After a halt, Trade Cancels for fills from before the daemon's start go to every session. An order whose slots were never read gets one for each slot, up to 64.

### Making
- A packet is fixed a 25th of a slot before it is sent. Where assets share cash, a large rule gets what the smaller ones leave.
- After a restart, quoting waits one more slot for each sixteen that are read from the relays.

### Operating
- A node warns if its processor has wider vectors than its build. A validator that has just started counts for commands once it has led a block.
- The price source signs nothing while its clock is over a slot and a second ahead of the ledger's.
- Custodian's commands in one folder take turns. `withdraw` tells the ledger of a payment before it says "Pay", so any copy of the books learns of it.
- A replaced node's bond stays at stake for sixty tolerances. After an outage, silence is counted once three nodes are heard.
- If a three-node crew's disks are lost before an archive has its proofs, auditors report the gap.
- A node whose `data/` is a backup from over 128 starts ago also reports another history, and needs its `data/seen-*` deleted.
- A node is unhealthy once it owes receipts for over a third of the tolerance.
- After a halt, the earlier results are audited because colluders could expose a later false proof to hide an earlier one.

### Succession
- A lower `opening_stock_slots` opens a successor sooner. It keeps the proof parameters of the commitments that it opens.
- These are stored formats: the field, a state's layout, encoding, commitments and pseudorandom streams, the `keys-N` files with their dealings and handovers, release keys, the masks of transfers' verdicts, the first 40 bytes of `seen-N`, and what `quillmark missed` reads and prints.

### The market, and the capture test
- Above the peak, an order's chance is the first of 7/8, 6/8 and so on to 1/8, and then 1/16, 1/32 and so on, at which those who are kept fit.
- In the capture test the leads adapt, and the relays understate each daemon's margins by another 10 ms, so that no two wake together. `--fixed-leads` fixes them. A preloaded library slows the syncs, in one queue for each daemon.
- A quarter of its orders follow a cancel, a quarter replace an order, and over HTTP a quarter are blocks of one or two slices. Each is handed in during the slot before it is due, however late.

## Small limits of service and blame
- A restarted daemon's five slots count from when it gets processor time. On saturated cores it has taken 13 seconds.
- Three or four nodes trade only until the stock is used up. A liar among them, or among just five, is named only when five others are up.
- Two corrupt holders can have a key accepted by only one honest node, if the others are down or posted late. If that one goes down before it has handed the key on, the new epoch waits for it for some minutes, and the ledger then starts another.
- **Floods.** Guests [cannot keep a listed peer out or waiting](../docs/network.md#bounds), short of filling its wire or its processors. They can keep each other out, by taking up
  a server's places for guests, from the victim's own address or from very many. At a relay that keeps out traders who are not yet connected, and at a validator the custodian, auditors, archives that it does not name, and clients that [bring evidence](clients-as-witnesses.md).
  A node whose wire is flooded is fined for silence.
- **A corrupt member can make the venue slow.** A validator can fill each of its blocks with 4 MB of junk, and a seal of up to 120 bytes more for each trader. A node
  can send false transactions as fast as they are checked, and some demands of 1 MB in each slot. Neither costs a bond, and we have not measured either at full size.
- Over eight accounts, and over 0.2% of all, that send late together can put a slot off [by 300 ms](../docs/client.md#the-lead), and anybody can then order that much later than the makers quoted. The same accounts can do so in one slot of 32.
- A relay that is behind jumps to a checkpoint once three of the four validators have offered one, or once one has and no block has come for three seconds. It then forgets the slots that it kept for its clients.

## The protocol: transfers, checkpoints and small limits
The custodian's instructions are numbered without gaps. A new account takes part once a slot's preprocessing was begun after its admission.
Transfers wait in order, and each attempt takes the oldest that fit when it is booked or opened, at most one for a balance. A deposit counts towards the venue's cap on its asset at once, and a withdrawal only when its verdict is out.

The ledger takes each deposit's name, and each of an account's withdrawal numbers, once. It keeps the auditors' signatures for each debit's **voucher**. It forgets a transfer's verdict, name and signatures only once [the books](../docs/money.md#the-books) have them, no halt can void it, and 1,024 later ones are given. From then on the books refuse a deposit's repeat.
So a custodian that books nothing makes the ledger's state grow by about 40 bytes a transfer.

References may be posted up to 64 slots ahead. Each has its age, and for each asset the latest stands until it is `reference_life_slots` old. Nothing changes a slot's references once they are announced.
A verdict has its slot's references with their ages. The header that seals or ends a slot also has those of the slot after next, so a trader knows its ladder before it sends. Each takes four bytes an asset.

Every 30 slots or 2,048 blocks, a header names the hash of the whole state. A follower that is far behind starts from that. The state keeps a slot until it is proved and released, and a node may prune whatever the state does not refer to.

The state also has its **lineage**: hashes of earlier blocks, and where each seat last signed. By that, a node that jumps to a checkpoint tells the history that it knew from another, up to some 16 times the length of what the other left out.
Beyond that it has the validators' word: each keeps a fingerprint of every block, and objects to a node that shows it another.

- After a three-node crew has wasted two to four sets of column queries, such crews are refused until a full crew has run a slot.
- A salvage needs one prover's record. If all three are corrupt, or the honest one's is lost, that result waits until one of them is ejected or replaced.
- Two corrupt nodes can keep honest ones out of makings for some minutes. Meanwhile not every three could take over.
- A liar on a tape keeps its seat until a node, and then the validators, have replayed the making.
