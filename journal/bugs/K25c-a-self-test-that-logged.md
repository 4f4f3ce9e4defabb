# A starting node logged that it handed keys over

**Who found it.** Outside testing of the settings. A node with no network logged six warnings, "handing keys to a node that says it lacks them", among 70 other lines. In a real node that is the sign of a stolen key.

**Cause.** The self-test runs seven real nodes, which wrote to the process's log.

**Fix.** The self-test runs with no log, on its own thread.

**Test.** `a_self_test_logs_nothing_of_what_its_staged_nodes_do`.
