# Four slips that an operator's commands did not catch

They were met by [running the manual](../first-use.md) at 0f7c497d. None gave a wrong balance.

| slip | what happened | the fix |
| --- | --- | --- |
| A node is started just as the old process exits | It died with "Address already in use" on its `monitor` port. Nothing restarted it, and it lost a tenth of its bond. It waited five seconds for its own port and folder, but only after opening the monitor | It opens the monitor after that wait |
| `quillmark relay NODE_FOLDER`, at a venue with a trustee | It ran on the node's key and port, as a relay that comes by decree is not in the genesis file | One check, for nodes, relays and archives: a key that the genesis file lists for another server is refused |
| `audit show custodian`, for `custodian/audit` | It found nothing, and exited with 0, as any folder with a genesis file passed for an auditor's | The folder must have an auditor's lock or report |
| A `public.json` or a consent is saved with a byte order mark | It was refused as not being such a file. An endorsement's reader dropped the mark, and a decree's named it | `read_text` drops it, for all of them |

**Not chosen.** The folder's `public.json` names its role, and would also catch a server that joined later. But `up` writes none, and nothing else reads one's own.
Relays and validators still do not wait for their ports. They have no bond.

**The tests** are in `server.rs`, `folder.rs` and `audit/folder.rs`. Those of the relay and the mark were seen to fail before the fix. The other two faults were seen only on real processes, and their tests have not been run without the fix. No test starts an archive in another's folder.
