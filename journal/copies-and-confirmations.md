# Telling a copy again, and four smaller wrong answers

## The problem
[The last word](the-last-word.md) replaced the detector that compared inodes. But the word names only what a seal has held. So a backup undid a brake that was
`not_saved`, took an id that had just ended, and let a restored maker quote, which 59b94395 had promised that it would not (P155).

## What was done
| fault | fix | not taken, and why |
| --- | --- | --- |
| a copy goes on by itself | `brakes` names its own inode and time of birth again, and each start writes it. A copy holds, unless it has `standby = true`. A trader's also takes only dated ids until `resume` | An empty file beside it: a copy over the folder keeps that one's inode. Makers only, which was built first: it left a trader's halt and ids to the commonest kind of restore. Telling no ending before a seal: no order could end while the venue is down |
| `confirm-brakes` waived a hold that was still to be found | it is `not_ready` until the word is read. The command waits, and prints the hold that it ended | The same for a daemon that has left: it hears nothing, and shows its hold already |
| a client took up an old turn in silence | a displacement ends the turn | |
| lost books and a new key credited a deposit again | a deposit is refused if the ledger has one with its terms whose reference the books lack, from before a succession or beside any revoked key. `--never-credited` overrides that | Refusing every deposit: most have no twin. Telling whose key was revoked, and when: the ledger keeps neither |

The known issues had called the last one impossible. The names are indeed gone, but the terms are public, and a refusal is no wrong answer. A repeat with a
mistyped amount is still credited.

The copy is judged when the word is read, and not when the file is opened, as `succeed` opens it too and knows nothing of standbys. The file's new field has another
name than format 3's, so a folder that is copied for an upgrade is not held. It costs one write at each start.

## What is left
- A snapshot, a declared standby, and a backup that is copied over a `brakes` which has not been written since, look like a crash.
- A script that confirms at each start still ends every hold, as that is the owner's word.
- Relays can tell that one of two daemons lacks a brake. A held daemon that stayed would displace the other for good, and one that always left could never be failed over to.
- The turn's fault was shown only on the client's own state, and not through relays.
