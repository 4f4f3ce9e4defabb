# The check of a caller's user locked out other machines, and root

**Found by** outside testing of the clients, at c977bba9. It came with the fix of [T12](T12-local-doors.md).

**How it showed.** With `ip_nonlocal_bind`, as beside HAProxy, another machine's token got 403 and its FIX Logon was closed. So did root's, through a port that nftables redirects.

**Cause.** A peer was remote only if its address could not be bound. A local socket was looked up by the address after the redirect.

**Fix.** An address that can be bound is local only if the kernel's route to it is. The socket is looked up by the address that it dialled.

**Test.** `another_machine_is_remote_though_any_address_can_be_bound`. It was not run without the fix. Only the outside script tries the redirect, as it needs nftables. That now exits with 0.

**Cost.** Two more questions to the kernel for each local connection.
