# A stopped reader blocked every command of its client without a time limit

**Found by** a model that wrote none of the code.

**Symptom.** `feed --follow` got SIGSTOP while it updated `client.toml.state`. `pay --timeout 5` then settled, but printed nothing, and still ran after 36 s, SIGINT and SIGTERM.

**Cause.** `lock_client_files` assumed that the holder of the lock is running.

**Fix.** It waits at most the command's timeout, and its error names the lock file.

**Test.** `commands_end_while_a_stopped_command_holds_the_lock` in `crates/cli/tests/attempts.rs`.

**Cost.** While the holder is stopped, each update fails, the first after a timeout, as on an unwritable disk: the height is not stored, and no sequence is generated.
