# G4: a reset that overlooked its body, and an example that passed a mismatch

Outside testing of the traders' and makers' daemons found both by reading.

**`POST /v1/reset` ignored its body.** With `{"symbol": "ACME"}` there, and not in the query, it was the full reset: it ended a pull and started the caps afresh. Now a body that names anything is refused, and
nothing is done. An empty one, `null` and `{}` still pass. The test is `a_reset_with_its_symbol_in_the_body_ends_no_pull`.

**`examples/trade.py` exited with 0 on a fill whose proof was `mismatch`,** as it looked only at the state. Now it says to stop trading, and exits with 1. The test is
`the_example_trader_fails_on_a_fill_whose_proof_is_a_mismatch`, which fails with the earlier script.

**Cost.** None.
