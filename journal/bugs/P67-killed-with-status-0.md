# P67: the check was given the exit status 0 for a node that it had killed

**No cause was found, and nothing was changed,** in the venue or in the check.

## How it showed
The check from outside found it: [r68](../outside-checks.md#the-runs), `restart-loops` with seed 80102, failed with "node2 exited by itself with 0". The check takes any status but SIGKILL's for a crash. No other run has shown it. CI's last step uses the same check.

## What was ruled out
- **The node did not stop early.** Its peers saw it go 18 times, and each time it was starting again within 0.32 s, which is the scenario's pause after a kill. They saw nothing of its last life's end, so that came with theirs.
- **A node gives 0 only for SIGINT or SIGTERM.** `run_node` ends only with an error, and the check sends neither signal.
- **Python gives 0 when `waitpid` finds no such child,** but by reading nobody else can have waited for it. A process is taken out of `running` before it is killed, so one thread alone waits. Nothing waits for any child, or ignores SIGCHLD,
  and `nsenter` and `env` leave no process between the check and the node.

## Attempts to reproduce it
Each was made as the check runs: from several threads of the first process of a PID namespace, with half of the victims started by a thread that had ended. `waitpid` was watched for errors.

| victims | kills | other statuses, or errors |
| --- | ---: | ---: |
| real nodes, up to 0.45 s after their start, by the check's own `start` and `kill` | 1,508 | 0 |
| a program that starts and ends threads, up to 8 ms after its start | 29,562 | 0 |
| the same, often frozen and thawed first, while `/proc` was read and other commands ran | 31,233 | 0 |

## The fix that was not made
The check could excuse 0 from a process that still seemed to run when it was killed. But a large process seems to run for a while after it has begun to exit, so that would be looser. There is no test.
