//! Three banks with gateways, on the real ledger or on a log in which the first transaction with a claim executes.

use std::cell::RefCell;
use std::convert::Infallible;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use anyhow::Result;
use vatrena_ledger::Ledger;
use vatrena_payment_file::{
    Action, MessageType, PaymentFile, ReadOptions, Request, TransferStatus, validate_message,
};
use vatrena_payments::{
    Agent, Attempt, Decision, FileOptions, Finding, Inquiry, OutgoingMessage, Payer, Payment,
    PlannedRow, StatusContext, StoredPayment, Transfer,
};
use vatrena_types::testing::{TestNetwork, derive_key, get_euro, parse_account};
use vatrena_types::{
    AccountId, Claim, Day, Digest, Directory, FormerRoutingIds, IdField, MemberProfile, Operation,
    Outcome, PaymentDetails, ReasonCode, ReservationKey, SecretKey, SettlementReceipt, Transaction,
    ValidatorIndex,
};

use super::xml::{BICS, MOVED_BIC};

pub const NOW_MS: u64 = 1_800_000_000_000;

#[derive(Clone)]
pub struct Banks {
    pub network: TestNetwork,
    pub directory: Directory,
    pub former_ids: FormerRoutingIds,
    pub log: Vec<SettlementReceipt>,
    pub ledger: Option<Ledger>,
    /// The number of blocks and administrative operations that `ledger` has executed.
    pub operation_count: u64,
    pub now_ms: u64,
    pub sends_reuse_markers: bool,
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

impl Banks {
    /// The first bank also has [`MOVED_BIC`].
    pub fn new() -> Self {
        let mut banks = Self {
            network: TestNetwork::with_payment_ids(BICS.len(), None),
            directory: Directory::default(),
            former_ids: FormerRoutingIds::default(),
            log: Vec::new(),
            ledger: None,
            operation_count: 0,
            now_ms: NOW_MS,
            sends_reuse_markers: true,
            forgery: None,
            denials: RefCell::default(),
            envelope_bytes: 8 << 10,
            key: derive_key("payer"),
        };
        banks.move_bic(0);
        banks
    }

    /// Like [`Self::new`], on the real ledger. It has no accounts yet.
    pub fn with_ledger(window_days: Option<u16>) -> Self {
        let network = TestNetwork::with_payment_ids(BICS.len(), window_days);
        let mut banks = Self {
            ledger: Some(Ledger::create_genesis(&network.genesis, None).unwrap()),
            network,
            ..Self::new()
        };
        banks.approve_directory();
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
        let names = self.network.genesis.list_member_names().into_iter();
        let profiles = names.zip(BICS).map(|(name, bic)| MemberProfile {
            routing_ids: vec![bic.parse().unwrap()],
            ..MemberProfile::new(name)
        });
        let previous = self.directory.clone();
        self.directory.members = profiles.collect();
        (self.directory.members[bank].routing_ids).push(MOVED_BIC.parse().unwrap());
        self.former_ids.record_losses(&previous, &self.directory);
        if self.ledger.is_some() {
            self.approve_directory();
        }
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

    /// A payment that is dated before the horizon is only looked up.
    fn decide_row(&mut self, row: &PlannedRow) -> Decision {
        let (payment, horizon) = (&row.payment, self.create_agent(0).get_horizon());
        if (payment.details.business_date).is_some_and(|date| date < horizon)
            && self.ledger.is_some()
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
        let markers = row.payment.list_reuse_markers(&decision, self.get_today());
        for marker in if self.sends_reuse_markers {
            markers
        } else {
            Vec::new()
        } {
            self.submit_void(&marker, signer, ReasonCode::NARRATIVE);
        }
        row.record_decision(&decision, &self.network.genesis);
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

    pub fn parse_inquiry(&self, bank: usize, xml: &str) -> Result<(MessageType, Inquiry)> {
        let Request::References(message) = self.parse_request(xml)? else {
            unreachable!("the message is no pacs.008");
        };
        let inquiries = self
            .create_agent(bank)
            .create_inquiries(message.message_type, message.references);
        Ok((message.message_type, inquiries?.remove(0)))
    }

    pub fn look_up_claim(&self, claim: &Claim) -> Finding<StoredPayment> {
        if self.denials.borrow_mut().pop() == Some(true) {
            return Finding::Foreign;
        }
        self.find_payment(claim)
            .map_or(Finding::Absent, Finding::Found)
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
        if let Request::Transfers(file) = self.parse_request(xml)? {
            let mut row = self.plan_row(bank, file)?;
            if row.is_sendable() {
                self.send_row(&mut row);
            }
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
        let holder = if row.is_sendable() {
            let decision = self.send_row(&mut row);
            (decision.receipt).filter(|_| !decision.status.is_own_outcome())
        } else {
            match self.look_up_claim(&self.create_agent(bank).get_own_claim(message_type, fields)) {
                Finding::Found(payment) => Some(payment.receipt),
                _ => None,
            }
        };
        let resent_row = holder.and_then(|holder| {
            (self.create_agent(bank)).recognize_resending(message_type, (&inquiry, fields), &holder)
        });
        if let (Some(error), None) = (&inquiry.agent_error, &resent_row) {
            anyhow::bail!("{error}");
        }
        Ok(resent_row.unwrap_or(row).get_iso_status())
    }

    /// Ends the reservation that the pacs.002 `xml` selects, if any, and then returns the status of its payment.
    pub fn post_answer(&mut self, bank: usize, xml: &str, rejection: Option<ReasonCode>) -> String {
        if let Ok((_, inquiry)) = self.parse_inquiry(bank, xml)
            && let Finding::Found(StoredPayment { receipt, .. }) =
                self.select_payment(bank, &inquiry)
            && receipt.proof.outcome == Outcome::Reserved
        {
            let payment = ReservationKey::from_transaction(&receipt.transaction).unwrap();
            let operation = rejection.map_or(Operation::Accept { payment }, |reason| {
                Operation::Reject { payment, reason }
            });
            let signer = (ValidatorIndex::from_usize(bank), get_account(bank));
            let answer =
                (self.create_attempt()).sign_answer(signer, operation, self.get_today(), &self.key);
            self.execute_transaction(answer.unwrap());
        }
        self.post_message(bank, xml)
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
