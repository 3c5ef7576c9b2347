# `feed --follow` stored no change

**Found by** a model that wrote none of the code.

**Symptom.** After a restart, a reader that had followed the replacement of every transport key could not connect.

**Cause.** `client.toml.changes` was written only at a normal exit, and without a lock.

**Fix.** A task stores each change when it is verified, and a command does so before it prints. Under the lock of the state file, only a later epoch replaces the file. Programs get `ClientGroup::wait_for_change`.

**Tests.** `following_command_stores_a_change_before_it_is_killed`.

**Cost.** None.
