# The documented directory store is read-only under the shipped service file

**Found by** a model that wrote none of the code.

**Symptom.** `store init` succeeded, since it runs outside the unit. The node then sealed nothing, and reported "Read-only file system".

**Cause.** `ProtectSystem=strict` in `deploy/vatrena.service` makes everything but `/var/lib/vatrena` read-only, and no file mentioned `ReadWritePaths`.

**Fix.** The unit makes `/mnt/store`, the manual's location, writable if it exists. For any other directory, the error of a read-only file system names `ReadWritePaths`.

**Test.** `the_service_file_lets_the_node_write_to_the_documented_directory` in crates/node/src/store/client.rs. systemd itself was not run.

**Cost.** The service may write below `/mnt/store`, as far as its user's permissions allow.
