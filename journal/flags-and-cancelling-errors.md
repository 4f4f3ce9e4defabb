# Why the flag's factor is made with the tape

A flag is a random non-square for an order, and a random square for cover. It is opened times `sign * root^2`, which is
uniform, and the secret sign gives the class back. The first design made that factor with two gates of the run.

**The leak.** In a small crew a liar can add an error to any gate, and the opening comes before the proof. It adds 1
before the sign is multiplied in, and takes 1 away afterwards. If the sign is plus the errors cancel, and the opened
word has the flag's class. If it is minus the class is a coin toss. So the opened word shows who ordered, three times
in four, for all 40,000 traders in one failed attempt.

We found it while trying to write down why each opening is uniform. Our first guess was that multiplying in another
order would do. Every order that we tried has a gate before the sign and a gate after it, or else opens plus or minus a
word whose class is the secret. The share of opened words that were squares, in 40,000 trials each:

| opened, with the liar's errors | cover | order |
| --- | ---: | ---: |
| `flag * (sign * (root^2 + 1) - 1)` | 74.9% | 24.9% |
| `(sign * (flag + 1) - 1) * root^2` | 74.7% | 24.6% |
| `(flag + 1) * factor`, with the factor from the tape | 50.1% | 50.0% |

**The fix** is a new kind of tensor, `Source::Monomials`: a product of the tape's own randomness, made and proved with
the tape. No run can touch it, and an opening is then always one gate over a factor or mask that is exactly right.
`errors_that_cancel_do_not_tilt_an_opened_flag` tries every small error on every gate of the gadget.

It also paid for itself. The monomials of a comparison's mask bits had been gates of the run, which made wide digits too
dear. On the tape they cost the run nothing: see [the circuit's rounds](circuit-rounds.md).

**What is left.** An error that is exactly minus a trader's flag opens zero. The flag is one of 2^30 random words.
