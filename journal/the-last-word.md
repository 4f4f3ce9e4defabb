# The ledger remembers each account's last word

## The problem
A daemon whose folder was rolled back could not tell. It looked at inodes, which a snapshot keeps, and at **editions** in its old packets, which
only an archive could show it. So a snapshot undid a halt, and a cancelled id traded. Each new edition also took a slot of cover, and limits that
were reloaded in every slot kept every order from the market.

## What was built
Each packet ends with 12 bytes that the circuit never reads. At each seal the ledger copies 8 of them, with the slot and a nonce, into a register of
16 bytes an account, and the seal's bulletin has its root. `client/src/last_word.rs` has the argument that a life never overwrites a word unread.

| choice | taken | not taken, and why |
| --- | --- | --- |
| what hides the row | the account's own key, the slot, and the packet's first word as a nonce | The slot's pad: two lives share it, so the difference of their rows would show the last order's slot, and the ledger forgets old epochs. The slot alone: a successor serves slots that clients have sent for at its predecessor |
| which packets count | those of every seal, unless idle | Only results': no brake could be confirmed while slots are refused. A relay now publishes a refused slot's seal for this |
| who makes the row | the client keeps `told_before` at the freeze | 64 opaque bits from the daemon: vetoes and held-back slots change a packet after the daemon's last command |
| who is shown the register | clients whose packets are idle for want of it, at each seal | Everybody in every slot: by reckoning 0.9 KB on 4.4. At checkpoints only: a start would read up to 30 more slots |
| when it is the last | as of the slot before the life's first own slot | As of its own first result: a standby that has yet to hear of that result speaks once more. With that rule `a_life_that_returns_reads_its_standbys_very_last_word_before_it_says_anything` fails |
| the row's size | 12 bytes, so a retired id waits for cover | 16, with room for one beside each order: a sixth more of the traders' part of every table, for good |
| a new key | the word is forgotten, and says so | Leaving it: the new key would read random bits, and take them for a slot |

A seal used to choose each row's winner alone, which spliced a maker's packet with its standby's, and raised the alarm at both. With two rows
it would have done so to traders too. It now chooses one packet for all of an account's rows. Four makers then failed over side by side, on real
processes, with no alarm. Six of eight had raised one before.

## What it costs
`ledger/examples/apply.rs` with a stock of 8, at 40,000 traders and 120 makers. The ranges are of three runs of each, in turn, on a busy machine, with
the incremental profile and the protocol and the ledger fully optimised.

| | before | after |
| --- | ---: | ---: |
| a seal's bytes | 851,011 | 1,332,355 |
| applying it | 0.9–1.1 ms | 2.3–2.6 ms |
| the same, if each node lacks 1,000 packets | 4.8–5.0 ms | 9.2–9.4 ms |
| a checkpoint's bytes | 10.9 MB | 15.9 MB |
| taking it | 14–17 ms | 22–31 ms |

The register is only 0.64 MB of that. I had expected it to be the cost, but most is the larger tables, of which a checkpoint holds several. A trader
sends 148 bytes for 136, and each of its paths is 32 bytes longer. A start takes no more slots.

For shorter slots: the register is hashed whole at each seal, and could be left to the next block. Only accounts that are absent or idle need be in
it at all, as the others' words are in the last table. Neither was tried. The whole venue was not timed at full size.

## What is left
- A frozen account, and one whose relays keep it idle, cannot have a brake confirmed.
- An estate that was written from a ledger which lacks the last seals has older words. `audit` compares them only if both have as many seals.
- A relay serves only an account's latest link, so a daemon that has left hears nothing.

## The row, and when it is final
Every packet ends with a row of 12 bytes, which the circuit never reads. It is encrypted afresh in each slot under the account's own key, and is random in an idle packet.

| in the row | is | kept by the ledger |
| --- | --- | --- |
| `brakes` | a number of the embedder's | yes |
| `told_before` | the slot after the last that had an order, a quote or a retired label. The client keeps it | yes |
| 32 bits of a `Label` | with 12 in the flag, they name an order's id, or one that cover **retires** | no: they are read from the slot |

An embedder that keeps records sets `Config::keeps_words`. Any other client only copies `brakes` forward.

1. After a start or a displacement the packets are idle, and the relays show the client the ledger's register at each seal, under a certified root.
2. `LastWords` is **final** once the register is as of the slot before the client's first own slot, or later. No relay can pass an older one off as that. In a healthy venue it takes no extra slot.
3. The embedder compares it with its records, and answers with `Word`. Until then the packets repeat the ledger's word, and hold no orders or quotes. That leaves no mark.
4. `WordSealed` says that the ledger has the word, even if the slot is then refused. Only then may a brake be called saved. A frozen account's packets are in no seal.
