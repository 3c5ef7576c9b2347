//! A seeded search over unusual ids, documents and quotations, and changes of the directory.

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use vatrena_payments::{Finding, Payment, PaymentKind, Status};
use vatrena_types::{Digest, Outcome, SettlementReceipt, ValidatorIndex};

use super::banks::{Banks, create_plain_payment, get_account};
use super::xml::*;

const SEED_COUNT: u64 = 150;
const STEP_COUNT: usize = 40;

/// Each forgery of a document has this text, and no true field has.
const FORGED_TEXT: &str = "1999";

/// A rule that is taken out, which the search must detect.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Defect {
    QuotationIgnored,
    ReuseUnmarked,
    DocumentForwardedUnchanged,
    RoundTripUnchecked,
}

/// A payment as its sender knows it.
#[derive(Clone)]
struct Intent {
    debtor: usize,
    creditor: usize,
    fields: Fields,
    /// The transaction that has settled or reserved it.
    transaction_id: Option<Digest>,
}

struct Run {
    banks: Banks,
    random: ChaCha8Rng,
    defect: Option<Defect>,
    moved_bic_owner: usize,
    intents: Vec<Intent>,
    /// The messages that each bank has got for an entry of the log with signed agents.
    deliveries: Vec<(usize, SettlementReceipt, Vec<String>)>,
    selection_count: usize,
}

macro_rules! require {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(format!($($message)*));
        }
    };
}

impl Run {
    fn choose_text(&mut self, texts: &[&str]) -> String {
        (*texts.choose(&mut self.random).unwrap()).to_owned()
    }

    fn choose_bic(&mut self, bank: usize) -> String {
        let other = if bank == self.moved_bic_owner {
            MOVED_BIC
        } else {
            BICS[bank]
        };
        self.choose_text(&[BICS[bank], other])
    }

    fn read_messages(&self, bank: usize, receipt: &SettlementReceipt) -> Vec<String> {
        let document = receipt.transaction.get_document();
        let messages = self.banks.deliver_receipt(bank, receipt).into_iter();
        match self.defect {
            Some(Defect::DocumentForwardedUnchanged) if !document.is_empty() => {
                vec![document.to_owned()]
            }
            _ => messages.map(|message| message.xml).collect(),
        }
    }

    /// Sends a pacs.008 through the gateway, and delivers a copy of it with a forged document.
    fn send_transfer(&mut self) -> Result<(), String> {
        let [debtor, creditor] = [(); 2].map(|()| self.random.random_range(0..BICS.len()));
        let fields = Fields {
            instruction_id: self.choose_text(&["", "", "I1", "T1"]),
            end_to_end_id: self.choose_text(&["E1", "E2", "NOTPROVIDED"]),
            transaction_id: self.choose_text(&["T1", "T1", "T2", "T1?", "t1", "é"]),
            uetr: String::new(),
            amount: self.choose_text(&["5.00", "7.00"]),
            date: self.choose_text(&[TODAY, TODAY, "2027-01-14"]),
            debtor_account: self.choose_text(&[IBANS[0], "111", ""]),
            debtor_agent: self.choose_bic(debtor),
            creditor_agent: self.choose_bic(creditor),
            creditor_account: self.choose_text(&[IBANS[1], "222"]),
        };
        let xml = match self.random.random_bool(0.3) {
            true => fields.format_instant_transfer(),
            false => fields.format_transfer(),
        };
        let relay = format_agent("InstgAgt", &self.choose_text(&["", "", "CLRGDEFF"]));
        let long_tag = format!("<x a='{}'/>", "\"".repeat(2_000));
        let content = self.choose_text(&[
            "",
            "",
            "",
            "<x xmlns=\"\">1</x>",
            "<Document xmlns=\"\"/>",
            &long_tag,
        ]);
        let xml = add_supplement(&xml.replace("<Dbtr>", &(relay + "<Dbtr>")), &content);
        let (log_length, status) = (self.banks.log.len(), self.banks.post_message(debtor, &xml));
        let receipt = self.banks.log.get(log_length).cloned();
        let receipt = receipt.filter(|receipt| {
            matches!(receipt.proof.outcome, Outcome::Settled | Outcome::Reserved)
        });
        // An unchanged resending is no second payment.
        if status == "400" || receipt.is_none() && !status.ends_with("AM05") {
            return Ok(());
        }
        let transaction_id = receipt.as_ref().map(|receipt| receipt.transaction.get_id());
        self.intents.push(Intent {
            debtor,
            creditor,
            fields: fields.clone(),
            transaction_id,
        });
        let Some(receipt) = receipt else {
            return Ok(());
        };
        let delivered = self.check_delivery(debtor, creditor, &receipt)?;
        require!(
            delivered == fields,
            "{fields:?} is delivered as {delivered:?}"
        );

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
        for xml in self.read_messages(creditor, &Banks::new().submit_payment(&forged)) {
            require!(
                !xml.contains(&format!(">{FORGED_TEXT}"))
                    && !xml.contains(&format!("{FORGED_TEXT}<")),
                "a forged field is delivered: {xml}"
            );
        }
        Ok(())
    }

    /// Sends a payment without a document, as a command does.
    fn send_plain_payment(&mut self) -> Result<(), String> {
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
        let payer = self.choose_text(&[
            get_account(debtor).as_str(),
            &format!("customer-{debtor}"),
            &format!("{debtor}-{digits}"),
        ]);
        let mut payment = create_plain_payment(&payer, &reference);
        payment.details.member = ValidatorIndex::from_usize(debtor);
        payment.details.end_to_end_id = self.choose_text(&["", "E1", UETR, " E1"]);
        if reference.is_empty() {
            payment.sequence = Some(self.random.random());
        } else if self.random.random_bool(0.3) {
            payment.kind = PaymentKind::Instant {
                accepted_at_ms: None,
            };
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
        if self.banks.log.len() > log_length && !receipt.proof.outcome.is_duplicate() {
            self.check_delivery(debtor, 1, &receipt)?;
        }
        Ok(())
    }

    /// Requires that the pacs.008 for `receipt` exists, and that a message with its fields selects the payment.
    fn check_delivery(
        &mut self,
        debtor: usize,
        creditor: usize,
        receipt: &SettlementReceipt,
    ) -> Result<Fields, String> {
        let messages = self.read_messages(creditor, receipt);
        require!(
            messages.len() == 1,
            "{:?} has the messages {messages:?}",
            receipt.transaction.get_details()
        );
        let delivered = Fields::from_transfer(&messages[0]);
        let xml = match receipt.transaction.is_instant_payment() {
            true => delivered.format_acceptance(),
            false => delivered.format_return("R", BICS[debtor]),
        };
        let selected = self.select_transaction(creditor, &xml);
        require!(
            selected == Some(receipt.transaction.get_id()),
            "{xml} does not select its payment"
        );
        if !receipt.transaction.get_document().is_empty() {
            self.deliveries.push((creditor, receipt.clone(), messages));
        }
        Ok(delivered)
    }

    /// Returns the settled or reserved transaction that `xml` selects.
    fn select_transaction(&self, bank: usize, xml: &str) -> Option<Digest> {
        let (_, inquiry) = self.banks.parse_inquiry(bank, xml).ok()?;
        match self.banks.select_payment(bank, &inquiry) {
            Finding::Found(payment)
                if matches!(payment.decision.status, Status::Settled | Status::Reserved) =>
            {
                Some(payment.into_holder().transaction.get_id())
            }
            _ => None,
        }
    }

    /// Quotes some fields of a payment that a hub has sent, whether or not it has settled. One may be another payment's.
    fn send_inquiry(&mut self) -> Result<(), String> {
        let Some(intent) = self.intents.choose(&mut self.random).cloned() else {
            return Ok(());
        };
        let mut quotation = intent.fields.clone();
        let is_creditor = intent.transaction_id.is_some() && self.random.random_bool(0.5);
        for (index, field) in quotation.list_fields().into_iter().enumerate() {
            let is_required = index == 2 || index == 7 && is_creditor;
            if !is_required && (self.random.random_bool(0.4) || field == "NOTPROVIDED") {
                field.clear();
            }
        }
        let is_misquoted = self.random.random_bool(0.3);
        if is_misquoted {
            let mut other = self
                .intents
                .choose(&mut self.random)
                .unwrap()
                .fields
                .clone();
            let index = *[0, 4, 5, 6, 7, 8, 9].choose(&mut self.random).unwrap();
            quotation.list_fields()[index].clone_from(other.list_fields()[index]);
        }
        let sent = match self.defect {
            Some(Defect::QuotationIgnored) => Fields {
                debtor_agent: quotation.debtor_agent.clone(),
                ..Fields::create_quotation(&quotation.transaction_id)
            },
            _ => quotation.clone(),
        };
        let [bank, other_bank] = if is_creditor {
            [intent.creditor, intent.debtor]
        } else {
            [intent.debtor, intent.creditor]
        };
        let receiver = self.choose_text(&["", BICS[other_bank]]);
        let xml = match (self.random.random_bool(0.5), is_creditor) {
            (true, _) => sent.format_status_request(&receiver),
            (false, true) => sent.format_return("R", &receiver),
            (false, false) => sent.format_recall("C", [BICS[bank], BICS[other_bank]]),
        };
        let Some(transaction_id) = self.select_transaction(bank, &xml) else {
            return Ok(());
        };
        self.selection_count += 1;
        let mut intents = self.intents.iter();
        let Some(selected) = intents.find(|intent| intent.transaction_id == Some(transaction_id))
        else {
            // A command's payment has no signed agent, and none of the hub's other fields.
            let is_unquoted = [&quotation.instruction_id, &quotation.creditor_account]
                .iter()
                .all(|field| field.is_empty());
            require!(
                is_unquoted && (is_creditor || is_misquoted || intent.transaction_id.is_none()),
                "{xml} selects a command's payment"
            );
            return Ok(());
        };
        let mut fields = selected.fields.clone();
        let mut pairs = quotation
            .list_fields()
            .into_iter()
            .zip(fields.list_fields());
        require!(
            pairs.all(|(quoted, own)| quoted.is_empty() || quoted == own),
            "{xml} selects {:?}",
            selected.fields
        );
        // Two payments of one bank with one id differ at most in what a complete quotation may omit.
        let get_required = |fields: &Fields| {
            [
                &fields.amount,
                &fields.date,
                &fields.creditor_agent,
                &fields.creditor_account,
            ]
            .map(String::clone)
        };
        let is_other_payment = !is_misquoted
            && selected.debtor == intent.debtor
            && get_required(&selected.fields) != get_required(&intent.fields);
        require!(
            !is_other_payment,
            "{xml} means {:?}, and selects {:?}",
            intent.fields,
            selected.fields
        );
        Ok(())
    }

    /// Returns a payment with a document that quotes false fields.
    fn send_forged_return(&mut self) -> Result<(), String> {
        let Some(intent) = self.intents.choose(&mut self.random).cloned() else {
            return Ok(());
        };
        let xml = intent
            .fields
            .format_return(&format!("R{}", self.banks.log.len()), BICS[intent.debtor]);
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
        if self.banks.post_message(intent.creditor, &xml) != "ACSC" {
            return Ok(());
        }
        let receipt = self.banks.log.last().unwrap().clone();
        require!(
            self.banks.get_last_transfer().payee == get_account(intent.debtor),
            "{xml} pays another bank"
        );
        let messages = self.read_messages(intent.debtor, &receipt);
        let is_true =
            |xml: &String| xml.contains("Remark") && !xml.contains(&format!(">{FORGED_TEXT}"));
        require!(
            messages.len() == 1 && is_true(&messages[0]),
            "a return is delivered as {messages:?}"
        );
        self.deliveries.push((intent.debtor, receipt, messages));
        Ok(())
    }

    fn change_directory(&mut self) -> Result<(), String> {
        self.moved_bic_owner = self.random.random_range(0..BICS.len());
        self.banks.move_bic(self.moved_bic_owner);
        for (bank, receipt, messages) in &self.deliveries {
            require!(
                self.read_messages(*bank, receipt) == *messages,
                "{messages:?} depends on the directory"
            );
        }
        Ok(())
    }
}

/// Returns the number of inquiries that have selected a payment.
fn run_seed(seed: u64, defect: Option<Defect>) -> Result<usize, String> {
    let mut run = Run {
        banks: Banks::new(),
        random: ChaCha8Rng::seed_from_u64(seed),
        defect,
        moved_bic_owner: 0,
        intents: Vec::new(),
        deliveries: Vec::new(),
        selection_count: 0,
    };
    run.banks.sends_reuse_markers = defect != Some(Defect::ReuseUnmarked);
    for _ in 0..STEP_COUNT {
        match run.random.random_range(0..20) {
            0..6 => run.send_transfer()?,
            6..9 => run.send_plain_payment()?,
            9 | 10 => run.send_forged_return()?,
            11 => run.change_directory()?,
            _ => run.send_inquiry()?,
        }
    }
    Ok(run.selection_count)
}

#[test]
fn every_selection_and_every_delivered_message_agrees_with_the_ledger() {
    let counts = (0..SEED_COUNT)
        .map(|seed| run_seed(seed, None).unwrap_or_else(|error| panic!("seed {seed}: {error}")));
    let selection_count: usize = counts.sum();
    assert!(
        selection_count > 4 * SEED_COUNT as usize,
        "only {selection_count} inquiries have selected a payment"
    );
}

#[test]
fn the_search_fails_without_each_rule() {
    for defect in [
        Defect::QuotationIgnored,
        Defect::ReuseUnmarked,
        Defect::DocumentForwardedUnchanged,
        Defect::RoundTripUnchecked,
    ] {
        assert!(
            (0..SEED_COUNT).any(|seed| run_seed(seed, Some(defect)).is_err()),
            "{defect:?}"
        );
    }
}
