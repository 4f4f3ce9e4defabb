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
