//! `vatrena change propose`.

use std::{collections::BTreeSet, fmt::Display, path::PathBuf, str::FromStr};

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, de::IntoDeserializer};
use vatrena_keys::describe_missing_keys;
use vatrena_node::descriptor::Descriptor;
use vatrena_node::setup::PortBlock;
use vatrena_types::{
    Account, AccountId, Change, ChangeAction, Currency, Day, EncryptionKey, Genesis, MemberStatus,
    ParameterName, ProtocolVersion, PublicKey, VersionedAction, compute_default_ready_count,
};

use super::{Proposal, describe_change, open_current_session, write_proposal};
use crate::commands::member::derive_issuer_name;
use crate::currencies::{CurrencyArgument, CurrencyOptions};
use crate::output::{print_diagnostic, print_line};
use crate::session::{ConnectionArguments, Session};

const DAY_MS: u64 = 24 * 3_600_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// Add the member of a descriptor from `member init`, with its currencies
    #[arg(long, value_name = "DESCRIPTOR")]
    add_member: Vec<PathBuf>,
    /// Stop a member from voting and signing. A member that is added as suspended can catch up first
    #[arg(long, value_name = "MEMBER")]
    suspend: Vec<AccountId>,
    /// End a suspension
    #[arg(long, value_name = "MEMBER")]
    resume: Vec<AccountId>,
    /// Remove a member permanently
    #[arg(long, value_name = "MEMBER")]
    remove: Vec<AccountId>,
    /// Replace a validator's voting key
    #[arg(long, value_name = "MEMBER=KEY", value_parser = parse_pair::<AccountId, PublicKey>)]
    validator_key: Vec<(AccountId, PublicKey)>,
    /// Replace a validator's transport key
    #[arg(long, value_name = "MEMBER=KEY", value_parser = parse_pair::<AccountId, PublicKey>)]
    transport_key: Vec<(AccountId, PublicKey)>,
    /// Set a member's encryption key, which `member new-encryption-key` has printed
    #[arg(long, value_name = "MEMBER=KEY", value_parser = parse_pair::<AccountId, EncryptionKey>)]
    encryption_key: Vec<(AccountId, EncryptionKey)>,
    /// Move a validator; PORT is the first of its control, bulk and API ports
    #[arg(long, value_name = "MEMBER=HOST:PORT", value_parser = parse_addresses)]
    address: Vec<(AccountId, [String; 3])>,
    /// Replace the lost key of a member's or an issuer's account
    #[arg(long, value_name = "ACCOUNT=KEY", value_parser = parse_pair::<AccountId, PublicKey>)]
    account_key: Vec<(AccountId, PublicKey)>,
    /// Set a protocol parameter, such as delta_ms=200, id_retention_days=30 or id_retention_days=unlimited
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_parameter)]
    set: Vec<ChangeAction>,
    /// Activate this release's protocol version, once the validators run it; an earlier one selects it too
    #[arg(long, value_name = "VERSION")]
    protocol_version: Option<u16>,
    /// How many validators must be ready for that version; at least a quorum [default: about seven eighths, such as 57 of 64]
    #[arg(long, value_name = "COUNT", requires = "protocol_version")]
    min_ready_count: Option<u16>,
    /// When leaving version 1: no member has sent a payment with a later business date than this [default: the day after the activation]
    #[arg(long, value_name = "YYYY-MM-DD", requires = "protocol_version")]
    last_legacy_date: Option<Day>,
    /// Set the volume that a member and its customers may add to the log
    #[arg(long, value_name = "MEMBER=MIB_S", value_parser = parse_pair::<AccountId, u32>)]
    quota: Vec<(AccountId, u32)>,
    /// Add a currency, with the key of its issuer's account, which is named like issuer-usd
    #[arg(long, value_name = "CODE[:DECIMALS]=KEY", value_parser = parse_new_currency)]
    add_currency: Vec<(CurrencyArgument, PublicKey)>,
    #[command(flatten)]
    currency_options: CurrencyOptions,
    /// Credit no account that has the name of another member's settlement account, and give that member a substitute. Adding a member or a currency implies this
    #[arg(long)]
    protect_names: bool,
    /// Use a substitute for this name of a new member, a new issuer or a settlement account [default: each that a customer has, if the credential can read it]
    #[arg(long, value_name = "NAME")]
    substitute_name: Vec<AccountId>,
    /// For how long the approvals count
    #[arg(long, value_name = "DAYS", default_value_t = 7, value_parser = clap::value_parser!(u64).range(1..=365))]
    valid_days: u64,
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
}

fn parse_pair<N: FromStr<Err: Display>, V: FromStr<Err: Display>>(text: &str) -> Result<(N, V)> {
    let (name, value) = text
        .split_once('=')
        .context("expected a name, = and a value")?;
    Ok((
        name.parse().map_err(|error| anyhow!("{error}"))?,
        value.parse().map_err(|error| anyhow!("{error}"))?,
    ))
}

fn parse_parameter(text: &str) -> Result<ChangeAction> {
    if let Some(value) = text.strip_prefix("id_retention_days=") {
        let days = (value != "unlimited").then(|| value.parse()).transpose();
        let days = days.context("expected a number of days, or unlimited")?;
        return Ok(VersionedAction::SetIdWindow { days }.into());
    }
    let (name, value): (String, u64) = parse_pair(text)?;
    if name == "instant_timeout_ms" {
        return Ok(VersionedAction::SetInstantTimeout { timeout_ms: value }.into());
    }
    let name: Result<_, serde::de::value::Error> =
        ParameterName::deserialize(name.into_deserializer());
    let name =
        name.map_err(|error| anyhow!("{error}, `id_retention_days`, `instant_timeout_ms`"))?;
    Ok(ChangeAction::SetParameter { name, value })
}

fn parse_addresses(text: &str) -> Result<(AccountId, [String; 3])> {
    let (member, address): (AccountId, String) = parse_pair(text)?;
    let (host, port) = address.rsplit_once(':').context("expected HOST:PORT")?;
    Ok((
        member,
        PortBlock::select_block(port.parse()?, 0)?.list_addresses(host),
    ))
}

fn parse_new_currency(text: &str) -> Result<(CurrencyArgument, PublicKey)> {
    let (currency, key): (String, PublicKey) = parse_pair(text)?;
    Ok((CurrencyArgument::parse(&currency)?, key))
}

fn create_currency_action(currency: &Currency) -> ChangeAction {
    ChangeAction::AddCurrency {
        code: currency.code,
        decimals: currency.decimals,
        issuer: currency.issuer,
        issuer_key: currency.issuer_key,
    }
}

/// Also returns the actions that set the encryption keys of the added members.
fn list_actions(arguments: &Arguments) -> Result<[Vec<ChangeAction>; 2]> {
    let (mut actions, mut key_actions) = (Vec::new(), Vec::new());
    for path in &arguments.add_member {
        let descriptor = Descriptor::read_file(path)?;
        let (validator, profile) = (&descriptor.validator, descriptor.get_profile());
        actions.push(ChangeAction::AddMember {
            member: validator.name,
            key: validator.key,
            transport_key: validator.transport_key,
            admin_key: validator.admin_key,
            addresses: validator.get_addresses().map(str::to_owned),
        });
        let member = validator.name;
        key_actions.extend(
            validator
                .encryption_key
                .map(|key| VersionedAction::SetEncryptionKey { member, key }.into()),
        );
        for currency in &descriptor.currencies {
            (arguments.currency_options).check_currency(currency.code, currency.decimals)?;
            actions.push(create_currency_action(currency));
        }
        if profile != vatrena_types::MemberProfile::new(validator.name) {
            print_diagnostic(format_args!(
                "note: {} gets its routing ids, account prefixes and max_accounts when the members \
                 approve a directory after this change (`vatrena member approve`)",
                validator.name
            ));
        }
    }
    for &(member, key) in &arguments.validator_key {
        actions.push(ChangeAction::SetValidatorKey { member, key });
    }
    for &(member, key) in &arguments.transport_key {
        actions.push(ChangeAction::SetTransportKey { member, key });
    }
    for &(member, key) in &arguments.encryption_key {
        actions.push(VersionedAction::SetEncryptionKey { member, key }.into());
    }
    for (member, addresses) in arguments.address.iter().cloned() {
        actions.push(ChangeAction::SetAddresses { member, addresses });
    }
    for &(account, key) in &arguments.account_key {
        actions.push(ChangeAction::SetAccountKey { account, key });
    }
    actions.extend(arguments.set.iter().cloned());
    for &(member, mib_s) in &arguments.quota {
        actions.push(ChangeAction::SetQuota { member, mib_s });
    }
    for &(CurrencyArgument { code, decimals }, issuer_key) in &arguments.add_currency {
        arguments.currency_options.check_currency(code, decimals)?;
        actions.push(create_currency_action(&Currency {
            code,
            decimals,
            issuer: derive_issuer_name(code)?,
            issuer_key,
        }));
    }
    for (members, status) in [
        (&arguments.resume, MemberStatus::Active),
        (&arguments.suspend, MemberStatus::Suspended),
        (&arguments.remove, MemberStatus::Removed),
    ] {
        actions.extend((members.iter()).map(|&member| ChangeAction::SetStatus { member, status }));
    }
    Ok([actions, key_actions])
}

/// The activation comes first, since other actions may need its version.
fn prepend_activation(change: &mut Change, genesis: &Genesis, arguments: &Arguments) -> Result<()> {
    let Some(version) = arguments.protocol_version.map(ProtocolVersion) else {
        return Ok(());
    };
    let current_version = genesis.get_rules().protocol_version;
    ensure!(
        version > current_version,
        "protocol version {current_version} is already in force"
    );
    ensure!(
        version.is_supported(true),
        "--protocol-version is {version}, but this release has only versions up to {}",
        ProtocolVersion::LATEST
    );
    let (requested_version, version) = (version, current_version.select_ready_version(true));
    ensure!(
        requested_version <= version,
        "activate protocol version {version} first"
    );
    if requested_version < version {
        print_diagnostic(format_args!(
            "note: the change activates protocol version {version}, which includes version \
             {requested_version}, since validators of this release are ready only for that one"
        ));
    }
    let mut membership = change.clone();
    membership
        .actions
        .retain(|action| !matches!(action, ChangeAction::Versioned(_)));
    let validator_count = match membership.actions.is_empty() {
        true => genesis.iter_active_members().count(),
        false => genesis
            .preview_change(&membership)?
            .iter_active_members()
            .count(),
    };
    let default_count = compute_default_ready_count(validator_count) as u16;
    let min_ready_count = arguments.min_ready_count.unwrap_or(default_count);
    let activation = VersionedAction::SetProtocolVersion {
        version,
        min_ready_count,
    };
    let date = arguments
        .last_legacy_date
        .map(|date| VersionedAction::SetLastLegacyDate { date });
    change
        .actions
        .splice(..0, [activation].into_iter().chain(date).map(Into::into));
    Ok(())
}

/// Returns the account at `name`, or `None` if there is none or the credential cannot read it.
async fn find_holder(session: &Session, name: AccountId) -> Result<Option<Account>> {
    match session.get_reader().get_account(name).await {
        Err(error) if error.is_outside_scope() => Ok(None),
        result => Ok(result?.map(|proof| proof.account)),
    }
}

/// Returns the action that substitutes `names`, and each name that `change` needs and a customer has.
async fn create_protection(
    session: &Session,
    change: &Change,
    mut names: BTreeSet<AccountId>,
) -> Result<ChangeAction> {
    let mut probe = change.clone();
    probe.actions.push(ChangeAction::ProtectNames {
        substituted_names: Vec::new(),
    });
    let next = session.genesis.preview_change(&probe)?;
    for name in change.iter_new_accounts() {
        names.extend(find_holder(session, name).await?.map(|_| name));
    }
    // The settlement accounts of a member that gets a substitute are named after that.
    let is_substituted = |name: AccountId| {
        (next.find_settling_member(name))
            .is_some_and(|member| names.contains(&next.validators[member].name))
    };
    let accounts = Vec::from_iter(
        next.iter_settlement_accounts()
            .filter(|&name| !is_substituted(name)),
    );
    for name in accounts {
        if (find_holder(session, name).await?)
            .is_some_and(|account| next.is_foreign_account(name, account.role))
        {
            names.insert(name);
        }
    }
    Ok(ChangeAction::ProtectNames {
        substituted_names: names.into_iter().collect(),
    })
}

pub(super) async fn propose_change(arguments: Arguments) -> Result<()> {
    let [actions, key_actions] = list_actions(&arguments)?;
    let protects_names = arguments.protect_names || !arguments.substitute_name.is_empty();
    ensure!(
        !actions.is_empty() || protects_names || arguments.protocol_version.is_some(),
        "the proposal changes nothing; see `vatrena change propose --help`"
    );
    let session = open_current_session(&arguments.connection).await?;
    let genesis = session.genesis.clone();
    let mut change = Change {
        chain_id: session.chain_id,
        epoch: genesis.get_epoch() + 1,
        expires_at_ms: session.get_reader().get_ledger_time_ms() + arguments.valid_days * DAY_MS,
        actions,
    };
    if genesis.get_rules().has_payment_ids() || arguments.protocol_version.is_some() {
        change.actions.extend(key_actions);
    }
    prepend_activation(&mut change, &genesis, &arguments)?;
    if protects_names || change.iter_new_accounts().next().is_some() {
        let names = arguments.substitute_name.iter().copied().collect();
        let action = create_protection(&session, &change, names).await?;
        change.actions.push(action);
    }
    if let Some(text) = genesis
        .preview_change(&change)
        .ok()
        .as_ref()
        .and_then(describe_missing_keys)
    {
        print_diagnostic(format_args!("warning: after this change, {text}"));
    }
    let proposal = Proposal::new(change, genesis)?;
    proposal.check_exposure()?;
    write_proposal(&proposal, &arguments.output)?;
    print_line(describe_change(&proposal))?;
    if arguments.protocol_version.is_some() {
        super::print_readiness(&session).await?;
    }
    print_line(format_args!(
        "send {} to the members; each runs `vatrena change approve`",
        arguments.output.display()
    ))
}
