//! The thread that hashes checkpoints, and the certified state from which balances are proven.
//!
//! A node has one copy of the accounts and one tree. The ledger keeps the earlier versions of the accounts that
//! have changed since the newest complete checkpoint, and this module keeps those of the nodes. Hashing only
//! reads the tree, so proofs never wait for it.
//!
//! The locks are taken in the order of the snapshot's versions, the certified state, and the ledger.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering},
};

use anyhow::Result;
use vatrena_ledger::{
    AccountIndex, AccountState, Ledger, StateTree, TreeUpdate, Workers, create_state_header,
};
use vatrena_replica::certification::Input;
use vatrena_runtime::{QueueReceiver, QueueSender, STOP_CHECK_INTERVAL};
use vatrena_storage::snapshot_store::IncrementEnd;
use vatrena_types::{AccountProof, BlockHeader, Day, Digest, StateCertificate, merkle::MerklePath};

use super::{
    ExecutionContext, Shared, increments::IncrementScheduler, snapshot::SnapshotScheduler,
};

/// A smaller checkpoint takes under 50 ms on one thread. Unless hashing lags, that is no reason to wake the workers,
/// which compete with the threads that vote.
const MIN_PARALLEL_CHANGE_COUNT: usize = 24_576;
/// On a [starved](crate::verification_queue) host the workers only take its few cores from the threads that vote.
const MIN_STARVED_PARALLEL_BACKLOG: usize = 8;

type Changes = Vec<(AccountIndex, AccountState)>;

pub enum StateInput {
    /// The accounts that changed between the previous checkpoint and this one.
    Checkpoint {
        block: BlockHeader,
        changes: Changes,
        /// The transactions from the start of the process up to `block`.
        transaction_count: u64,
        /// The accounts do not record it, so execution cannot resume from this checkpoint.
        has_approved_change: bool,
    },
    /// The oldest hashed checkpoint is complete.
    Complete(Arc<StateCertificate>),
}

/// The tree at the newest complete checkpoint, whose accounts are the ledger's retained state.
pub struct CertifiedState {
    /// At the newest hashed checkpoint.
    tree: StateTree,
    /// The nodes that each incomplete checkpoint has replaced, oldest first.
    undos: Vec<TreeUpdate>,
    /// `None` at height 0.
    certificate: Option<Arc<StateCertificate>>,
}

impl CertifiedState {
    pub fn new(tree: StateTree, certificate: Option<Arc<StateCertificate>>) -> Self {
        Self {
            tree,
            undos: Vec::new(),
            certificate,
        }
    }

    /// Returns the horizon of the state's block.
    pub fn get_horizon(&self, genesis: &vatrena_types::Genesis) -> Day {
        self.certificate.as_ref().map_or(Day::MIN, |certificate| {
            genesis.find_horizon(
                certificate.statement.height,
                certificate.statement.timestamp_ms,
            )
        })
    }

    pub fn count_accounts(&self) -> u32 {
        self.tree.count_earlier_leaves(&self.undos)
    }

    /// Returns `None` if the account did not exist at the checkpoint.
    pub fn find_path(&self, index: AccountIndex) -> Option<MerklePath> {
        self.tree.find_earlier_path(index, &self.undos)
    }

    /// Returns `None` if the account did not exist at the checkpoint.
    pub fn copy_account(&self, ledger: &Ledger, index: AccountIndex) -> Option<AccountState> {
        (index < self.count_accounts()).then(|| ledger.copy_retained_account(index))
    }
}

impl Shared {
    /// Returns `None` if the account did not exist at the checkpoint, or no checkpoint is complete.
    pub(crate) fn prove_account(
        &self,
        index: AccountIndex,
        includes_sequences: bool,
    ) -> Option<AccountProof> {
        let state = self.certified_state.read();
        let account = state.copy_account(&self.ledger.read(), index)?;
        Some(AccountProof {
            account: account.summarize_account(),
            sequences: includes_sequences.then_some(account.sequences),
            path: state.find_path(index)?,
            certificate: state.certificate.clone()?,
        })
    }

    /// Returns the root after `changes`.
    fn hash_checkpoint(&self, changes: &Changes, is_host_starved: bool) -> Digest {
        let unhashed_count = (self.unhashed_checkpoint_count).fetch_sub(1, Ordering::Relaxed);
        let is_parallel = match is_host_starved {
            true => unhashed_count >= MIN_STARVED_PARALLEL_BACKLOG,
            false => unhashed_count > 1 || changes.len() >= MIN_PARALLEL_CHANGE_COUNT,
        };
        let workers = match is_parallel {
            true => &self.workers,
            false => &Workers::default(),
        };
        let mut update = self
            .certified_state
            .read()
            .tree
            .compute_update(changes, workers);
        let mut state = self.certified_state.write();
        state.tree.swap_nodes(&mut update);
        state.undos.push(update);
        state.tree.get_root()
    }

    fn complete_checkpoint(
        &self,
        certificate: &Arc<StateCertificate>,
        increments: &mut IncrementScheduler,
    ) {
        let mut snapshot_versions = self.snapshot_versions.lock();
        let mut state = self.certified_state.write();
        let (undo, versions) = (
            state.undos.remove(0),
            self.ledger.write().release_checkpoint(),
        );
        state.certificate = Some(certificate.clone());
        drop(state);
        self.certified_state_height
            .send_replace(certificate.statement.height);
        increments.add_checkpoint(&versions);
        snapshot_versions.retain_versions(&versions);
        drop(undo);
    }
}

pub fn start_thread(
    context: &Arc<ExecutionContext>,
    shared: &Arc<Shared>,
    inputs: QueueReceiver<StateInput>,
    certifier: QueueSender<Input>,
    (mut snapshots, mut increments): (SnapshotScheduler, IncrementScheduler),
) -> Result<()> {
    let shared = shared.clone();
    context.spawn_thread("state-hasher", move |context| {
        let mut incomplete_checkpoints = VecDeque::new();
        while !context.is_stopping() {
            match inputs.pop_with_timeout(STOP_CHECK_INTERVAL) {
                Some(StateInput::Checkpoint {
                    block,
                    changes,
                    transaction_count,
                    has_approved_change,
                }) => {
                    let root =
                        shared.hash_checkpoint(&changes, context.verification_queue.is_starved());
                    certifier.try_push(Input::StateHashed(create_state_header(&block, root)), 0)?;
                    incomplete_checkpoints.push_back((
                        root,
                        transaction_count,
                        has_approved_change,
                    ));
                }
                Some(StateInput::Complete(certificate)) => {
                    let (root, transaction_count, has_approved_change) = incomplete_checkpoints
                        .pop_front()
                        .expect("a checkpoint is hashed before it is complete");
                    assert_eq!(
                        root, certificate.statement.accounts_root,
                        "checkpoints complete in order"
                    );
                    shared.complete_checkpoint(&certificate, &mut increments);
                    if !has_approved_change {
                        snapshots.offer_state(context, certificate.clone(), transaction_count);
                        let end = IncrementEnd {
                            certificate,
                            transaction_count: snapshots.count_since_snapshot(transaction_count),
                        };
                        increments.offer_state(end, transaction_count);
                    }
                }
                None => {}
            }
        }
        Ok(())
    })
}
