//! The decisions of a bank that settles between agents: what its messages mean for the ledger, and which
//! messages an entry of its feed yields.

mod delivery;
mod exchange;
mod follow_up;
mod inquiry;
mod key;
mod quotation;
mod reuse;
mod selection;
mod stream;

use anyhow::Result;
use foldhash::HashMap;
use vatrena_payment_file::{
    MessageType, PaymentFile, PaymentSummary, Problems, ReasonCode, Reference, TransferIds,
};
use vatrena_types::{
    AccountId, CurrencyCode, Day, Directory, FormerRoutingIds, Genesis, RoutingId, Transaction,
    ValidatorIndex, format_amount,
};

pub use delivery::{Delivery, OutgoingMessage};
pub use exchange::{Network, PlannedAnswer, Report};
pub use inquiry::Inquiry;
pub use quotation::Mismatch;
pub use selection::{Finding, StoredPayment};
pub use stream::{Stream, StreamSet};

use crate::payment::find_message_id;
use crate::{Accounts, FileOptions, NamedRows, Payer, PayerError, PaymentKind, Plan, Transfer};

/// One of the two banks of a payment.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Debtor,
    Creditor,
}

impl Side {
    const BOTH: [Self; 2] = [Self::Debtor, Self::Creditor];

    fn select_value<T>(self, debtor: T, creditor: T) -> T {
        match self {
            Self::Debtor => debtor,
            Self::Creditor => creditor,
        }
    }

    fn get_name(self) -> &'static str {
        self.select_value("debtor", "creditor")
    }

    fn get_opposite(self) -> Self {
        self.select_value(Self::Creditor, Self::Debtor)
    }

    fn get_quotation_path(self) -> &'static str {
        self.select_value("OrgnlTxRef/DbtrAgt", "OrgnlTxRef/CdtrAgt")
    }

    fn get_quoted_ids(self, reference: &Reference) -> &[RoutingId] {
        self.select_value(&reference.agents.debtor, &reference.agents.creditor)
    }

    fn has_member_name(self, reference: &Reference) -> bool {
        self == Self::Debtor && reference.debtor_member.is_some()
    }

    fn is_quoted(self, reference: &Reference) -> bool {
        self.has_member_name(reference) || !self.get_quoted_ids(reference).is_empty()
    }

    /// Returns what precedes `IBAN` or `Othr/Id` in a pacs.008 transaction.
    fn get_account_path(self) -> &'static str {
        self.select_value("DbtrAcct/Id/", "CdtrAcct/Id/")
    }

    fn get_account(self, transfer: Transfer) -> AccountId {
        self.select_value(transfer.payer, transfer.payee)
    }

    /// The ledger has found this id to be that of the side's member, unless it has rejected `payment`.
    fn get_signed_agent(self, payment: &Transaction) -> Option<&RoutingId> {
        let header = payment.get_payment_header()?;
        self.select_value(&header.debtor_agent, &header.creditor_agent)
            .as_ref()
    }
}

/// One member, with the current state of the network.
#[derive(Clone, Copy)]
pub struct Agent<'a> {
    pub genesis: &'a Genesis,
    pub directory: &'a Directory,
    pub former_ids: &'a FormerRoutingIds,
    pub member: ValidatorIndex,
    /// The Unix time.
    pub now_ms: u64,
}

impl Agent<'_> {
    pub fn get_name(self) -> AccountId {
        self.genesis.validators[self.member].name
    }

    /// Returns whether `account` is this member's settlement account in `currency`.
    pub fn is_own_account(self, account: AccountId, currency: CurrencyCode) -> bool {
        self.genesis
            .find_settlement_account(self.get_name(), currency)
            == Some(account)
    }

    /// Plans the payments of a pacs.008 from this member, without a read. `payers` are its settlement accounts,
    /// and `void_signer` is one of them. Fails if a row could get no final status.
    pub fn plan_transfers(
        self,
        mut file: PaymentFile,
        (payers, void_signer): (&HashMap<AccountId, Payer>, AccountId),
        options: FileOptions,
    ) -> Result<Plan> {
        let rows = NamedRows::new(
            std::mem::take(&mut file.rows),
            self.genesis,
            Some(self.directory),
        );
        let find_payer = |name| (name, payers.get(&name).cloned().ok_or(PayerError::Absent));
        let accounts = Accounts {
            payers: rows.list_payers().into_keys().map(find_payer).collect(),
            ..Accounts::default()
        };
        let rows = rows.resolve_rows(self.genesis, &accounts, Some(self.member));
        let mut plan = Plan::new(file, rows, options, self.genesis, self.now_ms)?;
        plan.assign_void_signer(self.member, void_signer);
        let mut problems = Problems::default();
        for row in &plan.rows {
            // A missing key is a fault of the sender's setup, and not of the message.
            let lacks_key = row
                .refusals
                .iter()
                .any(|refusal| refusal.code == ReasonCode::TransactionForbidden);
            if row.has_member && row.payment.details.member != self.member {
                problems.add_problem(
                    row.line,
                    format_args!("DbtrAgt is not this bank, {}", self.get_name()),
                );
            } else if !row.has_claims() || !row.is_sendable() && !row.is_deferred() && !lacks_key {
                row.refusals
                    .iter()
                    .for_each(|refusal| problems.add_problem(row.line, refusal));
            }
        }
        problems.into_result()?;
        Ok(plan)
    }

    /// Returns whether `transaction` pays to a settlement account of this member.
    pub fn is_payee(self, transaction: &Transaction) -> bool {
        Transfer::from_transaction(transaction)
            .is_some_and(|transfer| self.is_own_account(transfer.payee, transfer.currency))
    }

    /// Returns the earliest business date that the network accepts.
    pub fn get_horizon(self) -> Day {
        self.genesis.get_rules().compute_horizon(self.now_ms)
    }

    fn is_party(self, transfer: Transfer) -> bool {
        self.is_own_account(transfer.payer, transfer.currency)
            || self.is_own_account(transfer.payee, transfer.currency)
    }

    /// Returns the member that has `id` today.
    fn find_agent(self, id: &RoutingId) -> Option<ValidatorIndex> {
        self.genesis
            .find_member(&self.directory.find_agent(id)?.name)
    }

    /// Returns the account of the customer on one side of `payment`: the ledger's or, for a settlement account, the
    /// one in the payload.
    fn find_customer_account(self, payment: &Transaction, side: Side) -> Option<&str> {
        let body = payment.get_body();
        let account = side.select_value(&body.payer, body.operation.get_target()?);
        if self.genesis.find_settling_member(*account).is_none() {
            return Some(account.as_str());
        }
        let is_account = |path: &str| {
            matches!(
                path.strip_prefix(side.get_account_path()),
                Some("IBAN" | "Othr/Id")
            )
        };
        let mut attributes = payment.get_details()?.attributes.iter();
        attributes.find_map(|(path, text)| is_account(path).then_some(text.as_str()))
    }

    fn find_routing_id(self, member: ValidatorIndex) -> Option<RoutingId> {
        let name = self.genesis.validators.get(usize::from(member))?.name;
        let profile = self
            .directory
            .members
            .iter()
            .find(|profile| profile.name == name)?;
        profile.routing_ids.first().cloned()
    }

    fn format_transfer_amount(self, transfer: Transfer) -> Option<(String, CurrencyCode)> {
        let currency = self.genesis.find_currency(transfer.currency)?;
        Some((
            format_amount(transfer.amount, currency.decimals),
            currency.code,
        ))
    }

    /// Returns what a message quotes of `transaction`. An id that would not be read back as it is, is omitted.
    ///
    /// For a side without a signed agent, the log shows only the member. That is named by its present routing id,
    /// since an answer must be addressed to that.
    pub fn summarize_payment(self, transaction: &Transaction) -> PaymentSummary {
        let payment = PaymentKind::from_transaction(transaction);
        let message_type = payment.map_or(MessageType::CreditTransfer, |(kind, _)| {
            kind.get_message_type()
        });
        let find_id = |side: Side| {
            let signed_id = side.get_signed_agent(transaction).cloned();
            signed_id.or_else(|| self.find_routing_id(self.find_side_member(transaction, side)?))
        };
        let debtor = self.find_side_member(transaction, Side::Debtor);
        let debtor = debtor.and_then(|member| self.genesis.validators.get(usize::from(member)));
        // The hub knows its own `MsgId`, and the generated one of another bank's message.
        let message_id = match transaction.get_payment_header() {
            Some(header) if header.member == self.member => {
                (transaction.get_details().and_then(find_message_id)).map(str::to_owned)
            }
            _ => Some(delivery::derive_message_id(transaction, message_type)),
        };
        PaymentSummary {
            message: message_id.map(|id| (id, message_type.get_definition().to_owned())),
            ids: TransferIds::from_transaction(transaction),
            amount: payment
                .filter(|(_, transfer)| transfer.amount > 0)
                .and_then(|(_, transfer)| self.format_transfer_amount(transfer)),
            date: transaction.get_business_date(),
            debtor_agent: find_id(Side::Debtor),
            creditor_agent: find_id(Side::Creditor),
            debtor_member: debtor.map(|validator| validator.name),
        }
    }
}
