//! The canonical encoding.

use borsh::{BorshDeserialize, BorshSerialize};

/// Bytes that are not the canonical encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("malformed {type_name}: {reason}")]
pub struct DecodeError {
    pub type_name: &'static str,
    pub reason: String,
}

impl DecodeError {
    /// Describes a failure to decode a `T`.
    pub fn new<T>(reason: impl ToString) -> Self {
        let path = std::any::type_name::<T>();
        let path = path.split('<').next().unwrap_or(path);
        Self {
            type_name: path.rsplit("::").next().unwrap_or(path),
            reason: reason.to_string(),
        }
    }
}

/// Returns the canonical encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("collections hold fewer than 2^32 elements")
}

/// Decodes a `T` that spans all of `bytes`. Allocations are proportional to `bytes.len()`.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(DecodeError::new::<T>)
}

/// Converts a validation failure inside a `BorshDeserialize` implementation.
pub(crate) fn to_io_error(reason: impl ToString) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, reason.to_string())
}
