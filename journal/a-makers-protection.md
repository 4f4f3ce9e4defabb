# Protecting a maker that cannot look

## The problem
A maker has no last look, and hears of its fills about a slot late. With public rules, one reference of 1.00 for 100.00 made one sell 3,000,000 of stock for 30,300 in three
slots. With the feed stopped it traded on for 30 s, and for 13 s after its own daemon was stopped.

## Choices
| question | we chose | and not | because |
| --- | --- | --- | --- |
| which slots the client is given quotes for | only the next to be frozen | both that are announced | a daemon that hangs then has one packet left and not two, and a pull has one to rewrite |
| how a cap holds while reports are late | unreported quotes count as filled in full, and the next packet is cut to what is left | stopping once the reports show the cap passed, as an exchange that sees each fill can | with the usual `fills = [8, 4, 1, 0]` each late slot would overshoot by up to 29,600 lots. The price is that a tight cap thins the quotes |
| when a cap counts as reached | when no room is left for one fill of the smallest quoted band | when the lots equal the cap | cut quotes almost never add up to it exactly, so the maker would starve and never be told |
| net position over a window | bounded for every run of slots that ends now | for the whole window only | buy 500 and then sell 900 under a cap of 500: when the purchase leaves the window, it shows -900 with no new trade |
| quotes in flight across a restart | quote nothing until the earlier slots are reported | write each packet's worst case to disk first | quotes then never wait for the disk, and nor does a pull |
| what a reference is compared with | all those of the last 60 slots, and the last before a gap or restart | the one before | steps of 4% would reach 1.00 from 100.00 in 113 slots |
| when a reference is judged | when a packet is priced on it | when it is announced | two are known for half of each slot, so a reset accepted one that the maker had not been shown. See [the review](attack-review.md#sealed-quotes) |
| what a plain reset clears | the pull and the caps. A jump is reset by its symbol | everything | programs reset their caps by themselves, and would accept a wrong price with them |
| a streamed rule and the file's cap | both hold | the rule replaces all | the cap is there for when the program goes wrong |
| a FIX quote for a trader with no fills | the reference on both sides, and a text that says so | no bid or offer | FIX 4.4 requires one of them |

The guard has to believe the first reference that a new daemon sees, and a drift of under 5% a minute passes it. Only a floor and a ceiling, or a fair price, stop those.

A cap once halted every asset. [A maker's controls](a-makers-controls.md) has why it no longer does.
