//! Resolves the rows of a file against the ledger's accounts and members.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use vatrena_keys::SigningKey;
use vatrena_payment_file::{Problems, ReasonCode, Refusal, ResolvedAgents, Row, Transfer};
use vatrena_types::{
    AccountId, AccountProof, Currency, CurrencyCode, Directory, Genesis, MAX_TRANSACTION_BYTES,
    Role, RoutingId, SequenceSet, ValidatorIndex, encode,
};

use super::payment::{Entry, Payment, Status, UnresolvedTransfer};
use crate::output::create_progress_bar;
use crate::session::{Session, check_settlement_account};

pub const MAX_READS_IN_FLIGHT: usize = 128;
/// Leaves room for the body and the signature, and for the identity that is added later.
const MAX_PAYLOAD_BYTES: usize = MAX_TRANSACTION_BYTES - 1_024;

pub struct Plan {
    /// In file order.
    pub entries: Vec<Entry>,
    pub payers: HashMap<AccountId, Payer>,
    /// Whether a row names an agent, but the network has no directory to check it against.
    pub lacks_directory: bool,
}

pub struct Payer {
    pub key: Result<SigningKey, Refusal>,
    pub used_sequences: SequenceSet,
    member: ValidatorIndex,
    currency: Currency,
}

/// A row whose accounts have names.
struct NamedRow<'a> {
    payer: AccountId,
    payee: AccountId,
    agents: ResolvedAgents,
    lacks_accounts: [bool; 2],
    /// Its texts move to the payment.
    transfer: &'a mut Transfer,
}

#[derive(Default)]
struct Accounts {
    payers: HashMap<AccountId, Payer>,
    payer_refusals: HashMap<AccountId, Refusal>,
    /// The refused payers that may be accounts at another member.
    unreadable_payers: HashSet<AccountId>,
    /// `None` for a payee that does not exist. One that the credential may not read has no entry.
    payee_roles: HashMap<AccountId, Option<Role>>,
}

pub fn get_payer_key(payers: &HashMap<AccountId, Payer>, name: AccountId) -> Result<&SigningKey> {
    let payer = (payers.get(&name)).with_context(|| format!("account {name} cannot be read"))?;
    Ok(payer.key.as_ref().map_err(Clone::clone)?)
}

impl Plan {
    /// Loads the payers that only the lookup of a row has revealed.
    pub async fn load_found_payers(&mut self, session: &Session) -> Result<()> {
        let payments = self.entries.iter().flat_map(|entry| &entry.payment);
        let names = (payments.filter(|payment| session.can_read_ids(payment.details.member)))
            .map(|payment| payment.payer)
            .filter(|name| !self.payers.contains_key(name));
        let accounts =
            read_accounts(session, &names.collect(), &BTreeSet::new(), &HashMap::new()).await?;
        self.payers.extend(accounts.payers);
        Ok(())
    }

    /// Fails with every refusal, since a CSV file is paid whole or not at all.
    pub fn check_all_rows_valid(&self) -> Result<(), Problems> {
        let mut problems = Problems::default();
        for Entry { line, status, .. } in &self.entries {
            match status {
                Status::Refused(refusals) => {
                    (refusals.iter()).for_each(|refusal| problems.add_problem(*line, refusal));
                }
                Status::Duplicate(_, message) => problems.add_problem(*line, message),
                _ => {}
            }
        }
        problems.into_result()
    }
}

/// Turns `rows` into payments. Without `checks_payees`, the ledger rejects an unknown payee.
pub async fn create_plan(
    session: &Session,
    mut rows: Vec<Row>,
    checks_payees: bool,
) -> Result<Plan> {
    let has_agents =
        (rows.iter().flat_map(|row| &row.transfer)).any(|transfer| transfer.agents.is_some());
    let directory = match has_agents {
        true => session.get_reader().get_directory().await?,
        false => None,
    };
    let resolve_agents = |transfer: &Transfer| match (&transfer.agents, &directory) {
        (Some(agents), Some(directory)) => agents.resolve_members(directory),
        _ => Ok(ResolvedAgents::default()),
    };

    let lacks_accounts = Vec::from_iter(rows.iter().map(|row| {
        let is_valid = |code| row.refusals.iter().all(|refusal| refusal.code != code);
        (row.transfer.as_ref()).map_or([false; 2], |own| {
            [
                own.payer.is_none() && is_valid(ReasonCode::InvalidDebtorAccount),
                own.payee.is_none() && is_valid(ReasonCode::InvalidCreditorAccount),
            ]
        })
    }));
    let (mut payer_names, mut payee_names) = (BTreeSet::new(), BTreeSet::new());
    for Row {
        transfer, refusals, ..
    } in &mut rows
    {
        let Some(transfer) = transfer else { continue };
        let agents = resolve_agents(transfer).map_err(|refusal| refusals.push(refusal));
        let has_invalid_account = refusals.iter().any(|refusal| {
            matches!(
                refusal.code,
                ReasonCode::InvalidDebtorAccount | ReasonCode::InvalidCreditorAccount
            )
        });
        if let Ok(agents) = agents
            && !has_invalid_account
        {
            refusals.extend(name_settlement_accounts(&session.genesis, transfer, &agents).err());
        }
        payer_names.extend(transfer.payer);
        payee_names.extend(transfer.payee.filter(|_| checks_payees));
    }
    let assumable_payers = list_assumable_payers(session, &rows);
    let accounts = read_accounts(session, &payer_names, &payee_names, &assumable_payers).await?;

    let resolve_row = |(row, lacks_accounts): (Row, [bool; 2])| {
        let mut refusals = row.refusals;
        let (mut payment, mut unresolved_transfer) = (None, None);
        if let Some(mut transfer) = row.transfer {
            if let Some((payer, payee)) = transfer.payer.zip(transfer.payee)
                && !row.has_illegible_amount
            {
                let agents = resolve_agents(&transfer);
                let has_unknown_agent = agents.is_err();
                let row = NamedRow {
                    payer,
                    payee,
                    agents: agents.unwrap_or_default(),
                    lacks_accounts,
                    transfer: &mut transfer,
                };
                let result = accounts.create_payment(session, row, &mut refusals);
                payment = result.map_err(|refusal| refusals.push(refusal)).ok();
                // The agents are a part of a CSV row's identity, which no change of the directory may alter.
                if let Some((payment, agents)) = payment.as_mut().zip(transfer.agents.as_ref())
                    && has_unknown_agent
                {
                    payment.details.debtor_agent = agents.debtor.first().cloned();
                    payment.details.creditor_agent = agents.creditor.first().cloned();
                }
            }
            if payment.is_none() && !checks_payees {
                let members =
                    accounts.list_debtor_members(&session.genesis, directory.as_ref(), &transfer);
                unresolved_transfer = Some(Box::new(UnresolvedTransfer {
                    transfer,
                    members,
                    lacks_accounts,
                }));
            }
        }
        Entry {
            line: row.line,
            payment,
            unresolved_transfer,
            status: match refusals.is_empty() {
                true => Status::NotSent,
                false => Status::Refused(refusals.into()),
            },
        }
    };
    Ok(Plan {
        entries: rows
            .into_iter()
            .zip(lacks_accounts)
            .map(resolve_row)
            .collect(),
        payers: accounts.payers,
        lacks_directory: has_agents && directory.is_none(),
    })
}

/// Where a row names no account, the agent itself pays or is paid.
fn name_settlement_accounts(
    genesis: &vatrena_types::Genesis,
    transfer: &mut Transfer,
    agents: &ResolvedAgents,
) -> Result<(), Refusal> {
    let currency = transfer.currency;
    let select_account = |account: Option<AccountId>, agent: &Option<(AccountId, RoutingId)>| {
        account.or_else(|| genesis.find_settlement_account(agent.as_ref()?.0, currency?))
    };
    transfer.payer = select_account(transfer.payer, &agents.debtor);
    transfer.payee = select_account(transfer.payee, &agents.creditor);
    match (transfer.payer, transfer.payee) {
        (None, _) => Err(ReasonCode::InvalidDebtorAccount
            .with_message("there is neither a DbtrAcct nor a DbtrAgt with a settlement account")),
        (_, None) => Err(ReasonCode::InvalidCreditorAccount
            .with_message("there is neither a CdtrAcct nor a CdtrAgt with a settlement account")),
        _ => Ok(()),
    }
}

async fn read_accounts(
    session: &Session,
    payer_names: &BTreeSet<AccountId>,
    payee_names: &BTreeSet<AccountId>,
    assumable_payers: &HashMap<AccountId, Option<CurrencyCode>>,
) -> Result<Accounts> {
    let client = session.get_reader();
    let account_count = payer_names.union(payee_names).count();
    let progress_bar = create_progress_bar(account_count as u64, "accounts");
    let read_account = async |&name: &AccountId| {
        let result = match payer_names.contains(&name) {
            true => client.get_account_with_sequences(name).await,
            false => client.get_account(name).await,
        };
        let is_denied = result.as_ref().is_err_and(|error| error.is_access_denied());
        let assumed_payer = match assumable_payers.get(&name) {
            Some(&currency) if is_denied && session.keys.check_key_exists(name).is_ok() => {
                assume_payer(session, name, currency).await
            }
            _ => Ok(None),
        };
        (name, result, assumed_payer)
    };
    let mut reads = stream::iter(payer_names.union(payee_names))
        .map(read_account)
        .buffer_unordered(MAX_READS_IN_FLIGHT);
    let mut accounts = Accounts::default();
    // An await in the loop body would leave the buffered reads unpolled while their timeouts run.
    while let Some((name, result, assumed_payer)) = reads.next().await {
        progress_bar.inc(1);
        if let Some(payer) = assumed_payer? {
            accounts.payers.insert(name, payer);
            continue;
        }
        let is_payer = payer_names.contains(&name);
        let proof = match result {
            // Another member's account. A payer whose key is here points to a wrong credential instead.
            Err(error) if error.is_access_denied() && !is_payer => continue,
            Err(error)
                if error.is_access_denied() && session.keys.check_key_exists(name).is_err() =>
            {
                accounts.unreadable_payers.insert(name);
                let message = format_args!("payer {name} is not an account of this member");
                (accounts.payer_refusals)
                    .insert(name, ReasonCode::InvalidDebtorAccount.with_message(message));
                continue;
            }
            result => result.with_context(|| format!("cannot read account {name}"))?,
        };
        if payee_names.contains(&name) {
            (accounts.payee_roles).insert(name, proof.as_ref().map(|proof| proof.account.role));
        }
        if is_payer {
            match load_payer(session, name, proof) {
                Ok(payer) => _ = accounts.payers.insert(name, payer),
                Err(error) => {
                    let refusal = ReasonCode::InvalidDebtorAccount.with_message(error);
                    accounts.payer_refusals.insert(name, refusal);
                }
            }
        }
    }
    Ok(accounts)
}

/// Returns the payers whose used sequences no check needs, each with the first currency that its rows state.
fn list_assumable_payers(
    session: &Session,
    rows: &[Row],
) -> HashMap<AccountId, Option<CurrencyCode>> {
    let transfers = rows.iter().flat_map(|row| &row.transfer);
    let mut payers = HashMap::<_, Option<_>>::new();
    if session.genesis.has_only_checked_ids() && transfers.clone().all(|own| own.sequence.is_none())
    {
        for (payer, stated) in transfers.filter_map(|own| Some((own.payer?, own.currency))) {
            let currency = payers.entry(payer).or_default();
            *currency = currency.or(stated);
        }
    }
    payers
}

/// Returns the payer `name`, whose account is unreadable, if it is a customer of a member that is not active.
async fn assume_payer(
    session: &Session,
    name: AccountId,
    currency: Option<CurrencyCode>,
) -> Result<Option<Payer>> {
    let grant = session.get_reader().get_group().get_grant();
    if let Some(grant) = grant
        && let Some((account, key)) = session.assume_signer(name, grant, currency).await?
        && let Role::Customer { member, .. } = account.role
        && !session.genesis.is_active_member(member)
    {
        session
            .unreadable_payers
            .add_payer(member, name, key.clone());
        return Ok(Some(Payer {
            key: Ok(key),
            used_sequences: SequenceSet::default(),
            member,
            currency: session.get_currency(&account)?.clone(),
        }));
    }
    Ok(None)
}

fn load_payer(session: &Session, name: AccountId, proof: Option<AccountProof>) -> Result<Payer> {
    let AccountProof {
        account, sequences, ..
    } = proof.with_context(|| format!("payer {name} does not exist"))?;
    let Role::Customer { member, .. } = account.role else {
        anyhow::bail!("payer {name} is not a customer account");
    };
    Ok(Payer {
        key: (session.keys.load_key(name, account.key)).map_err(|error| {
            ReasonCode::TransactionForbidden.with_message(format_args!("{error:#}"))
        }),
        used_sequences: sequences
            .with_context(|| format!("the proof of {name} has no sequences"))?,
        member,
        currency: session.get_currency(&account)?.clone(),
    })
}

impl Accounts {
    /// Returns the members at which `transfer` can have been paid.
    fn list_debtor_members(
        &self,
        genesis: &Genesis,
        directory: Option<&Directory>,
        transfer: &Transfer,
    ) -> Vec<ValidatorIndex> {
        if let Some(name) = (transfer.payer).filter(|name| !self.unreadable_payers.contains(name)) {
            return Vec::from_iter(self.payers.get(&name).map(|payer| payer.member));
        }
        let mut agent_ids = transfer.agents.iter().flat_map(|agents| &agents.debtor);
        match agent_ids.find_map(|id| genesis.find_member(&directory?.find_agent(id)?.name)) {
            Some(member) => vec![member],
            None => ValidatorIndex::iter_below(genesis.validators.len()).collect(),
        }
    }

    /// Fails if the row describes no payment. A payment that must not be sent gets `refusals`.
    fn create_payment(
        &self,
        session: &Session,
        row: NamedRow,
        refusals: &mut Vec<Refusal>,
    ) -> Result<Payment, Refusal> {
        let NamedRow {
            payer: payer_name,
            payee,
            agents,
            lacks_accounts: [has_derived_payer, has_derived_payee],
            transfer,
        } = row;
        let payer = (self.payers.get(&payer_name))
            .ok_or_else(|| self.payer_refusals[&payer_name].clone())?;
        let currency = payer.currency.code;
        if let Some(stated) = transfer.currency.filter(|&stated| stated != currency) {
            let message = format_args!("currency is {stated}, but {payer_name} holds {currency}");
            return Err(ReasonCode::NotAllowedCurrency.with_message(message));
        }
        let amount =
            (transfer.amount.to_minor_units(payer.currency.decimals)).map_err(|error| {
                ReasonCode::InvalidAmount
                    .with_message(format_args!("amount {} {error}", transfer.amount))
            })?;

        let mut refuse =
            |code: ReasonCode, message: String| refusals.push(code.with_message(message));
        let mut roles = vec![("debtor", payer_name, payer.member, &agents.debtor)];
        if let Some(&Some(Role::Customer { member, .. })) = self.payee_roles.get(&payee) {
            roles.push(("creditor", payee, member, &agents.creditor));
        }
        for (role, account, member, agent) in roles {
            let member_name = session.genesis.validators[member].name;
            if let Some((name, id)) = agent.as_ref().filter(|(name, _)| *name != member_name) {
                let message = format!(
                    "{role} agent {id} is {name}, but {account} is an account at {member_name}"
                );
                refuse(ReasonCode::IncorrectBankIdentifier, message);
            }
        }
        match self.payee_roles.get(&payee) {
            None => {}
            Some(Some(role @ Role::Customer { currency: held, .. })) if *held == currency => {
                let names_holder = session.genesis.protects_names() && agents.creditor.is_some();
                if !names_holder
                    && let Err(error) = check_settlement_account(&session.genesis, payee, *role)
                {
                    refuse(ReasonCode::InvalidCreditorAccount, error.to_string());
                }
            }
            Some(None) => refuse(
                ReasonCode::InvalidCreditorAccount,
                format!("payee {payee} does not exist"),
            ),
            Some(Some(_)) => refuse(
                ReasonCode::InvalidCreditorAccount,
                format!("payee {payee} is not a customer account in {currency}"),
            ),
        }
        let mut details = transfer.details.take().unwrap_or_default();
        details.member = payer.member;
        details.debtor_agent = agents.debtor.map(|(_, id)| id);
        details.creditor_agent = agents.creditor.map(|(_, id)| id);
        let payload_bytes = encode(&details).len() + transfer.remittance.len();
        if payload_bytes > MAX_PAYLOAD_BYTES {
            let message = format!(
                "the texts of the payment have {payload_bytes} bytes, the maximum is {MAX_PAYLOAD_BYTES}"
            );
            refuse(ReasonCode::InvalidFormat, message);
        }
        refusals.extend(payer.key.as_ref().err().cloned());
        Ok(Payment {
            payer: payer_name,
            payee,
            currency,
            amount,
            remittance: std::mem::take(&mut transfer.remittance),
            sequence: transfer.sequence,
            details,
            has_derived_payer,
            has_derived_payee,
            accepts_any_title: false,
            earlier_sources: Default::default(),
            original_id: None,
            is_deferred: false,
        })
    }
}
