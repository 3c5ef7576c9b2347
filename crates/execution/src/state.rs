//! The thread that hashes checkpoints, and the certified state from which balances are proven.
//!
//! It keeps two trees. The working tree is at the newest checkpoint. The certified tree follows it by
//! replaying the changed nodes once a checkpoint is complete, so proofs never wait for hashing.

use std::{collections::VecDeque, sync::Arc};

use anyhow::Result;
use vatrena_ledger::{AccountIndex, AccountState, StateTree, TreeUpdate, create_state_header};
use vatrena_replica::certification::Input;
use vatrena_runtime::{QueueReceiver, QueueSender, STOP_CHECK_INTERVAL};
use vatrena_types::{AccountProof, BlockHeader, Day, SequenceSet, StateCertificate};

use super::{ExecutionContext, Shared, snapshot::SnapshotScheduler};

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

/// The accounts at the newest complete checkpoint.
pub struct CertifiedState {
    accounts: Vec<AccountState>,
    tree: StateTree,
    /// `None` at height 0.
    certificate: Option<Arc<StateCertificate>>,
}

impl CertifiedState {
    pub fn new(
        accounts: Vec<AccountState>,
        tree: StateTree,
        certificate: Option<Arc<StateCertificate>>,
    ) -> Self {
        Self {
            accounts,
            tree,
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

    /// Returns `None` if the account did not exist at the checkpoint.
    pub fn get_sequences(&self, index: AccountIndex) -> Option<&SequenceSet> {
        Some(&self.accounts.get(index as usize)?.sequences)
    }

    /// Returns `None` if the account did not exist at the checkpoint, or no checkpoint is complete.
    pub fn prove_account(
        &self,
        index: AccountIndex,
        includes_sequences: bool,
    ) -> Option<AccountProof> {
        let account = self.accounts.get(index as usize)?;
        Some(AccountProof {
            account: account.summarize_account(),
            sequences: includes_sequences.then(|| account.sequences.clone()),
            path: self.tree.get_path(index),
            certificate: self.certificate.clone()?,
        })
    }

    /// Leaves the replaced accounts in `changes`, so that the caller frees them outside the lock.
    fn apply_checkpoint(
        &mut self,
        changes: &mut Changes,
        update: &TreeUpdate,
        certificate: Arc<StateCertificate>,
    ) {
        for (index, account) in changes {
            match self.accounts.get_mut(*index as usize) {
                Some(existing) => std::mem::swap(existing, account),
                None => self.accounts.push(account.clone()),
            }
        }
        self.tree.apply_update(update);
        assert_eq!(
            self.tree.get_root(),
            certificate.statement.accounts_root,
            "checkpoints complete in order"
        );
        self.certificate = Some(certificate);
    }
}

pub fn start_thread(
    context: &Arc<ExecutionContext>,
    shared: &Arc<Shared>,
    mut working_tree: StateTree,
    inputs: QueueReceiver<StateInput>,
    certifier: QueueSender<Input>,
    mut snapshots: SnapshotScheduler,
) -> Result<()> {
    let shared = shared.clone();
    context.spawn_thread("state-hasher", move |context| {
        let mut incomplete_checkpoints = VecDeque::new();
        while !context.is_stopping() {
            let Some(input) = inputs.pop_with_timeout(STOP_CHECK_INTERVAL) else {
                continue;
            };
            match input {
                StateInput::Checkpoint {
                    block,
                    changes,
                    transaction_count,
                    has_approved_change,
                } => {
                    let update = working_tree.update_accounts(&changes);
                    let header = create_state_header(&block, working_tree.get_root());
                    certifier.try_push(Input::StateHashed(header), 0)?;
                    incomplete_checkpoints.push_back((
                        changes,
                        update,
                        transaction_count,
                        has_approved_change,
                    ));
                }
                StateInput::Complete(certificate) => {
                    let (mut changes, update, transaction_count, has_approved_change) =
                        incomplete_checkpoints
                            .pop_front()
                            .expect("a checkpoint is hashed before it is complete");
                    shared.certified_state.write().apply_checkpoint(
                        &mut changes,
                        &update,
                        certificate.clone(),
                    );
                    shared
                        .certified_state_height
                        .send_replace(certificate.statement.height);
                    if has_approved_change {
                        continue;
                    }
                    let state = shared.certified_state.read();
                    snapshots.offer_state(
                        context,
                        &certificate,
                        (&state.accounts, &state.tree),
                        transaction_count,
                    );
                }
            }
        }
        Ok(())
    })
}
