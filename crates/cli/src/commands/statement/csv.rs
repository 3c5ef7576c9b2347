//! A statement as CSV.

use std::io::{self, Write};

use vatrena_payment_file::get_sender_reference;
use vatrena_types::{Currency, Operation, Outcome, PaymentDetails, format_amount};

use super::entries::Entry;
use crate::describe::{describe_claims, list_details};
use crate::output::{escape_spreadsheet_cell, format_optional_cell, format_timestamp, write_csv};

const HEADER: &str = "time,height,type,counterparty,amount,balance,currency,signer,sequence,remittance,\
                      outcome,uetr,reference,end_to_end_id,debtor_name,creditor_name,details";

pub fn write_entries(
    output: impl Write,
    currency: &Currency,
    mut balance: i128,
    entries: impl Iterator<Item = io::Result<Entry>>,
) -> io::Result<()> {
    let no_details = PaymentDetails::default();
    let records = entries.map(|entry| {
        let entry = entry?;
        balance += entry.get_change();
        let transaction = &entry.transaction;
        let (body, details) = (
            transaction.get_body(),
            transaction.get_details().unwrap_or(&no_details),
        );
        let kind = match body.operation {
            Operation::Issue { .. } => "issue",
            Operation::Redeem { .. } | Operation::Defund { .. } => "redemption",
            Operation::Return { .. } => "return",
            _ if entry.outcome == Outcome::Reserved => "reservation",
            _ => "payment",
        };
        Ok([
            format_timestamp(entry.timestamp_ms),
            entry.position.height.to_string(),
            kind.to_owned(),
            entry.counterparty.to_string(),
            format_amount(entry.get_change(), currency.decimals),
            format_amount(balance, currency.decimals),
            currency.code.to_string(),
            body.payer.to_string(),
            format_optional_cell((!transaction.has_ids()).then_some(body.sequence)),
            escape_spreadsheet_cell(&String::from_utf8_lossy(transaction.get_remittance())),
            entry.outcome.to_string(),
            format_optional_cell(details.uetr),
            format_optional_cell(get_sender_reference(details)),
            escape_spreadsheet_cell(&details.end_to_end_id),
            escape_spreadsheet_cell(&details.debtor_name),
            escape_spreadsheet_cell(&details.creditor_name),
            escape_spreadsheet_cell(&list_other_details(&entry, currency).join(" / ")),
        ])
    });
    write_csv(output, HEADER, records)
}

/// Lists what has no column, each as `name: text`.
fn list_other_details(entry: &Entry, currency: &Currency) -> Vec<String> {
    let transaction = &entry.transaction;
    let details = list_details(transaction).into_iter();
    let details = details
        .filter(|(name, _)| !["end_to_end_id", "debtor_name", "creditor_name"].contains(name));
    let mut texts = Vec::from_iter(details.map(|(name, text)| format!("{name}: {text}")));
    if transaction.is_instant_payment() && entry.outcome != Outcome::Settled {
        texts.push(format!(
            "amount: {}",
            format_amount(entry.amount, currency.decimals)
        ));
    }
    let reason = match transaction.get_body().operation {
        Operation::Return { reason, .. } => Some(reason),
        _ => entry.reason,
    };
    texts.extend(reason.map(|reason| format!("reason_code: {}", reason.as_str())));
    texts.extend(
        transaction
            .get_original()
            .map(|original| format!("original: {}", describe_claims(&original.transaction))),
    );
    texts
}
