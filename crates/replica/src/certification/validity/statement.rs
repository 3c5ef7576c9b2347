//! A validator's statement that blocks have no transaction with an invalid signature.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use vatrena_types::{Digest, Height, Signature, Signer, Statement, decode, encode};

/// The first byte of the message. Release 0.6.0 drops a message that does not begin with 1.
const MESSAGE_TAG: u8 = 2;
/// Twice the blocks that can be in progress, which leaves room for the last forgeries.
pub(super) const MAX_EXCLUDED_HEIGHTS: usize = 64;

/// The block with `last_hash` and its ancestors from `first_height` on are valid, except at `excluded_heights`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ValidityStatement {
    pub first_height: Height,
    pub last_height: Height,
    pub last_hash: Digest,
    /// In ascending order.
    pub excluded_heights: Vec<Height>,
}

impl Statement for ValidityStatement {
    const DOMAIN: &'static str = "vatrena/7/valid-blocks";
}

impl ValidityStatement {
    /// Returns a statement that includes no block. `next_height` is at least 1.
    pub(super) fn create_empty(next_height: Height) -> Self {
        Self {
            first_height: next_height,
            last_height: next_height - 1,
            last_hash: Digest::ZERO,
            excluded_heights: Vec::new(),
        }
    }

    pub fn includes_height(&self, height: Height) -> bool {
        (self.first_height..=self.last_height).contains(&height)
            && self.excluded_heights.binary_search(&height).is_err()
    }

    /// Adds one block of the same chain. The oldest blocks are dropped if too many heights are excluded.
    pub(super) fn add_block(&mut self, height: Height, hash: Digest) {
        if height <= self.last_height {
            self.excluded_heights.retain(|&other| other != height);
            return;
        }
        if height - self.last_height > MAX_EXCLUDED_HEIGHTS as u64 {
            *self = Self::create_empty(height);
        }
        (self.excluded_heights).extend(Height::iter_range(self.last_height + 1..height));
        (self.last_height, self.last_hash) = (height, hash);
        let excess_count = (self.excluded_heights.len()).saturating_sub(MAX_EXCLUDED_HEIGHTS);
        if let Some(dropped_height) = self.excluded_heights.drain(..excess_count).next_back() {
            self.first_height = dropped_height + 1;
        }
    }

    /// Returns the payload for [`ControlInput::BroadcastExecution`](crate::routing::ControlInput).
    pub fn sign_message(&self, signer: &Signer) -> Bytes {
        let epoch = signer.get_committee().get_epoch();
        encode(&(MESSAGE_TAG, epoch, self, signer.sign_statement(self))).into()
    }
}

/// The signature has not been verified.
#[derive(Debug, BorshDeserialize)]
pub struct ValidityMessage {
    pub epoch: u64,
    pub statement: ValidityStatement,
    pub signature: Signature,
}

impl ValidityMessage {
    /// Returns `None` for a message of another kind, or a malformed one.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let message: Self = decode(bytes.strip_prefix(&[MESSAGE_TAG])?).ok()?;
        let heights = &message.statement.excluded_heights;
        (heights.len() <= MAX_EXCLUDED_HEIGHTS && heights.is_sorted()).then_some(message)
    }
}
