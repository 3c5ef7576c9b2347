//! The protocol versions that a node supports, and the thread that declares them; see `docs/upgrades.md`.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use vatrena_api::OwnLane;
use vatrena_execution::Settlements;
use vatrena_replica::Membership;
use vatrena_runtime::{STOP_CHECK_INTERVAL, SharedWatch, Supervisor};
use vatrena_types::{Genesis, ProtocolVersion};

use crate::{config::NodeConfig, status::Status};

/// The release of this program.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// A declaration that has not been executed after this time is signed again.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The versions in a node's status.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProtocolReport {
    pub release: String,
    /// The version in force.
    pub version: ProtocolVersion,
    /// The version that this node is ready for, or `version` if it supports no later one.
    pub ready_version: ProtocolVersion,
    /// The same for each validator, as the ledger has recorded it. Empty until execution has started.
    pub validators: Vec<ValidatorReadiness>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorReadiness {
    pub name: vatrena_types::AccountId,
    pub ready_version: ProtocolVersion,
}

impl ProtocolReport {
    pub(crate) fn new(config: &NodeConfig, genesis: &Genesis) -> Self {
        let version = genesis.get_rules().protocol_version;
        Self {
            release: RELEASE.to_owned(),
            version,
            ready_version: version.select_ready_version(config.test_protocol),
            validators: Vec::new(),
        }
    }
}

impl std::fmt::Display for ProtocolReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "release {}, protocol version {}",
            self.release, self.version
        )?;
        let versions = self.validators.iter().map(|entry| entry.ready_version);
        // A faulty validator can declare any version, so this names the one with the most declarations.
        let count_ready = |version| versions.clone().filter(|&other| other == version).count();
        let candidates = versions
            .clone()
            .chain([self.ready_version])
            .filter(|&version| version > self.version);
        if let Some(next) = candidates.max_by_key(|&version| count_ready(version)) {
            let (ready_count, validator_count) = (count_ready(next), self.validators.len());
            write!(
                formatter,
                "; {ready_count} of {validator_count} validators are ready for version {next}"
            )?;
        }
        Ok(())
    }
}

/// Publishes the validators' declarations, and keeps the own one equal to what this process supports.
pub(crate) struct ReadinessDeclarer {
    config: NodeConfig,
    membership: SharedWatch<Membership>,
    own_lane: Arc<OwnLane>,
    status: Arc<Status>,
}

impl ReadinessDeclarer {
    pub fn new(
        config: NodeConfig,
        membership: SharedWatch<Membership>,
        own_lane: Arc<OwnLane>,
        status: Arc<Status>,
    ) -> Self {
        *status.protocol.lock() = ProtocolReport::new(&config, &membership.get_value().genesis);
        Self {
            config,
            membership,
            own_lane,
            status,
        }
    }

    pub fn start_thread(self, supervisor: &Supervisor, settlements: Settlements) -> Result<()> {
        supervisor.spawn_thread("readiness", move |supervisor| {
            let mut retry_at = Instant::now();
            while !supervisor.is_stopping() {
                self.publish_declarations(&settlements);
                if Instant::now() >= retry_at && self.send_declaration(&settlements).is_some() {
                    retry_at = Instant::now() + RETRY_INTERVAL;
                }
                std::thread::sleep(STOP_CHECK_INTERVAL);
            }
            Ok(())
        })
    }

    fn publish_declarations(&self, settlements: &Settlements) {
        let genesis = &self.membership.get_value().genesis;
        let version = genesis.get_rules().protocol_version;
        let validators = settlements.read_ledger(|ledger| {
            let members = genesis.iter_active_members();
            Vec::from_iter(members.map(|(member, validator)| ValidatorReadiness {
                name: validator.name,
                ready_version: ledger.get_readiness(member).version.max(version),
            }))
        });
        *self.status.protocol.lock() = ProtocolReport {
            validators,
            ..ProtocolReport::new(&self.config, genesis)
        };
    }

    /// Returns `None` if no declaration is due, or the lane does not accept it yet.
    fn send_declaration(&self, settlements: &Settlements) -> Option<()> {
        let membership = self.membership.get_value();
        let signer = membership.role.get_signer()?;
        // A stalled lane would collect one declaration per attempt, and an earlier epoch has other rules.
        if self.own_lane.get_backlog().oldest_age >= RETRY_INTERVAL
            || self.status.executed_height.get() <= signer.get_committee().get_first_height().0
        {
            return None;
        }
        let (member, version) = (
            signer.get_index(),
            ProtocolReport::new(&self.config, &membership.genesis).ready_version,
        );
        let declaration =
            settlements.read_ledger(|ledger| ledger.find_missing_declaration(member, version))?;
        let transaction =
            declaration.sign_transaction(membership.genesis.validators[member].name, signer);
        self.own_lane.append_batch(vec![transaction]).ok()?;
        tracing::info!(%version, "declaring the protocol version that this validator is ready for");
        Some(())
    }
}
