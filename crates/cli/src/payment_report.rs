//! The summary of a run, and its report.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, Write};

use serde::Serialize;
use vatrena_payment_file::write_status_report;
use vatrena_payments::{Plan, PlannedRow, RowStatus};
use vatrena_types::{CurrencyCode, Genesis};

use crate::describe::format_amount;
use crate::output::{Exit, escape_spreadsheet_cell, format_optional_cell, write_csv};

type Amounts = BTreeMap<CurrencyCode, String>;

/// Row counts by status.
#[derive(Serialize)]
pub struct Summary {
    pub settled: usize,
    pub rejected: usize,
    pub duplicate: usize,
    pub withheld: usize,
    /// Instant payments that await the payee's answer.
    pub pending: usize,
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
    pub fn count_rows(genesis: &Genesis, rows: &[PlannedRow]) -> Self {
        let count_rows = |name| {
            rows.iter()
                .filter(|row| row.status.get_name() == name)
                .count()
        };
        let sum_amounts = |is_selected: fn(&RowStatus) -> bool| {
            let mut sums = BTreeMap::<_, i128>::new();
            let selected = rows.iter().filter(|row| is_selected(&row.status));
            for transfer in selected.filter_map(|row| row.payment.transfer) {
                *sums.entry(transfer.currency).or_default() += i128::from(transfer.amount);
            }
            let sums = sums.into_iter();
            sums.map(|(code, sum)| (code, format_amount(genesis, code, sum)))
                .collect()
        };
        Self {
            settled: count_rows("settled"),
            rejected: count_rows("rejected"),
            duplicate: count_rows("duplicate"),
            withheld: count_rows("withheld"),
            pending: count_rows("pending"),
            unknown: count_rows("unknown"),
            not_sent: count_rows("not_sent"),
            repeated: rows.iter().filter(|row| row.status.is_repeated()).count(),
            settled_amounts: sum_amounts(RowStatus::is_settled),
            moved_amounts: sum_amounts(|status| status.is_settled() && !status.is_repeated()),
            not_sent_amounts: sum_amounts(|status| *status == RowStatus::NotSent),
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
        match (
            self.unknown + self.withheld + self.pending,
            self.rejected + self.duplicate,
        ) {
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
        let counts = [
            (self.duplicate, "duplicate"),
            (self.withheld, "withheld"),
            (self.pending, "pending"),
        ];
        for (count, name) in counts.into_iter().filter(|&(count, _)| count > 0) {
            write!(formatter, ", {count} {name}")?;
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

/// Writes the status of each row in file order: as CSV for a CSV file, and as pacs.002 for pacs.008.
pub fn write_report(output: impl Write, genesis: &Genesis, plan: &Plan) -> io::Result<()> {
    if !plan.is_csv() {
        return write_status_report(output, &plan.messages, |index| {
            plan.rows[index].get_iso_status()
        });
    }
    let header = "line,status,reason,height,repeated,payer,sequence,payee,amount,currency,remittance,reference,uetr";
    let records = plan.rows.iter().filter_map(|row| {
        let (payment, transfer) = (&row.payment, row.payment.transfer?);
        Some(Ok([
            row.line.to_string(),
            row.status.get_name().to_owned(),
            format_optional_cell(row.get_reason()),
            format_optional_cell(row.status.get_height()),
            row.status.is_repeated().to_string(),
            transfer.payer.to_string(),
            format_optional_cell(payment.sequence),
            transfer.payee.to_string(),
            format_amount(genesis, transfer.currency, transfer.amount),
            transfer.currency.to_string(),
            escape_spreadsheet_cell(&payment.remittance),
            format_optional_cell(payment.details.reference.as_ref()),
            format_optional_cell(payment.details.uetr),
        ]))
    });
    write_csv(output, header, records)
}
