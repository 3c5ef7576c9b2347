//! The steps of the seeded search that end in a status. Each status is compared with the outcomes in the log.

use std::collections::BTreeSet;

use rand::{RngExt, seq::IndexedRandom};
use vatrena_payments::Transfer;
use vatrena_types::{Day, Digest, Outcome, ReasonCode, SettlementReceipt};

use super::banks::get_account;
use super::search::{Intent, Run, require};
use super::xml::*;

/// The time before midnight at which a day's steps run, in half of the cases. It is below the instant timeout.
const MIDNIGHT_MARGIN_MS: u64 = 1_000;
const MAX_LOOKUP_COUNT: usize = 6;

/// A return, a recall or a refusal as its sender knows it.
#[derive(Clone)]
pub struct FollowUpIntent {
    bank: usize,
    id: String,
    xml: String,
    original: Fields,
}

fn is_accepted(status: &str) -> bool {
    matches!(status, "ACSC" | "ACTC")
}

fn is_final(status: &str) -> bool {
    is_accepted(status) || status.starts_with("RJCT")
}

impl Run {
    /// Returns the outcome of the transaction, or that of its resolution.
    fn find_outcome(&self, transaction_id: Option<Digest>) -> Option<Outcome> {
        let mut receipts = self.banks.log.iter();
        let receipt =
            receipts.rfind(|receipt| Some(receipt.transaction.get_id()) == transaction_id);
        receipt.map(|receipt| receipt.proof.outcome)
    }

    fn count_status(&mut self, kind: &'static str, status: &str) {
        *self.counts.entry(format!("{kind} {status}")).or_default() += 1;
    }

    /// Requires that `xml` from `bank` never gets both an acceptance and a rejection.
    fn record_status(&mut self, bank: usize, xml: &str, status: &str) -> Result<(), String> {
        if is_final(status) {
            let first =
                (self.final_statuses.entry((bank, xml.to_owned()))).or_insert(status.to_owned());
            require!(
                is_accepted(first) == is_accepted(status),
                "{xml} was {first}, and is {status}"
            );
        }
        Ok(())
    }

    /// Sends the pacs.008 of `intent`, and checks its status. Returns the receipt if it has settled or is reserved.
    pub fn post_transfer(
        &mut self,
        mut intent: Intent,
    ) -> Result<Option<SettlementReceipt>, String> {
        let (log_length, today) = (self.banks.log.len(), self.banks.get_today());
        let status = self.banks.post_message(intent.debtor, &intent.xml);
        self.count_status("payment", &status);
        let receipt = self.banks.log.get(log_length).cloned().filter(|receipt| {
            matches!(receipt.proof.outcome, Outcome::Settled | Outcome::Reserved)
        });
        let (fields, date) = (&intent.fields, intent.fields.date.parse::<Day>().unwrap());
        if status == "400" || date > today {
            require!(
                self.banks.log.len() == log_length && !is_final(&status),
                "{fields:?} is refused or not due on {today}, and is {status}"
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
            "{fields:?} is paid on {today} under a used id"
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
            "{fields:?} is {status} on {today}, with the outcomes {own_outcomes:?} and those of similar payments {similar_outcomes:?}"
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
            require!(receipt.is_none(), "{fields:?} is paid on {today}");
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
    pub fn resend_transfer(&mut self) -> Result<(), String> {
        let Some(mut intent) = self.intents.choose(&mut self.random).cloned() else {
            return Ok(());
        };
        if self.random.random_bool(0.4) {
            let today = self.banks.get_today().to_string();
            intent.xml = intent.xml.replace(&intent.fields.date, &today);
            intent.fields.date = today;
        }
        if intent.fields.creditor_agent == MOVED_BIC {
            intent.creditor = self.moved_bic_owner;
        }
        self.post_transfer(intent).map(drop)
    }

    /// Counts the members that have sent a payment with the `OrgnlTxId` of `xml`, to or from `bank`.
    fn count_fitting_debtors(&self, bank: usize, xml: &str) -> usize {
        let has_id = |receipt: &&SettlementReceipt| {
            let reference = receipt
                .transaction
                .get_details()
                .and_then(|details| details.reference.as_ref());
            reference.is_some_and(|id| id.as_str() == find_text(xml, "OrgnlTxId"))
        };
        let receipts = self.banks.log.iter().filter(has_id);
        let debtors = receipts.filter_map(|receipt| {
            let member = usize::from(receipt.transaction.get_payment_header()?.member);
            (member == bank || self.banks.create_agent(bank).is_payee(&receipt.transaction))
                .then_some(member)
        });
        BTreeSet::from_iter(debtors).len()
    }

    /// Returns the status of `xml`, which may first be sent with denied lookups. A denial must cause no rejection,
    /// and must not change the status of a resending.
    fn post_with_denials(&mut self, bank: usize, xml: &str) -> Result<String, String> {
        if self.random.random_bool(0.6) {
            return Ok(self.banks.post_message(bank, xml));
        }
        let expected = self.banks.clone().post_message(bank, xml);
        let denials = [(); MAX_LOOKUP_COUNT].map(|()| self.random.random_bool(0.5));
        self.banks.denials.replace(denials.into());
        let status = self.banks.post_message(bank, xml);
        self.banks.denials.take();
        self.count_status("denied", &status[..status.len().min(4)]);
        // A denial is also the true answer for a payment between two other banks. So it cannot keep a status request
        // ambiguous that fits two payments of this bank.
        let is_ambiguous = xml.contains("<FIToFIPmtStsReq>") && expected == "PDNG NARR";
        require!(
            !is_final(&status)
                || status == expected
                || is_ambiguous && self.count_fitting_debtors(bank, xml) > 1,
            "{xml} is {status} with the denials {denials:?}, and {expected} without"
        );
        let status = self.banks.post_message(bank, xml);
        require!(
            status == expected,
            "{xml} is {status} after the denials {denials:?}, and {expected} without"
        );
        Ok(status)
    }

    /// Sends the pacs.028 `xml`, which selects the payment with `selected_id`. `intent` is the one that it means, if any.
    pub fn request_status(
        &mut self,
        (bank, xml): (usize, &str),
        selected_id: Option<Digest>,
        intent: Option<&Intent>,
    ) -> Result<(), String> {
        let status = self.post_with_denials(bank, xml)?;
        self.count_status("request", &status);
        let outcome = self.find_outcome(selected_id);
        require!(
            (status == "ACSC") == (outcome == Some(Outcome::Settled))
                && (status == "PDNG") == (outcome == Some(Outcome::Reserved)),
            "{xml} is {status}, and its payment is {outcome:?}"
        );
        let intent = intent.filter(|intent| intent.last_id_day >= self.banks.get_today());
        let outcome = self.find_outcome(intent.and_then(|intent| intent.transaction_id));
        require!(
            !status.starts_with("RJCT")
                || !matches!(outcome, Some(Outcome::Settled | Outcome::Reserved)),
            "{xml} from bank {bank} is {status}, and means a payment that is {outcome:?}"
        );
        Ok(())
    }

    /// Accepts or rejects one of the last instant payments, which may have ended.
    pub fn send_answer(&mut self) -> Result<(), String> {
        let intents = self.intents.iter().rev();
        let intents = intents
            .filter(|intent| intent.transaction_id.is_some() && intent.xml.contains(">INST<"));
        let Some(&intent) = Vec::from_iter(intents.take(2)).choose(&mut self.random) else {
            return Ok(());
        };
        let intent = intent.clone();
        let rejection = self
            .random
            .random_bool(0.3)
            .then_some(ReasonCode::BLOCKED_ACCOUNT);
        let (xml, log_length) = (intent.fields.format_acceptance(), self.banks.log.len());
        let status = self.banks.post_answer(intent.creditor, &xml, rejection);
        self.count_status("answer", &status);
        let outcome = self.find_outcome(intent.transaction_id);
        let mut resolutions = self.banks.log[log_length..]
            .iter()
            .filter(|receipt| receipt.is_resolution());
        require!(
            resolutions.all(|receipt| Some(receipt.transaction.get_id()) == intent.transaction_id),
            "{xml} ends another payment"
        );
        require!(
            !is_final(&status)
                || outcome != Some(Outcome::Reserved)
                    && is_accepted(&status) == (outcome == Some(Outcome::Settled)),
            "{xml} is {status}, and its payment is {outcome:?}"
        );
        Ok(())
    }

    /// Returns a return, a recall or a refusal that quotes all fields of a payment, and whose id may be used.
    fn create_follow_up(&mut self) -> Option<FollowUpIntent> {
        let Intent {
            debtor,
            creditor,
            fields,
            ..
        } = self.intents.choose(&mut self.random)?.clone();
        let new_id = format!("F{}", self.follow_ups.len());
        let id = self.choose_text(&[&new_id, &new_id, &new_id, "F0", "T1"]);
        let (bank, xml) = match self.random.random_range(0..5) {
            0 | 1 => (creditor, fields.format_return(&id, BICS[debtor])),
            2 | 3 => (
                debtor,
                fields.format_recall(&id, [BICS[debtor], BICS[creditor]]),
            ),
            _ => (
                creditor,
                fields.format_refusal(&id, [BICS[creditor], BICS[debtor]]),
            ),
        };
        Some(FollowUpIntent {
            bank,
            id,
            xml: self.set_creation_date(&xml),
            original: fields,
        })
    }

    /// Sends a new follow-up, or an earlier one again.
    pub fn send_follow_up(&mut self) -> Result<(), String> {
        let follow_up = match self.random.random_bool(0.3) {
            true => self.follow_ups.choose(&mut self.random).cloned(),
            false => self.create_follow_up(),
        };
        let Some(follow_up) = follow_up else {
            return Ok(());
        };
        self.follow_ups.push(follow_up.clone());
        let FollowUpIntent {
            bank,
            id,
            xml,
            original,
        } = follow_up;
        let log_length = self.banks.log.len();
        let status = self.post_with_denials(bank, &xml)?;
        self.count_status("follow-up", &status);
        let is_execution = |receipt: &SettlementReceipt| {
            let transaction = &receipt.transaction;
            let original_id = transaction
                .get_followed_payment()
                .map(|(_, original_id)| original_id);
            receipt.proof.outcome == Outcome::Settled
                && transaction.get_body().payer == get_account(bank)
                && (transaction.get_details().unwrap().reference.as_ref())
                    .is_some_and(|own| own.as_str() == id)
                && (self.intents.iter()).any(|intent| {
                    original_id.is_some()
                        && intent.transaction_id == original_id
                        && self.is_quoted_payment(intent, &original)
                })
        };
        let (log, is_settled) = (&self.banks.log, |receipt: &&SettlementReceipt| {
            receipt.proof.outcome == Outcome::Settled
        });
        require!(
            (log[log_length..].iter().filter(is_settled))
                .all(|receipt| is_accepted(&status) && is_execution(receipt)),
            "{xml} is {status}, and has executed or follows another payment"
        );
        require!(
            !is_accepted(&status) || log.iter().any(is_execution),
            "{xml} is {status}, and has not executed"
        );
        let is_repeated = self.final_statuses.contains_key(&(bank, xml.clone()));
        require!(
            !is_repeated || !log[log_length..].iter().any(is_execution),
            "{xml} has executed after its final status"
        );
        self.record_status(bank, &xml, &status)
    }

    /// Crosses midnight. The reservations stay open if the clock was just before it.
    pub fn pass_midnight(&mut self) -> Result<(), String> {
        let midnight_ms = self.banks.get_today().add_days(1).get_start_ms();
        let next_day = Day::from_timestamp_ms(midnight_ms).add_days(1);
        let times_ms = [midnight_ms, next_day.get_start_ms() - MIDNIGHT_MARGIN_MS];
        self.banks
            .advance_time(*times_ms.choose(&mut self.random).unwrap());
        self.check_old_deliveries()
    }

    /// Requires that the messages for each entry from `first_index` on are those of its outcome.
    pub fn check_new_entries(&self, first_index: usize) -> Result<(), String> {
        for receipt in &self.banks.log[first_index..] {
            let (transaction, outcome) = (&receipt.transaction, receipt.proof.outcome);
            let transfer = Transfer::from_transaction(transaction);
            for bank in 0..BICS.len() {
                let messages = self.banks.deliver_receipt(bank, receipt);
                let (reports, credits): (Vec<_>, Vec<_>) =
                    (messages.iter().map(|message| &message.xml))
                        .partition(|xml| xml.contains("<FIToFIPmtStsRpt>"));
                let credit = transfer.filter(|transfer| {
                    transfer.payee == get_account(bank)
                        && matches!(outcome, Outcome::Settled | Outcome::Reserved)
                        && !receipt.is_resolution()
                });
                let is_party = transfer.is_some_and(|transfer| {
                    [transfer.payer, transfer.payee].contains(&get_account(bank))
                });
                let expected_status = if outcome == Outcome::Settled {
                    "ACSC"
                } else {
                    "RJCT"
                };
                let has_true_amount = |xml: &&String| {
                    let name = if transaction.get_original().is_some() {
                        "RtrdIntrBkSttlmAmt"
                    } else {
                        "IntrBkSttlmAmt"
                    };
                    let amount = credit
                        .map(|credit| credit.amount)
                        .filter(|&amount| amount > 0);
                    find_text(xml, name)
                        == amount.map_or_else(String::new, |amount| {
                            vatrena_types::format_amount(amount, 2)
                        })
                };
                require!(
                    credits.len() == usize::from(credit.is_some())
                        && credits.iter().all(has_true_amount)
                        && (!(receipt.is_resolution() && is_party) || reports.len() == 1)
                        && (reports.iter()).all(|xml| outcome != Outcome::Reserved
                            && find_text(xml, "TxSts") == expected_status),
                    "bank {bank} gets {messages:?} for {transfer:?}, which is {outcome:?}"
                );
            }
        }
        Ok(())
    }
}
