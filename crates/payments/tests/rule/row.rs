//! A payment in the notation of the tests.

use std::collections::BTreeSet;
use std::fmt;

use vatrena_payments::{Payment, Transfer};
use vatrena_types::testing::{get_euro, parse_account};
use vatrena_types::{Day, PaymentDetails};

/// Day 0 of every history.
const FIRST_DAY: u16 = 20_000;

pub fn convert_day(offset: i16) -> Day {
    Day(FIRST_DAY.strict_add_signed(offset))
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    /// The UETR, the `TxId` and the `InstrId`, each empty if absent. `uuid1` and `UUID1` are two encodings of one UUID.
    pub id_texts: [&'static str; 3],
    /// Names the accounts and the amount. `None` if they are unparsable.
    pub transfer: Option<char>,
    /// In days from day 0.
    pub date: Option<i16>,
    pub remittance: &'static str,
}

pub fn is_uuid(id: &str) -> bool {
    id.to_lowercase().starts_with("uuid")
}

fn expand_id(text: &str) -> String {
    let uuid = || format!("8a562c67-ca16-48ba-b074-{:0>12}", &text["uuid".len()..]);
    match text {
        _ if text.starts_with("uuid") => uuid(),
        _ if text.starts_with("UUID") => format!("{{{}}}", uuid().to_uppercase().replace('-', "")),
        _ => text.to_owned(),
    }
}

pub fn normalize_id(text: &str) -> String {
    if is_uuid(text) {
        text.to_lowercase()
    } else {
        text.to_owned()
    }
}

impl Row {
    pub fn list_ids(&self) -> BTreeSet<String> {
        self.id_texts
            .into_iter()
            .filter(|text| !text.is_empty())
            .map(normalize_id)
            .collect()
    }

    pub fn list_shared_ids(&self, other: &Self) -> BTreeSet<String> {
        &self.list_ids() & &other.list_ids()
    }

    /// Transfer `C` has another payer than the others, at the same member.
    pub fn to_payment(self) -> Payment {
        let [uetr, reference, instruction_id] = self.id_texts.map(expand_id);
        let create_transfer = |name| Transfer {
            payer: parse_account(if name == 'C' { "carol" } else { "alice" }),
            payee: parse_account("bob"),
            currency: get_euro(),
            amount: if name == 'B' { 200 } else { 100 },
        };
        Payment {
            transfer: self.transfer.map(create_transfer),
            remittance: self.remittance.into(),
            details: Box::new(PaymentDetails {
                uetr: uetr.parse().ok(),
                reference: reference.parse().ok(),
                instruction_id: instruction_id.parse().ok(),
                business_date: self.date.map(convert_day),
                ..PaymentDetails::default()
            }),
            ..Payment::default()
        }
    }
}

impl fmt::Debug for Row {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (ids, transfer) = (self.id_texts.join(","), self.transfer.unwrap_or('-'));
        write!(
            formatter,
            "[{ids} {transfer}{} date={:?}]",
            self.remittance, self.date
        )
    }
}
