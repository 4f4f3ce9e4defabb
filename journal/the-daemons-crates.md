# The daemon's eight crates

## The problem
`gateway` had 28,700 lines, and 27 of its files formed one cycle: the store named the desk's and the maker's types, and the desk called FIX.

## What was built
`api` and `store` lie under `account`, that under `desk` and `maker`, those under `fix`, and `web` and `migrate` on top. The same 498 tests ran before and after, by name.

| knot | taken | not taken, and why |
| --- | --- | --- |
| the mark has both roles' state | the store is generic over its mark, and `Pending`, `Claim`, `Stops` and `Owed` moved down into `account` | A line that is generic over its role: every stored mark has both parts, and the line reads them in nine places |
| `Desk` and `Maker` are `Office<K>`, which is now foreign | extension traits, by `easy-ext` | Newtypes: HTTP's shared routes are generic over `Office<K>` |
| the desk passed on FIX's notes | it copies the row as JSON, and does not know its form | A hook: one more argument in every test |
| FIX's journal of format 1 | `Desk::start` is given the migration | Moving it to `migrate`: it needs FIX's private tables |
| tests that go through a door | integration tests, with a dev-dependency on `web` | Unit tests: those would see two copies of their own crate's types |

Seeded versions were under `cfg(test)`. As a feature they would have reached the program that the venues' tests run, and two copies of a folder would have drawn
the same. So a test now turns them on at run time.

## What is left
`account` allows missing docs, and shows most of `Line`. The turn is still written four times. What formats 1 to 3 kept in `brakes` and in the stops is in `account`, as it is still stored there.
