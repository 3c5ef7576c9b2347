# Unauthenticated connections can delay a peer's connection

**Found by** [a review](../protocol-review-5.md#the-receive-buffer), by reasoning. A peer without a control connection counts as faulty.

| Attack | State | Test |
|---|---|---|
| Each unfinished handshake inherited a receive buffer of 16 MiB: 5 GiB per port, above `net.ipv4.tcp_mem` of most hosts, where the kernel drops honest segments | Fixed: the buffer grows after authentication | `unauthenticated_socket_has_the_default_receive_buffer` |
| After a start, no address was known, so 300 addresses evicted a peer's first handshake | Fixed on the control plane: the genesis file's address counts until the peer authenticates | `published_address_outranks_strangers_before_its_first_connection` |
| A flood from the peer's own address, or from hundreds while it first connects from an unpublished one | Fixed: a signed serial number in the ClientHello attributes the handshake to the peer's key. A replay outranks nothing, and the wire version is unchanged | `strangers_at_the_address_of_a_member_do_not_evict_its_handshake`, `strangers_at_many_addresses_do_not_evict_a_handshake_from_an_unpublished_one` |
| Over 10,000 connections a second | No fix in the node: the kernel's queue drops connections before the node sees them, as [a full downlink](bug-downlink-flood.md) does | |

The tests failed without their fixes. Between the TCP handshake and the ClientHello, which the dialer sends at once, a connection is still known only by its address. No proof can precede that, and the dialer retries within 100 ms.

**Cost.** Under a flood, the handshake thread looks up the peers' host names, and verifies up to one signature per connection.

## The flood is charged to the egress budget

That is intended. The answers do occupy the uplink, and uncharged they would queue in front of control messages. The node cannot withhold them either, since the kernel answers before the node accepts.
A connection is charged 345 bytes, about what its sender had to deliver, and at most 500 a second get a TLS answer. So a flood takes about as much of the uplink as of the downlink, and it leaves a debt of 100 ms at most.
