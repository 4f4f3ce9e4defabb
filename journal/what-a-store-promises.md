# What a store promises

A reading of `object_store` against our use of it found four things that we had assumed.

| assumed | so | now |
| --- | --- | --- |
| an unmounted folder is noticed | only writes checked. Reads and lists took it for empty, and a start made a new store | every call checks before and after. The archive's own folder has a stamp |
| killing an archive is harmless | `name#1` drafts stayed, and are never listed | the writer sweeps them at its start |
| one archive writes to a store | nothing saw to that | a lock on a folder, and a lease on a bucket |
| any S3 service will do | each deletion used the bulk call | single deletions, always. We never had more than one to send, so there is nothing to set |

A missing bucket was a fifth: its 404 was read as an absent object.

**The stamp.** An empty mount point and an emptied store look alike. To refuse both would turn the documented cure for a lost `data` into two steps. So a `store` that is named is always refused when empty, and `data` only if it was on another device than its folder and no longer is. A bind mount from the same device is missed.

**The lease.**

| option | |
| --- | --- |
| an object that names the archive's key | misses one archive that is started twice, and a copied store needs a person |
| the latest start takes over | two that are restarted by their units fight for ever |
| an expiry time in the object | compares clocks |
| a newcomer watches the object for eight seconds, and the writer changes it every two | built |

It costs a read and a write every two to four seconds, and eight seconds at each restart. A write that is already under way when a writer is displaced still lands. A writer whose ledger has stalled can be displaced, and stops at its next write.

**Errors.** The library gives the service's answer only as text, so the cure is chosen by S3's documented codes. They are tested against a mock that sends those codes, and against moto. No real service was tried.
