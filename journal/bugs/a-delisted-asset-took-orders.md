# A delisted asset took orders

**Found by** trying inputs from public bug reports (public 4). Orders went on asking, a block stayed `working`, and FIX said to ask again later.

**Cause.** Only the status read the delistings.

**Fix.** `Line::check_not_delisted` is asked for a new order, each try, a new parent, each turn of a parent, and FIX's quotes and list of securities. A refusal is `unknown_symbol`, and names the slot. An order that is sent again under its id is still answered.

**Tests.** `a_delisting_ends_the_orders_in_its_asset_from_its_slot_and_refuses_new_ones`, `a_delisting_stops_a_block_that_waits_for_its_next_slice_and_refuses_a_new_one`, and `a_delisted_asset_is_in_no_security_list_and_gets_no_quote_and_no_order`.

**Cost.** None on the wire, as cover takes an order's place. A daemon that has just started learns of a delisting within eight slots. An order that it takes meanwhile ends then.
