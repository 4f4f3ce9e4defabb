# KN3: two daemons with one key used the same pads

**Found by** reading what the manual admitted: "never run two".

**How it showed.** A daemon that came back beside its standby sent its orders under the pads that the standby used, so a relay saw their difference.

**Cause.** Clearance assumed that every earlier life had ended.

**Fix.** A life sends a secret only once it has seen what each slot holds, up to the one before last. Another life's packet displaces it until two slots after its own next result. `client/src/fence.rs` has the argument.

**Test.** The last three in `client/tests/client/pads.rs`.

**Cost.** A relay sends each trader one more certificate for a slot that has no verdict 3/4 of a slot after its close. A maker has no quotes in a slot that was announced by time alone, while the slot before last is unsealed. A client that is catching up sends cover.

| option | why not |
| --- | --- |
| wait for the verdict of the slot three before | each start takes a slot more, and late results stop all orders |
| go by receipts | relays can get three for each life |
| **go by the verdict, or by the certified seal if that is late** | chosen |
