//! The summary of a run, and its report.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, Write};

use serde::Serialize;
use vatrena_payment_file::{Message, ReasonCode, TransferStatus, write_status_report};
use vatrena_types::{CurrencyCode, Genesis, Outcome};

use super::payment::{Duplication, Entry, Status};
use crate::describe::{classify_outcome, format_amount};
use crate::output::{Exit, escape_spreadsheet_cell, format_optional_cell, write_csv};

type Amounts = BTreeMap<CurrencyCode, String>;

/// Row counts by status.
#[derive(Serialize)]
pub struct Summary {
    pub settled: usize,
    pub rejected: usize,
    pub duplicate: usize,
    pub unknown: usize,
    pub not_sent: usize,
    /// How many of the settled and rejected rows got their outcome in another run.
    pub repeated: usize,
    pub settled_amounts: Amounts,
    /// The part of `settled_amounts` that this run moved.
    pub moved_amounts: Amounts,
    pub not_sent_amounts: Amounts,
}

impl Summary {
    pub fn count_entries(genesis: &Genesis, entries: &[Entry]) -> Self {
        let count_rows = |name| {
            entries
                .iter()
                .filter(|entry| entry.status.get_name() == name)
                .count()
        };
        let sum_amounts = |is_selected: fn(&Status) -> bool| {
            let mut sums = BTreeMap::<_, i128>::new();
            let selected = entries.iter().filter(|entry| is_selected(&entry.status));
            for payment in selected.flat_map(|entry| &entry.payment) {
                *sums.entry(payment.currency).or_default() += i128::from(payment.amount);
            }
            let sums = sums.into_iter();
            sums.map(|(code, sum)| (code, format_amount(genesis, code, sum)))
                .collect()
        };
        Self {
            settled: count_rows("settled"),
            rejected: count_rows("rejected"),
            duplicate: count_rows("duplicate"),
            unknown: count_rows("unknown"),
            not_sent: count_rows("not_sent"),
            repeated: entries
                .iter()
                .filter(|entry| entry.status.is_repeated())
                .count(),
            settled_amounts: sum_amounts(Status::is_settled),
            moved_amounts: sum_amounts(|status| status.is_settled() && !status.is_repeated()),
            not_sent_amounts: sum_amounts(|status| *status == Status::NotSent),
        }
    }

    pub fn get_exit(&self) -> Exit {
        match self.not_sent {
            0 => self.get_dry_run_exit(),
            _ => Exit::Unknown,
        }
    }

    /// Returns the exit code of a run that settles each row which is not sent.
    pub fn get_dry_run_exit(&self) -> Exit {
        match (self.unknown, self.rejected + self.duplicate) {
            (0, 0) => Exit::Success,
            (0, _) => Exit::Rejected,
            _ => Exit::Unknown,
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_sums = |sums: &Amounts| -> String {
            sums.iter()
                .map(|(code, sum)| format!(" ({sum} {code})"))
                .collect()
        };
        write!(
            formatter,
            "{} settled{}, {} rejected, {} unknown, {} not sent{}",
            self.settled,
            format_sums(&self.settled_amounts),
            self.rejected,
            self.unknown,
            self.not_sent,
            format_sums(&self.not_sent_amounts),
        )?;
        if self.duplicate > 0 {
            write!(formatter, ", {} duplicate", self.duplicate)?;
        }
        if self.repeated > 0 {
            let moved_sums = Vec::from_iter(
                self.moved_amounts
                    .iter()
                    .map(|(code, sum)| format!("{sum} {code}")),
            );
            let moved = if moved_sums.is_empty() {
                "nothing".to_owned()
            } else {
                moved_sums.join(" and ")
            };
            let count = self.repeated;
            write!(
                formatter,
                "; {count} of the outcomes are from an earlier run, and this run moved {moved}"
            )?;
        }
        Ok(())
    }
}

impl Status {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::NotSent => "not_sent",
            Self::Refused(_) => "rejected",
            Self::Unknown => "unknown",
            Self::Final { outcome, .. } => classify_outcome(*outcome).0,
            Self::Duplicate(..) => "duplicate",
        }
    }

    /// Returns why the row moved no money, if that is final.
    pub fn get_reason(&self) -> Option<String> {
        match self {
            Self::Refused(refusals) => {
                Some(Vec::from_iter(refusals.iter().map(|refusal| &*refusal.message)).join("; "))
            }
            Self::Final { outcome, .. } if !self.is_settled() => Some(outcome.to_string()),
            Self::Duplicate(_, description) => Some(description.to_string()),
            _ => None,
        }
    }

    fn is_settled(&self) -> bool {
        matches!(
            self,
            Self::Final {
                outcome: Outcome::Settled,
                ..
            }
        )
    }

    fn is_repeated(&self) -> bool {
        matches!(
            self,
            Self::Final {
                is_repeated: true,
                ..
            }
        )
    }

    fn convert_to_iso(&self) -> TransferStatus {
        let code = match self {
            Self::NotSent | Self::Unknown => return TransferStatus::Pending(None),
            Self::Final {
                outcome: Outcome::Settled,
                height,
                is_repeated,
                ..
            } => {
                let remark = is_repeated.then(|| {
                    format!("settled by an earlier run at height {height}, and not again")
                });
                return TransferStatus::Settled { remark };
            }
            Self::Final { outcome, .. } => get_reason_code(*outcome),
            Self::Refused(refusals) => refusals[0].code,
            Self::Duplicate(
                Duplication::Possible | Duplication::PossibleOriginal(_),
                description,
            ) => {
                return TransferStatus::Pending(Some(
                    ReasonCode::Duplication.with_message(description),
                ));
            }
            Self::Duplicate(Duplication::OtherSettled, _) => ReasonCode::Duplication,
            Self::Duplicate(Duplication::OtherRejected, _) => ReasonCode::Narrative,
        };
        TransferStatus::Rejected(code.with_message(self.get_reason().unwrap_or_default()))
    }
}

fn get_reason_code(outcome: Outcome) -> ReasonCode {
    match outcome {
        Outcome::InsufficientFunds => ReasonCode::InsufficientFunds,
        Outcome::UnknownAccount | Outcome::ForeignAccount => ReasonCode::InvalidCreditorAccount,
        Outcome::CurrencyMismatch | Outcome::UnknownCurrency => ReasonCode::NotAllowedCurrency,
        Outcome::PayerFrozen | Outcome::PayeeFrozen => ReasonCode::BlockedAccount,
        Outcome::InvalidAmount => ReasonCode::InvalidAmount,
        Outcome::NotPermitted => ReasonCode::TransactionForbidden,
        Outcome::WrongDebtorAgent | Outcome::WrongCreditorAgent => {
            ReasonCode::IncorrectBankIdentifier
        }
        _ => ReasonCode::Narrative,
    }
}

/// Writes the status of each row in file order: as pacs.002 if there are `messages`, or else as CSV.
pub fn write_report(
    output: impl Write,
    genesis: &Genesis,
    messages: &[Message],
    entries: &[Entry],
) -> io::Result<()> {
    if !messages.is_empty() {
        return write_status_report(output, messages, |index| {
            entries[index].status.convert_to_iso()
        });
    }
    let header = "line,status,reason,height,repeated,payer,sequence,payee,amount,currency,remittance,reference,uetr";
    let records = entries.iter().filter_map(
        |Entry {
             line,
             payment,
             status,
             ..
         }| {
            let payment = payment.as_ref()?;
            let height = match status {
                Status::Final { height, .. } => Some(height),
                _ => None,
            };
            let has_ids = payment.sequence.is_none();
            Some([
                line.to_string(),
                status.get_name().to_owned(),
                format_optional_cell(status.get_reason()),
                format_optional_cell(height),
                status.is_repeated().to_string(),
                payment.payer.to_string(),
                format_optional_cell(payment.sequence),
                payment.payee.to_string(),
                format_amount(genesis, payment.currency, payment.amount),
                payment.currency.to_string(),
                escape_spreadsheet_cell(&payment.remittance),
                format_optional_cell(payment.details.reference.as_ref().filter(|_| has_ids)),
                format_optional_cell(payment.details.uetr.filter(|_| has_ids)),
            ])
        },
    );
    write_csv(output, header, records.map(Ok))
}
