//! The format of a datagram: an offset in the TCP stream (64 bits, little-endian), the stream's bytes from there on,
//! and the HMAC-SHA256 of both.
//!
//! The bytes are TLS records, and so are encrypted already. The HMAC keeps anyone but the peer from inserting other
//! bytes, which would close the connection. Each direction of a connection has its own key, exported from its TLS
//! session (RFC 8446, section 7.5), so a replayed datagram only repeats bytes that the receiver has.

use aws_lc_rs::hmac;

const OFFSET_BYTES: usize = size_of::<u64>();
const TAG_BYTES: usize = 32;
const KEY_BYTES: usize = 32;
pub(super) const DATAGRAM_OVERHEAD_BYTES: usize = OFFSET_BYTES + TAG_BYTES;
pub(super) const MAX_DATAGRAM_BYTES: usize = 8 << 10;
const EXPORTER_LABEL: &[u8] = b"EXPERIMENTAL vatrena/3/repair";

pub(crate) struct DatagramKeys {
    send_key: hmac::Key,
    receive_key: hmac::Key,
}

impl DatagramKeys {
    /// The handshake of `tls` is complete.
    pub(crate) fn export_keys(tls: &rustls::Connection) -> Result<Self, rustls::Error> {
        let secret = tls.export_keying_material([0; 2 * KEY_BYTES], EXPORTER_LABEL, None)?;
        Ok(Self::new(
            secret,
            matches!(tls, rustls::Connection::Client(_)),
        ))
    }

    fn new(secret: [u8; 2 * KEY_BYTES], is_dialer: bool) -> Self {
        let create_key = |is_of_dialer: bool| {
            let key_bytes = &secret[usize::from(is_of_dialer) * KEY_BYTES..][..KEY_BYTES];
            hmac::Key::new(hmac::HMAC_SHA256, key_bytes)
        };
        Self {
            send_key: create_key(is_dialer),
            receive_key: create_key(!is_dialer),
        }
    }

    pub(super) fn encode_datagram(&self, offset: u64, bytes: &[u8]) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(DATAGRAM_OVERHEAD_BYTES + bytes.len());
        datagram.extend(offset.to_le_bytes());
        datagram.extend(bytes);
        let tag = hmac::sign(&self.send_key, &datagram);
        datagram.extend(tag.as_ref());
        datagram
    }

    /// Returns the offset and the bytes, or `None` unless the peer has encoded `datagram`.
    pub(super) fn decode_datagram<'a>(&self, datagram: &'a [u8]) -> Option<(u64, &'a [u8])> {
        let (content, tag) = datagram.split_last_chunk::<TAG_BYTES>()?;
        let (offset, bytes) = content.split_first_chunk()?;
        hmac::verify(&self.receive_key, content, tag).ok()?;
        Some((u64::from_le_bytes(*offset), bytes))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn create_keys(is_dialer: bool) -> DatagramKeys {
        DatagramKeys::new(std::array::from_fn(|index| index as u8), is_dialer)
    }

    proptest! {
        #[test]
        fn only_the_peers_unchanged_datagram_decodes(
            offset: u64,
            bytes: Vec<u8>,
            index: prop::sample::Index,
            mask in 1..=u8::MAX,
        ) {
            let (dialer, acceptor) = (create_keys(true), create_keys(false));
            let mut datagram = dialer.encode_datagram(offset, &bytes);
            prop_assert_eq!(acceptor.decode_datagram(&datagram), Some((offset, &bytes[..])));
            prop_assert_eq!(dialer.decode_datagram(&datagram), None);
            let index = index.index(datagram.len());
            prop_assert_eq!(acceptor.decode_datagram(&datagram[..index]), None);
            datagram[index] ^= mask;
            prop_assert_eq!(acceptor.decode_datagram(&datagram), None);
        }
    }
}
