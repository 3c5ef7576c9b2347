//! A seeded search on the real ledger, over unusual ids, documents and quotations, midnights, changes of the
//! directory and denied lookups.
//!
//! `VATRENA_MESSAGE_SEEDS` sets the seeds, such as `1000..50000`.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use vatrena_payments::{Finding, Payment, PaymentKind, Status};
use vatrena_types::testing::parse_account;
use vatrena_types::{Day, Digest, Outcome, SettlementReceipt, ValidatorIndex};

use super::banks::{Banks, create_plain_payment, get_account};
use super::statuses::FollowUpIntent;
use super::xml::*;

const SEED_COUNT: u64 = 600;
const STEP_COUNT: usize = 70;

/// The id windows in days, which the seeds take in turn.
const WINDOWS: [Option<u16>; 3] = [Some(1), Some(2), None];
/// The opening balances of the settlement accounts in minor units. The last one covers only a few payments.
const BALANCES: [u64; 3] = [100_000, 100_000, 1_000];

/// The keys of [`Run::counts`] that the search must reach.
const EXPECTED_STATUSES: [&str; 17] = [
    "answer ACSC",
    "answer RJCT AB05",
    "answer RJCT AC06",
    "denied PDNG",
    "follow-up ACSC",
    "follow-up ACTC",
    "follow-up RJCT ARDT",
    "follow-up RJCT TM01",
    "payment ACSC",
    "payment PDNG",
    "payment PDNG AM05",
    "payment PDNG DT04",
    "payment RJCT AM04",
    "payment RJCT AM05",
    "request ACSC",
    "request PDNG TM01",
    "request RJCT AB05",
];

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
pub struct Intent {
    pub debtor: usize,
    pub creditor: usize,
    pub fields: Fields,
    pub xml: String,
    /// The transaction that has settled or reserved it.
    pub transaction_id: Option<Digest>,
    /// The last day on which the network must know its id, which each sending of that id extends.
    pub last_id_day: Day,
}

pub struct Run {
    pub banks: Banks,
    pub random: ChaCha8Rng,
    defect: Option<Defect>,
    /// `u16::MAX` without a window.
    pub window_days: u16,
    pub moved_bic_owner: usize,
    pub intents: Vec<Intent>,
    pub follow_ups: Vec<FollowUpIntent>,
    /// The first final status of each message, by its bank and its text.
    pub final_statuses: BTreeMap<(usize, String), String>,
    /// The messages that each bank has got for an entry of the log with signed agents.
    deliveries: Vec<(usize, SettlementReceipt, Vec<String>)>,
    /// How often each kind of message has got each status, and how many inquiries have selected a payment.
    pub counts: BTreeMap<String, u64>,
}

macro_rules! require {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(format!($($message)*));
        }
    };
}

pub(super) use require;

/// Lists the accounts from which the commands of `bank` pay. The first is its settlement account.
fn list_payers(bank: usize) -> [String; 3] {
    [
        get_account(bank).to_string(),
        format!("customer-{bank}"),
        format!("{bank}-{}", UETR.replace('-', "")),
    ]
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

    /// Makes today the date of `CreDtTm` in `xml`.
    pub fn set_creation_date(&self, xml: &str) -> String {
        xml.replace(
            &format!("{TODAY}T"),
            &format!("{}T", self.banks.get_today()),
        )
    }

    pub fn choose_text(&mut self, texts: &[&str]) -> String {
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
            uetr: match self.random.random_bool(0.25) {
                // The last letter keeps it from ending with `FORGED_TEXT`.
                true => format!("{}{:011x}a", &UETR[..24], self.random.random::<u32>()),
                false => String::new(),
            },
            amount: self.choose_text(&["5.00", "7.00"]),
            date: self.choose_date().to_string(),
            debtor_account: self.choose_text(&[IBANS[0], "111", ""]),
            debtor_agent: self.choose_bic(debtor),
            creditor_agent: self.choose_bic(creditor),
            creditor_account: self.choose_text(&[IBANS[1], "222"]),
        };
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
            "<x xmlns=\"\">1</x>",
            "<Document xmlns=\"\"/>",
            &long_tag,
        ]);
        let xml = add_supplement(&xml.replace("<Dbtr>", &(relay + "<Dbtr>")), &content);
        let intent = Intent {
            debtor,
            creditor,
            fields: fields.clone(),
            xml: self.set_creation_date(&xml),
            transaction_id: None,
            last_id_day: Day::MIN,
        };
        let Some(receipt) = self.post_transfer(intent)? else {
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
        let payer = self.choose_text(&list_payers(debtor).each_ref().map(String::as_str));
        let mut payment = create_plain_payment(&payer, &reference);
        payment.details.member = ValidatorIndex::from_usize(debtor);
        payment.details.end_to_end_id = self.choose_text(&["", "E1", UETR, " E1"]);
        if reference.is_empty() {
            payment.sequence = Some(self.random.random());
        } else {
            let is_dated = self.window_days != u16::MAX || self.random.random_bool(0.3);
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

    /// Returns the settled or reserved transaction that `xml` selects.
    fn select_transaction(&self, bank: usize, xml: &str) -> Option<Digest> {
        let (_, inquiry) = self.banks.parse_inquiry(bank, xml).ok()?;
        match self.banks.select_payment(bank, &inquiry) {
            Finding::Found(payment)
                if matches!(payment.decision.status, Status::Settled | Status::Reserved) =>
            {
                let holder = payment.decision.receipt.unwrap_or(payment.receipt);
                Some(holder.transaction.get_id())
            }
            _ => None,
        }
    }

    /// Returns whether `intent` has each field of `quotation`. The date may be that of a resending under its UETR.
    pub fn is_quoted_payment(&self, intent: &Intent, quotation: &Fields) -> bool {
        let mut fields = intent.fields.clone();
        let is_resending = |receipt: &SettlementReceipt| {
            receipt.transaction.get_details().is_some_and(|details| {
                details
                    .uetr
                    .is_some_and(|uetr| uetr.to_string() == intent.fields.uetr)
                    && details.business_date == quotation.date.parse().ok()
            })
        };
        if self.banks.log.iter().any(is_resending) {
            fields.date.clone_from(&quotation.date);
        }
        fields.has_quoted_fields(quotation)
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
        let is_status_request = self.random.random_bool(0.6);
        let xml = match (is_status_request, is_creditor) {
            (true, _) => sent.format_status_request(&receiver),
            (false, true) => sent.format_return("R", &receiver),
            (false, false) => sent.format_recall("C", [BICS[bank], BICS[other_bank]]),
        };
        let xml = self.set_creation_date(&xml);
        let selected_id = self.select_transaction(bank, &xml);
        if is_status_request {
            let meant_intent = Some(&intent).filter(|_| !is_misquoted);
            self.request_status((bank, &xml), selected_id, meant_intent)?;
        }
        let Some(transaction_id) = selected_id else {
            return Ok(());
        };
        *self.counts.entry("selection".into()).or_default() += 1;
        let is_remembered = intent.last_id_day >= self.banks.get_today();
        let mut intents = self.intents.iter();
        let Some(selected) = intents.find(|intent| intent.transaction_id == Some(transaction_id))
        else {
            // A command's payment has no signed agent, and none of the hub's other fields.
            let is_unquoted = [&quotation.instruction_id, &quotation.creditor_account]
                .iter()
                .all(|field| field.is_empty());
            require!(
                is_unquoted
                    && (is_creditor
                        || is_misquoted
                        || intent.transaction_id.is_none()
                        || !is_remembered),
                "{xml} selects a command's payment"
            );
            return Ok(());
        };
        require!(
            self.is_quoted_payment(selected, &quotation),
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
            && is_remembered
            && selected.debtor == intent.debtor
            && (intent.fields.uetr.is_empty() || selected.fields.uetr != intent.fields.uetr)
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
        if self.banks.post_message(intent.creditor, &xml) != "ACSC"
            || self.banks.log.len() == log_length
        {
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

    fn run_step(&mut self) -> Result<(), String> {
        let log_length = self.banks.log.len();
        match self.random.random_range(0..40) {
            0..9 => self.send_transfer()?,
            9..14 => self.resend_transfer()?,
            14..17 => self.send_plain_payment()?,
            17..20 => self.send_answer()?,
            20..25 => self.send_follow_up()?,
            25 | 26 => self.send_forged_return()?,
            27 | 28 => self.change_directory()?,
            29..32 => self.pass_midnight()?,
            _ => self.send_inquiry()?,
        }
        self.check_new_entries(log_length)
    }

    fn change_directory(&mut self) -> Result<(), String> {
        self.moved_bic_owner = self.random.random_range(0..BICS.len());
        self.banks.move_bic(self.moved_bic_owner);
        self.check_old_deliveries()
    }

    pub fn check_old_deliveries(&self) -> Result<(), String> {
        for (bank, receipt, messages) in &self.deliveries {
            require!(
                self.read_messages(*bank, receipt) == *messages,
                "{messages:?} depends on the directory or on the date"
            );
        }
        Ok(())
    }
}

/// Returns [`Run::counts`].
fn run_seed(seed: u64, defect: Option<Defect>) -> Result<BTreeMap<String, u64>, String> {
    let window_days = WINDOWS[seed as usize % WINDOWS.len()];
    let mut run = Run {
        banks: Banks::with_ledger(window_days),
        random: ChaCha8Rng::seed_from_u64(seed),
        defect,
        window_days: window_days.unwrap_or(u16::MAX),
        moved_bic_owner: 0,
        intents: Vec::new(),
        follow_ups: Vec::new(),
        final_statuses: BTreeMap::new(),
        deliveries: Vec::new(),
        counts: BTreeMap::new(),
    };
    run.banks.sends_reuse_markers = defect != Some(Defect::ReuseUnmarked);
    for (bank, balance) in BALANCES.into_iter().enumerate() {
        for account in list_payers(bank) {
            run.banks
                .open_account(bank, parse_account(&account), balance);
        }
    }
    for _ in 0..STEP_COUNT {
        run.run_step().map_err(|error| {
            let (today, log) = (run.banks.get_today(), run.banks.format_log());
            format!("{error}; on {today}, with the window {window_days:?} and this log:\n{log}")
        })?;
    }
    (run.banks.get_ledger().check_conservation()).map_err(|error| error.to_string())?;
    Ok(run.counts)
}

#[test]
fn every_status_and_every_delivered_message_agrees_with_the_ledger() {
    let seeds = std::env::var("VATRENA_MESSAGE_SEEDS").map_or(0..SEED_COUNT, |text| {
        let (start, end) = text.split_once("..").expect("the seeds are START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let (mut counts, mut errors) = (BTreeMap::<_, u64>::new(), Vec::new());
    for seed in seeds.clone() {
        match run_seed(seed, None) {
            Ok(seed_counts) => (seed_counts.into_iter())
                .for_each(|(name, count)| *counts.entry(name).or_default() += count),
            Err(error) => errors.push(format!("seed {seed}: {error}")),
        }
    }
    println!("{counts:#?}");
    assert!(errors.is_empty(), "{}", errors.join("\n"));
    let seed_count = seeds.end - seeds.start;
    assert!(counts["selection"] > 4 * seed_count, "{counts:?}");
    for name in EXPECTED_STATUSES {
        assert!(
            counts.get(name) > Some(&(seed_count / 20)),
            "{name} is rare in {counts:?}"
        );
    }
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
