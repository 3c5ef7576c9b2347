//! The activation of this release's protocol version on a local network, whose members' keys are all at hand.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};
use vatrena_client::Client;
use vatrena_client::change_check::{CheckOptions, Proposal, check_change};
use vatrena_keys::KeyDirectory;
use vatrena_storage::BlockStore;
use vatrena_types::{
    AccountId, Change, Day, Outcome, ProtocolVersion, Transaction, Validator, VersionedAction,
};

use crate::client_config::ClientConfig;
use crate::commands::change::{describe_rules, sign_approval};
use crate::local_network::LocalNetwork;
use crate::output::print_diagnostic;

const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the latest business date that a payment of the stopped `network` can have, if every
/// validator's last block is readable.
pub fn find_last_business_date(network: &LocalNetwork) -> Option<Day> {
    let timestamps = network.iter_node_directories().map(|directory| {
        let store = BlockStore::open_read_only(&directory.get_blocks_directory()).ok()?;
        let block = store
            .get_block(store.get_heights().get_highest_height())
            .ok()??;
        Some(block.header.timestamp_ms)
    });
    let timestamp_ms = timestamps.collect::<Option<Vec<_>>>()?.into_iter().max()?;
    Some(Day::from_timestamp_ms(timestamp_ms).add_days(1))
}

/// Approves the latest version as every member. Returns whether the network had an earlier one.
pub async fn activate_latest_version(
    client: &Client,
    network: &LocalNetwork,
    last_business_date: Option<Day>,
) -> Result<bool> {
    let version = ProtocolVersion::LATEST;
    let is_outdated = client
        .get_group()
        .get_genesis()
        .get_rules()
        .protocol_version
        < version;
    if is_outdated {
        let keys =
            KeyDirectory(ClientConfig::read_file(&network.get_client_config_path())?.key_directory);
        let activation = activate_version(client, &keys, version, last_business_date);
        activation.await.with_context(|| format!(
            "cannot activate protocol version {version}; use `vatrena change propose --protocol-version {version}`"
        ))?;
        print_diagnostic(format_args!(
            "activated {}",
            describe_rules(client.get_group().get_genesis())
        ));
    }
    Ok(is_outdated)
}

async fn activate_version(
    client: &Client,
    keys: &KeyDirectory,
    version: ProtocolVersion,
    last_business_date: Option<Day>,
) -> Result<()> {
    let genesis = client.get_group().get_genesis();
    let quorum = genesis.build_committee().get_quorum();
    let min_ready_count = quorum as u16;
    let mut actions = vec![
        VersionedAction::SetProtocolVersion {
            version,
            min_ready_count,
        }
        .into(),
    ];
    if !genesis.get_rules().has_payment_ids() {
        actions.extend(
            last_business_date.map(|date| VersionedAction::SetLastLegacyDate { date }.into()),
        );
        for (_, &Validator { name: member, .. }) in genesis.iter_active_members() {
            // The approvals of an interrupted run must be for the same change.
            let key = keys.read_keyring(&[member])?.iter_encryption_keys().last();
            let key = key.map_or_else(|| keys.generate_encryption_key(member), Ok)?;
            actions.push(VersionedAction::SetEncryptionKey { member, key }.into());
        }
    }
    let epoch = genesis.get_epoch() + 1;
    let change = Change {
        chain_id: genesis.compute_chain_id(),
        epoch,
        expires_at_ms: u64::MAX,
        actions,
    };
    let proposal = Proposal::new(change, genesis.clone())?;

    // An interrupted run may have sent its approvals already.
    let has_begun = async || {
        client.get_head_height().await.is_ok()
            && client.get_group().get_genesis().get_epoch() >= epoch
    };
    let deadline = Instant::now() + ACTIVATION_TIMEOUT;
    while let Err(refusal) = check_change(client, &proposal, CheckOptions::default()).await {
        ensure!(Instant::now() < deadline, refusal);
        sleep(POLL_INTERVAL).await;
    }
    let approvals = genesis.iter_active_members().map(async |(_, validator)| {
        let approval = sign_as_member(client, keys, validator.name, &proposal.change).await?;
        let outcome = client
            .submit(approval)
            .wait_for_settlement()
            .await?
            .get_outcome();
        ensure!(
            matches!(outcome, Outcome::Settled | Outcome::InvalidChange),
            "the approval of {} is rejected: {outcome}",
            validator.name
        );
        Ok(())
    });
    let results = join_all(approvals).await;
    if results.iter().flatten().count() < quorum {
        return results.into_iter().collect();
    }
    while !has_begun().await {
        ensure!(
            Instant::now() < deadline,
            "epoch {epoch} has not begun within {ACTIVATION_TIMEOUT:?}"
        );
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn sign_as_member(
    client: &Client,
    keys: &KeyDirectory,
    member: AccountId,
    change: &Change,
) -> Result<Transaction> {
    let proof = client.get_account(member).await?;
    let current_key = proof.map(|proof| proof.account.key);
    let mut candidates = keys.load_candidate_keys(member)?.into_iter();
    let key = candidates.find(|key| Some(key.get_public_key()) == current_key);
    let key = key.with_context(|| format!("{} lacks the key of {member}", keys.0.display()))?;
    sign_approval(change, member, &key)
}
