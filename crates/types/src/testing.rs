//! Deterministic fixtures for the tests of all crates. Their keys are public knowledge.

use std::sync::Arc;

use crate::{
    AccountId, BatchId, BlockFields, BlockHeader, Certificate, CertifiedChange, Change,
    ChangeAction, Committee, Currency, CurrencyCode, Digest, Genesis, HeadBound, HeadProof, Height,
    Operation, Parameters, PaymentDetails, ResultHeader, SecretKey, Signer, Statement, Transaction,
    TransactionBody, Validator, VoteSetting,
};

/// Derives a key from a label. An account's key is derived from its name.
pub fn derive_key(label: &str) -> SecretKey {
    SecretKey::from_seed(Digest::hash_bytes("vatrena/1/test-key", label.as_bytes()).0)
}

/// Signs version 1 or 2, which earlier releases wrote and every node must still execute.
pub fn sign_without_nonce(
    body: TransactionBody,
    details: Option<&PaymentDetails>,
    remittance: &[u8],
    key: &SecretKey,
) -> Transaction {
    Transaction::sign_fields(body, details, None, remittance, key)
        .expect("the transaction is valid")
}

/// Signs a payment or a `ReserveId` with ids as releases before 0.6.0 did: version 2, or 5 with a business date.
pub fn sign_legacy_payment(
    body: TransactionBody,
    details: &PaymentDetails,
    remittance: &[u8],
    key: &SecretKey,
) -> Transaction {
    sign_without_nonce(body, Some(details), remittance, key)
}

pub fn parse_account(name: &str) -> AccountId {
    name.parse().expect("the test uses a valid account name")
}

pub fn get_euro() -> CurrencyCode {
    "EUR".parse().expect("EUR is a valid code")
}

/// A genesis with members `member-I` and the issuer `issuer-eur`, and the validators' signers.
#[derive(Debug, Clone)]
pub struct TestNetwork {
    pub genesis: Genesis,
    pub committee: Arc<Committee>,
    pub signers: Vec<Signer>,
}

impl TestNetwork {
    pub fn new(validator_count: usize) -> Self {
        let keys: Vec<_> = (0..validator_count)
            .map(|index| derive_key(&format!("validator-{index}")))
            .collect();
        let validators = keys.iter().enumerate().map(|(index, key)| Validator {
            name: parse_account(&format!("member-{index}")),
            key: key.get_public_key(),
            transport_key: None,
            encryption_key: None,
            admin_key: derive_key(&format!("member-{index}")).get_public_key(),
            control_address: "127.0.0.1:0".to_owned(),
            bulk_address: "127.0.0.1:0".to_owned(),
            api_address: "127.0.0.1:0".to_owned(),
        });
        let genesis = Genesis {
            // The chain id depends on it, and so do the test vectors and the simulator's seeds.
            version: 2,
            name: "test".to_owned(),
            accounts_sha256: None,
            parameters: Parameters::recommend_values(50, validator_count),
            currencies: vec![Currency {
                code: get_euro(),
                decimals: 2,
                issuer: parse_account("issuer-eur"),
                issuer_key: derive_key("issuer-eur").get_public_key(),
            }],
            validators: validators.collect(),
            members: Vec::new(),
            recoveries: Default::default(),
            epoch: Default::default(),
        };
        Self::from_genesis(genesis)
    }

    /// Like [`Self::new`], for a network that starts with the rule of transaction version 6.
    pub fn with_payment_ids(validator_count: usize, window_days: Option<u16>) -> Self {
        let mut genesis = Self::new(validator_count).genesis;
        genesis.version = crate::GENESIS_VERSION;
        genesis.parameters.id_retention_days = crate::IdRetention(window_days);
        Self::from_genesis(genesis)
    }

    /// `genesis` must have the validators' keys of [`Self::new`].
    pub fn from_genesis(genesis: Genesis) -> Self {
        let committee = Arc::new(genesis.build_committee());
        let signers = (0..genesis.validators.len())
            .map(|index| derive_key(&format!("validator-{index}")))
            .filter_map(|key| Signer::new(committee.clone(), key))
            .collect();
        Self {
            genesis,
            committee,
            signers,
        }
    }

    /// Signs `statement` with the first q validators.
    pub fn certify_statement<T: Statement>(&self, statement: T) -> Certificate<T> {
        let signatures = self.signers[..self.committee.get_quorum()]
            .iter()
            .map(|signer| (signer.get_index(), signer.sign_statement(&statement)))
            .collect();
        Certificate {
            statement,
            signatures,
        }
    }

    /// Returns a change that begins the next epoch, and never expires.
    pub fn create_change(&self, actions: Vec<ChangeAction>) -> Change {
        Change {
            chain_id: self.committee.get_chain_id(),
            epoch: self.genesis.get_epoch() + 1,
            expires_at_ms: u64::MAX,
            actions,
        }
    }

    /// Certifies `actions` with a boundary block at `height` and `timestamp_ms`, whose lanes are empty.
    pub fn certify_change(
        &self,
        actions: Vec<ChangeAction>,
        height: Height,
        timestamp_ms: u64,
    ) -> Arc<CertifiedChange> {
        let change = self.create_change(actions);
        let boundary = BlockHeader::new(BlockFields {
            height,
            timestamp_ms,
            child_setting: VoteSetting::EndOfEpoch {
                height,
                change: change.compute_digest(),
            },
            ..BlockFields::clone(&extend_block(
                &BlockHeader::create_genesis(&self.committee),
                &[],
            ))
        });
        self.certify_boundary(change, boundary)
    }

    pub fn certify_boundary(&self, change: Change, boundary: BlockHeader) -> Arc<CertifiedChange> {
        let certificate = Arc::new(self.certify_statement(ResultHeader {
            height: boundary.height,
            block_hash: boundary.get_hash(),
            timestamp_ms: boundary.timestamp_ms,
            results_root: Digest::ZERO,
        }));
        Arc::new(CertifiedChange {
            change,
            boundary,
            certificate,
        })
    }

    /// Enters the epoch that [`Self::certify_change`] begins.
    pub fn apply_change(&mut self, actions: Vec<ChangeAction>, height: Height, timestamp_ms: u64) {
        self.enter_epoch(self.certify_change(actions, height, timestamp_ms));
    }

    /// The signers of retired keys are dropped.
    pub fn enter_epoch(&mut self, certified: Arc<CertifiedChange>) {
        self.genesis
            .apply_changes(&[certified])
            .expect("the change is valid");
        self.committee = Arc::new(self.genesis.build_committee());
        let keys = self.signers.drain(..).map(|signer| signer.secret_key);
        self.signers = keys
            .filter_map(|key| Signer::new(self.committee.clone(), key))
            .collect();
    }

    /// Returns a proof for `nonce` with one sibling, in which the first q validators sign heights up to `height`.
    pub fn prove_head(&self, nonce: &crate::AbsenceNonce, height: crate::Height) -> HeadProof {
        let sibling = Digest([0x80; 32]);
        let root = HeadProof::hash_siblings(HeadProof::hash_nonce(nonce), sibling);
        let signers = self.signers.iter().take(self.committee.get_quorum());
        let signatures = signers.map(|signer| {
            let index = signer.get_index();
            let height = crate::Height(height.0.saturating_sub(index.0.into()));
            (
                index,
                height,
                signer.sign_statement(&HeadBound {
                    root,
                    height,
                    is_immediate: false,
                }),
            )
        });
        HeadProof {
            path: vec![sibling],
            is_immediate: false,
            signatures: signatures.collect(),
        }
    }

    /// Signs a transaction of version 1 that never expires.
    pub fn sign_operation(&self, payer: &str, sequence: u64, operation: Operation) -> Transaction {
        let key = derive_key(payer);
        let body = TransactionBody {
            chain_id: self.committee.get_chain_id(),
            key: key.get_public_key(),
            payer: parse_account(payer),
            sequence,
            expires_at_ms: u64::MAX,
            operation,
        };
        sign_without_nonce(body, None, &[], &key)
    }

    /// Signs a payment with `details`, and with sequence 0.
    pub fn sign_detailed_payment(
        &self,
        payer: &str,
        payee: &str,
        amount: u64,
        details: &PaymentDetails,
    ) -> Transaction {
        let body = *self.sign_payment(payer, 0, payee, amount).get_body();
        Transaction::sign_with_details(body, Some(details), &[], &derive_key(payer))
            .expect("the details are small")
    }

    pub fn sign_payment(
        &self,
        payer: &str,
        sequence: u64,
        payee: &str,
        amount: u64,
    ) -> Transaction {
        self.sign_operation(
            payer,
            sequence,
            Operation::Pay {
                payee: parse_account(payee),
                currency: get_euro(),
                amount,
            },
        )
    }
}

/// Returns the child of `parent`, in the next round of the same view, that orders `tips`.
pub fn extend_block(parent: &BlockHeader, tips: &[BatchId]) -> BlockHeader {
    let mut lanes: Vec<_> = parent
        .lanes
        .iter()
        .map(|entry| entry.repeat_tip())
        .collect();
    for tip in tips {
        let entry = &mut lanes[usize::from(tip.lane)];
        *entry = entry
            .advance_tip(tip)
            .expect("the tip is above the lane's height");
    }
    BlockHeader::new(BlockFields {
        view: parent.view,
        round: parent.round + 1,
        height: parent.height + 1,
        parent: parent.get_hash(),
        timestamp_ms: parent.timestamp_ms + 25,
        child_setting: VoteSetting::Wide,
        lanes,
    })
}
