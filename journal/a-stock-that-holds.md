# A stock that holds in short slots

**The question for separate machines.** With 18 rounds the fast venue ran out of stock on hosts that were 40% idle. Is that the scheduler's doing, and how short can slots be once it is mended? One machine cannot say, as its 32 cores are full at that size.
