# K21: commands panicked on a closed pipe or a full disk

**How it showed.** `quillmark keygen trader X`, with nobody reading its output, made the keys and exited with 101. So did
`custodian deposit | head -1`, with the deposit credited, and a script that tried again credited it twice.

**Cause.** `println!` and `eprintln!` panic when they cannot write, and 91 lines used them.

**Fix.** All output goes through `cli/src/output.rs`, and a lint denies the four macros in that crate. What a command is run to
get, such as a consent, still fails the command if a full disk loses it. Word of something that has been done does not: it goes to
stderr, and the exit code stays that of the deed. `order` used to exit with 1 on a full disk while its order went on to fill.

**Test.** `a_command_outlasts_a_closed_pipe_and_a_full_disk`, in `cli/tests/output.rs`, and the lint.

**Cost.** None.
