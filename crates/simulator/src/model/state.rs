//! The global state of the model and the steps that change it.

use std::fmt;

use super::ModelConfig;
use super::lock::Lock;

/// Index into [`State::blocks`].
pub(super) type BlockIndex = u8;
/// Bit set of honest validator indexes.
pub(super) type ValidatorSet = u8;

pub(super) const GENESIS: BlockIndex = 0;
/// The voter set of a narrow round.
pub(super) const NARROW: ValidatorSet = 0;

/// A block that at least one honest validator has echoed.
#[derive(Clone, Copy, Default)]
pub(super) struct Block {
    pub view: u8,
    pub round: u8,
    pub parent: BlockIndex,
    /// The voter set that the header names.
    pub child_members: ValidatorSet,
    /// Validators that have begun to write their echo.
    pub echoed_by: ValidatorSet,
    /// Those of them that echoed before their activation, and have not accepted the block since.
    pub pending_acceptors: ValidatorSet,
    /// Validators that have written their echo to all peers.
    pub echo_written_by: ValidatorSet,
    /// Whether an echo, and with it the leader's signature, is in every validator's socket.
    pub has_echo_arrived: bool,
    /// Validators whose barrier behind the echo found no reason to refuse the block.
    pub echo_barrier_passed_by: ValidatorSet,
    /// Validators whose barrier at the end of the wait found none.
    pub wait_barrier_passed_by: ValidatorSet,
    pub fast_voted_by: ValidatorSet,
    pub voted_by: ValidatorSet,
    /// Validators that have confirmed this block or a descendant of its view.
    pub commit_voted_by: ValidatorSet,
}

/// An honest validator.
#[derive(Clone, Copy)]
pub(super) struct Validator {
    pub view: u8,
    /// The view-change wait of `view` and its barrier have ended.
    pub is_active: bool,
    /// Under a mutation: what the validator writes from now on has no arrival deadline.
    pub is_throttled: bool,
    pub lock: Lock,
    /// The highest lock of a peer that is in the socket, if it ranks above `lock`.
    pub unread_lock: Lock,
}

/// An event that is due Δ after it was appended to [`State::deadlines`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Deadline {
    /// An echo of `block` is in every validator's socket.
    Echo { block: BlockIndex },
    /// The blame certificate that starts `view` is in every validator's socket.
    Blames { view: u8 },
    /// `lock` is in the sockets of `receivers`.
    Lock { lock: Lock, receivers: ValidatorSet },
    /// One of the `remaining` Δ of the wait before a vote has passed.
    VoteWait {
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
    /// The highest view whose [`Deadline::Blames`] has expired.
    pub arrived_view: u8,
}

/// A choice of the adversary.
#[derive(Clone, Copy, Debug)]
pub(super) enum Step {
    /// The leader signs a new block, and `validator` begins to write its echo. If it is active, it accepts the block.
    AcceptNewBlock {
        validator: u8,
        round: u8,
        parent: BlockIndex,
        child_members: ValidatorSet,
    },
    AcceptBlock {
        validator: u8,
        block: BlockIndex,
    },
    /// `validator` writes its echo to the last peer, and runs a barrier.
    FinishEcho {
        validator: u8,
        block: BlockIndex,
    },
    /// `validator` receives the certificate, writes it to all peers, runs a barrier, and commit-votes
    /// for the block and its ancestors of the same view.
    Confirm {
        validator: u8,
        lock: Lock,
    },
    /// Under a mutation: `validator` commit-votes, reaches Byzantine validators only, and stalls for
    /// the rest of the execution.
    ConfirmAndStall {
        validator: u8,
        lock: Lock,
    },
    /// Under a mutation: `validator` locks and writes a certificate that it does not confirm.
    /// Otherwise that could only prevent steps.
    WriteLock {
        validator: u8,
        lock: Lock,
    },
    /// Under a mutation: `validator` exhausts its receive budget at every peer.
    ExceedBudget {
        validator: u8,
    },
    /// `validator` reads the blame certificate of `view - 1`, and writes it to all.
    EnterView {
        validator: u8,
        view: u8,
    },
    /// Time passes until the oldest timer expires. Every other deadline only prevents steps, so
    /// the adversary gains nothing by letting it expire sooner.
    ExpireOldestTimer,
}

pub(super) fn contains_validator(set: ValidatorSet, validator: u8) -> bool {
    set & (1 << validator) != 0
}

pub(super) fn count_validators(set: ValidatorSet) -> usize {
    set.count_ones() as usize
}

impl Deadline {
    pub fn is_timer(&self) -> bool {
        matches!(self, Self::VoteWait { .. } | Self::ViewChangeWait { .. })
    }
}

impl Validator {
    /// Returns whether the validator accepts, votes and commit-votes in `view`.
    pub fn is_signing_in(&self, view: u8) -> bool {
        self.view == view && self.is_active
    }

    /// Returns whether the validator signs in `view` now or could do so later.
    pub fn may_sign_in(&self, view: u8) -> bool {
        self.view <= view
    }
}

impl State {
    /// Returns the state in which view 0 is active everywhere and only the genesis block exists. `child_members`
    /// is the voter set of that view's first round.
    pub fn new(config: &ModelConfig, child_members: ValidatorSet) -> Self {
        let validator = Validator {
            view: 0,
            is_active: true,
            is_throttled: false,
            lock: Lock::GENESIS,
            unread_lock: Lock::GENESIS,
        };
        Self {
            blocks: vec![Block {
                child_members,
                ..Block::default()
            }],
            validators: vec![validator; config.get_honest_count()],
            deadlines: Vec::new(),
            arrived_view: 0,
        }
    }

    pub fn get_block(&self, index: BlockIndex) -> &Block {
        &self.blocks[usize::from(index)]
    }

    pub fn get_block_mut(&mut self, index: BlockIndex) -> &mut Block {
        &mut self.blocks[usize::from(index)]
    }

    pub fn get_validator_mut(&mut self, index: u8) -> &mut Validator {
        &mut self.validators[usize::from(index)]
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

    /// Returns the deadlines up to the oldest timer, or none if there is no timer.
    pub fn get_next_deadlines(&self) -> &[Deadline] {
        let timer_index = self.deadlines.iter().position(Deadline::is_timer);
        &self.deadlines[..timer_index.map_or(0, |index| index + 1)]
    }

    pub fn select_validators(&self, predicate: impl Fn(&Validator) -> bool) -> ValidatorSet {
        self.list_validators()
            .filter(|&index| predicate(self.get_validator(index)))
            .fold(0, |set, index| set | 1 << index)
    }

    pub fn is_committed(&self, config: &ModelConfig, index: BlockIndex) -> bool {
        count_validators(self.get_block(index).commit_voted_by) >= config.get_honest_quorum()
    }

    /// Returns the blocks for which the adversary can assemble a commit certificate.
    pub fn list_committed_blocks(&self, config: &ModelConfig) -> impl Iterator<Item = BlockIndex> {
        (self.list_proposed_blocks()).filter(|&index| self.is_committed(config, index))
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
            Step::ExpireOldestTimer => write!(formatter, "Expire {:?}", self.get_next_deadlines()),
            _ => write!(formatter, "{step:?}"),
        })
    }
}
