//! The real ledger, with a log and an index of ids in memory. Each transaction has a block of its own.

use std::sync::{Arc, LazyLock};

use vatrena_ledger::{IdClaim, Ledger, UsedIds};
use vatrena_payments::{Attempt, Payment, StatusContext};
use vatrena_types::merkle::MerklePath;
use vatrena_types::testing::{
    TestNetwork, derive_key, get_euro, parse_account, sign_without_nonce,
};
use vatrena_types::{
    AccountId, Certificate, ChangeAction, Day, Digest, Height, IdDigest, IdRetention, Operation,
    Outcome, ResultHeader, SecretKey, SettlementProof, SettlementReceipt, Transaction,
    TransactionBody, VersionedAction,
};

use crate::row::convert_day;

/// A deliberate break of the rule, which the search must detect.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Defect {
    OnlyFirstIdClaimed,
    DuplicateClaimsNothing,
    DuplicateDoesNotRenew,
    ClaimExpiresOneDayEarly,
    NoLegacyBit,
    NoActivationDelay,
    RejectionWithoutVoid,
    HolderAgeUnchecked,
    LegacyDateFromBlock,
}

#[derive(Clone)]
pub struct Network {
    pub committee: TestNetwork,
    pub defect: Option<Defect>,
    pub day: i16,
    /// The receipts of the transactions with ids.
    pub log: Vec<SettlementReceipt>,
    ledger: Ledger,
    height: u64,
    /// The claims that are in force, each with the index of its receipt.
    claims: Vec<(IdDigest, IdClaim, usize)>,
}

/// That of a new network of three members, without an id window.
pub static CONTEXT: LazyLock<StatusContext> = LazyLock::new(|| StatusContext {
    horizon: Day::MIN,
    genesis: Box::leak(TestNetwork::with_payment_ids(3, None).genesis.into()),
});

pub fn get_key(account: AccountId) -> &'static SecretKey {
    static KEYS: LazyLock<[(&str, SecretKey); 5]> = LazyLock::new(|| {
        ["alice", "bob", "carol", "member-0", "issuer-eur"].map(|name| (name, derive_key(name)))
    });
    &KEYS
        .iter()
        .find(|(name, _)| *name == account.as_str())
        .unwrap()
        .1
}

impl Network {
    pub fn new(genesis_version: u32, retention_days: Option<u16>) -> Self {
        let mut genesis = TestNetwork::new(1).genesis;
        genesis.version = genesis_version;
        genesis.parameters.id_retention_days = IdRetention(retention_days);
        let mut network = Self {
            ledger: Ledger::create_genesis(&genesis, None).unwrap(),
            committee: TestNetwork::from_genesis(genesis),
            defect: None,
            day: 0,
            log: Vec::new(),
            height: 0,
            claims: Vec::new(),
        };
        for account in ["alice", "bob", "carol"].map(parse_account) {
            let key = get_key(account).get_public_key();
            network.settle_operation(
                "member-0",
                Operation::OpenAccount {
                    account,
                    currency: get_euro(),
                    key,
                },
            );
        }
        for account in ["alice", "carol"].map(parse_account) {
            network.settle_operation(
                "issuer-eur",
                Operation::Issue {
                    account,
                    amount: 1_000_000,
                },
            );
        }
        network
    }

    pub fn get_time_ms(&self) -> u64 {
        convert_day(self.day).get_start_ms() + self.height
    }

    pub fn get_horizon(&self) -> Day {
        self.committee
            .genesis
            .get_rules()
            .compute_horizon(self.get_time_ms())
    }

    pub fn get_payee_balance(&self) -> i64 {
        self.ledger
            .find_account(&parse_account("bob"))
            .unwrap()
            .1
            .balance
    }

    pub fn create_attempt(&self) -> Attempt {
        Attempt {
            chain_id: self.committee.committee.get_chain_id(),
            expires_at_ms: u64::MAX,
            nonce: u128::from(self.height + 1).to_le_bytes(),
        }
    }

    /// Returns the context of a status whose own receipt is `own`.
    pub fn create_context(&self, own: Option<&SettlementReceipt>) -> StatusContext<'_> {
        let genesis = &self.committee.genesis;
        StatusContext {
            horizon: match own.map(|own| own.proof.header) {
                _ if self.defect == Some(Defect::HolderAgeUnchecked) => Day::MIN,
                Some(header) => genesis.find_horizon(header.height, header.timestamp_ms),
                None => self.get_horizon(),
            },
            genesis: if self.defect == Some(Defect::LegacyDateFromBlock) {
                CONTEXT.genesis
            } else {
                genesis
            },
        }
    }

    pub fn create_body(&self, payer: AccountId, operation: Operation) -> TransactionBody {
        TransactionBody {
            chain_id: self.committee.committee.get_chain_id(),
            key: get_key(payer).get_public_key(),
            payer,
            sequence: self.height + 1,
            expires_at_ms: u64::MAX,
            operation,
        }
    }

    pub fn settle_operation(&mut self, signer: &str, operation: Operation) {
        let body = self.create_body(parse_account(signer), operation);
        let outcome =
            self.execute_transaction(sign_without_nonce(body, None, &[], get_key(body.payer)));
        assert_eq!(outcome, Outcome::Settled, "{operation:?}");
    }

    pub fn execute_transaction(&mut self, transaction: Transaction) -> Outcome {
        self.height += 1;
        let (mut used_ids, timestamp_ms) = (UsedIds::default(), self.get_time_ms());
        self.claims
            .iter()
            .for_each(|&(digest, claim, _)| used_ids.add_claim(digest, claim));
        let outcome = self
            .ledger
            .execute_transaction(&transaction, timestamp_ms, &mut used_ids)
            .outcome;
        if outcome.consumes_sequence() && transaction.has_ids() {
            self.store_claims(&transaction, outcome);
            self.log.push(create_receipt(
                transaction,
                outcome,
                Height(self.height),
                timestamp_ms,
            ));
        }
        outcome
    }

    fn store_claims(&mut self, transaction: &Transaction, outcome: Outcome) {
        let claim = IdClaim {
            date: self
                .ledger
                .get_rules()
                .compute_claim_date(transaction, self.get_time_ms()),
            is_legacy: !transaction.is_version_6() && self.defect != Some(Defect::NoLegacyBit),
        };
        for (index, &digest) in transaction.get_id_digests().iter().enumerate() {
            let is_omitted = match self.defect {
                Some(Defect::OnlyFirstIdClaimed) => index > 0,
                Some(Defect::DuplicateClaimsNothing) => outcome.is_duplicate(),
                Some(Defect::DuplicateDoesNotRenew) => {
                    self.claims.iter().any(|stored| stored.0 == digest)
                }
                _ => false,
            };
            if !is_omitted {
                self.claims.push((digest, claim, self.log.len()));
            }
        }
    }

    pub fn apply_change(&mut self, actions: Vec<VersionedAction>) {
        // An epoch has at least one block before its boundary.
        self.height += 2;
        let actions = actions.into_iter().map(ChangeAction::Versioned).collect();
        self.committee
            .apply_change(actions, Height(self.height), self.get_time_ms());
        self.ledger.set_network(&self.committee.genesis);
        self.advance_days(0);
    }

    /// Drops each claim at the earliest time that the rule permits.
    pub fn advance_days(&mut self, day_count: i16) {
        self.day += day_count;
        let horizon = self
            .get_horizon()
            .add_days((self.defect == Some(Defect::ClaimExpiresOneDayEarly)).into());
        self.claims.retain(|(_, claim, _)| claim.date >= horizon);
    }

    /// Lists the receipts with an id of `payment` in any encoding. With `is_indexed`, it lists only those
    /// that a correct node still finds.
    pub fn list_receipts(&self, payment: &Payment, is_indexed: bool) -> Vec<SettlementReceipt> {
        let ids = Vec::from_iter(payment.details.iter_ids().map(|id| id.to_canonical()));
        let is_listed = |&(index, receipt): &(usize, &SettlementReceipt)| {
            let mut other_ids = receipt.transaction.get_details().unwrap().iter_ids();
            other_ids.any(|id| ids.contains(&id.to_canonical()))
                && (!is_indexed || self.claims.iter().any(|claim| claim.2 == index))
        };
        self.log
            .iter()
            .enumerate()
            .filter(is_listed)
            .map(|(_, receipt)| receipt.clone())
            .collect()
    }
}

/// The receipt has no valid proof: `vatrena-client` verifies that before any status is computed.
pub fn create_receipt(
    transaction: Transaction,
    outcome: Outcome,
    height: Height,
    timestamp_ms: u64,
) -> SettlementReceipt {
    let header = ResultHeader {
        height,
        block_hash: Digest::ZERO,
        timestamp_ms,
        results_root: Digest::ZERO,
    };
    let path = MerklePath {
        index: 0,
        leaf_count: 1,
        siblings: Vec::new(),
    };
    SettlementReceipt {
        transaction,
        proof: SettlementProof {
            outcome,
            reason: None,
            result_path: path.clone(),
            batch_path: path,
            header,
        },
        certificate: Arc::new(Certificate {
            statement: header,
            signatures: Default::default(),
        }),
    }
}
