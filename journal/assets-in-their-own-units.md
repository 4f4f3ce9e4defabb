# Assets in their own units

## The problem
Sizes were whole lots, and every price had the venue's decimals. A token at 1.09 that was quoted at 0.5 bps filled at 92, and neither 0.25 of a coin nor a price of 720,000 could be written.

## A lot is a power of ten
The circuit and the ledger count lots as before, and only the doors convert. Any other lot, such as 25, was passed over: a price for one coin is the lot's price divided by the lot, and only a power of ten keeps both exact decimals with one step.

A size is an integer in JSON where it can be, and otherwise a string. So a venue whose lots are all one sends the same bytes as before, and old records read as they are. A second set of fields in coins was passed over, as every program would have to choose between two that can disagree. The price of that is that fields named `lots` hold coins.

## Choosing it
A lot's price must be under 2^26 cash units, and the finest usual step, 0.25 bps, is one unit at 40,000. That leaves three decades. The smallest lot at which a step is 2.5 units puts the price between 100,000 and a million, so it can fall by 60% before a step is lost, and rise 67-fold.

Two decimals of cash cannot do what was asked: a million coins at 0.00001234 are 1,234 units, and one unit is 8 bps. With six, the largest order would be worth at most 65,535 in cash. So the default is four.

An asset with no typical price keeps a lot of one, unchecked, so that existing descriptions still found the same venue.

## References
A feed knows nothing of lots. For a coin at 720,000 prices go in steps of 1, and a line with cents would have been refused every time. A reference only anchors the ladder, so it is rounded. A limit never is.

## Which lot `genesis` takes
`genesis` takes a lot of one if that suits, and otherwise the smallest in which the ladder's finest step is 2.5 cash units. For larger orders add your own, such as `lot = "0.001"`. It refuses one in which a step is under a cash unit, or the price cannot double.
