# H6: a wrong method or path said `not_found` of an order that had filled

**How it showed.** Outside testing had a bot cancel as it would elsewhere, with `DELETE /v1/orders/ID`, and ask with a last slash. Both got 404 and `not_found` for an order that had filled.
The manual says that `not_found` means that no order with that id has traded, so the bot would replace it.

**Cause.** The router's two fallbacks shared the code of a missing order.

**Options.** A new code under status 404 is what HTTP would suggest for a path. But callers look at the status alone, as our own `scripts/outside/users.py` does. Taking a last slash for none mends one spelling of many.

**Fix.** A wrong method gets 405 and `wrong_method`. An unknown path gets 400 and `unknown_path`. So a daemon's only 404 is the desk's own word on an order.

**Test.** `a_wrong_method_or_path_is_never_answered_as_an_order_that_is_not_found`.

**What it cost.** A program that probes for a path must look for `unknown_path`. `quillmark rule pull` did, to tell a trader's daemon from a maker's.
