//! The log of a node, and the answers that it derives from that. Each transaction has a block of its own.

use std::sync::Arc;

use vatrena_ledger::{IdClaim, Ledger, UsedIds, build_batch_result_tree, build_block_result_tree};
use vatrena_payments::{Decision, StatusContext, StoredPayment};
use vatrena_types::testing::{TestNetwork, derive_key, get_euro, sign_without_nonce};
use vatrena_types::{
    AccountId, ChangeAction, Claim, Day, Digest, Directory, FollowUp, Height, IdMask, Operation,
    Outcome, ProtocolVersion, ReasonCode, Resolution, ResultHeader, SettlementProof,
    SettlementReceipt, Transaction, TransactionBody, ValidatorIndex, VersionedAction, encode,
};

use super::banks::{Banks, get_account};
use super::xml::BICS;

/// The real ledger, twice.
#[derive(Clone)]
pub struct Ledgers {
    pub executing: Ledger,
    /// It replays each block by its outcomes and without an index of ids, as a node does after a restart.
    pub replaying: Ledger,
}

/// Returns the date under which the transaction of `receipt` has claimed its ids.
fn compute_claim_date(receipt: &SettlementReceipt) -> Day {
    (receipt.transaction).compute_claim_date(receipt.proof.header.timestamp_ms)
}

impl Banks {
    pub fn get_ledgers(&mut self) -> &mut Ledgers {
        self.ledgers.as_mut().expect("the banks have a ledger")
    }

    pub fn get_ledger(&self) -> &Ledger {
        &(self.ledgers.as_ref().expect("the banks have a ledger")).executing
    }

    /// Executes an operation without ids, which the log omits.
    pub fn execute_operation(
        &mut self,
        signer: AccountId,
        operation: Operation,
        remittance: &[u8],
    ) -> Outcome {
        let key = derive_key(signer.as_str());
        self.height += 1;
        let body = TransactionBody {
            chain_id: Digest::ZERO,
            key: key.get_public_key(),
            payer: signer,
            sequence: self.height,
            expires_at_ms: u64::MAX,
            operation,
        };
        let (transaction, now_ms) = (
            sign_without_nonce(body, None, remittance, &key),
            self.now_ms,
        );
        let Ledgers {
            executing,
            replaying,
        } = self.get_ledgers();
        let [outcome, replayed_outcome] = [executing, replaying].map(|ledger| {
            (ledger.execute_transaction(&transaction, now_ms, &mut UsedIds::default())).outcome
        });
        assert_eq!(outcome, replayed_outcome, "{operation:?}");
        outcome
    }

    pub fn settle_operation(&mut self, signer: AccountId, operation: Operation) {
        let outcome = self.execute_operation(signer, operation, &[]);
        assert_eq!(outcome, Outcome::Settled, "{operation:?}");
    }

    /// Begins an epoch with `actions`.
    pub fn apply_change(&mut self, actions: Vec<ChangeAction>) {
        // An epoch has at least one block before its boundary.
        self.height += 2;
        (self.network).apply_change(actions, Height(self.height), self.now_ms);
        // This restores the signer of a member that is active again.
        self.network = TestNetwork::from_genesis(self.network.genesis.clone());
        if let Some(ledgers) = &mut self.ledgers {
            ledgers.executing.set_network(&self.network.genesis);
            ledgers.replaying.set_network(&self.network.genesis);
        }
    }

    pub fn open_settlement_accounts(&mut self) {
        (0..BICS.len()).for_each(|bank| self.open_account(bank, get_account(bank), 10_000));
    }

    pub fn activate_version(&mut self, version: ProtocolVersion) {
        let min_ready_count = 2;
        let action = VersionedAction::SetProtocolVersion {
            version,
            min_ready_count,
        };
        self.apply_change(vec![action.into()]);
    }

    pub fn advance_days(&mut self, day_count: u16) {
        (0..day_count).for_each(|_| self.advance_time(self.get_today().add_days(1).get_start_ms()));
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
        self.settle_operation(member, opening);
        self.settle_operation(issuer, Operation::Issue { account, amount });
    }

    /// Lets the members approve `directory` until a majority has. Returns whether it is in force.
    pub fn approve_directory(&mut self, directory: &Directory) -> bool {
        let members = self.network.genesis.iter_active_members();
        let members = Vec::from_iter(members.map(|(_, validator)| validator.name));
        members[..=members.len() / 2].iter().all(|&member| {
            self.execute_operation(member, Operation::ApproveDirectory, &encode(directory))
                == Outcome::Settled
        })
    }

    /// Executes an empty block at `now_ms`, which ends the reservations whose deadline has passed.
    pub fn advance_time(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        self.execute_block(None);
    }

    fn get_claim_horizon(&self) -> Day {
        let horizon = (self.network.genesis.get_rules()).compute_claim_horizon(self.now_ms);
        horizon.add_days(self.expires_claims_early.into())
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
        self.height += 1;
        let (height, transactions) = (Height(self.height), Vec::from_iter(transaction));
        let mut execute_batch = |ledger: &mut Ledger, certified_outcomes: &[Outcome]| {
            ledger.begin_block(height, now_ms);
            let used_ids = &mut std::mem::take(&mut used_ids);
            let executions =
                ledger.replay_batch(&transactions, certified_outcomes, now_ms, used_ids);
            let outcomes = executions.iter().map(|execution| execution.outcome);
            (Vec::from_iter(outcomes), ledger.finish_block())
        };
        let ledgers = self.get_ledgers();
        let results = execute_batch(&mut ledgers.executing, &[]);
        assert_eq!(execute_batch(&mut ledgers.replaying, &results.0), results);
        let (outcomes, resolutions) = results;
        assert!(
            outcomes.iter().all(|outcome| outcome.consumes_sequence()),
            "{outcomes:?} for {transactions:?}"
        );
        let log_length = self.log.len();
        self.append_block(&transactions, &outcomes, &resolutions);
        (transactions.first()).map(|_| self.log[log_length].clone())
    }

    /// Appends the certified receipts of the block at `self.height`.
    fn append_block(
        &mut self,
        transactions: &[Transaction],
        outcomes: &[Outcome],
        resolutions: &[Resolution],
    ) {
        type Result = (Transaction, Outcome, Option<ReasonCode>);
        let mut batches = Vec::<(_, Vec<Result>)>::new();
        if !transactions.is_empty() {
            let results = transactions.iter().zip(outcomes);
            let results =
                results.map(|(transaction, &outcome)| (transaction.clone(), outcome, None));
            let tree = build_batch_result_tree(transactions, outcomes);
            batches.push((tree, results.collect()));
        }
        if !resolutions.is_empty() {
            let results = resolutions.iter().map(|resolution| {
                let mut transactions = self.log.iter().map(|receipt| &receipt.transaction);
                let reservation =
                    transactions.find(|other| other.get_id() == resolution.origin.transaction_id);
                let reservation = reservation.unwrap().clone();
                (reservation, resolution.outcome, resolution.reason)
            });
            batches.push((Resolution::build_tree(resolutions), results.collect()));
        }
        let block_tree = build_block_result_tree(batches.iter().map(|(tree, _)| tree.get_root()));
        let header = ResultHeader {
            height: Height(self.height),
            block_hash: Digest::ZERO,
            timestamp_ms: self.now_ms,
            results_root: block_tree.get_root(),
        };
        let certificate = Arc::new(self.network.certify_statement(header));
        for (batch_index, (tree, results)) in batches.into_iter().enumerate() {
            for (index, (transaction, outcome, reason)) in results.into_iter().enumerate() {
                self.log.push(SettlementReceipt {
                    transaction,
                    proof: SettlementProof {
                        outcome,
                        reason,
                        result_path: tree.get_path(index),
                        batch_path: block_tree.get_path(batch_index),
                        header,
                    },
                    certificate: certificate.clone(),
                });
            }
        }
    }

    /// Returns whether the feed of `bank` has `receipt`, which is also whether that bank may look it up.
    pub fn is_in_feed(&self, bank: usize, receipt: &SettlementReceipt) -> bool {
        let body = receipt.transaction.get_body();
        let target =
            (body.operation.get_target()).filter(|_| receipt.proof.outcome.concerns_target());
        [&body.payer].into_iter().chain(target).any(|name| {
            let account = self.get_ledger().find_account(name);
            account.and_then(|(_, account)| account.get_member())
                == Some(ValidatorIndex::from_usize(bank))
        })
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
            if self.ledgers.is_some() {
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
        self.height += 1;
        self.append_block(&[transaction], &[outcome], &[]);
        self.log.last().unwrap().clone()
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

    /// Returns what the gateway of `bank` reads for `claim`, if that may read it.
    pub fn find_payment(&self, bank: usize, claim: &Claim) -> Option<StoredPayment> {
        let (receipt, mut holders) = self.find_answer(claim)?;
        let is_readable =
            |receipt: &SettlementReceipt| self.ledgers.is_none() || self.is_in_feed(bank, receipt);
        holders.retain(is_readable);
        let receipt = Some(self.decrypt_receipt(bank, &receipt)).filter(is_readable)?;
        let holders = Vec::from_iter(
            holders
                .iter()
                .map(|holder| self.decrypt_receipt(bank, holder)),
        );
        let decision = Decision::from_lookup(&receipt, &holders, self.create_context(&receipt));
        Some(StoredPayment::from_lookup(receipt, decision))
    }
}
