//! Changes of the parameters, keys and members, and their approval through the client API.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread::JoinHandle,
    time::Duration,
};

use anyhow::{Result, ensure};
use rand::{random_bool, random_range, seq::SliceRandom as _};
use tracing::info;
use vatrena_bench::random::Stream;
use vatrena_client::{Client, ClientOptions};
use vatrena_node::key_file::write_secret_key;
use vatrena_simulated_kernel::HostId;
use vatrena_types::{
    Change, ChangeAction, Genesis, MemberStatus, Outcome, ParameterName, ProtocolVersion,
    SecretKey, Transaction, TransactionBody, VersionedAction, encode,
};

use crate::{
    cluster::Cluster,
    inspection::{POLL_INTERVAL, wait_until},
    network::{
        MAX_MEMBER_COUNT, NODE_DIRECTORY, PERMANENT_MEMBER_COUNT, choose_value, connect_group,
        create_runtime, describe_validator, format_member_name, get_disk, get_key, run_on_host,
    },
    scenarios::recovery::restart_at_recovery,
};

const VALIDITY_MS: u64 = 3_600_000;
const MIN_VOTER_COUNT: usize = 3;
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

static NEXT_SEQUENCES: [AtomicU64; MAX_MEMBER_COUNT] =
    [const { AtomicU64::new(1) }; MAX_MEMBER_COUNT];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ChangeKind {
    Parameter,
    VotingKey,
    TransportKey,
    Admission,
    Suspension,
    Resumption,
    Removal,
    /// Of the next protocol version.
    Activation {
        min_ready_count: u16,
    },
}

pub struct PlannedChange {
    kind: ChangeKind,
    member: usize,
    new_key: SecretKey,
    change: Change,
    /// The faults that both committees tolerate, beyond a validator that is still joining.
    pub fault_limit: usize,
}

impl PlannedChange {
    /// Returns a valid change under which the Byzantine validators stay within the fault limit.
    pub fn generate(cluster: &Cluster, byzantine_count: usize) -> Self {
        use ChangeKind::*;
        let min_ready_count = cluster.genesis.build_committee().get_quorum() as u16;
        if cluster.genesis.get_rules().protocol_version < ProtocolVersion::LATEST
            && random_bool(0.7)
            && let Some(change) = Self::new(cluster, Activation { min_ready_count }, 0)
        {
            return change;
        }
        let kinds = [
            Parameter,
            VotingKey,
            TransportKey,
            Admission,
            Suspension,
            Suspension,
            Resumption,
            Resumption,
            Resumption,
            Removal,
        ];
        loop {
            let (kind, mut members) = (choose_value(&kinds), cluster.list_honest_members());

            members.shuffle(&mut rand::rng());
            let mut candidates = members
                .iter()
                .filter_map(|&member| Self::new(cluster, kind, member));
            if let Some(change) = candidates.find(|change| change.fault_limit >= byzantine_count) {
                return change;
            }
        }
    }

    /// Returns `None` if the members would refuse the change.
    pub fn new(cluster: &Cluster, kind: ChangeKind, member: usize) -> Option<Self> {
        let (genesis, new_key) = (&cluster.genesis, SecretKey::generate());
        let change = Change {
            chain_id: genesis.compute_chain_id(),
            epoch: genesis.get_epoch() + 1,
            // A repeated proposal gets another digest, so that earlier approvals do not count for it.
            expires_at_ms: vatrena_node::get_unix_time_ms() + VALIDITY_MS,
            actions: list_actions(cluster, kind, member, &new_key)?,
        };
        let next = genesis.preview_change(&change).ok()?;
        let [old_count, new_count] =
            [genesis, &next].map(|epoch| epoch.iter_active_members().count());
        if new_count < MIN_VOTER_COUNT || genesis.iter_exposed_epochs(&next).next().is_some() {
            return None;
        }
        let fault_limit =
            ((old_count - 1) / 2).min((new_count - 1) / 2 - usize::from(new_count > old_count));
        Some(Self {
            kind,
            member,
            new_key,
            change,
            fault_limit,
        })
    }

    /// Installs any new key, and starts a thread that approves the change. That returns the next epoch.
    pub fn start_approval(self, genesis: &Genesis) -> Result<JoinHandle<Result<Genesis>>> {
        info!(actions = ?self.change.actions, "change: {:?}", self.kind);
        match self.kind {
            ChangeKind::VotingKey => self.install_key("node")?,
            ChangeKind::TransportKey => self.install_key("transport")?,
            _ => {}
        }
        let genesis = genesis.clone();
        Ok(std::thread::spawn(move || {
            create_runtime().block_on(enact_change(&genesis, &self.change))
        }))
    }

    /// Writes directly to the node's disk, so that no crash of its host interrupts it.
    fn install_key(&self, stem: &str) -> Result<()> {
        let (name, key) = (
            format!("{stem}-{}.key", self.change.epoch),
            self.new_key.clone(),
        );
        let destination = get_disk(self.member).get_path(NODE_DIRECTORY).join(&name);
        let content = run_on_host(HostId(0), move |root| {
            write_secret_key(&root.join(&name), &key)?;
            anyhow::Ok(std::fs::read(root.join(&name))?)
        })?;
        Ok(vatrena_storage::write_atomically(&destination, &content)?)
    }
}

/// Waits for the result of [`PlannedChange::start_approval`], and installs the node of any new member.
pub fn wait_for_change(cluster: &mut Cluster, approval: JoinHandle<Result<Genesis>>) -> Result<()> {
    wait_until(cluster, "the change is in force", |_| {
        ensure!(
            approval.is_finished(),
            "its client is in the previous epoch"
        );
        Ok(())
    })?;
    cluster.genesis = approval.join().expect("a panic ends the run")?;
    cluster.install_new_members()
}

fn list_actions(
    cluster: &Cluster,
    kind: ChangeKind,
    index: usize,
    new_key: &SecretKey,
) -> Option<Vec<ChangeAction>> {
    let (member, key) = (format_member_name(index), new_key.get_public_key());
    let set_status = |status| {
        let is_allowed =
            index >= PERMANENT_MEMBER_COUNT && cluster.get_member_status(index) != status;
        is_allowed.then_some(ChangeAction::SetStatus { member, status })
    };
    Some(vec![match kind {
        ChangeKind::Parameter => ChangeAction::SetParameter {
            name: choose_value(&[ParameterName::DeltaMs, ParameterName::BlockIntervalMs]),
            value: random_range(50..=75),
        },
        ChangeKind::VotingKey => ChangeAction::SetValidatorKey { member, key },
        ChangeKind::TransportKey => ChangeAction::SetTransportKey { member, key },
        ChangeKind::Activation { min_ready_count } => {
            let version = cluster
                .genesis
                .get_rules()
                .protocol_version
                .select_ready_version(true);
            let activation = VersionedAction::SetProtocolVersion {
                version,
                min_ready_count,
            };
            let keys = (0..PERMANENT_MEMBER_COUNT).map(|index| VersionedAction::SetEncryptionKey {
                member: format_member_name(index),
                key: crate::network::add_encryption_key(&mut Default::default(), index),
            });
            return Some(
                [activation]
                    .into_iter()
                    .chain(keys)
                    .map(Into::into)
                    .collect(),
            );
        }
        ChangeKind::Suspension => set_status(MemberStatus::Suspended)?,
        ChangeKind::Resumption => set_status(MemberStatus::Active)?,
        ChangeKind::Removal => set_status(MemberStatus::Removed)?,
        ChangeKind::Admission => {
            return (cluster.nodes.len() < MAX_MEMBER_COUNT)
                .then(|| list_admission_actions(cluster.nodes.len()));
        }
    }])
}

fn list_admission_actions(index: usize) -> Vec<ChangeAction> {
    let validator = describe_validator(index);
    let mut actions = vec![ChangeAction::AddMember {
        member: validator.name,
        key: validator.key,
        transport_key: None,
        admin_key: validator.admin_key,
        addresses: [
            validator.control_address,
            validator.bulk_address,
            validator.api_address,
        ],
    }];
    if random_bool(0.5) {
        actions.push(ChangeAction::SetStatus {
            member: validator.name,
            status: MemberStatus::Suspended,
        });
    }
    actions
}

async fn enact_change(genesis: &Genesis, change: &Change) -> Result<Genesis> {
    let approvers = genesis
        .iter_active_members()
        .take(genesis.build_committee().get_quorum());
    let approvals = approvers.map(|(member, _)| sign_approval(change, member.into()));
    let approvals = approvals.collect::<Result<Vec<_>>>()?;
    restart_at_recovery(genesis, async |genesis| {
        submit_approvals(genesis, change, &approvals).await
    })
    .await
}

async fn submit_approvals(
    genesis: &Genesis,
    change: &Change,
    approvals: &[Transaction],
) -> Result<Genesis> {
    let group = connect_group(genesis);
    let client = group.create_client(ClientOptions {
        timeout: CALL_TIMEOUT,
        ..ClientOptions::default()
    });
    futures_util::future::try_join_all(
        approvals
            .iter()
            .map(|approval| submit_approval(&client, approval)),
    )
    .await?;
    while group.get_genesis().get_epoch() < change.epoch {
        // An answer of the next epoch makes the client fetch the change.
        _ = client.get_head_height().await;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(group.get_genesis().clone())
}

fn sign_approval(change: &Change, member: usize) -> Result<Transaction> {
    let key = get_key(Stream::AdminKey, member);
    let body = TransactionBody {
        chain_id: change.chain_id,
        key: key.get_public_key(),
        payer: format_member_name(member),
        sequence: NEXT_SEQUENCES[member].fetch_add(1, Relaxed),
        expires_at_ms: change.expires_at_ms,
        operation: change.select_operation(),
    };
    Ok(Transaction::sign_body(body, &encode(change), &key)?)
}

async fn submit_approval(client: &Client, approval: &Transaction) -> Result<()> {
    let member = approval.get_body().payer;
    loop {
        match client.submit(approval.clone()).wait_for_settlement().await {
            Ok(settled) => {
                let outcome = settled.get_outcome();
                ensure!(
                    outcome == Outcome::Settled,
                    "the approval of {member} is {outcome}"
                );
                return Ok(());
            }
            Err(error) => info!(%member, %error, "an approval has no receipt"),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
