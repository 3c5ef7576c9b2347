# A client with a fast clock deleted the tokens of every other client

**Found by** a model that worked on the code, in an audit of the tests for races.

**How it showed.** After one `pay` whose clock was more than a week ahead, every other client of the machine started a new run of sequences, which costs its account a range.

**Cause.** A token's age was the process's time minus the file's modification time, which the kernel's clock sets.

**Fix.** The age is measured from the modification time of the token that the command has just created.

**Test.** `client_with_a_fast_clock_does_not_end_the_run_of_sequences_of_another`, seen to fail without the fix.

**Cost.** A command that cannot create its token deletes no stale ones.

**Deleted or renamed since.** `client_with_a_fast_clock_does_not_end_the_run_of_sequences_of_another`, in 658abfb4.
