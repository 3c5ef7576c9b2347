//! SHA-256 of inputs that fit two blocks, as Merkle nodes and leaves do.
//!
//! For these, the buffering and the zeroization of the streaming hasher are a large part of the cost;
//! see `journal/executor.md`.

use sha2::block_api::compress256;

const BLOCK_BYTES: usize = 64;
/// The byte 0x80 and the 64-bit length.
const MIN_PADDING_BYTES: usize = 9;
/// FIPS 180-4, section 5.3.3.
const INITIAL_STATE: [u32; 8] = [
    0x6a09_e667,
    0xbb67_ae85,
    0x3c6e_f372,
    0xa54f_f53a,
    0x510e_527f,
    0x9b05_688c,
    0x1f83_d9ab,
    0x5be0_cd19,
];

/// Hashes the concatenation of `parts`, or returns `None` if it is longer than 119 bytes.
#[inline(always)]
pub(crate) fn hash_short_input(parts: &[&[u8]]) -> Option<[u8; 32]> {
    let length: usize = parts.iter().map(|part| part.len()).sum();
    let mut buffer = [[0; BLOCK_BYTES]; 2];
    let blocks = buffer.get_mut(..(length + MIN_PADDING_BYTES).div_ceil(BLOCK_BYTES))?;
    let (bytes, mut offset) = (blocks.as_flattened_mut(), 0);
    for part in parts {
        bytes[offset..offset + part.len()].copy_from_slice(part);
        offset += part.len();
    }
    bytes[length] = 0x80;
    *bytes.last_chunk_mut()? = (8 * length as u64).to_be_bytes();
    let mut state = INITIAL_STATE;
    compress256(&mut state, blocks);
    state.map(u32::to_be_bytes).as_flattened().try_into().ok()
}

#[cfg(test)]
mod tests {
    use sha2::{Digest, Sha256};

    use super::*;

    #[test]
    fn agrees_with_the_streaming_hasher_at_every_length() {
        let input: Vec<u8> = (1..=130).collect();
        for length in 0..=input.len() {
            let (first, second) = input[..length].split_at(length / 3);
            let expected = (length <= 119).then(|| Sha256::digest(&input[..length]).into());
            assert_eq!(
                hash_short_input(&[first, &[], second]),
                expected,
                "length {length}"
            );
        }
    }
}
