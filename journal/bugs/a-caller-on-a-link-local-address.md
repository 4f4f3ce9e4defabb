# A local caller on an IPv6 link-local address was refused

**Found by** outside testing of the daemon's check of its callers.

**Cause.** Such an address means nothing without its interface, which was dropped before the kernel was asked who owns the socket.

**Fix.** The interface goes with the address, in that question and in the one about the route.

**Test.** `a_caller_on_a_link_local_address_is_known`, which failed before. It needs leave to make a network of its own. **Cost.** None.
