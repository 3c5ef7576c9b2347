//! The hubs' pacs.008 messages. Each status is compared with the outcomes in the log.

use rand::{RngExt, seq::IndexedRandom};
use vatrena_types::{Day, Digest, Outcome, SettlementReceipt};

use super::{Check, Run, is_final, require};
use crate::xml::*;

/// A payment as its sender knows it.
#[derive(Clone)]
pub struct Intent {
    pub debtor: usize,
    pub creditor: usize,
    pub fields: Fields,
    pub xml: String,
    /// The bank that had [`MOVED_BIC`] when the hub wrote `xml`.
    pub moved_bic_owner: usize,
    /// The transaction that has settled or reserved it.
    pub transaction_id: Option<Digest>,
    /// The last day on which the network must know its id, which each sending of that id extends.
    pub last_id_day: Day,
}

impl Run {
    /// Returns a date that is mostly today, and may be before the horizon or tomorrow.
    fn choose_date(&mut self) -> Day {
        let offset = [0, 0, 0, 0, 0, 0, -1, -1, -2, 1].choose(&mut self.random);
        Day(self
            .banks
            .get_today()
            .0
            .saturating_add_signed(*offset.unwrap()))
    }

    fn choose_bic(&mut self, bank: usize) -> String {
        let has_moved_bic = bank == self.get_moved_bic_owner() && self.random.random_bool(0.6);
        if has_moved_bic { MOVED_BIC } else { BICS[bank] }.to_owned()
    }

    fn choose_fields(&mut self) -> Fields {
        Fields {
            instruction_id: self.choose_text(&["", "", "I1", "T1"]),
            end_to_end_id: self.choose_text(&["E1", "E2", "NOTPROVIDED"]),
            transaction_id: self.choose_text(&["T1", "T1", "T2", "T1?", "t1", "é", "T3", "T4"]),
            uetr: match self.random.random_bool(0.3) {
                // The last letter keeps it from ending with a forged text.
                true => format!("{}{:011x}a", &UETR[..24], self.random.random::<u32>()),
                false => String::new(),
            },
            amount: self.choose_text(&["5.00", "7.00"]),
            date: self.choose_date().to_string(),
            debtor_account: self.choose_text(&[IBANS[0], "111", ""]),
            creditor_account: self.choose_text(&[IBANS[1], "222"]),
            ..Fields::default()
        }
    }

    /// Returns a new payment. It is often equal to a recent one of another bank in every field, even in its UETR.
    fn create_intent(&mut self) -> Intent {
        let [debtor, mut creditor] = [(); 2].map(|()| self.choose_bank());
        let mut fields = self.choose_fields();
        if let Some(other) = self.choose_recent_subject().map(|subject| subject.intent)
            && other.debtor != debtor
            && self.random.random_bool(0.7)
        {
            let is_used = self.subjects.iter().any(|subject| {
                (subject.intent.debtor, &subject.intent.fields.uetr) == (debtor, &other.fields.uetr)
            });
            let date = self.choose_text(&[&fields.date, &other.fields.date, &other.fields.date]);
            fields = Fields {
                uetr: if is_used {
                    String::new()
                } else {
                    other.fields.uetr
                },
                date,
                ..other.fields
            };
            creditor = match other.creditor == debtor {
                true => other.debtor,
                false => other.creditor,
            };
        }
        fields.amount.truncate("5.00".len());
        // The gateway rejects this amount with a `Void`, which has no agents.
        fields.amount += if self.random.random_bool(0.08) {
            "1"
        } else {
            ""
        };
        fields.debtor_agent = self.choose_bic(debtor);
        fields.creditor_agent = self.choose_bic(creditor);
        let xml = match self.random.random_bool(0.4) {
            true => fields.format_instant_transfer(),
            false => fields.format_transfer(),
        };
        let relay = format_agent("InstgAgt", &self.choose_text(&["", "", "CLRGDEFF"]));
        let long_tag = format!("<x a='{}'/>", "\"".repeat(2_000));
        let content = self.choose_text(&[
            "",
            "",
            "",
            "",
            "",
            "",
            "<x xmlns=\"\">1</x>",
            "<x xmlns=\"\">1</x>",
            "<Document xmlns=\"\"/>",
            &long_tag,
        ]);
        let xml = add_supplement(&xml.replace("<Dbtr>", &(relay + "<Dbtr>")), &content);
        Intent {
            debtor,
            creditor,
            fields,
            xml: self.set_creation_date(&xml),
            moved_bic_owner: self.get_moved_bic_owner(),
            transaction_id: None,
            last_id_day: Day::MIN,
        }
    }

    /// Sends a new pacs.008, and checks what the creditor's bank reads.
    pub fn send_transfer(&mut self) -> Check {
        let intent = self.create_intent();
        let Some(receipt) = self.post_transfer(intent.clone())? else {
            return Ok(());
        };
        let delivered = self.check_delivery(intent.debtor, intent.creditor, &receipt)?;
        require!(
            delivered == intent.fields,
            "{:?} is delivered as {delivered:?}",
            intent.fields
        );
        self.check_forged_transfer(intent.creditor, &intent.fields, &receipt)
    }

    /// Creates a pacs.008 that never reaches a gateway.
    pub fn lose_transfer(&mut self) -> Check {
        let intent = self.create_intent();
        self.banks.last_decision = None;
        self.record_subject(&intent);
        Ok(())
    }

    /// Sends the pacs.008 of `intent`, and checks its status. Returns the receipt if it has settled or is reserved.
    fn post_transfer(&mut self, mut intent: Intent) -> Result<Option<SettlementReceipt>, String> {
        let (log_length, today) = (self.banks.log.len(), self.banks.get_today());
        self.banks.last_decision = None;
        let status = self.banks.post_message(intent.debtor, &intent.xml);
        self.count_status("payment", &status);
        if status != "400" {
            self.record_subject(&intent);
        }
        let receipt = self.banks.log.get(log_length).cloned().filter(|receipt| {
            matches!(receipt.proof.outcome, Outcome::Settled | Outcome::Reserved)
        });
        let (fields, date) = (&intent.fields, intent.fields.date.parse::<Day>().unwrap());
        if status == "400" || date > today {
            require!(
                self.banks.log.len() == log_length && !is_final(&status),
                "invariant 9: {fields:?} is refused or not due on {today}, and is {status}"
            );
            return Ok(None);
        }
        let has_same_id = |other: &Intent| {
            (other.debtor, &other.fields.transaction_id) == (intent.debtor, &fields.transaction_id)
        };
        // The earlier payments of which the manual promises to recognize this as a resending.
        let holders = Vec::from_iter(self.intents.iter().filter(|other| {
            has_same_id(other)
                && other.transaction_id.is_some()
                && (other.last_id_day >= today || other.fields.date == fields.date)
        }));
        intent.transaction_id = receipt.as_ref().map(|receipt| receipt.transaction.get_id());
        require!(
            receipt.is_none() || holders.is_empty(),
            "invariant 1: {fields:?} is paid on {today} under a used id"
        );
        let list_outcomes = |is_match: &dyn Fn(&Intent) -> bool| {
            let matches = holders
                .iter()
                .copied()
                .filter(|other| is_match(other))
                .chain([&intent]);
            Vec::from_iter(matches.filter_map(|other| self.find_outcome(other.transaction_id)))
        };
        let own_outcomes = list_outcomes(&|other| {
            // A resending may add a UETR. Under a UETR, it may also change the date.
            let content = Fields {
                instruction_id: String::new(),
                debtor_agent: String::new(),
                creditor_agent: String::new(),
                ..other.fields.clone()
            };
            fields.has_quoted_fields(&content)
                && (&content.end_to_end_id, &content.debtor_account)
                    == (&fields.end_to_end_id, &fields.debtor_account)
                && (other.creditor == intent.creditor
                    || other.fields.creditor_agent == fields.creditor_agent)
        });
        let similar_outcomes = list_outcomes(&|other| {
            (other.creditor, &other.fields.amount) == (intent.creditor, &fields.amount)
        });
        let is_true = match &*status {
            "ACSC" => own_outcomes.contains(&Outcome::Settled),
            "PDNG" => own_outcomes.contains(&Outcome::Reserved),
            _ if is_final(&status) => !(own_outcomes.iter().chain(&similar_outcomes))
                .any(|outcome| matches!(outcome, Outcome::Settled | Outcome::Reserved)),
            _ => receipt.is_none(),
        };
        require!(
            is_true,
            "invariant 2: {fields:?} is {status} on {today}, with the outcomes {own_outcomes:?} and those of similar payments {similar_outcomes:?}"
        );
        let is_in_window = date.add_days(self.window_days) >= today;
        let is_settled_message = holders.iter().any(|other| {
            other.xml == intent.xml
                && self.find_outcome(other.transaction_id) == Some(Outcome::Settled)
        });
        require!(
            !(is_in_window && is_settled_message) || status == "ACSC",
            "the unchanged resending of the settled {fields:?} is {status} on {today}"
        );
        self.record_status(intent.debtor, &intent.xml, &status)?;
        if !is_in_window {
            require!(
                receipt.is_none(),
                "invariant 1: {fields:?} is paid on {today}"
            );
            return Ok(None);
        }
        let last_day = today.add_days(self.window_days);
        for other in &mut self.intents {
            if has_same_id(other) && other.last_id_day >= today {
                other.last_id_day = last_day;
            }
        }
        // An unchanged resending is no second payment.
        if receipt.is_some() || status.ends_with("AM05") {
            intent.last_id_day = last_day;
            self.intents.push(intent);
        }
        Ok(receipt)
    }

    /// Sends an earlier pacs.008 again, unchanged or with today's date.
    pub fn resend_transfer(&mut self) -> Check {
        let Some(mut intent) = self.intents.choose(&mut self.random).cloned() else {
            return Ok(());
        };
        if self.random.random_bool(0.4) {
            let today = self.banks.get_today().to_string();
            intent.xml = intent.xml.replace(&intent.fields.date, &today);
            intent.fields.date = today;
        }
        intent.moved_bic_owner = self.get_moved_bic_owner();
        if intent.fields.creditor_agent == MOVED_BIC {
            intent.creditor = self.get_moved_bic_owner();
        }
        self.post_transfer(intent).map(drop)
    }
}
