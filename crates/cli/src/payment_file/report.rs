//! The summary of a run, and its CSV report.

use std::collections::BTreeMap;
use std::io::{self, Write};

use serde::Serialize;
use vatrena_types::{CurrencyCode, Genesis, Outcome};

use super::plan::{Payment, Status};
use crate::describe::{classify_outcome, format_amount};
use crate::output::{Exit, escape_spreadsheet_cell, write_csv};

/// Row counts by status.
#[derive(Default, Serialize)]
pub struct Summary {
    pub settled: usize,
    pub rejected: usize,
    pub unknown: usize,
    pub not_sent: usize,
    /// How many of the settled and rejected rows got their outcome in an earlier run.
    pub repeated: usize,
    pub settled_amounts: BTreeMap<CurrencyCode, String>,
    pub not_sent_amounts: BTreeMap<CurrencyCode, String>,
}

impl Summary {
    pub fn count_payments(genesis: &Genesis, payments: &[Payment]) -> Self {
        let mut summary = Self::default();
        let (mut settled_sums, mut not_sent_sums) = (BTreeMap::new(), BTreeMap::new());
        for payment in payments {
            let (count, sums) = match payment.status {
                Status::NotSent => (&mut summary.not_sent, Some(&mut not_sent_sums)),
                Status::Unknown => (&mut summary.unknown, None),
                Status::Final {
                    outcome: Outcome::Settled,
                    ..
                } => (&mut summary.settled, Some(&mut settled_sums)),
                Status::Final { .. } => (&mut summary.rejected, None),
            };
            *count += 1;
            if let Some(sums) = sums {
                *sums.entry(payment.currency).or_default() += i128::from(payment.amount);
            }
            summary.repeated += usize::from(payment.is_repeated());
        }
        let format_sums = |sums: BTreeMap<CurrencyCode, i128>| {
            sums.into_iter()
                .map(|(code, sum)| (code, format_amount(genesis, code, sum)))
                .collect()
        };
        Self {
            settled_amounts: format_sums(settled_sums),
            not_sent_amounts: format_sums(not_sent_sums),
            ..summary
        }
    }

    pub fn get_exit(&self) -> Exit {
        match (self.unknown + self.not_sent, self.rejected) {
            (0, 0) => Exit::Success,
            (0, _) => Exit::Rejected,
            _ => Exit::Unknown,
        }
    }
}

impl std::fmt::Display for Summary {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let format_sums = |sums: &BTreeMap<CurrencyCode, String>| -> String {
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
        match self.repeated {
            0 => Ok(()),
            count => write!(
                formatter,
                "; {count} of the outcomes are from an earlier run"
            ),
        }
    }
}

impl Payment {
    pub fn get_rejection(&self) -> Option<Outcome> {
        match self.status {
            Status::Final { outcome, .. } if outcome != Outcome::Settled => Some(outcome),
            _ => None,
        }
    }

    fn is_repeated(&self) -> bool {
        matches!(
            self.status,
            Status::Final {
                is_repeated: true,
                ..
            }
        )
    }
}

/// Writes one record for each payment, in file order.
pub fn write_csv_report(
    output: impl Write,
    genesis: &Genesis,
    payments: &[Payment],
) -> io::Result<()> {
    let header =
        "line,status,reason,height,repeated,payer,sequence,payee,amount,currency,remittance";
    let records = payments.iter().map(|payment| {
        let (status, height) = match payment.status {
            Status::NotSent => ("not_sent", String::new()),
            Status::Unknown => ("unknown", String::new()),
            Status::Final {
                outcome, height, ..
            } => (classify_outcome(outcome).0, height.to_string()),
        };
        [
            payment.line.to_string(),
            status.to_owned(),
            payment
                .get_rejection()
                .map(|reason| reason.to_string())
                .unwrap_or_default(),
            height,
            payment.is_repeated().to_string(),
            payment.payer.to_string(),
            payment.sequence.to_string(),
            payment.payee.to_string(),
            format_amount(genesis, payment.currency, payment.amount),
            payment.currency.to_string(),
            escape_spreadsheet_cell(&payment.remittance),
        ]
    });
    write_csv(output, header, records)
}
