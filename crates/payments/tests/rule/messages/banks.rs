//! Three banks with gateways, on a log in which the first transaction with a claim executes.

use std::cell::RefCell;
use std::convert::Infallible;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use anyhow::Result;
use vatrena_payment_file::{
    Action, MessageType, PaymentFile, ReadOptions, Request, TransferStatus, validate_message,
};
use vatrena_payments::{
    Agent, Attempt, Decision, FileOptions, Finding, Inquiry, OutgoingMessage, Payer, Payment,
    PlannedRow, StoredPayment, Transfer,
};
use vatrena_types::testing::{TestNetwork, derive_key, get_euro, parse_account};
use vatrena_types::{
    AccountId, Claim, Day, Digest, Directory, Height, IdField, IdMask, MemberProfile, Operation,
    Outcome, PaymentDetails, ReasonCode, SecretKey, SettlementReceipt, Transaction, ValidatorIndex,
};

use super::xml::{BICS, MOVED_BIC, TODAY};
use crate::network::CONTEXT;
use crate::network::create_receipt;

pub const NOW_MS: u64 = 1_800_000_000_000;

pub struct Banks {
    pub network: TestNetwork,
    pub directory: Directory,
    pub log: Vec<SettlementReceipt>,
    pub sends_reuse_markers: bool,
    /// Replaces a text in the document of the next follow-up, as a bank can that does not use a gateway.
    pub forgery: Option<(String, String)>,
    /// Whether the next lookups, from the last element on, get a denial whatever their claim.
    pub denials: RefCell<Vec<bool>>,
    /// The length of each sealed payload.
    pub envelope_bytes: usize,
    key: SecretKey,
}

pub fn get_account(bank: usize) -> AccountId {
    parse_account(&format!("member-{bank}.EUR"))
}

/// Returns a payment of 5.00 to the second bank, without a document.
pub fn create_plain_payment(payer: &str, reference: &str) -> Payment {
    let transfer = Transfer {
        payer: parse_account(payer),
        payee: get_account(1),
        currency: get_euro(),
        amount: 500,
    };
    let details = PaymentDetails {
        reference: reference.parse().ok(),
        ..PaymentDetails::default()
    };
    Payment::new(transfer, details, "")
}

fn parse_request(xml: &str) -> Result<Request> {
    let options = ReadOptions {
        settles_between_agents: true,
        id_fields: Some(vec![IdField::Uetr, IdField::Reference]),
        today: TODAY.parse()?,
        ..ReadOptions::default()
    };
    Request::parse(xml.into(), &options)
}

/// Returns a text such as `RJCT AM05`.
fn format_status(status: &TransferStatus) -> String {
    match status {
        TransferStatus::Rejected(reason) | TransferStatus::Pending(Some(reason)) => {
            format!("{} {}", status.get_code(), reason.code.as_str())
        }
        _ => status.get_code().to_owned(),
    }
}

impl Banks {
    /// The first bank also has [`MOVED_BIC`].
    pub fn new() -> Self {
        let mut banks = Self {
            network: TestNetwork::with_payment_ids(BICS.len(), None),
            directory: Directory::default(),
            log: Vec::new(),
            sends_reuse_markers: true,
            forgery: None,
            denials: RefCell::default(),
            envelope_bytes: 8 << 10,
            key: derive_key("payer"),
        };
        banks.move_bic(0);
        banks
    }

    /// Gives [`MOVED_BIC`] to `bank`.
    pub fn move_bic(&mut self, bank: usize) {
        let names = self.network.genesis.list_member_names().into_iter();
        let profiles = names.zip(BICS).map(|(name, bic)| MemberProfile {
            routing_ids: vec![bic.parse().unwrap()],
            ..MemberProfile::new(name)
        });
        self.directory.members = profiles.collect();
        (self.directory.members[bank].routing_ids).push(MOVED_BIC.parse().unwrap());
    }

    pub fn create_agent(&self, bank: usize) -> Agent<'_> {
        Agent {
            genesis: &self.network.genesis,
            directory: &self.directory,
            member: ValidatorIndex::from_usize(bank),
            now_ms: NOW_MS,
        }
    }

    fn create_attempt(&self) -> Attempt {
        Attempt {
            chain_id: Digest::ZERO,
            expires_at_ms: NOW_MS,
            nonce: (self.log.len() as u128 + 1).to_le_bytes(),
        }
    }

    /// Returns the receipt that answers `transaction`. Like a node, this stores no second one with the same identity.
    fn execute_transaction(&mut self, transaction: Transaction) -> SettlementReceipt {
        let mut receipts = self.log.iter();
        if let Some(own) = receipts.find(|own| own.transaction.has_same_identity(&transaction)) {
            return own.clone();
        }
        let mut used_ids = IdMask::default();
        for (field, _) in transaction.iter_id_fields() {
            if (self.log.iter()).any(|other| transaction.shares_id(field, &other.transaction)) {
                used_ids.insert_field(field, false);
            }
        }
        let outcome = match transaction.get_body().operation {
            _ if !used_ids.is_empty() => Outcome::Duplicate(used_ids),
            Operation::Void { .. } => Outcome::Voided,
            Operation::Reserve { .. } => Outcome::Reserved,
            _ => Outcome::Settled,
        };
        self.append_receipt(transaction, outcome)
    }

    pub fn append_receipt(
        &mut self,
        transaction: Transaction,
        outcome: Outcome,
    ) -> SettlementReceipt {
        let height = Height(self.log.len() as u64 + 1);
        self.log
            .push(create_receipt(transaction, outcome, height, NOW_MS));
        self.log.last().unwrap().clone()
    }

    /// Encrypts and executes `payment` without any check.
    pub fn submit_payment(&mut self, payment: &Payment) -> SettlementReceipt {
        let sealed = payment.replace_payload(PaymentDetails {
            end_to_end_id: String::new(),
            debtor_name: String::new(),
            creditor_name: String::new(),
            attributes: Vec::new(),
            sealed_payload: vec![1; self.envelope_bytes],
            ..*payment.details.clone()
        });
        let transaction = sealed
            .sign_payment(self.create_attempt(), &self.key)
            .unwrap();
        transaction.attach_plaintext(payment.get_payload().to_plaintext());
        let originals = transaction
            .get_original()
            .zip(payment.details.original.as_ref());
        if let Some((copy, original)) =
            originals.filter(|(_, original)| !original.transaction.has_unreadable_payload())
        {
            let original = Payment::from_transaction(&original.transaction);
            copy.transaction
                .attach_plaintext(original.get_payload().to_plaintext());
        }
        self.execute_transaction(transaction)
    }

    /// Makes each payload so far unreadable.
    pub fn lose_keyring(&mut self) {
        for receipt in &mut self.log {
            receipt.transaction =
                Transaction::decode(receipt.transaction.get_bytes().clone()).unwrap();
        }
    }

    fn submit_void(
        &mut self,
        payment: &Payment,
        signer: AccountId,
        reason: ReasonCode,
    ) -> SettlementReceipt {
        let void = payment.sign_void(signer, (reason, ""), self.create_attempt(), &self.key);
        self.execute_transaction(void.unwrap())
    }

    fn send_row(&mut self, row: &mut PlannedRow) {
        let signer = row.signer.unwrap();
        let own = match row.get_void_reason() {
            Some(reason) => self.submit_void(&row.payment, signer, reason),
            None => self.submit_payment(&row.payment),
        };
        let decision = row
            .payment
            .compute_status(&own, &self.log, *CONTEXT)
            .unwrap();
        let markers = row
            .payment
            .list_reuse_markers(&decision, Day::from_timestamp_ms(NOW_MS));
        for marker in if self.sends_reuse_markers {
            markers
        } else {
            Vec::new()
        } {
            self.submit_void(&marker, signer, ReasonCode::NARRATIVE);
        }
        row.record_decision(&decision, &self.network.genesis);
    }

    fn plan_row(&self, bank: usize, file: PaymentFile) -> Result<PlannedRow> {
        let payer = Payer {
            member: ValidatorIndex::from_usize(bank),
            currency: self.network.genesis.currencies[0].clone(),
            used_sequences: Default::default(),
            key_error: None,
        };
        let payers = [(get_account(bank), payer)].into_iter().collect();
        let plan = self.create_agent(bank).plan_transfers(
            file,
            (&payers, get_account(bank)),
            FileOptions::default(),
        );
        Ok(plan?.rows.remove(0))
    }

    /// Returns the payment that the gateway of `bank` would sign for the pacs.008 `xml`.
    pub fn plan_payment(&self, bank: usize, xml: &str) -> Payment {
        let Request::Transfers(file) = parse_request(xml).unwrap() else {
            unreachable!("the message is a pacs.008");
        };
        self.plan_row(bank, file).unwrap().payment
    }

    pub fn parse_inquiry(&self, bank: usize, xml: &str) -> Result<(MessageType, Inquiry)> {
        let Request::References(message) = parse_request(xml)? else {
            unreachable!("the message is no pacs.008");
        };
        let inquiries = self
            .create_agent(bank)
            .create_inquiries(message.message_type, message.references);
        Ok((message.message_type, inquiries?.remove(0)))
    }

    fn look_up_claim(&self, claim: &Claim) -> Finding<StoredPayment> {
        if self.denials.borrow_mut().pop() == Some(true) {
            return Finding::Foreign;
        }
        let mut receipts = self.log.iter();
        let receipt = receipts.find(|receipt| receipt.transaction.has_claim(claim));
        receipt.map_or(Finding::Absent, |receipt| {
            Finding::Found(StoredPayment {
                decision: Decision::from_lookup(receipt, &self.log, *CONTEXT),
                receipt: receipt.clone(),
            })
        })
    }

    pub fn select_payment(&self, bank: usize, inquiry: &Inquiry) -> Finding<StoredPayment> {
        let look_up_claim =
            |claim| std::future::ready(Ok::<_, Infallible>(self.look_up_claim(&claim)));
        let future = pin!(
            self.create_agent(bank)
                .select_payment(inquiry, look_up_claim)
        );
        match future.poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Ok(finding)) => finding,
            Poll::Pending => unreachable!("no lookup waits"),
        }
    }

    /// Returns the status of the only transaction in `xml`, or 400. An answer only gets the status of its payment.
    pub fn post_message(&mut self, bank: usize, xml: &str) -> String {
        let status = self.send_message(bank, xml);
        status.map_or_else(|_| "400".to_owned(), |status| format_status(&status))
    }

    fn send_message(&mut self, bank: usize, xml: &str) -> Result<TransferStatus> {
        if let Request::Transfers(file) = parse_request(xml)? {
            let mut row = self.plan_row(bank, file)?;
            self.send_row(&mut row);
            return Ok(row.get_iso_status());
        }
        let (message_type, inquiry) = self.parse_inquiry(bank, xml)?;
        let (agent, finding) = (self.create_agent(bank), self.select_payment(bank, &inquiry));
        let Action::FollowUp(fields) = &inquiry.reference.action else {
            return Ok(agent.report_finding(&inquiry, finding).1);
        };
        let original = finding.map_found(StoredPayment::into_holder);
        let mut row = agent.plan_follow_up(
            message_type,
            (&inquiry, fields),
            original,
            get_account(bank),
        );
        if let Some((text, forgery)) = self.forgery.take() {
            assert!(row.payment.document.contains(&text), "{text} in {xml}");
            row.payment.document = row.payment.document.replace(&text, &forgery).into();
        }
        if row.is_sendable() {
            self.send_row(&mut row);
        }
        Ok(row.get_iso_status())
    }

    /// Returns the messages for `receipt`, each of which is valid.
    pub fn deliver_receipt(
        &self,
        bank: usize,
        receipt: &SettlementReceipt,
    ) -> Vec<OutgoingMessage> {
        let messages = self.create_agent(bank).deliver_entry(receipt).messages;
        for OutgoingMessage { message_type, xml } in &messages {
            validate_message(*message_type, xml).expect(xml);
        }
        messages
    }

    /// Returns the only message for the last entry of the log.
    pub fn read_last_message(&self, bank: usize) -> String {
        let mut messages = self.deliver_receipt(bank, self.log.last().unwrap());
        assert_eq!(messages.len(), 1, "{messages:?}");
        messages.remove(0).xml
    }

    pub fn get_last_transfer(&self) -> Transfer {
        Transfer::from_transaction(&self.log.last().unwrap().transaction).unwrap()
    }
}
