# An upgrade step named an option that did not exist

**Found by** a model that wrote none of the code. No release has this bug.

**Symptom.** The changelog prescribed `change propose --reclaim-names`, which exited with 2. It also omitted that this change stops the clients of 0.4.0.

**Cause.** The changelog was not rewritten with the option.

**Fix.** Steps 5 and 6 name `--protect-names` and its effect on earlier clients. No test reads the changelog's commands.

**Cost.** None.
