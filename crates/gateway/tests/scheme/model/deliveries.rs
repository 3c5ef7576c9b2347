//! What a hub reads: each entry of the log yields the messages of its outcome, with no forged field, and each
//! instance of a gateway writes the same ones.

use rand::{RngExt, seq::IndexedRandom};
use vatrena_payments::{Payment, PaymentKind, Transfer};
use vatrena_types::{Outcome, SettlementReceipt, ValidatorIndex};

use super::{Check, Defect, Run, list_payers, require};
use crate::banks::{Banks, create_plain_payment, get_account};
use crate::xml::*;

/// Each forgery of a document has this text, and no true field has.
const FORGED_TEXT: &str = "1999";

impl Run {
    fn read_messages(
        &self,
        banks: &Banks,
        bank: usize,
        receipt: &SettlementReceipt,
    ) -> Vec<String> {
        let document = receipt.transaction.get_document();
        let messages = banks.deliver_receipt(bank, receipt).into_iter();
        match self.defect {
            Some(Defect::DocumentForwardedUnchanged) if !document.is_empty() => {
                vec![document.to_owned()]
            }
            _ => messages.map(|message| message.xml).collect(),
        }
    }

    /// Requires that the pacs.008 for `receipt` exists, and that a message with its fields selects the payment.
    pub fn check_delivery(
        &mut self,
        debtor: usize,
        creditor: usize,
        receipt: &SettlementReceipt,
    ) -> Result<Fields, String> {
        let messages = self.read_messages(&self.banks, creditor, receipt);
        require!(
            messages.len() == 1,
            "{:?} has the messages {messages:?}",
            receipt.transaction.get_details()
        );
        let delivered = Fields::from_transfer(&messages[0]);
        let xml = match receipt.transaction.is_instant_payment() {
            true => delivered.format_answer(BICS[debtor]),
            false => delivered.format_return("R", BICS[debtor]),
        };
        let selected = self.select_transaction(creditor, &self.set_creation_date(&xml));
        require!(
            selected == Some(receipt.transaction.get_id()),
            "{xml} does not select its payment"
        );
        if !receipt.transaction.get_document().is_empty() {
            self.deliveries.push((creditor, receipt.clone(), messages));
        }
        Ok(delivered)
    }

    /// Invariant 6: an instance that reads the log now writes the messages that an earlier one has written.
    pub fn check_old_deliveries(&self) -> Check {
        for (bank, receipt, messages) in &self.deliveries {
            require!(
                self.read_messages(&self.banks, *bank, receipt) == *messages,
                "invariant 6: {messages:?} depends on the directory, the date or the instance"
            );
        }
        Ok(())
    }

    /// Delivers a copy of the payment in `receipt`, which has `fields`, with a forged document.
    pub fn check_forged_transfer(
        &mut self,
        creditor: usize,
        fields: &Fields,
        receipt: &SettlementReceipt,
    ) -> Check {
        let mut forged = Payment::from_transaction(&receipt.transaction);
        let forgeries = [
            (
                &*format!(">{}</IntrBkSttlmDt>", fields.date),
                ">1999-01-01</IntrBkSttlmDt>",
            ),
            (".00<", "1999<"),
            ("<EndToEndId>", "<EndToEndId>1999"),
            ("<TxId>", "<TxId>1999"),
            (
                "<SttlmInf>",
                "<IntrBkSttlmDt>1999-01-01</IntrBkSttlmDt><SttlmInf>",
            ),
            (
                "</SttlmInf>",
                "</SttlmInf><InstgAgt><FinInstnId><BICFI>1999DEFF</BICFI></FinInstnId></InstgAgt>",
            ),
        ];
        let (text, forgery) = forgeries.choose(&mut self.random).unwrap();
        forged.document = forged.document.replacen(text, forgery, 1).into();
        let mut banks = Banks::new();
        let receipt = banks.submit_payment(&forged);
        for xml in self.read_messages(&banks, creditor, &receipt) {
            // A generated `MsgId` has arbitrary digits.
            let xml = xml.replacen(find_text(&xml, "MsgId"), "", 1);
            require!(
                !xml.contains(&format!(">{FORGED_TEXT}"))
                    && !xml.contains(&format!("{FORGED_TEXT}<")),
                "a forged field is delivered: {xml}"
            );
        }
        Ok(())
    }

    /// Sends a payment without a document, as a command does.
    pub fn send_plain_payment(&mut self) -> Check {
        let (debtor, digits) = (
            self.random.random_range(0..BICS.len()),
            UETR.replace('-', ""),
        );
        let reference = self.choose_text(&[
            "",
            "T1",
            "T3",
            "T1\u{ffff}",
            "T1 ",
            "NotProvided",
            "seq:1:alice",
            UETR,
            &digits,
            &format!("urn:uuid:{UETR}"),
            &UETR.replace("-4", "-1"),
            &format!("row-{digits}"),
            &format!("row{digits}"),
            &"X".repeat(36),
        ]);
        let payer = self.choose_text(&list_payers(debtor).each_ref().map(String::as_str));
        let mut payment = create_plain_payment(&payer, &reference);
        payment.details.member = ValidatorIndex::from_usize(debtor);
        payment.details.end_to_end_id = self.choose_text(&["", "E1", UETR, " E1"]);
        if reference.is_empty() {
            payment.sequence = Some(self.random.random());
        } else {
            let is_dated = self.has_window() || self.random.random_bool(0.3);
            payment.details.business_date = is_dated.then_some(self.banks.get_today());
            if self.random.random_bool(0.3) {
                payment.kind = PaymentKind::Instant {
                    accepted_at_ms: None,
                };
            }
        }
        if self.defect != Some(Defect::RoundTripUnchecked)
            && payment
                .check_round_trip(&self.banks.network.genesis)
                .is_err()
        {
            return Ok(());
        }
        let log_length = self.banks.log.len();
        let receipt = self.banks.submit_payment(&payment);
        if self.banks.log.len() > log_length
            && self.banks.log.last() == Some(&receipt)
            && matches!(receipt.proof.outcome, Outcome::Settled | Outcome::Reserved)
        {
            self.check_delivery(debtor, 1, &receipt)?;
        }
        Ok(())
    }

    /// Returns a payment with a document that quotes false fields.
    pub fn send_forged_return(&mut self) -> Check {
        let Some(intent) = self.intents.choose(&mut self.random).cloned() else {
            return Ok(());
        };
        let id = format!("R{}", self.banks.log.len());
        let xml = intent.fields.format_return(&id, BICS[intent.debtor]);
        let xml = self.set_creation_date(&xml);
        if intent.transaction_id.is_none()
            || self.select_transaction(intent.creditor, &xml) != intent.transaction_id
        {
            return Ok(());
        }
        let text = self.choose_text(&[
            "<OrgnlEndToEndId>",
            "<OrgnlTxId>",
            "<IntrBkSttlmAmt Ccy=\"EUR\">",
        ]);
        self.banks.forgery = Some((text.clone(), text + FORGED_TEXT));
        let log_length = self.banks.log.len();
        let status = self.banks.post_message(intent.creditor, &xml);
        self.banks.forgery = None;
        if status != "ACSC" || self.banks.log.len() == log_length {
            return Ok(());
        }
        let receipt = self.banks.log.last().unwrap().clone();
        require!(
            self.banks.get_last_transfer().payee == get_account(intent.debtor),
            "{xml} pays another bank"
        );
        let messages = self.read_messages(&self.banks, intent.debtor, &receipt);
        let is_true =
            |xml: &String| xml.contains("Remark") && !xml.contains(&format!(">{FORGED_TEXT}"));
        require!(
            messages.len() == 1 && is_true(&messages[0]),
            "a return is delivered as {messages:?}"
        );
        self.deliveries.push((intent.debtor, receipt, messages));
        Ok(())
    }

    /// Requires that the messages for each entry from `first_index` on are those of its outcome.
    pub fn check_new_entries(&self, first_index: usize) -> Check {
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
