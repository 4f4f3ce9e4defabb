# T12: the token went to whoever had the port, folders stayed open, and `[via]` was ignored

`scripts/daemon_faults.py` showed each, as `squatter`, `open-data` and `ignored-via`.

## The token
**Cause.** The command line and the page sent the lasting token to the daemon's address. While the daemon is down, any user can listen there.

**Fix.** They use a pass that the daemon makes at each start (`cli/src/pass.rs`), so what reaches a stranger is worth nothing. The command line also
checks that the daemon holds its lock on that file, before and after each call, so a stranger gets no order from it, and is not believed. Having the daemon
prove that it knows the token would not have done: whoever has the port serves the page too, and can read all that the tab keeps.

**Test.** `whoever_has_a_stopped_daemons_port_gets_no_call_and_no_secret_that_is_of_use`.

**Cost.** After a restart the page needs `quillmark page` again. The command line needs the daemon's own folder, and not a copy.

## Lasting tokens
A FIX engine, or a program that shows `token` or a named token, still gave it to whoever answered, and that user could then trade the account.

**A wrong guess.** We thought that the daemon alone could not mend that, as it cannot tell who repeats the bytes. On one machine it can: the kernel knows who owns the other socket.

| option | why not |
| --- | --- |
| take lasting tokens only over TLS or a Unix socket | every such caller must change, and a stock FIX engine may have neither |
| read `/proc/net/tcp` | it walks every socket of the machine, for each connection |
| **ask sock_diag for the caller's user** | chosen |

**Fix.** A lasting token is taken from root, from the daemon's own user, and from the users that `--uid` or `--trust-uid` names (`gateway/src/caller.rs`).

**Test.** `whoever_has_a_stopped_daemons_port_gets_no_secret_of_use_from_a_program_either`, which was expected to fail. Its stranger is now another user, which takes root.

**Cost.** A caller that runs as another user must be let in. Two sockets are opened and closed for each connection.

**What is left.** A socket that has been closed has no owner. A kill switch may close its own at once, so a halt, a pull or a cancel is taken from one, and a thief can do as much. The daemon cannot see behind a proxy, or onto another machine. Whoever has the port still sees any order that is sent there.

## Modes
**Cause.** Folders were made private only when they were made, and the files in them not at all. That went for a node's `keys-N` too, which is one of M13's five.

**Fix.** `qm_net::make_private_folder` shuts others out of a folder at each start, and the files of a `FolderDisk` and both of a daemon's databases are private
by themselves. `keygen` does the same for an empty folder that it is given.

**Tests.** `a_folder_and_its_files_are_private_even_if_they_were_there_before` and `the_records_are_private_even_in_a_folder_that_was_there_before`.

**Cost.** A process does not start if its `data/` is open to others and belongs to another user.

## `[via]`
**Cause.** Only the long-lived links were given the table. Whatever read the ledger dialled directly: a daemon that looked for its account, `consent`,
`viewing-key`, `custodian` and its auditor, `last-resort` and `prices`. So did consensus.

**Fix.** All are given it. A daemon keeps its account's number in `data/account`, so only its first start needs a validator.

**Tests.** `every_command_with_a_folder_dials_its_proxy_and_never_the_server_itself` and `a_validator_dials_its_proxy_for_consensus_on_the_port_after`.

**Cost.** A validator's proxy for another validator must serve two ports.
