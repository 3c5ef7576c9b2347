//! Three banks with gateways, on the real ledger or on a log in which the first transaction with a claim executes.

use std::borrow::Cow;
use std::cell::RefCell;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use anyhow::Result;
use vatrena_client::Keyring;
use vatrena_ledger::Ledger;
use vatrena_payment_file::{PaymentFile, ReadOptions, Request, TransferStatus, validate_message};
use vatrena_payments::{
    Agent, Attempt, Decision, FileOptions, Finding, Inquiry, Network, OutgoingMessage, Payer,
    Payment, PlannedAnswer, PlannedRow, StatusContext, StoredPayment, Transfer,
};
use vatrena_types::testing::{TestNetwork, derive_key, get_euro, parse_account};
use vatrena_types::{
    AccountId, Claim, Day, Digest, Directory, FormerRoutingIds, Genesis, IdField, MemberProfile,
    Operation, Outcome, PaymentDetails, ReasonCode, ReservationKey, SecretKey, SettlementReceipt,
    Transaction, ValidatorIndex,
};

use super::node::Ledgers;
use super::xml::{BICS, MOVED_BIC};

pub const NOW_MS: u64 = 1_800_000_000_000;

#[derive(Clone)]
pub struct Banks {
    pub network: TestNetwork,
    pub directory: Directory,
    pub former_ids: FormerRoutingIds,
    pub log: Vec<SettlementReceipt>,
    pub ledgers: Option<Ledgers>,
    /// Each block and each administrative operation takes one height.
    pub height: u64,
    /// One for each bank. Without them, a payload is not encrypted, and `envelope_bytes` stand for its ciphertext.
    pub keyrings: Vec<Arc<Keyring>>,
    /// That of the last payment, return, recall or refusal that was sent.
    pub last_decision: Option<Decision>,
    pub now_ms: u64,
    /// The index in `log` at which the gateways have last started.
    pub first_cached_index: usize,
    pub sends_reuse_markers: bool,
    /// Whether the index drops a claim one day before the rules permit it.
    pub expires_claims_early: bool,
    /// Replaces a text in the document of the next follow-up, as a bank can that does not use a gateway.
    pub forgery: Option<(String, String)>,
    /// Whether the next lookups, from the last element on, get a denial whatever their claim.
    pub denials: RefCell<Vec<bool>>,
    /// The length of each sealed payload.
    pub envelope_bytes: usize,
    /// The key of every account that pays.
    pub key: SecretKey,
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

/// Returns a text such as `RJCT AM05`.
pub fn format_status(status: &TransferStatus) -> String {
    match status {
        TransferStatus::Rejected(reason) | TransferStatus::Pending(Some(reason)) => {
            format!("{} {}", status.get_code(), reason.code.as_str())
        }
        _ => status.get_code().to_owned(),
    }
}

/// Returns the genesis of a network under protocol version 3, which permits the move of a BIC.
pub fn create_genesis(window_days: Option<u16>) -> Genesis {
    let mut genesis = TestNetwork::with_payment_ids(BICS.len(), window_days).genesis;
    genesis.version = 6;
    genesis.members = create_directory(&genesis).members;
    genesis
}

/// Returns the directory that gives each bank its entry of [`BICS`].
fn create_directory(genesis: &Genesis) -> Directory {
    let names = genesis.list_member_names().into_iter();
    let profiles = names.zip(BICS).map(|(name, bic)| MemberProfile {
        routing_ids: vec![bic.parse().unwrap()],
        ..MemberProfile::new(name)
    });
    Directory {
        members: profiles.collect(),
    }
}

/// Returns banks on the real ledger, with funded settlement accounts.
pub fn create_funded_banks(window_days: Option<u16>) -> Banks {
    let mut banks = Banks::from_genesis(create_genesis(window_days));
    banks.open_settlement_accounts();
    banks
}

/// Returns the result of a future that never waits.
pub fn poll_once<T>(future: impl Future<Output = T>) -> T {
    match pin!(future).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(result) => result,
        Poll::Pending => unreachable!("the future waits"),
    }
}

impl Banks {
    /// The first bank also has [`MOVED_BIC`].
    pub fn new() -> Self {
        let mut banks = Self {
            network: TestNetwork::from_genesis(create_genesis(None)),
            directory: Directory::default(),
            former_ids: FormerRoutingIds::default(),
            log: Vec::new(),
            ledgers: None,
            height: 0,
            keyrings: Vec::new(),
            last_decision: None,
            now_ms: NOW_MS,
            first_cached_index: 0,
            sends_reuse_markers: true,
            expires_claims_early: false,
            forgery: None,
            denials: RefCell::default(),
            envelope_bytes: 8 << 10,
            key: derive_key("payer"),
        };
        banks.move_bic(0);
        banks
    }

    /// Like [`Self::new`], on the real ledger. It has no accounts yet.
    pub fn from_genesis(genesis: Genesis) -> Self {
        let ledger = Ledger::create_genesis(&genesis, None).unwrap();
        let mut banks = Self {
            ledgers: Some(Ledgers {
                executing: ledger.clone(),
                replaying: ledger,
            }),
            network: TestNetwork::from_genesis(genesis),
            ..Self::new()
        };
        banks.move_bic(0);
        banks
    }

    pub fn get_today(&self) -> Day {
        Day::from_timestamp_ms(self.now_ms)
    }

    fn parse_request(&self, xml: &str) -> Result<Request> {
        let options = ReadOptions {
            settles_between_agents: true,
            id_fields: Some(vec![IdField::Uetr, IdField::Reference]),
            today: self.get_today().to_string().parse()?,
            ..ReadOptions::default()
        };
        Request::parse(xml.into(), &options)
    }

    /// Gives [`MOVED_BIC`] to `bank`.
    pub fn move_bic(&mut self, bank: usize) {
        let mut directory = create_directory(&self.network.genesis);
        (directory.members[bank].routing_ids).push(MOVED_BIC.parse().unwrap());
        assert!(self.replace_directory(directory));
    }

    /// Returns whether the ledger has adopted `directory`. The gateways then read it, and the former ids.
    pub fn replace_directory(&mut self, directory: Directory) -> bool {
        if self.ledgers.is_none() {
            self.former_ids.record_losses(&self.directory, &directory);
        } else if self.approve_directory(&directory) {
            let genesis = &self.network.genesis;
            let holder = genesis.validators[FormerRoutingIds::HOLDER].name;
            let (_, account) = self.get_ledger().find_account(&holder).unwrap();
            self.former_ids = FormerRoutingIds::from_record(account.status.get_member_record())
                .add_genesis_losses(genesis, &directory);
        } else {
            return false;
        }
        self.directory = directory;
        true
    }

    /// Returns `receipt` as the gateway of `bank` reads it.
    pub fn decrypt_receipt(&self, bank: usize, receipt: &SettlementReceipt) -> SettlementReceipt {
        let mut receipt = receipt.clone();
        if let Some(keyring) = self.keyrings.get(bank) {
            receipt.transaction = keyring.decrypt_copy(&receipt.transaction);
        }
        receipt
    }

    pub fn create_agent(&self, bank: usize) -> Agent<'_> {
        Agent {
            genesis: &self.network.genesis,
            directory: &self.directory,
            former_ids: &self.former_ids,
            member: ValidatorIndex::from_usize(bank),
            now_ms: self.now_ms,
        }
    }

    fn create_attempt(&self) -> Attempt {
        Attempt {
            chain_id: Digest::ZERO,
            expires_at_ms: self.now_ms,
            nonce: (self.log.len() as u128 + 1).to_le_bytes(),
        }
    }

    /// Executes the `Void` that a client sends for `payment` after its deadline.
    pub fn cancel_payment(&mut self, payment: &Payment) {
        let reason = (vatrena_types::ReasonCode::CANCELLED, "");
        let void = payment.sign_void(
            payment.transfer.unwrap().payer,
            reason,
            self.create_attempt(),
            &self.key,
        );
        self.execute_transaction(void.unwrap());
    }

    /// Encrypts and executes `payment` without any check.
    pub fn submit_payment(&mut self, payment: &Payment) -> SettlementReceipt {
        let transaction = match self.keyrings.get(usize::from(payment.details.member)) {
            Some(keyring) => self.sign_encrypted_payment(payment, keyring),
            None => self.sign_unencrypted_payment(payment),
        };
        self.execute_transaction(transaction)
    }

    /// The result also has the plaintext, so that a check of the log can read it.
    fn sign_encrypted_payment(&self, payment: &Payment, keyring: &Keyring) -> Transaction {
        let transfer = payment.transfer.unwrap();
        let (_, payee) = self.get_ledger().find_account(&transfer.payee).unwrap();
        let members = [payment.details.member, payee.get_member().unwrap()];
        let encryptor = keyring.create_encryptor(&self.network.genesis, members);
        let details = (encryptor.unwrap()).encrypt_payload(transfer.payer, payment.get_payload());
        let sealed = payment.replace_payload(details.unwrap());
        let transaction = sealed.sign_payment(self.create_attempt(), &self.key);
        keyring.decrypt_copy(&transaction.unwrap())
    }

    fn sign_unencrypted_payment(&self, payment: &Payment) -> Transaction {
        let sealed = payment.replace_payload(PaymentDetails {
            end_to_end_id: String::new(),
            debtor_name: String::new(),
            creditor_name: String::new(),
            attributes: Vec::new(),
            // Equal bytes would name one reader in both slots.
            sealed_payload: (0..self.envelope_bytes).map(|index| index as u8).collect(),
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
        transaction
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

    /// A payment that is dated before the horizon is only looked up.
    fn decide_row(&mut self, row: &PlannedRow) -> Decision {
        let (payment, horizon) = (&row.payment, self.create_agent(0).get_horizon());
        if (payment.details.business_date).is_some_and(|date| date < horizon)
            && self.ledgers.is_some()
        {
            let answers = payment
                .iter_claims()
                .filter_map(|claim| self.find_answer(&claim));
            let receipts =
                answers.flat_map(|(receipt, holders)| holders.into_iter().chain([receipt]));
            let genesis = &self.network.genesis;
            return payment.compute_past_status(
                &Vec::from_iter(receipts),
                StatusContext { horizon, genesis },
            );
        }
        let own = match row.get_void_reason() {
            Some(reason) => self.submit_void(payment, row.signer.unwrap(), reason),
            None => self.submit_payment(payment),
        };
        let (own, holders) = self.create_answer(&own);
        (payment.compute_status(&own, &holders, self.create_context(&own))).unwrap()
    }

    fn send_row(&mut self, row: &mut PlannedRow) -> Decision {
        let (signer, decision) = (row.signer.unwrap(), self.decide_row(row));
        let marker = row.payment.create_reuse_marker(&decision, self.get_today());
        if let Some(marker) = marker.filter(|_| self.sends_reuse_markers) {
            self.submit_void(&marker, signer, ReasonCode::NARRATIVE);
        }
        row.record_decision(&decision, &self.network.genesis);
        self.last_decision = Some(decision.clone());
        decision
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
        let Request::Transfers(file) = self.parse_request(xml).unwrap() else {
            unreachable!("the message is a pacs.008");
        };
        self.plan_row(bank, file).unwrap().payment
    }

    pub fn parse_inquiry(&self, bank: usize, xml: &str) -> Result<Inquiry> {
        let Request::References(message) = self.parse_request(xml)? else {
            unreachable!("the message is no pacs.008");
        };
        let inquiries = self
            .create_agent(bank)
            .create_inquiries(message.message_type, message.references);
        Ok(inquiries?.remove(0))
    }

    /// On the real ledger, as at a node, a bank gets no proof about another one's ids.
    pub fn look_up_claim(&self, bank: usize, claim: &Claim) -> Finding<StoredPayment> {
        if self.denials.borrow_mut().pop() == Some(true) {
            return Finding::Foreign;
        }
        let is_own = matches!(*claim, Claim::Payment { member, .. } | Claim::Namespaced { member, .. }
            if usize::from(member) == bank);
        match self.find_payment(bank, claim) {
            Some(payment) => Finding::Found(payment),
            None if is_own || self.ledgers.is_none() => Finding::Absent,
            None => Finding::Foreign,
        }
    }

    pub fn select_payment(&self, bank: usize, inquiry: &Inquiry) -> Finding<StoredPayment> {
        let mut connection = Connection {
            banks: Cow::Borrowed(self),
            bank,
        };
        poll_once(
            self.create_agent(bank)
                .select_payment(inquiry, &mut connection),
        )
        .unwrap()
    }

    /// Returns the status of the only transaction in `xml`, or 400.
    pub fn post_message(&mut self, bank: usize, xml: &str) -> String {
        let status = self.send_message(bank, xml);
        status.map_or_else(|_| "400".to_owned(), |status| format_status(&status))
    }

    fn send_message(&mut self, bank: usize, xml: &str) -> Result<TransferStatus> {
        if let Request::Transfers(file) = self.parse_request(xml)? {
            let mut row = self.plan_row(bank, file)?;
            if row.is_sendable() {
                self.send_row(&mut row);
            }
            return Ok(row.get_iso_status());
        }
        let (inquiry, agent) = (self.parse_inquiry(bank, xml)?, self.create_agent(bank));
        let open_payment = inquiry
            .get_reservation_key()
            .and_then(|key| self.find_open_payment(bank, key));
        let open_answer = open_payment.and_then(|receipt| {
            agent.plan_open_answer(
                &inquiry,
                (&receipt.transaction, receipt.proof.header.timestamp_ms),
            )
        });
        let mut connection = Connection {
            banks: Cow::Borrowed(self),
            bank,
        };
        let Ok((_, status)) =
            poll_once(agent.process_inquiry(&inquiry, open_answer, &mut connection));
        if let Cow::Owned(banks) = connection.banks {
            *self = banks;
        }
        Ok(status)
    }

    /// Returns the payment that the gateway of `bank` has cached under `key`. It may have ended meanwhile.
    fn find_open_payment(&self, bank: usize, key: ReservationKey) -> Option<SettlementReceipt> {
        let receipt = self.log[self.first_cached_index..].iter().rfind(|receipt| {
            let mut digests = receipt.transaction.get_id_digests().iter();
            receipt.proof.outcome == Outcome::Reserved
                && self.create_agent(bank).is_payee(&receipt.transaction)
                && digests.any(|&digest| ReservationKey::from(digest) == key)
        });
        Some(self.decrypt_receipt(bank, receipt?))
    }

    /// Returns the messages for `receipt`, each of which is valid.
    pub fn deliver_receipt(
        &self,
        bank: usize,
        receipt: &SettlementReceipt,
    ) -> Vec<OutgoingMessage> {
        let receipt = self.decrypt_receipt(bank, receipt);
        let messages = self.create_agent(bank).deliver_entry(&receipt).messages;
        for OutgoingMessage {
            message_type, xml, ..
        } in &messages
        {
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

/// The network as the gateway of `bank` reaches it. The first transaction copies `banks`, which the agent borrows.
struct Connection<'a> {
    banks: Cow<'a, Banks>,
    bank: usize,
}

impl Network for Connection<'_> {
    type Error = Infallible;

    async fn look_up_claim(&mut self, claim: Claim) -> Result<Finding<StoredPayment>, Infallible> {
        Ok(self.banks.look_up_claim(self.bank, &claim))
    }

    /// Without a ledger, no answer has an effect.
    async fn send_answer(&mut self, answer: &PlannedAnswer) -> Result<bool, Infallible> {
        let (banks, payment) = (self.banks.to_mut(), answer.payment);
        let operation = (answer.rejection).map_or(Operation::Accept { payment }, |reason| {
            Operation::Reject { payment, reason }
        });
        let signer = (ValidatorIndex::from_usize(self.bank), answer.payee);
        let transaction =
            (banks.create_attempt()).sign_answer(signer, operation, banks.get_today(), &banks.key);
        Ok(banks.ledgers.is_some()
            && banks
                .execute_transaction(transaction.unwrap())
                .proof
                .outcome
                == Outcome::Settled)
    }

    async fn send_follow_up(&mut self, row: &mut PlannedRow) -> Result<(), Infallible> {
        let banks = self.banks.to_mut();
        if let Some((text, forgery)) = banks.forgery.take() {
            assert!(
                row.payment.document.contains(&text),
                "{text} in {}",
                row.payment.document
            );
            row.payment.document = row.payment.document.replace(&text, &forgery).into();
        }
        if row.is_sendable() {
            banks.send_row(row);
        }
        Ok(())
    }

    async fn renew_ids(
        &mut self,
        payment: &Payment,
        _: &SettlementReceipt,
    ) -> Result<(), Infallible> {
        let agent = self.banks.create_agent(self.bank);
        if payment.details.business_date >= Some(agent.get_horizon()) {
            let signer = get_account(self.bank);
            (self.banks.to_mut()).submit_void(payment, signer, ReasonCode::CANCELLED);
        }
        Ok(())
    }

    fn get_void_signer(&self) -> Result<AccountId, Infallible> {
        Ok(get_account(self.bank))
    }
}
