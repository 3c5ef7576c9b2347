# The documented directory store is read-only under the shipped service file

**Found by** a model that wrote none of the code.

**Symptom.** `store init` succeeded, since it runs outside the unit. The node then sealed nothing, and reported "Read-only file system".

**Cause.** `ProtectSystem=strict` in `deploy/vatrena.service` makes everything but `/var/lib/vatrena` read-only, and no file mentioned `ReadWritePaths`.

**Fix.** The unit has a commented `ReadWritePaths` line, and [the manual](../../docs/object-store.md) says when to set it. The unit cannot know the store's path.

**Test.** None, since only text has changed. systemd itself was not run.

**Cost.** None.
