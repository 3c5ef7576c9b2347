//! Encodings, signatures, certificates and proofs of the Vatrena ledger.
//!
//! Everything that is hashed or signed is canonical Borsh; `docs/formats.md` specifies the bytes.
//! This crate performs no IO.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod account;
mod addresses;
mod amount;
mod approval;
mod assertion;
mod balance_sample;
mod batch;
mod block;
mod cancellation;
mod certificate;
mod change;
mod committee;
mod crypto;
mod day;
mod directory;
mod directory_index;
mod encoding;
mod epoch;
mod execution;
mod feed;
mod feed_partition;
mod follow_up;
mod former_routing_ids;
mod genesis;
mod head_proof;
mod height;
mod height_set;
mod id_rules;
mod indexes;
mod input;
mod instant;
mod legacy_ids;
pub mod merkle;
mod parallel_hash;
mod payment;
mod payment_answer;
mod payment_ids;
mod prefetch;
mod readiness;
mod receipt;
mod recovery_point;
mod recovery_record;
mod reserved_names;
mod rules;
mod sequence_pages;
mod sequences;
mod short_hash;
mod signature_batch;
#[cfg(feature = "simulation")]
pub mod simulation;
#[cfg(feature = "testing")]
pub mod testing;
mod ticket;
mod toml_text;
mod transaction;
mod validator_set;

pub use account::{Account, AccountId, AccountStatus, Blocks, CurrencyCode, NameError, Role};
pub use amount::{AmountError, format_amount, parse_amount};
pub use approval::Approval;
pub use assertion::{AbsenceNonce, Assertion, AssertionCertificate, Predicate};
pub use batch::{Batch, BatchError, BatchHeader, BatchId, MAX_BATCH_BYTES, SignedBatchHeader};
pub use block::{
    BlockFields, BlockHeader, BlockRef, BlockSummary, CommitCertificate, CommitVote,
    FinalizedBlock, LaneEntry, Proposal, QuorumCertificate, Vote, VoteSetting,
};
pub use certificate::{Certificate, CertificateError, Collection, SignatureCollector};
pub use change::{
    CertifiedChange, Change, ChangeAction, MAX_CHANGE_BYTES, MemberStatus, ParameterName,
    VersionedAction,
};
pub use committee::{Committee, MAX_VALIDATORS, Signer, Statement, StatementScope};
pub use crypto::{
    Digest, EncryptionKey, MessageSigner, PublicKey, SecretKey, Signature, SigningError,
};
pub use day::{Day, DayError};
pub use directory::{
    AccountPrefix, DEFAULT_MAX_ACCOUNTS, Directory, DirectoryError, MAX_DIRECTORY_BYTES,
    MemberProfile, MemberRecord, OwnershipError, RoutingId, derive_settlement_account,
};
pub use directory_index::IndexedDirectory;
pub use encoding::{DecodeError, decode, encode};
pub use epoch::{ChangeError, Epoch};
pub use execution::{
    Outcome, ResultCertificate, ResultHeader, StateCertificate, StateHeader, hash_batch_results,
    hash_result, hash_results,
};
pub use feed::{
    FeedCursor, FeedCursorError, FeedSubject, MAX_FEED_PAGE_BYTES, MAX_FEED_PAGE_ENTRIES,
    MAX_FEED_PAGE_RANGES, MAX_FEED_RANGE_RESULTS,
};
pub use feed_partition::{
    FeedPartition, FeedPartitionError, MAX_FEED_PARTITION_COUNT, PartitionKey,
};
pub use follow_up::{FollowUp, Original};
pub use former_routing_ids::{FormerRoutingIds, RoutingIdError};
pub use genesis::{
    Currency, GENESIS_VERSION, Genesis, GenesisError, LegacyCommitRule, Parameters, Validator,
    is_valid_host,
};
pub use head_proof::{HeadBound, HeadProof};
pub use height::Height;
pub use height_set::HeightSet;
pub use id_rules::BusinessDateError;
pub use indexes::{PeerIndex, ValidatorIndex};
pub use instant::{
    DEFAULT_INSTANT_TIMEOUT_MS, MAX_INSTANT_TIMEOUT_MS, RESOLUTION_GROUP_SIZE, Reservation,
    ReservationKey, ReservationOrigin, Resolution,
};
pub use legacy_ids::IdRetention;
pub use payment::{
    Claim, IdDigest, IdNamespace, PaymentDetails, PaymentHeader, PaymentId, Reference, Uetr,
};
pub use payment_answer::PaymentAnswer;
pub use payment_ids::{IdField, IdMask};
pub use prefetch::prefetch_value;
pub use readiness::ReadinessDeclaration;
pub use receipt::{
    AccountProof, CommitProof, CommitReceipt, ProofError, Receipt, SettlementProof,
    SettlementReceipt,
};
pub use recovery_point::{RecoveryPoint, get_recovery_number};
pub use recovery_record::{BlockStatement, Recoveries, RecoveryRecord, SavedCursor, StaleCursor};
pub use rules::{ClaimRenewal, ProtocolVersion, Rules, compute_default_ready_count};
pub use sequences::{MAX_SEQUENCE_RANGES, SequenceCopies, SequenceRange, SequenceSet};
pub use signature_batch::{
    BatchBackend, SignatureCheck, find_invalid_signatures, isolate_invalid_signatures,
    verify_signatures,
};
pub use ticket::Ticket;
pub use toml_text::{TomlError, parse_toml};
pub use transaction::{
    MAX_FOLLOW_UP_BYTES, MAX_TRANSACTION_BYTES, Movement, Operation, Plaintext, ReasonCode,
    Transaction, TransactionBody, TransactionError,
};
pub use validator_set::ValidatorSet;
