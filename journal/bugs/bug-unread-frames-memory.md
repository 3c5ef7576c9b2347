# An idle connection made a node hold 20 MiB, outside `api_buffer_mib`

Found by a model that wrote none of the code.

**Symptom.** A client stalled its `Submit` streams with a window of 0, and sent small DATA frames between large ignored ones. Thirty such connections held 622 MiB.

**Cause.** The node assumed that the flow control windows bound unread input. They count payload bytes, but h2 queues each frame as a slice that keeps its whole read buffer allocated.

**Fix.** Frames of unknown type do not reach h2. Any other frame can fill a buffer as well, so a connection is charged twice all its input since the oldest frame
that a stream may not have read (`crates/api/src/retention`). By h2's source, three more things were uncharged: its tables of streams and frames, which never shrink; the
overhead of each unsent frame; and a request's URI, which is also made of slices. The first two are charged, and the URI is copied.

**Test.** `unread_frames_are_charged_for_their_read_buffers`, which fills the buffers with `WINDOW_UPDATE` frames.

**Cost.** The node parses each frame's header once more. A connection with a stalled stream is charged for its other traffic too, so it is among the first to be closed when the
buffers run out. The sizes are estimates from h2 0.4.21, and need a review when that library changes its buffers.
