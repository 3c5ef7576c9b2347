//! Unsafe variants of the rules, which show that the search finds the resulting forks.

/// A rule to remove or weaken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ModelMutation {
    /// A vote for a narrow block needs no wait.
    NoNarrowWait,
    /// The wait before a vote for a wide block is Δ.
    ShortWideWait,
    /// One fast vote fewer completes a quorum certificate.
    LowFastQuorum,
    /// The wait before a view becomes active is Δ.
    ShortViewChangeWait,
    /// A proposal of round 0 is accepted whatever the rank of its parent.
    NoLockRule,
    /// A round 0 that is echoed before the activation is not compared with the final lock.
    NoSecondLockCheck,
    /// Each block selects its own setting, instead of its children's.
    SelfSelectedSetting,

    /// Narrow blocks get fast votes too, which is what signed echoes would be.
    FastVoteForNarrowBlock,
    /// A fast vote does not wait for the parent's.
    FastVoteOutOfOrder,
    /// A vote does not wait for the parent's.
    VoteOutOfOrder,
    /// A fast vote for the parent permits an ordinary vote for the child.
    VoteAfterParentFastVote,
    /// A certified parent permits votes of both kinds, although it is not confirmed.
    UnconfirmedParent,
    /// A validator votes in a round for which it has a certificate.
    VoteInCertifiedRound,
    /// A fast certificate ranks as high as an ordinary one of its round.
    NoTieBreak,
    /// A fast lock is confirmed although the validator knows of a different block of its round.
    NoRivalCheck,
    /// A lock is not written to a peer that has sent one of the same round, even a lower one.
    SkipPeerOfSameRound,

    /// One fast vote fewer completes a certificate of a voter set that lacks some validator.
    LowVoterSetThreshold,
    /// Validators outside the voter set cast fast votes, and those count.
    NonMemberFastVote,
    /// A fast vote does not sign its voter set, so a certificate can name the smallest one.
    UnsignedVoterSet,
    /// A fast vote for the parent permits one for the child although the voter set changes.
    UnconfirmedVoterSetChange,
    /// Validators outside the voter set vote after Δ.
    ShortNonMemberWait,
    /// A voter set needs only f + 1 members.
    SmallVoterSet,

    /// A fast vote needs no barrier after the parent's.
    NoFastVoteBarrier,
    /// The wait before a vote ends without a barrier.
    NoVoteBarrier,
    /// A confirmation needs no barrier. A barrier that skips peers that seem untimely is the same,
    /// because a stall makes every honest peer seem so.
    NoConfirmationBarrier,
    /// The view-change wait ends without a barrier.
    NoActivationBarrier,
    /// The lock is broadcast on entering a view, instead of before its confirmation.
    NoLockFirst,

    /// The barrier after a fast vote precedes its writes.
    FastVoteBarrierBeforeWrite,
    /// The wait before a vote starts before the echo's writes.
    VoteWaitBeforeWrite,
    /// The barrier of a confirmation precedes the lock's writes. A check of the clock in place of the
    /// barrier proves no more than that.
    ConfirmationBeforeWrite,
    /// The view-change wait starts before the blame certificate's writes.
    ViewChangeWaitBeforeWrite,
    /// A validator signs after a stall that has closed its connections, without exchanging state.
    NoResynchronization,
    /// A validator sends more than its peers' receive budgets admit, so their barriers skip it.
    NoSendBudget,
    /// A view-change wait that has passed during an election counts for the elected view.
    WaitDuringElection,

    /// The rules of version 0.1.0: early votes on echoes, no fast votes, a wide round 0, no
    /// confirmation, and [`Self::NoLockFirst`]. They are safe only without stalls.
    PreviousRules,
}
