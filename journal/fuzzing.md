# Fuzzing

    fuzz/run 120                # every target for 120 s, four at a time; or name some

libFuzzer, with overflow checks and debug assertions, and no sanitizer, as there is no unsafe code in what is fuzzed. No corpus is kept:
each target makes real objects when it starts, most of them by running the simulator.

## Getting past lengths and signatures
Mutated bytes stop at the decoder or at a signature, and the checks behind those are the ones that matter. Deriving
`Arbitrary` would touch every type, and still give nothing that a real ledger would take. So twelve of the eighteen targets
read their input as choices: a real object, a field to change, and whose keys sign for the result. The fields are found
by watching Borsh's reads, so there is no schema to keep up (`fuzz/src/bend.rs`). A whole process is played again through what it
heard in a simulated run (`qm_sim::Playback`), with bent messages put in between, dozens to an input.

## Results
One core each, on a busy machine. The first run was of 120 s at 8e8c9da. The second was of 60 s at dc0c185, after the
change to lists below. Each began with the corpus of shorter runs before it, and counts going through that. Edges are
libFuzzer's count after the first, libraries included. Line coverage was not measured.

| target | reads | beyond "no panic" | first | second | edges |
| --- | --- | --- | --- | --- | --- |
| `frame` | frames, `Message` | one encoding for each value | 4,556,934 | | 2,176 |
| `consensus` | entries, testimonies | the same, for entries | 4,180,883 | | 1,425 |
| `ledger` | signed transactions, `check` and `apply` | what it admits can be run | 24,159 | 12,934 | 11,987 |
| `certified` | certificates, blocks, snapshots | no change passes | 110,695 | 81,372 | 5,749 |
| `sessions` | a tape, a run, a slot proof, with up to two liars | no wrong result, no honest node accused, a full crew finishes | 4,069 | 1,681 | 11,003 |
| `keys` | dealings, complaints, reveals | no wrong value passes | 521,291 | 290,327 | 1,667 |
| `proofs` | tape, sheet, join and slot proofs; their evidence | no changed proof passes | 189,894 | 70,282 | 4,809 |
| `evidence` | evidence, evidence files | two nodes frame nobody | 22,138 | 10,759 | 8,460 |
| `client` | what relays send | no false outcome or alarm | 11,824 | 7,508 | 8,537 |
| `relay` | all that it is sent | no halt | 2,362 | 1,381 | 16,528 |
| `validator` | the same, but for consensus | no halt | 1,665 | 1,047 | 16,509 |
| `node` | the same | no halt | 198 | 198 | 26,414 |
| `genesis` | the file | its hash survives a rewrite | 229,145 | | 3,487 |
| `http` | order and rule bodies | prices survive a rewrite | 3,796,272 | | 3,567 |
| `fix` | a connection | rising numbers; answers decode | 1,302,016 | | 1,231 |

**They found no fault in the venue.** The one failure was a mistake in the `genesis` target itself.

### Later runs
At the lowest priority on a busy machine, so each cell gives the inputs and the processor seconds that they got, starting up included.

| target | 90ebc4f | 9a8341f, with the faster `processes.rs` |
| --- | --- | --- |
| `tls`: either side of a handshake, a meddler between them, and the greeting and frames at a real shell | 37,779 in 28 | |
| `frame` | 2,484,448 in 72 | |
| `consensus`, now with remains | 2,321,193 in 60 | |
| `keys`, now with handovers | 247,710 in 53 | |
| `ledger` | could not start | 29,154 in 95 |
| `certified` | 66,106 in 63 | 154,141 in 112 |
| `sessions` | 2,848 in 67 | 5,403 in 114 |
| `proofs` | 43,368 in 33 | |
| `evidence` | 18,310 in 116 | 21,174 in 145 |
| `client` | 10,517 in 80 | 16,253 in 110 |
| `relay` | 1,823 in 56 | 2,381 in 62 |
| `validator` | 837 in 71 | 1,259 in 95 |
| `node` | 1,236 in 356; then, made faster, 1,603 in 178 | 867 in 132, most of them the last run's again |
| `genesis`, `http`, `fix` | 697,787 in 138; 3,823,287 in 38; 417,351 in 29 | |

They too found no fault in the venue. `ledger` had stopped working when blocks began to be abridged, as it read its chain off the wire. CI only compiles the targets, so it could not tell.

**Making `node` faster.** It ran two inputs a second, as each plays a whole node from its start. We guessed that the counters in the curve and hash libraries were the cost, and left them
out (`fuzz/instrument`): 3.5 a second. The profile was then flat, but for a fifth in libFuzzer's own entropic schedule, which is now off. With that, half the stock, and seven inputs in eight stopping once
every kind of message has been heard, it is 9. Much more would take copying a running node, which a core does not allow. It still needs hours.

### Findings and salvage
No target judged a validator's finding, and none reached a salvage. Two were added on top of 2c56a5d, and each ran for 240 s on one core of a busy machine.

| target | reads | beyond "no panic" | inputs | edges | taken out, and the inputs to find that |
| --- | --- | --- | --- | --- | --- |
| `findings` | findings on a true accusation and a false one, signed by one validator | alone it settles nothing, and it turns no case | 167,886 | 3,008 | the check of a finding's signature: 3 |
| `salvage` | a guarded prover's paths, and two inquirers' messages | the very proof or none; no honest node exposed or accused | 4,220 | 9,108 | the check of paths after the first block: 6 |

They found no fault in the venue. `salvage` does not ask that the inquiry finishes, and is of a slot proof and not of a join.

### Memory and time
`frame` stopped at 1 MB and looked only for panics, so it missed [N2](bugs/N2-one-frame-kills.md). It now also fills one list of a real message with short entries, to at most 2 MB as a rule, and now and then to the most that any
role takes. Decoding may take 48 MB and 24 times the length, and 50 ms of processor time and 200 ns a byte, and may keep no more than a link reckons with.

At 84922c5, in 20 minutes each on one core of a busy machine, `frame` tried 51,109 inputs and reached over 5,100 edges, and `ledger` 391,785 and over 12,000. They found nothing.
With the bound on short bulletins taken out, `frame` missed that in its first 2,627 inputs. It failed on one of 140 that were made by hand to fill each kind's first lists to the limit: 8 MB took 412.
So the longest frames are too rare in a short run.

## Can they fail?
Ten checks were taken out, and each target was started from its seeds alone.

| taken out | target | executions to find it |
| --- | --- | --- |
| a relay's bound on a packet's slot | `relay` | 10 |
| a node's bound on a trader's number | `node` | 11 |
| a client's check of a certificate | `client` | 11 |
| a dealing's second proof | `keys` | 88 |
| equal lengths in wrong-share evidence | `evidence` | 124 |
| that a certificate names its block | `certified` | 177 |
| the length of a slice of products | `sessions` | 2,001 |
| that a proof has no message left over | `proofs` | missed in 103,194; then about 105,000 |
| that a reference's asset is listed | `ledger` | missed in 16,880 |
| the bounds on a maker's rule | `ledger` | missed in 46,939 |

The first miss showed that lists were only ever changed at the front. Now any item can be dropped, doubled or moved.
The `ledger` target has no model of what should be admitted, so it sees only what leads to a panic, and the board filters
bad rules a second time. Nothing has yet shown that this target catches a fault.

## Not fuzzed
Malformed messages inside the encrypted part of a TLS handshake, commonware's own links and requests for blocks, HTTP and WebSocket framing, a live auditor, and
what is read from disk. A strange transaction that the ledger admits is followed through the ledger, and not on into
nodes and clients. Proofs are at toy sizes.
