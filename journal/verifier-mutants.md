# Mutants of the verifier

**The problem.** Of 56 weakenings of the proof system that a reviewer made by hand, 25 passed its tests, and one let a false tape verify. The tests cheated in one word at a time, which any
weights catch, and always bent the response, which only the columns catch. `proof/src/tests/randomness.rs` has the cheats that need the weights to be random.

`cargo mutants` then made 827 changes to the code that verifies (`.cargo/mutants.toml`), with the test of privacy left out for speed. 669 failed a test, 8 never ended, 75 did not compile, and **75 survived**.
`showing.rs` and `state_masks.rs` were written after that run, and had [one of their own](#false-openings-and-the-masks-of-a-state).

## Survivors that mattered
Each now fails a test. The code was right in every case.

| change | what it allowed |
| --- | --- |
| a join's crew need not include three earlier makers | two sets of makers bound to different words |
| `Roots::extends` asks for the same origin *or* the same roots | a join that replaces an earlier commitment |
| the public party's check always passes, or counts other words | it had no test in this crate at all |
| a tape's rules ignore the masks of the state | a wrong product, in a circuit that multiplies its state. The toy circuit does not |
| adding and subtracting long vectors | wrong weights, only at sizes that no test of this crate reached |
| a challenge's word may be the modulus | zero twice as likely, which could cost up to three bits |
| a round of more than 16 rows, too little room for pads, or a smaller rate in the bound | a figure for soundness that the argument does not give |
| padding made even, or short by one | columns that leak |
| evidence of the column just past the last | a panic in whoever checks it |

## The 30 that are left
| where | change | why it weakens nothing |
| --- | --- | --- |
| `code.rs`, `descend` | queries are grouped more finely | the same columns, more slowly |
| `code.rs`, `of_length` | the cache has room for fewer codes | only lengths that no venue uses, which then panic |
| `code.rs`, `even_points` | the points come in another order | as good a code. It is another protocol, which the [self-test](known-answers.md) is there for |
| `vector.rs`, `planes_a_task`, `par_chunks`, `add_combination` | work is split otherwise among threads, or takes the slower path | the same sums |
| `rules/slot.rs`, `homes` | weights on words that are always zero are carried back too | they multiply zero |
| `statement.rs`, `outline` | a gate's linear term is numbered from another base | the statement also hashes the genesis file, which fixes the circuit |
| `claim.rs`, `next_pads` | the range is too long | only provers use it, and they take as many pads as they have terms |
| `fingerprint.rs`, `PAGE_BYTES` | pages of another size | any size binds |
| `fingerprint.rs`, `verify_public_outcome` | the guard is always true | it is: the public party is the last |
| the same | `*` for `+` in the count of its words | by chance the toy circuit gets the same count. With another count an honest fingerprint is refused |
| `params.rs`, `soundness_bits` | `N - 2` for `N + 2` | a few millionths of a bit, inside the bound's rounding |
| `params.rs`, `padding` | short paddings are rounded up too | more padding |
| `sumcheck.rs`, `MAX_PADS` | it is larger | more room is demanded |
| `evidence.rs`, `charge` | the explanation's words | prose, which the tests of `quillmark verify` read |

## False openings and the masks of a state
Of 122 changes to `showing.rs` and `state_masks.rs`, those below survived. The rest failed a test or did not compile. Each now fails a test, as we saw by making it
again by hand. The tests had charged only the first column of a block, in announcements of one chunk.

| change | what it allowed | test |
| --- | --- | --- |
| a query's place may equal the number of queries | the bytes after a block read as a column: a panic, or an honest node framed | `no_column_turns_it_true` |
| `-` for `+`, or `/` for `*`, in a column's place among a salvage's shares | an honest node framed with another column than the one that its path leads to | the same |
| the witnesses need follow the accused's paths *or* a round that has its header | an honest node framed with shares of another round | `five_nodes_make_the_permitted_proof_for_a_join_or_convict_a_member_that_committed_to_something_else` |
| terms need the right number of queries *or* few enough blocks | a layout of any size, for terms that a corrupt node signed | `terms_that_no_proof_has_are_refused_before_they_are_laid_out` |
| a charge takes an empty stretch for its column | a liar goes free if that column spans two chunks | `each_flaw_is_charged_as_what_it_is_even_in_a_column_that_spans_chunks` |
| `charge` gives other words | a wrong explanation | the same |
| the masks need four makers' roots, or five | two corrupt makers could stop the last resort | `two_makers_that_chose_their_own_salts_neither_stop_the_opening_nor_have_an_honest_share_named` |
