//! What a change does, in the words that a member reads before it signs.

use std::collections::BTreeSet;

use vatrena_types::{
    AccountId, Change, ChangeAction, Day, Genesis, MemberStatus, ProtocolVersion, ValidatorIndex,
    VersionedAction,
};

use super::Proposal;
use crate::output::format_timestamp;

pub(super) fn describe_change(proposal: &Proposal) -> String {
    let Proposal {
        change,
        current,
        next,
    } = proposal;
    let member_count = current.iter_active_members().count();
    format!(
        "change {}\nof network {:?}, chain id {}\n{}\n\
         it needs the approvals of {} of the {member_count} active members by {}, and leads to\n{}",
        change.compute_digest(),
        current.name,
        change.chain_id,
        describe_actions(change, current),
        member_count / 2 + 1,
        format_timestamp(change.expires_at_ms),
        describe_committee(next),
    )
}

/// `genesis` is in the epoch before the change.
pub(super) fn describe_actions(change: &Change, genesis: &Genesis) -> String {
    let lines =
        (change.actions.iter()).map(|action| format!("  - {}", describe_action(action, genesis)));
    let delays_dates = change.get_activation().is_some()
        && !genesis.get_rules().has_payment_ids()
        && change.get_last_legacy_date().is_none();
    let consequence = delays_dates.then(|| {
        "  - refuse every business date up to the day after the activation, since an earlier release \
         may have paid it".to_owned()
    });
    lines.chain(consequence).collect::<Vec<_>>().join("\n")
}

fn describe_addresses([control, bulk, api]: &[String; 3]) -> String {
    format!("{control} (control), {bulk} (bulk) and {api} (API)")
}

fn describe_action(action: &ChangeAction, genesis: &Genesis) -> String {
    match action {
        ChangeAction::AddMember {
            member,
            key,
            transport_key,
            admin_key,
            addresses,
        } => format!(
            "add member {member}, whose validator is at {}\n      voting key {key}\n      \
             transport key {}\n      administrative key {admin_key}",
            describe_addresses(addresses),
            transport_key.unwrap_or(*key),
        ),
        ChangeAction::SetStatus { member, status } => match status {
            MemberStatus::Active => {
                format!("let {member} vote, sign transactions and use its credentials")
            }
            MemberStatus::Suspended => format!(
                "suspend {member}: it cannot vote, sign transactions or use its credentials; its node follows the log"
            ),
            MemberStatus::Removed => format!(
                "remove {member} permanently: it cannot vote, sign transactions or use its credentials; its customers keep their accounts"
            ),
        },
        ChangeAction::SetValidatorKey { member, key } => {
            format!("replace the voting key of {member} with {key}")
        }
        ChangeAction::SetTransportKey { member, key } => {
            format!("replace the transport key of {member} with {key}")
        }
        ChangeAction::SetAddresses { member, addresses } => {
            format!(
                "move the validator of {member} to {}",
                describe_addresses(addresses)
            )
        }
        ChangeAction::SetAccountKey { account, key } => format!(
            "replace the key of account {account} with {key}, whose holder can then {}",
            describe_authority(*account, genesis)
        ),
        ChangeAction::SetParameter { name, value } => {
            let previous = *name.select_field(&mut genesis.parameters.clone());
            format!("set {name} from {previous} to {value}")
        }
        ChangeAction::SetQuota { member, mib_s } => {
            format!("limit the transactions of {member} and its customers to {mib_s} MiB/s")
        }
        ChangeAction::AddCurrency {
            code,
            decimals,
            issuer,
            issuer_key,
        } => format!(
            "add currency {code} with {decimals} decimals, which account {issuer} issues with key {issuer_key}"
        ),
        ChangeAction::Versioned(action) => describe_versioned_action(action),
        ChangeAction::ProtectNames { substituted_names } => {
            let mut text =
                "credit no account that has the name of another member's settlement account"
                    .to_owned();
            for name in substituted_names {
                text += &format!(
                    "\n      leave the name {name} to any customer that has it, and use a substitute \
                     that `vatrena change list` shows"
                );
            }
            text
        }
    }
}

fn describe_authority(account: AccountId, genesis: &Genesis) -> String {
    match (genesis.currencies.iter()).find(|currency| currency.issuer == account) {
        Some(currency) => format!("issue {} without a second key", currency.code),
        None => format!("act as {account}, and replace the keys of its customers"),
    }
}

pub(super) fn describe_committee(genesis: &Genesis) -> String {
    let voter_count = genesis.iter_active_members().count();
    let mut text = format!(
        "epoch {}: {voter_count} validators, quorum {}, {} faulty tolerated, delta_ms {}",
        genesis.get_epoch(),
        voter_count / 2 + 1,
        (voter_count - 1) / 2,
        genesis.parameters.delta_ms
    );
    for (member, validator) in ValidatorIndex::enumerate(&genesis.validators) {
        let status = genesis.get_member_status(member);
        text += &format!(
            "\n  {member:>3} {} {status} {}",
            validator.name, validator.key
        );
    }
    for certified in genesis.list_changes(0) {
        for name in certified.change.iter_substituted_names() {
            text += &format!(
                "\n  the substitute for {name} is {}",
                genesis.resolve_name(name)
            );
        }
    }
    text + "\n" + &describe_rules(genesis)
}

pub fn describe_rules(genesis: &Genesis) -> String {
    let rules = genesis.get_rules();
    let window = rules
        .id_window_days
        .map_or("unlimited".to_owned(), |days| days.to_string());
    let mut text = format!(
        "protocol version {}, id_retention_days {window}",
        rules.protocol_version
    );
    if let Some(timeout_ms) = rules.instant_timeout_ms {
        text += &format!(", instant_timeout_ms {timeout_ms}");
    }
    if rules.min_id_horizon > Day::MIN {
        text += &format!(
            "; business dates before {} are refused",
            rules.min_id_horizon
        );
    }
    text
}

/// Returns one line per later version that a validator is ready for. `versions` has an entry per member.
pub(super) fn describe_readiness(genesis: &Genesis, versions: &[ProtocolVersion]) -> Vec<String> {
    let members = Vec::from_iter(genesis.iter_active_members());
    let mut later_versions = BTreeSet::from_iter(
        members
            .iter()
            .map(|&(member, _)| versions[usize::from(member)]),
    );
    later_versions.remove(&genesis.get_rules().protocol_version);
    let describe_version = |version| {
        let unready = members
            .iter()
            .filter(|&&(member, _)| versions[usize::from(member)] != version);
        let names = Vec::from_iter(unready.map(|(_, validator)| validator.name.as_str()));
        let (ready_count, validator_count) = (members.len() - names.len(), members.len());
        let text = format!(
            "{ready_count} of {validator_count} validators are ready for protocol version {version}"
        );
        match names.is_empty() {
            true => text,
            false => format!("{text}; these are not: {}", names.join(", ")),
        }
    };
    later_versions.into_iter().map(describe_version).collect()
}

fn describe_versioned_action(action: &VersionedAction) -> String {
    match action {
        VersionedAction::SetProtocolVersion {
            version,
            min_ready_count,
        } => format!(
            "activate protocol version {version}, if at least {min_ready_count} validators are ready \
             for it. This cannot be undone, and nodes and clients without that version stop"
        ),
        VersionedAction::SetLastLegacyDate { date } => format!(
            "state that no payment before the activation has a business date after {date}. \
             If one has, its resending can be paid again"
        ),
        VersionedAction::SetIdWindow { days: Some(days) } => format!(
            "set id_retention_days to {days}: a payment with an id needs a business date, \
             and older dates are refused"
        ),
        VersionedAction::SetIdWindow { days: None } => "set id_retention_days to unlimited".into(),
        VersionedAction::SetInstantTimeout { timeout_ms } => {
            format!("set instant_timeout_ms to {timeout_ms}")
        }
        VersionedAction::SetEncryptionKey { member, key } => format!(
            "set the encryption key of {member} to {key}. Confirm it with {member}: its holder reads the details of that member's later payments"
        ),
        VersionedAction::Unknown { bytes } => format!("an unknown action of {} bytes", bytes.len()),
    }
}
