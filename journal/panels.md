# 128 assets, by a panel of makers for each

**The problem.** A venue listed 32 assets at most, all with the same bands, and a new one took a succession. The circuit's cost follows the quotes that could exist, so 128 assets with 60 makers on each would need slots of 950 ms.

Every figure is `Cost::work` in milliseconds, counted by `costs`. **No change was timed by itself.** One run of the wide venue on separate machines, in slots of 600 ms, gave 1,445 ms from call to fill. The model leaves out the terms of public matrices, and with 1,024 books the lanes' prices have 40 million.

| 10,000 traders, 60 makers, 18 rounds | work | shortest slot |
| --- | ---: | ---: |
| 128 assets, a peak of 300, no panels | 1,803 | 950 |
| the same with panels of 16 | **1,177** | **600** |
| the same at a peak of 350 | 1,291 | 650 |
| 32 assets, a peak of 300 | 767 | 400 |
| 32 assets, a peak of 200, before and after | 620, 620 | 350 |
| the same with panels of 16 | 444 | 250 |

At full size it is 1,858, and was 1,859.

## The design
- Quotes are read into **places** on each asset's panel. All that follows treats a place as it treated a maker.
- **No round is added.** A maker's checks are summed over its panels through a relayed gate. Its verdicts go to its places by a public map before their wire, and not after.
- **One secret order serves all panels.** Each book then has its own swaps, as before. Keys for each panel would have been half a million words of tape.
- **The state names makers, and not places.** So clearing, a successor and the last resort need know no panel, and a panel can change between any two slots.
- **Packets and reports stay dense,** with a row for every book. A maker's client then needs no panel to write or read either. It costs the ledger about 1.2 MB a slot, and the reports 35 ms.
- A maker's worst case must stay below 2^54. So assets times `most_fills` is at most 1,024, which the usual 8 just meets.

## Where the wide venue's work goes, against 32 assets
| at a peak of 300 | 32 assets | 128 |
| --- | ---: | ---: |
| the traders' table | 65 | 234 |
| lots to the lanes and back | 59 | 135 |
| the book's one-hot, in decoding and clearing | 40 | 129 |
| makers' reports | 9 | 35 |

**A trader's row is not cheap: 0.18 µs for each balance, and a fifth of the slot.** Each word is opened once, and has a mask and a product of masks. Two counts of 28 bits do not fit in a word. A row of a few held assets would limit what a trader may own.

| cut, at a peak of 350 | by itself |
| --- | ---: |
| pairs of lanes are compared by asset and kind, and not by book | -32 |
| lots reach their seats by the whole matrix | -17 |
| two of the five scalings in the quotes' check were by one | -1 at 32 assets |

Neither of the first two pays at 32 assets. **No cut worth its code was found for that venue.** These were weighed on paper:

| idea | why not |
| --- | --- |
| no one-hot of the whole book, but of asset and kind | a 19th round, and the reports still need it |
| reports by place | about 50 ms at 128 assets, but the next run would need the last one's panels |
| two passes of swaps for a panel of 16 | 22 ms, for less mixing between books |
| four fine levels of admission in place of eight; rarer room for a block's overflow | 8 ms each, and both change what traders get |
| three counts of tickets in a word | 15 ms, but only if a book has under 256 |

## Listing while the venue trades
A listing could have brought its own bands and steps. Every client would then need the terms of each slot to read its own words, and a stale copy would misprice an order. So **a blank place has them from genesis,** and a listing gives only a symbol and a lot. The lot puts the price where the usual bands suit it. A listed asset that needs other steps must wait for a successor.

A place is never used twice, as daemons' records name assets by place. A smaller panel hides its members among fewer, so it has the notice of a new floor.

The hard case is a daemon that was away. It could be told of a fill before the asset's name, and write it down in lots of one. Its reports now wait from the first that prices a place which it knows as blank.

## The even ladder
With 32 rungs, one step of 1.25 bps reaches 30, but turns a rule of 2 bps into 2.5. So rungs are 1 bps apart from -2 to 10, and 2 apart from -10 to 30. What is lost is the old quarter of a basis point near the reference, and spreads beyond 150 bps. An asset's own steps give either back.
