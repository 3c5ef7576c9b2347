//! The log of a node, and the answers that it derives from that. Each transaction has a block of its own.

use vatrena_ledger::{IdClaim, Ledger, UsedIds};
use vatrena_payments::{Decision, StatusContext, StoredPayment};
use vatrena_types::testing::{derive_key, get_euro, sign_without_nonce};
use vatrena_types::{
    AccountId, Claim, Day, Digest, FollowUp, Height, IdMask, Operation, Outcome, SettlementReceipt,
    Transaction, TransactionBody, encode, hash_batch_results, hash_result,
};

use super::banks::Banks;
use crate::network::create_receipt;

/// Returns the date under which the transaction of `receipt` has claimed its ids.
fn compute_claim_date(receipt: &SettlementReceipt) -> Day {
    (receipt.transaction).compute_claim_date(receipt.proof.header.timestamp_ms)
}

impl Banks {
    pub fn get_ledger(&mut self) -> &mut Ledger {
        self.ledger.as_mut().expect("the banks have a ledger")
    }

    /// Executes an operation without ids, which the log omits.
    pub fn settle_operation(&mut self, signer: AccountId, operation: Operation, remittance: &[u8]) {
        let key = derive_key(signer.as_str());
        self.operation_count += 1;
        let body = TransactionBody {
            chain_id: Digest::ZERO,
            key: key.get_public_key(),
            payer: signer,
            sequence: self.operation_count,
            expires_at_ms: u64::MAX,
            operation,
        };
        let (transaction, now_ms) = (
            sign_without_nonce(body, None, remittance, &key),
            self.now_ms,
        );
        let execution =
            (self.get_ledger()).execute_transaction(&transaction, now_ms, &mut UsedIds::default());
        assert_eq!(execution.outcome, Outcome::Settled, "{operation:?}");
    }

    /// Opens `account` at `bank` with a balance of `amount` minor units.
    pub fn open_account(&mut self, bank: usize, account: AccountId, amount: u64) {
        let genesis = &self.network.genesis;
        let (member, issuer) = (genesis.validators[bank].name, genesis.currencies[0].issuer);
        let opening = Operation::OpenAccount {
            account,
            currency: get_euro(),
            key: self.key.get_public_key(),
        };
        self.settle_operation(member, opening, &[]);
        self.settle_operation(issuer, Operation::Issue { account, amount }, &[]);
    }

    /// Puts `self.directory` in force, with the approvals of a majority.
    pub fn approve_directory(&mut self) {
        let (members, encoding) = (
            self.network.genesis.list_member_names(),
            encode(&self.directory),
        );
        for &member in &members[..=members.len() / 2] {
            self.settle_operation(member, Operation::ApproveDirectory, &encoding);
        }
    }

    /// Executes an empty block at `now_ms`, which ends the reservations whose deadline has passed.
    pub fn advance_time(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        self.execute_block(None);
    }

    fn get_claim_horizon(&self) -> Day {
        (self.network.genesis.get_rules()).compute_claim_horizon(self.now_ms)
    }

    /// Iterates over the receipts whose claims are in force. A claim is dropped as early as the rules permit.
    fn iter_indexed_receipts(&self) -> impl Iterator<Item = &SettlementReceipt> {
        let horizon = self.get_claim_horizon();
        (self.log.iter()).filter(move |receipt| {
            !receipt.is_resolution() && compute_claim_date(receipt) >= horizon
        })
    }

    fn collect_used_ids(&self) -> UsedIds {
        let mut used_ids = UsedIds::default();
        let mut add_claim = |digest, date| {
            let is_legacy = false;
            used_ids.add_claim(digest, IdClaim { date, is_legacy });
        };
        for receipt in self.iter_indexed_receipts() {
            let (transaction, date) = (&receipt.transaction, compute_claim_date(receipt));
            let follow_up = (transaction.get_followed_payment())
                .filter(|_| receipt.proof.outcome == Outcome::Settled)
                .map(|(kind, original_id)| kind.compute_digest(original_id));
            for &digest in transaction.get_id_digests().iter().chain(&follow_up) {
                add_claim(digest, date);
            }
        }
        for header in self.log.iter().map(|receipt| receipt.proof.header) {
            let date = Day::from_timestamp_ms(header.timestamp_ms);
            if date >= self.get_claim_horizon() {
                add_claim(header.compute_index_digest(), date);
            }
        }
        used_ids
    }

    fn execute_block(&mut self, transaction: Option<Transaction>) -> Option<SettlementReceipt> {
        let (mut used_ids, now_ms) = (self.collect_used_ids(), self.now_ms);
        self.operation_count += 1;
        let height = Height(self.operation_count);
        self.get_ledger().begin_block(height, now_ms);
        let receipt = transaction.map(|transaction| {
            let execution =
                (self.get_ledger()).execute_transaction(&transaction, now_ms, &mut used_ids);
            assert!(
                execution.consumer.is_some(),
                "{execution:?} for {transaction:?}"
            );
            self.append_receipt(transaction, execution.outcome)
        });
        for resolution in self.get_ledger().finish_block() {
            let mut transactions = self.log.iter().map(|receipt| &receipt.transaction);
            let reservation =
                transactions.find(|other| other.get_id() == resolution.origin.transaction_id);
            self.append_receipt(reservation.unwrap().clone(), resolution.outcome);
            self.log.last_mut().unwrap().proof.reason = resolution.reason;
        }
        receipt
    }

    /// Without a ledger, the first transaction with a claim succeeds.
    fn predict_outcome(&self, transaction: &Transaction) -> Outcome {
        let mut used_ids = IdMask::default();
        for (field, _) in transaction.iter_id_fields() {
            if (self.log.iter()).any(|other| transaction.shares_id(field, &other.transaction)) {
                used_ids.insert_field(field, false);
            }
        }
        match transaction.get_body().operation {
            _ if !used_ids.is_empty() => Outcome::Duplicate(used_ids),
            Operation::Void { .. } => Outcome::Voided,
            Operation::Reserve { .. } => Outcome::Reserved,
            _ => Outcome::Settled,
        }
    }

    /// Returns the receipt that answers `transaction`. A second one with the same identity is ordered only if it
    /// renews an id.
    pub fn execute_transaction(&mut self, transaction: Transaction) -> SettlementReceipt {
        let mut receipts = self.log.iter();
        let own = receipts.find(|own| own.transaction.has_same_identity(&transaction));
        let Some(own) = own.cloned() else {
            if self.ledger.is_some() {
                return self.execute_block(Some(transaction)).unwrap();
            }
            let outcome = self.predict_outcome(&transaction);
            return self.append_receipt(transaction, outcome);
        };
        if self.network.genesis.get_rules().id_window_days.is_some()
            && self
                .collect_used_ids()
                .is_renewal(&transaction, self.now_ms)
        {
            self.execute_block(Some(transaction));
        }
        own
    }

    pub fn append_receipt(
        &mut self,
        transaction: Transaction,
        outcome: Outcome,
    ) -> SettlementReceipt {
        let leaf = hash_result(&transaction.get_id(), outcome);
        let height = Height(self.log.len() as u64 + 1);
        let mut receipt = create_receipt(transaction, outcome, height, self.now_ms);
        let proof = &mut receipt.proof;
        let batch_root = proof.result_path.compute_root(leaf).unwrap();
        proof.header.results_root = (proof
            .batch_path
            .compute_root(hash_batch_results(&batch_root)))
        .unwrap();
        self.log.push(receipt.clone());
        receipt
    }

    /// Returns the resolution of `reservation`, if the index still has one.
    fn find_resolution(&self, reservation: &SettlementReceipt) -> Option<&SettlementReceipt> {
        let transaction_id = reservation.transaction.get_id();
        let claim = Claim::FollowUp {
            kind: FollowUp::Resolution,
            transaction_id,
        };
        let horizon = (self.network.genesis).find_lookup_horizon(&claim, self.get_claim_horizon());
        (self.log.iter())
            .find(|other| other.is_resolution() && other.transaction.get_id() == transaction_id)
            .filter(|_| compute_claim_date(reservation) >= horizon)
    }

    pub fn create_context(&self, receipt: &SettlementReceipt) -> StatusContext<'_> {
        let (genesis, header) = (&self.network.genesis, receipt.proof.header);
        StatusContext {
            horizon: genesis.find_horizon(header.height, header.timestamp_ms),
            genesis,
        }
    }

    /// Returns `receipt` or its resolution, and the holders of its used ids with their resolutions.
    pub fn create_answer(
        &self,
        receipt: &SettlementReceipt,
    ) -> (SettlementReceipt, Vec<SettlementReceipt>) {
        let horizon = self.create_context(receipt).horizon;
        let holders = (self.log.iter())
            .filter(|holder| !holder.is_resolution() && holder.is_holder_of(receipt, horizon))
            .flat_map(|holder| std::iter::once(holder).chain(self.find_resolution(holder)));
        (
            self.find_resolution(receipt).unwrap_or(receipt).clone(),
            holders.cloned().collect(),
        )
    }

    /// Returns the answer to a lookup of `claim`, which is about the first transaction that has it in force.
    pub fn find_answer(
        &self,
        claim: &Claim,
    ) -> Option<(SettlementReceipt, Vec<SettlementReceipt>)> {
        let mut receipts = self.iter_indexed_receipts();
        let receipt = receipts.find(|receipt| receipt.transaction.has_claim(claim))?;
        Some(self.create_answer(receipt))
    }

    /// Returns one line for each entry of the log.
    pub fn format_log(&self) -> String {
        let format_entry = |receipt: &SettlementReceipt| {
            let (transaction, proof) = (&receipt.transaction, &receipt.proof);
            let claims = Vec::from_iter(transaction.get_claims().map(|claim| claim.to_string()));
            format!(
                "{}: {} {:?} {claims:?} of {:?}: {:?}\n",
                Day::from_timestamp_ms(proof.header.timestamp_ms),
                transaction.get_body().payer,
                transaction.get_body().operation,
                transaction.get_business_date().map(|date| date.to_string()),
                proof.outcome
            )
        };
        self.log.iter().map(format_entry).collect()
    }

    pub fn find_payment(&self, claim: &Claim) -> Option<StoredPayment> {
        let (receipt, holders) = self.find_answer(claim)?;
        let decision = Decision::from_lookup(&receipt, &holders, self.create_context(&receipt));
        Some(StoredPayment::from_lookup(receipt, decision))
    }
}
