# One error made a node hold 1.2 MiB, outside `api_buffer_mib`

Found by a model that wrote none of the code.

**Symptom.** `GetSettlement` calls with a `payer` of 131,000 control characters, from a client that read slowly, added 410 MiB per connection.

**Cause.** The parser's error quoted the whole field, and escaping and percent-encoding made ten bytes of each. An error is sent as headers, which
neither flow control nor the buffer budget counted.

**Fix.** A name's error quotes at most 160 bytes. Whatever the handler, the transport cuts `grpc-message` to 2 KiB, and charges it and its stream until h2 has encoded it.
A client's TLS certificates, which rustls keeps for the connection's life, are limited to 8 KiB, and unsent TLS output is charged.

**Tests.** `errors_quote_only_the_start_of_their_input`, `truncated_message_stays_valid_text` and `oversized_certificate_chain_is_refused`.

**Cost.** An error about a longer input shows only its start.
