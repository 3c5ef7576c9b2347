//! The decisions of a bank that settles between agents: what its messages mean for the ledger, and which
//! messages an entry of its feed yields.

mod delivery;
mod follow_up;
mod inquiry;
mod quotation;

use anyhow::Result;
use foldhash::HashMap;
use vatrena_payment_file::{
    INSTRUCTION_ID_ATTRIBUTE, MessageType, PaymentFile, PaymentSummary, Problems, ReasonCode,
    TransferIds,
};
use vatrena_types::{
    AccountId, CurrencyCode, Day, Directory, Genesis, RoutingId, Transaction, ValidatorIndex,
    format_amount,
};

pub use delivery::{Delivery, OutgoingMessage};
pub use inquiry::{Finding, Inquiry};

use crate::payment::{find_message_id, get_attribute};
use crate::{Accounts, FileOptions, NamedRows, Payer, PayerError, PaymentKind, Plan, Transfer};

/// The length of an id in ISO 20022.
const MAX_ID_CHARS: usize = 35;

/// One member, with the current state of the network.
#[derive(Clone, Copy)]
pub struct Agent<'a> {
    pub genesis: &'a Genesis,
    pub directory: &'a Directory,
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

    /// Returns what a message quotes of `transaction`. An id that ISO 20022 cannot represent is omitted.
    pub fn summarize_payment(self, transaction: &Transaction) -> PaymentSummary {
        let payment = PaymentKind::from_transaction(transaction);
        let transfer = payment.map(|(_, transfer)| transfer);
        let message_type = payment.map_or(MessageType::CreditTransfer, |(kind, _)| {
            kind.get_message_type()
        });
        let mut summary = PaymentSummary {
            amount: transfer
                .filter(|transfer| transfer.amount > 0)
                .and_then(|transfer| self.format_transfer_amount(transfer)),
            date: transaction.get_business_date(),
            creditor_agent: transfer.and_then(|transfer| {
                self.find_routing_id(self.genesis.find_settling_member(transfer.payee)?)
            }),
            ..PaymentSummary::default()
        };
        let Some(details) = transaction.get_details() else {
            return summary;
        };
        let convert_id = |text: &str| {
            (1..=MAX_ID_CHARS)
                .contains(&text.chars().count())
                .then(|| text.into())
        };
        let instruction_id = details.instruction_id.as_ref().map(|id| id.as_str());
        summary.ids = TransferIds {
            instruction_id: instruction_id
                .or(get_attribute(details, INSTRUCTION_ID_ATTRIBUTE))
                .and_then(convert_id),
            end_to_end_id: convert_id(&details.end_to_end_id),
            transaction_id: details
                .reference
                .as_ref()
                .and_then(|id| convert_id(id.as_str())),
            uetr: details
                .uetr
                .filter(|uetr| uetr.is_standard())
                .map(|uetr| uetr.to_string().into()),
        };
        summary.message = find_message_id(details)
            .map(|id| (id.to_owned(), message_type.get_definition().to_owned()));
        summary.debtor_agent = details
            .debtor_agent
            .clone()
            .or_else(|| self.find_routing_id(details.member));
        summary.creditor_agent = details.creditor_agent.clone().or(summary.creditor_agent);
        summary
    }
}
