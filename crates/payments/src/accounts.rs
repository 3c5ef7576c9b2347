//! Resolves the rows of a file against the ledger's directory and accounts.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use foldhash::HashMap;
use vatrena_payment_file::{self as file, ReasonCode, Refusal, ResolvedAgents, Row};
use vatrena_types::{
    Account, AccountId, Currency, CurrencyCode, Directory, Genesis, MAX_TRANSACTION_BYTES, Role,
    RoutingId, SequenceSet, ValidatorIndex,
};

use crate::instrument::check_instrument;
use crate::{Payment, PaymentKind, PlannedRow, RowStatus, Transfer, UnresolvedTransfer};

/// Leaves room for the body and the signature, and for the ids and the source that are added later.
const MAX_PAYLOAD_BYTES: usize = MAX_TRANSACTION_BYTES - 1_024;

/// A customer account that a file debits.
#[derive(Debug, Clone)]
pub struct Payer {
    pub member: ValidatorIndex,
    pub currency: Currency,
    /// Needed only for a file with sequences, and on a network that release 0.1.0 launched.
    pub used_sequences: SequenceSet,
    /// Why the client cannot sign for it.
    pub key_error: Option<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PayerError {
    /// Its absence is proven.
    Absent,
    NotCustomer,
    /// The credential may not read it, so it is absent or another member's.
    Unreadable,
}

impl Payer {
    pub fn from_account(genesis: &Genesis, account: &Account) -> Result<Self, PayerError> {
        let Role::Customer { member, currency } = account.role else {
            return Err(PayerError::NotCustomer);
        };
        Ok(Self {
            member,
            currency: genesis
                .find_currency(currency)
                .ok_or(PayerError::NotCustomer)?
                .clone(),
            used_sequences: SequenceSet::default(),
            key_error: None,
        })
    }
}

/// What the caller has read about the accounts of a file.
#[derive(Debug, Default)]
pub struct Accounts {
    /// Has an entry for each of [`NamedRows::list_payers`].
    pub payers: HashMap<AccountId, Result<Payer, PayerError>>,
    /// `None` for a payee that does not exist. The ledger checks a payee without an entry.
    pub payee_roles: HashMap<AccountId, Option<Role>>,
}

/// The rows of a file, with their agents resolved and their settlement accounts named.
pub struct NamedRows(Vec<NamedRow>);

struct NamedRow {
    row: Row,
    agents: Option<Box<ResolvedAgents>>,
    is_payer_derived: bool,
    is_payee_derived: bool,
}

impl NamedRows {
    pub fn new(rows: Vec<Row>, genesis: &Genesis, directory: Option<&Directory>) -> Self {
        Self(
            rows.into_iter()
                .map(|row| NamedRow::new(row, genesis, directory))
                .collect(),
        )
    }

    fn iter_transfers(&self) -> impl Iterator<Item = &file::Transfer> {
        self.0.iter().flat_map(|named| &named.row.transfer)
    }

    /// Lists the payers, each with the first currency that its rows state.
    pub fn list_payers(&self) -> BTreeMap<AccountId, Option<CurrencyCode>> {
        let mut payers = BTreeMap::<_, Option<_>>::new();
        for (payer, stated) in self
            .iter_transfers()
            .filter_map(|own| Some((own.payer?, own.currency)))
        {
            let currency = payers.entry(payer).or_default();
            *currency = currency.or(stated);
        }
        payers
    }

    pub fn list_payees(&self) -> BTreeSet<AccountId> {
        self.iter_transfers()
            .filter_map(|transfer| transfer.payee)
            .collect()
    }

    /// Returns whether the rows name debtors' accounts, and none is a readable account of the ledger. Such a
    /// file is probably meant for settlement between agents.
    pub fn has_only_unknown_debtors(&self, accounts: &Accounts) -> bool {
        let is_unknown = |named: &NamedRow| {
            let payer = &accounts.payers[&named.row.transfer.as_ref()?.payer?];
            Some(
                !named.is_payer_derived
                    && matches!(payer, Err(PayerError::Absent | PayerError::Unreadable)),
            )
        };
        let mut results = self.0.iter().filter_map(is_unknown).peekable();
        results.peek().is_some() && results.all(|is_unknown| is_unknown)
    }

    pub fn has_sequences(&self) -> bool {
        self.iter_transfers()
            .any(|transfer| transfer.sequence.is_some())
    }

    /// Converts each row to a payment. `own_member` owns the ids of a row that names no member's account.
    pub fn resolve_rows(
        self,
        genesis: &Genesis,
        accounts: &Accounts,
        own_member: Option<ValidatorIndex>,
    ) -> Vec<PlannedRow> {
        self.0
            .into_iter()
            .map(|row| row.resolve_accounts(genesis, accounts, own_member))
            .collect()
    }
}

impl NamedRow {
    fn new(mut row: Row, genesis: &Genesis, directory: Option<&Directory>) -> Self {
        let is_payer_derived = row
            .transfer
            .as_ref()
            .is_some_and(|transfer| transfer.payer.is_none());
        let (mut agents, mut is_payee_derived) = (None, false);
        if let Some(transfer) = &mut row.transfer {
            let refusals = &mut row.refusals;
            agents = transfer
                .agents
                .as_ref()
                .zip(directory)
                .map(|(agents, directory)| Box::new(agents.resolve_members(directory, refusals)));
            let (currency, resolved) = (transfer.currency, agents.as_deref());
            if let Some(code) = currency
                .filter(|&code| transfer.payer.is_none() && genesis.find_currency(code).is_none())
            {
                refusals.push(
                    ReasonCode::NotAllowedCurrency
                        .with_message(format_args!("the network has no currency {code}")),
                );
            }
            // Where a row names no account, the agent itself pays or is paid.
            let mut derive_account =
                |agent: Option<&(AccountId, RoutingId)>, code: ReasonCode, side: &str| {
                    if refusals.iter().any(|refusal| refusal.code == code) {
                        return None;
                    }
                    let account = agent.zip(currency).and_then(|(agent, currency)| {
                        genesis.find_settlement_account(agent.0, currency)
                    });
                    if account.is_none() && refusals.is_empty() {
                        refusals.push(code.with_message(format_args!(
                        "there is neither a {side}Acct nor a {side}Agt with a settlement account"
                    )));
                    }
                    account
                };
            if transfer.payer.is_none() {
                let agent = resolved.and_then(|agents| agents.debtor.as_ref());
                transfer.payer = derive_account(agent, ReasonCode::InvalidDebtorAccount, "Dbtr");
            }
            if transfer.payee.is_none() {
                let agent = resolved.and_then(|agents| agents.creditor.as_ref());
                transfer.payee = derive_account(agent, ReasonCode::InvalidCreditorAccount, "Cdtr");
                is_payee_derived = true;
            }
        }
        Self {
            row,
            agents,
            is_payer_derived,
            is_payee_derived,
        }
    }

    fn resolve_accounts(
        self,
        genesis: &Genesis,
        accounts: &Accounts,
        own_member: Option<ValidatorIndex>,
    ) -> PlannedRow {
        let mut row = PlannedRow {
            line: self.row.line,
            payment: Payment::default(),
            refusals: self.row.refusals,
            has_member: false,
            signer: None,
            status: RowStatus::NotSent,
        };
        let Some(mut stated) = self.row.transfer else {
            return row;
        };
        let has_directory = self.agents.is_some();
        let agents = self
            .agents
            .map_or_else(ResolvedAgents::default, |agents| *agents);
        let agent_member = agents
            .debtor
            .as_ref()
            .and_then(|(name, _)| genesis.find_member(name));
        let member = match stated.payer.map(|name| (name, &accounts.payers[&name])) {
            Some((name, Ok(payer))) => {
                row.refusals.extend(
                    check_agent(genesis, "debtor", name, payer.member, &agents.debtor).err(),
                );
                match &payer.key_error {
                    Some(error) => row
                        .refusals
                        .push(ReasonCode::TransactionForbidden.with_message(error)),
                    None => row.signer = Some(name),
                }
                Some(payer.member)
            }
            Some((name, &Err(error))) => {
                row.refusals.push(describe_payer_error(name, error));
                // Another member may hold an unreadable account, and may have paid the row under its own ids.
                agent_member.or(own_member.filter(|_| error != PayerError::Unreadable))
            }
            None => agent_member.or(own_member),
        };
        // The transfer of an unreadable payer can still be compared with a payment of another bank.
        if let Some(name) = stated.payer.filter(|_| !self.row.has_unparsable_amount)
            && let payer_currency = accounts.find_payer(name).map(|payer| &payer.currency)
            && let Some(currency) =
                payer_currency.or_else(|| genesis.find_currency(stated.currency?))
        {
            match convert_transfer(name, currency, &stated) {
                Ok(transfer) => row.payment.transfer = transfer,
                Err(refusal) => row.refusals.push(refusal),
            }
        }
        if let Some(transfer) = row.payment.transfer {
            row.refusals
                .extend(accounts.check_payee(genesis, transfer, &agents).err());
        }
        let creditor_member = agents
            .creditor
            .as_ref()
            .and_then(|(name, _)| genesis.find_member(name));
        let payee_member =
            creditor_member.or_else(|| match accounts.payee_roles.get(&stated.payee?)? {
                Some(Role::Customer { member, .. }) => Some(*member),
                _ => None,
            });
        let unresolved_transfer = match row.payment.transfer {
            None if (stated.payer.is_some() || self.is_payer_derived)
                && (stated.payee.is_some() || self.is_payee_derived) =>
            {
                convert_unresolved_transfer(genesis, &stated).map(Box::new)
            }
            _ => None,
        };
        row.refusals
            .extend(check_instrument(genesis, &stated).err());
        let mut details = stated.details.take().unwrap_or(row.payment.details);
        // The agents are a part of a CSV row's derived id, which no change of the directory may alter.
        let stated_agents = stated.agents.as_deref().filter(|_| has_directory);
        details.debtor_agent = agents
            .debtor
            .map(|(_, id)| id)
            .or_else(|| stated_agents?.debtor.first().cloned());
        details.creditor_agent = agents
            .creditor
            .map(|(_, id)| id)
            .or_else(|| stated_agents?.creditor.first().cloned());
        details.member = member.unwrap_or_default();
        row.has_member = member.is_some();
        row.payment = Payment {
            transfer: row.payment.transfer,
            unresolved_transfer,
            is_row: true,
            remittance: stated.remittance,
            details,
            sequence: stated.sequence,
            is_payee_derived: self.is_payee_derived,
            payee_member,
            kind: stated
                .instant
                .map_or(PaymentKind::Credit, |terms| PaymentKind::Instant {
                    accepted_at_ms: terms.accepted_at_ms,
                }),
            document: stated.document,
        };
        row.refusals.extend(check_payload_size(&row.payment).err());
        row.refusals
            .extend(row.payment.check_round_trip(genesis).err());
        row
    }
}

fn describe_payer_error(name: AccountId, error: PayerError) -> Refusal {
    let cause = match error {
        PayerError::Absent => "does not exist",
        PayerError::NotCustomer => "is not a customer account",
        PayerError::Unreadable => "is not an account of this member",
    };
    ReasonCode::InvalidDebtorAccount.with_message(format_args!("payer {name} {cause}"))
}

/// Returns `None` if the payee is invalid.
fn convert_transfer(
    name: AccountId,
    payer_currency: &Currency,
    stated: &file::Transfer,
) -> Result<Option<Transfer>, Refusal> {
    let currency = payer_currency.code;
    if let Some(other) = stated.currency.filter(|&other| other != currency) {
        let message = format_args!("currency is {other}, but {name} holds {currency}");
        return Err(ReasonCode::NotAllowedCurrency.with_message(message));
    }
    let amount = stated
        .amount
        .to_minor_units(payer_currency.decimals)
        .map_err(|error| {
            ReasonCode::InvalidAmount.with_message(format_args!("amount {} {error}", stated.amount))
        })?;
    Ok(stated.payee.map(|payee| Transfer {
        payer: name,
        payee,
        currency,
        amount,
    }))
}

/// Returns `None` unless an account is missing, and the currency and the amount are valid.
fn convert_unresolved_transfer(
    genesis: &Genesis,
    stated: &file::Transfer,
) -> Option<UnresolvedTransfer> {
    let currency = genesis.find_currency(stated.currency?)?;
    stated
        .payer
        .zip(stated.payee)
        .is_none()
        .then_some(UnresolvedTransfer {
            payer: stated.payer,
            payee: stated.payee,
            currency: currency.code,
            amount: stated.amount.to_minor_units(currency.decimals).ok()?,
        })
}

/// Fails if `agent` is another member than `member`, which holds `account`.
fn check_agent(
    genesis: &Genesis,
    role: &str,
    account: AccountId,
    member: ValidatorIndex,
    agent: &Option<(AccountId, RoutingId)>,
) -> Result<(), Refusal> {
    let member_name = genesis.validators[member].name;
    match agent {
        Some((name, id)) if *name != member_name => Err(ReasonCode::IncorrectBankIdentifier
            .with_message(format_args!(
                "{role} agent {id} is {name}, but {account} is an account at {member_name}"
            ))),
        _ => Ok(()),
    }
}

fn check_payload_size(payment: &Payment) -> Result<(), Refusal> {
    match payment.measure_payload_bytes() {
        ..=MAX_PAYLOAD_BYTES => Ok(()),
        size_bytes => Err(ReasonCode::InvalidFormat.with_message(format_args!(
            "the texts of the payment have {size_bytes} bytes, the maximum is {MAX_PAYLOAD_BYTES}"
        ))),
    }
}

impl Accounts {
    pub fn find_payer(&self, name: AccountId) -> Option<&Payer> {
        self.payers.get(&name)?.as_ref().ok()
    }

    fn check_payee(
        &self,
        genesis: &Genesis,
        transfer: Transfer,
        agents: &ResolvedAgents,
    ) -> Result<(), Refusal> {
        let Transfer {
            payee, currency, ..
        } = transfer;
        let refuse = |message: String| ReasonCode::InvalidCreditorAccount.with_message(message);
        match self.payee_roles.get(&payee) {
            None => Ok(()),
            Some(&Some(
                role @ Role::Customer {
                    member,
                    currency: held,
                },
            )) if held == currency => {
                check_agent(genesis, "creditor", payee, member, &agents.creditor)?;
                if genesis.protects_names() && agents.creditor.is_some() {
                    return Ok(());
                }
                check_settlement_account(genesis, payee, role)
                    .map_err(|error| refuse(error.to_string()))
            }
            Some(None) => Err(refuse(format!("payee {payee} does not exist"))),
            Some(Some(_)) => Err(refuse(format!(
                "payee {payee} is not a customer account in {currency}"
            ))),
        }
    }
}

/// Fails if `account` has the name of a settlement account, but another member opened it, as any could
/// before the owner was a member, or before the network had a directory.
pub fn check_settlement_account(genesis: &Genesis, account: AccountId, role: Role) -> Result<()> {
    match (genesis.find_settling_member(account), role) {
        (Some(owner), Role::Customer { member, .. }) if member != owner => bail!(
            "{account} is an account at {}, and not the settlement account of {}{}",
            genesis.validators[member].name,
            genesis.validators[owner].name,
            match genesis.resolve_name(account) {
                name if name == account => String::new(),
                substitute => format!(", which is {substitute}"),
            }
        ),
        _ => Ok(()),
    }
}
