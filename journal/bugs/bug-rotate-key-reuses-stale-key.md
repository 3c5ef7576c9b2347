# `rotate-key` installed an old key from the disk

**Found by** a model that wrote none of the code.

**Symptom.** A rotation registered the `NAME.key.next` of a rejected attempt, also beside a `token.toml`, so an earlier copy of the directory could sign. Concurrent rotations shared one key, and could rename a file over the registered one.

**Cause.** An existing file was taken for the key of an earlier attempt at the same rotation.

**Fix.** Each attempt generates its own key, in a file of its own, and deletes it once the attempt is rejected, not sent or superseded. The file of an unknown outcome stays, since that attempt may take effect, but no later one registers it. Commands that change an account's key files hold a lock.

**Tests.** `rotation_never_installs_the_key_of_an_earlier_attempt`, `concurrent_rotations_all_settle_and_keep_the_registered_key`.

**Cost.** An attempt that never takes effect after an unknown outcome leaves an unused file.
