//! Asks a validator whether it holds a batch that no block has ordered, as a Byzantine owner and leader could.

use vatrena_consensus::{Message, Poll};
use vatrena_types::{BatchId, Digest};

/// The frame filters of the honest nodes advance it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum HoldingProbe {
    #[default]
    Inactive,
    /// The next validator but `holder` that seals a batch falls silent instead of announcing it.
    AwaitingBatch {
        holder: usize,
    },
    Withheld(BatchId),
    /// The next poll that `holder` receives is followed by one of `batch`.
    AwaitingPoll {
        holder: usize,
        batch: BatchId,
    },
    Polled(Digest),
    Answered {
        is_held: bool,
    },
}

impl HoldingProbe {
    /// Returns whether `member` may send `message`.
    pub fn admit_outbound(&mut self, member: usize, message: &Message) -> bool {
        match (*self, message) {
            (Self::AwaitingBatch { holder }, &Message::AnnounceEarly(batch))
                if member != holder =>
            {
                *self = Self::Withheld(batch);
            }
            (Self::Withheld(batch), _) if usize::from(batch.lane) == member => {}
            (Self::Polled(digest), Message::Attest { attestation, .. })
                if attestation.poll == digest =>
            {
                let is_held = attestation.held.get_bit(0);
                *self = Self::Answered { is_held };
            }
            _ => return true,
        }
        false
    }

    /// Returns the poll that `member` receives after `message`, from the same sender.
    pub fn follow_inbound(&mut self, member: usize, message: &Message) -> Option<Message> {
        let (Self::AwaitingPoll { holder, batch }, Message::Poll { poll }) = (*self, message)
        else {
            return None;
        };
        let poll = Poll {
            timestamp_ms: poll.timestamp_ms,
            candidates: vec![batch],
        };
        (member == holder).then(|| {
            *self = Self::Polled(poll.compute_digest());
            Message::Poll { poll }
        })
    }
}
