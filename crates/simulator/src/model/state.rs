//! The global state of the model and the steps that change it.

use std::fmt;

use super::{MAX_ROUND_COUNT, ModelConfig};

/// Index into [`State::blocks`].
pub(super) type BlockIndex = u8;
/// Bit set of honest validator indexes.
pub(super) type ValidatorSet = u8;

pub(super) const GENESIS: BlockIndex = 0;

/// A block that at least one honest validator has accepted.
#[derive(Clone, Copy, Default)]
pub(super) struct Block {
    pub view: u8,
    pub round: u8,
    pub parent: BlockIndex,
    /// The header's choice of the narrow setting.
    pub selects_narrow: bool,
    pub echoed_by: ValidatorSet,
    pub voted_by: ValidatorSet,
    /// Validators that received the quorum certificate while its view was active.
    pub certificate_held_by: ValidatorSet,
    /// Validators whose commit wait for this block has expired.
    pub wait_expired_for: ValidatorSet,
    pub commit_voted_by: ValidatorSet,
}

/// An honest validator.
#[derive(Clone, Copy)]
pub(super) struct Validator {
    pub view: u8,
    /// C5: the view-change wait of `view` has expired.
    pub is_active: bool,
    /// C0: the validator knows that the leader of `view` equivocated.
    pub has_evidence: bool,
    pub lock: BlockIndex,
    /// C0: the first block of each round of `view` whose leader signature the validator has seen.
    pub seen_blocks: [Option<BlockIndex>; MAX_ROUND_COUNT],
}

/// An event that is due Δ after it was appended to [`State::deadlines`].
#[derive(Clone, Copy, Debug)]
pub(super) enum Deadline {
    /// An echo of `block` has reached every validator.
    Echo { block: BlockIndex },
    /// Equivocation evidence has reached every validator.
    Evidence { view: u8 },
    /// The blame certificate that starts `view`, and a status, have reached every validator.
    Status { view: u8, lock: BlockIndex },
    /// One of the `remaining` Δ of a commit wait has passed.
    CommitWait {
        validator: u8,
        block: BlockIndex,
        remaining: u8,
    },
    /// One of the `remaining` Δ of a view-change wait has passed.
    ViewChangeWait {
        validator: u8,
        view: u8,
        remaining: u8,
    },
}

#[derive(Clone)]
pub(super) struct State {
    /// Every parent precedes its children.
    pub blocks: Vec<Block>,
    pub validators: Vec<Validator>,
    /// Oldest first.
    pub deadlines: Vec<Deadline>,
}

/// A choice of the adversary.
#[derive(Clone, Copy, Debug)]
pub(super) enum Step {
    /// The leader signs a new block, and `validator` accepts it.
    AcceptNewBlock {
        validator: u8,
        round: u8,
        parent: BlockIndex,
        selects_narrow: bool,
    },
    AcceptBlock {
        validator: u8,
        block: BlockIndex,
    },
    ReceiveQuorumCertificate {
        validator: u8,
        block: BlockIndex,
    },
    /// `validator` receives the blame certificate of `view - 1`.
    EnterView {
        validator: u8,
        view: u8,
    },
    ExpireOldestDeadline,
}

pub(super) fn contains_validator(set: ValidatorSet, validator: u8) -> bool {
    set & (1 << validator) != 0
}

pub(super) fn count_validators(set: ValidatorSet) -> usize {
    set.count_ones() as usize
}

impl Validator {
    /// Returns whether the validator accepts, votes and commit-votes in `view`.
    pub fn is_signing_in(&self, view: u8) -> bool {
        self.view == view && self.is_active && !self.has_evidence
    }

    /// Returns whether the validator signs in `view` now or could do so later.
    pub fn may_sign_in(&self, view: u8) -> bool {
        self.view < view || (self.view == view && !self.has_evidence)
    }
}

impl State {
    /// Returns the state in which view 0 is active everywhere and only the genesis block exists.
    pub fn new(config: &ModelConfig) -> Self {
        let validator = Validator {
            view: 0,
            is_active: true,
            has_evidence: false,
            lock: GENESIS,
            seen_blocks: [None; MAX_ROUND_COUNT],
        };
        Self {
            blocks: vec![Block::default()],
            validators: vec![validator; config.get_honest_count()],
            deadlines: Vec::new(),
        }
    }

    pub fn get_block(&self, index: BlockIndex) -> &Block {
        &self.blocks[usize::from(index)]
    }

    pub fn get_validator(&self, index: u8) -> &Validator {
        &self.validators[usize::from(index)]
    }

    /// Returns the indexes of all blocks except the genesis block.
    pub fn list_proposed_blocks(&self) -> std::ops::Range<BlockIndex> {
        1..self.blocks.len() as BlockIndex
    }

    pub fn list_validators(&self) -> std::ops::Range<u8> {
        0..self.validators.len() as u8
    }

    /// Returns `(view, round)`, or `None` for the genesis block, which ranks lowest.
    pub fn get_rank(&self, index: BlockIndex) -> Option<(u8, u8)> {
        let block = self.get_block(index);
        (index != GENESIS).then_some((block.view, block.round))
    }

    pub fn has_quorum_certificate(&self, config: &ModelConfig, index: BlockIndex) -> bool {
        index == GENESIS
            || count_validators(self.get_block(index).voted_by) >= config.get_honest_quorum()
    }

    /// Returns the blocks for which the adversary can assemble a commit certificate.
    pub fn list_committed_blocks(&self, config: &ModelConfig) -> impl Iterator<Item = BlockIndex> {
        self.list_proposed_blocks().filter(|&index| {
            count_validators(self.get_block(index).commit_voted_by) >= config.get_honest_quorum()
        })
    }

    /// Returns two blocks with commit certificates, neither of which extends the other.
    pub fn find_fork(&self, config: &ModelConfig) -> Option<(BlockIndex, BlockIndex)> {
        let mut previous = GENESIS;
        for index in self.list_committed_blocks(config) {
            // Parents precede children, so consecutive pairs cover the whole chain.
            let mut ancestor = index;
            while ancestor > previous {
                ancestor = self.get_block(ancestor).parent;
            }
            if ancestor != previous {
                return Some((previous, index));
            }
            previous = index;
        }
        None
    }

    /// Describes `step`, taken in this state, as one line of a counterexample.
    pub fn describe_step(&self, step: Step) -> impl fmt::Display {
        fmt::from_fn(move |formatter| match step {
            Step::AcceptNewBlock { .. } => {
                write!(formatter, "{step:?} creates block {}", self.blocks.len())
            }
            Step::ExpireOldestDeadline => write!(formatter, "Expire {:?}", self.deadlines[0]),
            _ => write!(formatter, "{step:?}"),
        })
    }
}
