# A client without a credential made a node hold 1 MiB per connection

Found by a model that wrote none of the code.

**Symptom.** 400 connections without a certificate, each with 105 requests whose `:path` entered the HPACK table, held 375 MiB with `api_buffer_mib = 64`.

**Cause.** h2 keeps a pseudo-header in that table as a slice of its read buffer, so an entry of 38 bytes kept 8 KiB allocated. The buffer budget covered
neither the table nor connections without a credential.

**Fix.** The node follows the insertions into the table, and charges a read buffer for each header block that may still have a pseudo-header in it
(`crates/api/src/retention/header_table.rs`). Connections without a credential count toward `api_buffer_mib`, as one further member.
A table size of 0 would not have helped: h2 does not make a client obey it.

**Tests.** `indexed_pseudo_headers_are_charged_with_and_without_access`, and `every_encoding_of_an_inserted_pseudo_header_is_charged_until_its_eviction`.

**Cost.** A client that indexes `:path` is charged 8 to 32 KiB for each method after its first. A header block above 16 KiB closes the connection; above 4 KiB its call already failed.
