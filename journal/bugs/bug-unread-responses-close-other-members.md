# One member's unread responses closed other members' busy streams

Found by reading, by a model that wrote none of the code.

**Symptom.** Once all `Submit` streams together held 256 MiB of unread responses, a stream of any member with over 4 MiB was closed at 16 KiB. One member could hold the 256 MiB and stay idle.

**Cause.** The limit closed the stream that happened to get the next response, and not the streams that held the memory.

**Fix.** Unread responses count toward `api_buffer_mib`, which closes connections of the member that holds the most. The separate total is gone.

**Test.** `unread_responses_close_only_the_connections_of_the_member_that_holds_the_most`.

**Cost.** None at the default settings.
