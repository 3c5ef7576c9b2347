//! SHA-256 of many short messages. With AVX-512, sixteen messages of equal length are hashed at once,
//! in 40% of the time; the digests are the same on every CPU.

use borsh::BorshSerialize;
use commonware_cryptography::{Hasher, Sha256};
use commonware_parallel::Sequential;

use crate::Digest;

/// The messages of one group fit the L1 cache.
const GROUP_MESSAGE_COUNT: usize = 256;

/// With fewer messages, the library hashes one at a time.
const MIN_PARALLEL_MESSAGE_COUNT: usize = 7;

/// Like [`hash_encodings`] for messages of exactly `LENGTH` bytes, `prefix` included, which need no sorting and
/// no buffer on the heap. Appends the hashes to `digests`.
pub(crate) fn append_fixed_length_hashes<const LENGTH: usize>(
    prefix: u8,
    values: impl IntoIterator<Item = impl BorshSerialize>,
    digests: &mut Vec<Digest>,
) {
    let mut values = values.into_iter().fuse();
    digests.reserve(values.size_hint().0);
    let mut buffer = [[prefix; LENGTH]; 32];
    loop {
        let mut message_count = 0;
        for (message, value) in buffer.iter_mut().zip(&mut values) {
            let mut unwritten = &mut message[1..];
            let is_exact = value.serialize(&mut unwritten).is_ok() && unwritten.is_empty();
            assert!(is_exact, "a message does not have {LENGTH} bytes");
            message_count += 1;
        }
        let messages = &buffer[..message_count];
        if message_count < MIN_PARALLEL_MESSAGE_COUNT {
            digests.extend(
                messages
                    .iter()
                    .map(|message| Digest::hash_parts(&[message])),
            );
            return;
        }
        let hashes = Sha256::hash_many(messages, &Sequential);
        digests.extend(hashes.iter().map(|hash| Digest(hash.0)));
    }
}

/// Returns, for each value, the hash of `prefix` followed by the value's canonical encoding.
pub(crate) fn hash_encodings<T: BorshSerialize>(
    prefix: &[u8],
    values: impl IntoIterator<Item = T>,
) -> Vec<Digest> {
    let mut values = values.into_iter().peekable();
    let mut digests = Vec::with_capacity(values.size_hint().0);
    let group_length = digests.capacity().min(GROUP_MESSAGE_COUNT);
    let (mut buffer, mut spans) = (
        Vec::with_capacity(128 * group_length),
        Vec::with_capacity(group_length),
    );
    while values.peek().is_some() {
        for (index, value) in (digests.len()..).zip(values.by_ref().take(GROUP_MESSAGE_COUNT)) {
            let start = buffer.len();
            buffer.extend_from_slice(prefix);
            value
                .serialize(&mut buffer)
                .expect("writing to a vector succeeds");
            spans.push((start..buffer.len(), index));
        }
        // Only adjacent messages of equal length share a vector register.
        spans.sort_unstable_by_key(|(span, _)| span.len());
        let messages: Vec<_> = spans
            .iter()
            .map(|(span, _)| &buffer[span.clone()])
            .collect();
        digests.resize(digests.len() + spans.len(), Digest::ZERO);
        for (digest, (_, index)) in Sha256::hash_many(&messages, &Sequential)
            .into_iter()
            .zip(spans.drain(..))
        {
            digests[index] = Digest(digest.0);
        }
        buffer.clear();
    }
    digests
}

#[cfg(test)]
mod tests {
    use sha2::Digest as _;

    use super::*;
    use crate::encode;

    #[test]
    fn fixed_length_hashes_agree_with_the_general_ones_at_every_count() {
        for count in 0..100_u64 {
            let mut digests = vec![Digest::ZERO];
            append_fixed_length_hashes::<9>(7, 0..count, &mut digests);
            assert_eq!(
                digests[1..],
                hash_encodings(&[7], 0..count),
                "count {count}"
            );
        }
    }

    #[test]
    fn agrees_with_the_streaming_hasher_at_every_length_and_count() {
        for length in 0..200 {
            // Two interleaved lengths, in counts that fill the sixteen lanes in every way.
            let create_value = |index: usize| vec![index as u8; length + index % 2];
            let values: Vec<_> = (0..3 * length).map(create_value).collect();
            let expected = values
                .iter()
                .map(|value| Digest(sha2::Sha256::digest(encode(&(7_u8, value))).into()));
            assert!(
                hash_encodings(&[7], &values).into_iter().eq(expected),
                "length {length}"
            );
        }
    }
}
